package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// The limits are the longest time that a write takes, as its client sees it.
const (
	silentFaultLimit   = 400 * time.Millisecond
	killLimit          = 100 * time.Millisecond
	plannedChangeLimit = 20 * time.Millisecond
	// toleratedStall is the longest stall of a process or a disk that causes no election.
	toleratedStall = 300 * time.Millisecond
)

// newFailoverOptions returns one copyset whose syncs take up to 1 ms, with budgets that throttle no write.
func newFailoverOptions() options {
	options := newOptions()
	options.shardCount, options.workerCount, options.maxLogLatency = 12, 1, time.Millisecond
	options.memtableBudget, options.segmentSize, options.replayBudget, options.retentionBudget = 32<<20, 1<<20, 128<<20, 128<<20
	return options
}

// measureWrites returns the longest write of those that start during action. Each shard has a write
// every few milliseconds, so that the logs of its followers end at different indexes.
func (s *simulation) measureWrites(action func()) time.Duration {
	latencies := make([]time.Duration, s.options.shardCount)
	stopWriters := runInBackground(s.ctx, func(ctx context.Context) {
		var writers sync.WaitGroup
		for index, shard := range s.listDataShards() {
			writers.Go(func() {
				request, random := newIncrement(s.getKey(shard, "failover")), rand.New(rand.NewPCG(s.options.seed, uint64(shard)))
				for ; ctx.Err() == nil; time.Sleep(drawDuration(random, 10*time.Millisecond)) {
					startTime := time.Now()
					if response := s.sendThroughClient(request, recoveryTimeout); response.Outcome != outcomeApplied && s.ctx.Err() == nil {
						s.reportViolation("an increment in shard %d returned %v", shard, response)
					}
					latencies[index] = max(latencies[index], time.Since(startTime))
				}
			})
		}
		writers.Wait()
	})
	time.Sleep(50 * time.Millisecond)
	action()
	stopWriters()
	return slices.Max(latencies)
}

func (s *simulation) listOtherHosts(machines ...*simNode) []string {
	return append(getHosts(s.getOtherNodes(machines...)...), s.clientHosts...)
}

func TestFailover_DelaysNoWriteBeyondTheLimitOfItsFault(t *testing.T) {
	const faultTime, faultCount = time.Second, 5
	pause := func(_ *simulation, targets []*simNode) {
		for _, target := range targets {
			go target.pauseProcess(faultTime)
		}
	}
	partition := func(s *simulation, targets []*simNode) {
		s.fabric.Partition(getHosts(targets...), s.listOtherHosts(targets...))
	}
	kill := func(s *simulation, targets []*simNode) { s.crashNodes(simdisk.ProcessCrash, targets...) }
	for name, test := range map[string]struct {
		inject func(s *simulation, targets []*simNode)
		limit  time.Duration
		// includesSecondNode adds the metadata leader, or the successor if the leader is that.
		includesSecondNode bool
	}{
		"pause":                  {inject: pause, limit: silentFaultLimit},
		"partition":              {inject: partition, limit: silentFaultLimit},
		"kill":                   {inject: kill, limit: killLimit},
		"pause_of_two_nodes":     {inject: pause, limit: silentFaultLimit, includesSecondNode: true},
		"partition_of_two_nodes": {inject: partition, limit: silentFaultLimit, includesSecondNode: true},
		"kill_of_two_nodes":      {inject: kill, limit: killLimit, includesSecondNode: true},
		"peer_partition":         {inject: func(s *simulation, targets []*simNode) { s.isolateNodes(targets...) }, limit: silentFaultLimit},
		"inbound_block": {limit: silentFaultLimit, inject: func(s *simulation, targets []*simNode) {
			s.fabric.Block(s.listOtherHosts(targets...), getHosts(targets...))
		}},
		"outbound_block": {limit: silentFaultLimit, inject: func(s *simulation, targets []*simNode) {
			s.fabric.Block(getHosts(targets...), s.listOtherHosts(targets...))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newFailoverOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
				s.stopWorkload()
				targets := []*simNode{leader}
				if metadataLeader := s.waitUntilBalanced().leaders[0]; test.includesSecondNode && metadataLeader != leader {
					targets = append(targets, metadataLeader)
				} else if test.includesSecondNode {
					targets = append(targets, s.findSuccessor(leader))
				}
				var latencies []time.Duration
				for index := range faultCount {
					latencies = append(latencies, s.measureWrites(func() {
						// The faults begin at different times between two heartbeats, and between two sweeps of the client.
						time.Sleep(time.Duration(index) * 24 * time.Millisecond)
						test.inject(s, targets)
						time.Sleep(test.limit)
					}))
					s.healAll()
					s.waitUntilBalanced()
				}
				s.t.Log("longest writes:", latencies)
				require.LessOrEqual(s.t, slices.Max(latencies), test.limit, "longest writes: %v", latencies)
			})
		})
	}
}

func TestGracefulRestart_OfTheLeaderDelaysNoWriteBeyondTheLimit(t *testing.T) {
	runScenario(t, newFailoverOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
		s.stopWorkload()
		stopLatency := s.measureWrites(leader.stopProcess)
		// The client's delay between connection attempts reaches its maximum.
		time.Sleep(5 * time.Second)
		returnLatency := s.measureWrites(func() {
			leader.startProcess()
			s.waitUntilBalanced()
		})
		s.t.Log("longest writes:", stopLatency, returnLatency)
		require.LessOrEqual(s.t, stopLatency, plannedChangeLimit, "longest write during the stop")
		require.LessOrEqual(s.t, returnLatency, plannedChangeLimit, "longest write until the node leads again")
	})
}

func TestStall_OfAProcessOrADiskCausesNoElection(t *testing.T) {
	runScenario(t, newFailoverOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
		s.requireStableLeaders(func() {
			s.measureWrites(func() {
				leader.pauseProcess(toleratedStall)
				time.Sleep(handoverLimit)
			})
		})
		before := s.waitUntilBalanced()
		electionCount, transferCount := s.sumCounter("elections"), s.sumCounter("leadership_transfers")
		s.measureWrites(func() {
			for range 3 {
				leader.pauseProcess(toleratedStall)
				time.Sleep(130 * time.Millisecond)
			}
			for _, machine := range s.nodes {
				machine.stallDisk(toleratedStall, isAnyFile)
			}
			time.Sleep(toleratedStall)
			// This follower requests pre-votes during the leader's stall, but no majority has lost the leader.
			s.fabric.Partition(getHosts(leader), getHosts(followers[0]))
			time.Sleep(silentFaultLimit)
			for range 3 {
				leader.pauseProcess(toleratedStall)
				time.Sleep(130 * time.Millisecond)
			}
		})
		s.healAll()
		after := s.waitUntilBalanced()
		// So many stalls make the leader a slow node, which transfers its shards. Nothing else may begin a term.
		var termCount uint64
		for shard := range uint32(len(after.leaders)) {
			termCount += after.getTerm(shard) - before.getTerm(shard)
		}
		require.Equal(s.t, s.sumCounter("leadership_transfers")-transferCount, termCount, "new terms")
		require.Equal(s.t, electionCount, s.sumCounter("elections"))
		require.LessOrEqual(s.t, termCount, 2*uint64(len(after.leaders)), "a shard leaves the node and returns at most once")
	})
}
