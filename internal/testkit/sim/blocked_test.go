package sim

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/transport"
)

// blockWorker returns when one of the node's workers has begun a pause of duration.
func (n *simNode) blockWorker(duration time.Duration) {
	n.nextWorkerDelay.Store(int64(duration))
	for n.nextWorkerDelay.Load() != 0 {
		require.NoError(n.simulation.t, n.simulation.ctx.Err())
		time.Sleep(time.Millisecond)
	}
}

// The transport's ticker keeps running, as it does while io_submit waits for a frozen file system.
func TestBlockedWorker_LosesItsLeaderships(t *testing.T) {
	const blockTime, detectionTime = 8 * time.Second, 1100 * time.Millisecond
	for _, workerCount := range []int{1, 3} {
		t.Run(fmt.Sprint(workerCount, "_workers"), func(t *testing.T) {
			options := newOptions()
			options.workerCount, options.shardCount = workerCount, 15
			runScenario(t, options, func(s *simulation, leader *simNode, _ []*simNode) {
				stopProbes := s.startProbes(s.listDataShards()...)
				leader.blockWorker(blockTime)
				time.Sleep(blockTime)
				s.waitUntilBalanced()
				s.requireLatency(stopProbes(), detectionTime+failoverLimit)
			})
		})
	}
}

func TestSlowWorker_CausesNoElection(t *testing.T) {
	options := newOptions()
	options.workerCount = 1
	runScenario(t, options, func(s *simulation, leader *simNode, _ []*simNode) {
		before := s.waitUntilBalanced()
		for range 5 {
			leader.blockWorker(400 * time.Millisecond)
			time.Sleep(450 * time.Millisecond)
		}
		after := s.waitUntilBalanced()
		for _, shard := range s.listDataShards() {
			require.Equal(s.t, before.getTerm(shard), after.getTerm(shard), "term of shard %d", shard)
		}
	})
}

// A recovery may have declared the node lost meanwhile, and only the silent node may know that.
func TestPausedWorker_ServesNoReadUntilEveryNodeWasAskedForItsTopology(t *testing.T) {
	const pauseTime, queryTime = 2500 * time.Millisecond, transport.ResponseTimeout
	options := newOptions()
	options.workerCount = 1
	runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
		paused, read := followers[0], newGet(s.getKey(testedShard, "key"), stale)
		followers[1].crashProcess(simdisk.PowerLoss)
		s.applyOnAny(read, paused)
		paused.blockWorker(pauseTime)
		for endTime := time.Now().Add(pauseTime + queryTime - pollInterval); time.Now().Before(endTime); time.Sleep(pollInterval / 2) {
			require.NotEqual(s.t, outcomeApplied, paused.sendRequest(read, time.Until(endTime)).Outcome)
		}
		s.applyOnAny(read, paused)
	})
}

// blockingHandler keeps its loop from all other sockets when it is notified.
type blockingHandler struct{ duration time.Duration }

func (blockingHandler) HandleInput(input []byte) (int, error) { return len(input), nil }
func (h blockingHandler) HandleNotification()                 { time.Sleep(h.duration) }
func (blockingHandler) HandleClose(error)                     {}

func TestBlockedClientLoop_LosesTheLeadershipsOfItsNode(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
		connection, peer := net.Pipe()
		defer peer.Close()
		socket, err := leader.getProcess().node.Load().SelectLoop(request.ClassClient).Attach(connection)
		require.NoError(s.t, err)
		socket.Start(blockingHandler{4 * transport.ResponseTimeout})
		socket.Notify()
		time.Sleep(2 * transport.ResponseTimeout)
		require.Empty(s.t, s.countLeaderships(leader))
		s.waitUntilBalanced()
	})
}

// A replica is inactive after a pause, and stays so without a majority.
func TestPausedNode_ReportsNoLeaderThatFailedDuringThePause(t *testing.T) {
	options := newOptions()
	options.workerCount = 1
	runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
		paused := followers[0]
		paused.blockWorker(2500 * time.Millisecond)
		s.crashNodes(simdisk.ProcessCrash, s.getOtherNodes(paused)...)
		s.waitUntil(rejoinLimit, "no known leader on "+paused.host, func() error {
			for _, replica := range paused.requireStatus().Replicas {
				if replica.LeaderNodeId != 0 {
					return fmt.Errorf("shard %d names node %d", replica.ShardId, replica.LeaderNodeId)
				}
			}
			return nil
		})
	})
}
