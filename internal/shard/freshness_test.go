package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/wire"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// runFreshGroup runs scenario in simulated time, on five replicas that serve stale reads. Node 1 leads.
func runFreshGroup(t *testing.T, scenario func(g *testGroup)) {
	synctest.Test(t, func(t *testing.T) {
		g := newTestGroup(t, 5)
		g.submitOperation("old")
		g.runFor(time.Second, connectAll)
		for nodeID := range uint32(5) {
			require.True(t, g.servesStaleRead(nodeID+1))
		}
		scenario(g)
	})
}

func (g *testGroup) runFor(duration time.Duration, isDelivered func(wire.Message) bool) {
	for range duration / consensus.TickInterval {
		g.runUntilIdle(isDelivered)
		time.Sleep(consensus.TickInterval)
		g.elapsedMilli += consensus.TickInterval.Milliseconds()
		for _, h := range g.hosts[1:] {
			h.replica.Tick()
		}
	}
	g.runUntilIdle(isDelivered)
}

// servesStaleRead reports whether a node answers a stale get without any message.
func (g *testGroup) servesStaleRead(nodeID uint32) bool {
	h, task := g.hosts[nodeID], newTestTask("")
	h.responses, task.Request.Consistency = nil, onelogv1.Consistency_CONSISTENCY_STALE
	h.replica.SubmitTask(task)
	h.replica.StartTasks(testQuotaBytes)
	return len(h.responses) == 1 && h.responses[0].Outcome == request.Applied
}

func TestStaleRead_IsRefusedByEveryKindOfOldReplica(t *testing.T) {
	for name, test := range map[string]struct {
		oldNodeID   uint32
		isDelivered func(wire.Message) bool
	}{
		"isolated follower":           {2, connectNodes(1, 3, 4, 5)},
		"isolated leader":             {1, connectNodes(2, 3, 4, 5)},
		"follower of minority leader": {2, connectNodes(1, 2)},
		"follower without appends":    {2, func(m wire.Message) bool { return m.To != 2 || m.Kind != wire.MessageKind(raftpb.MsgApp) }},
	} {
		t.Run(name, func(t *testing.T) {
			runFreshGroup(t, func(g *testGroup) {
				g.submitOperation("new")
				g.runFor(maxStaleAge, test.isDelivered)
				require.False(g.t, g.servesStaleRead(test.oldNodeID))
				g.runFor(2*time.Second, connectAll)
				require.True(g.t, g.servesStaleRead(test.oldNodeID))
			})
		})
	}
}

// The home may have acknowledged the transaction as soon as the intent had committed.
func TestStaleRead_IgnoresAnIntentOnlyWithinItsBound(t *testing.T) {
	runFreshGroup(t, func(g *testGroup) {
		requireServed := func(expected bool) {
			for nodeID := range uint32(5) {
				require.Equal(g.t, expected, g.servesStaleRead(nodeID+1), "node %d", nodeID+1)
			}
		}
		g.runFor(refreshInterval-2*time.Second, connectAll)
		g.submitStep(request.Prepare, 0, newTestTask("new").Request.Operations...)
		g.runUntilIdle(connectAll)
		intentID := g.requireResponse(request.Applied).IntentId
		g.runFor(refreshInterval, connectAll)
		requireServed(true)
		g.runFor(maxStaleAge-refreshInterval, connectAll)
		requireServed(false)
		g.submitStep(request.Commit, intentID)
		g.runFor(time.Second, connectAll)
		requireServed(true)
	})
}

// The pause advances neither the ticks nor the host's time, as within one cycle of a worker.
func TestStaleRead_IsRefusedAfterPauseDespiteBufferedResponses(t *testing.T) {
	for nodeID, kind := range map[uint32]wire.MessageKind{1: wire.KindConfirmResponse, 2: wire.KindReadIndexResponse} {
		runFreshGroup(t, func(g *testGroup) {
			var buffered []wire.Message
			g.runFor(refreshInterval-time.Second, func(m wire.Message) bool {
				if m.To == uint64(nodeID) && m.Kind == kind {
					buffered = append(buffered, m)
					return false
				}
				return true
			})
			require.NotEmpty(g.t, buffered)
			time.Sleep(maxStaleAge)
			for _, m := range buffered {
				g.deliverMessage(m)
			}
			require.False(g.t, g.servesStaleRead(nodeID))
		})
	}
}

func TestStaleRead_IsServedLocallyByIdleReplicasAndDuringElection(t *testing.T) {
	runFreshGroup(t, func(g *testGroup) {
		requestCount := 0
		// This ends just before a refresh, when the age is highest.
		g.runFor(5*refreshInterval-time.Second-consensus.TickInterval, func(m wire.Message) bool {
			if m.Kind == wire.KindReadIndex {
				requestCount++
			}
			return true
		})
		require.Equal(g.t, 4*4, requestCount, "4 followers, 4 refreshes")
		for _, h := range g.hosts[2:] {
			h.replica.HandlePeerChange(h.GetLink(1), false)
		}
		g.runFor(4*time.Second, connectNodes())
		for nodeID := range uint32(5) {
			require.True(g.t, g.servesStaleRead(nodeID+1))
		}
	})
}
