package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/wire"
)

func (g *testGroup) submitBulkWrite(timeoutMs uint32) {
	task := newTestTask("bulk")
	task.Request.IsBulk, task.ArrivedAt, task.TimeoutMs = true, g.elapsedMilli, timeoutMs
	g.hosts[1].responses = nil
	g.hosts[1].replica.SubmitTask(task)
	g.hosts[1].replica.StartTasks(testQuotaBytes)
}

func (g *testGroup) tickLeaderFor(duration time.Duration, isDelivered func(wire.Message) bool) {
	for range duration / consensus.TickInterval {
		g.elapsedMilli += consensus.TickInterval.Milliseconds()
		g.hosts[1].replica.Tick()
		g.runUntilIdle(isDelivered)
	}
}

// startSlowFollowerTest runs test once while node 3 is throttled, and once while it lacks an entry. A bulk write is waiting.
func startSlowFollowerTest(t *testing.T, timeoutMs uint32, test func(*testing.T, *testGroup, func(wire.Message) bool)) {
	for name, isThrottled := range map[string]bool{"throttled": true, "lagging": false} {
		t.Run(name, func(t *testing.T) {
			g, _ := newLedGroup(t)
			isDelivered := connectNodes(1, 2)
			if g.hosts[3].isThrottled = isThrottled; isThrottled {
				isDelivered = connectAll
			}
			g.submitOperation("first")
			g.tickLeaderFor(time.Second, isDelivered)
			g.submitOperation("payment")
			g.runUntilIdle(isDelivered)
			g.requireResponse(request.Applied)
			g.submitBulkWrite(timeoutMs)
			g.tickLeaderFor(5*time.Second, isDelivered)
			require.Empty(t, g.hosts[1].responses)
			test(t, g, isDelivered)
		})
	}
}

func TestBulkWrite_WaitsUntilTheSlowestFollowerHasCaughtUp(t *testing.T) {
	startSlowFollowerTest(t, 0, func(_ *testing.T, g *testGroup, _ func(wire.Message) bool) {
		g.hosts[3].isThrottled = false
		g.tickLeaderFor(time.Second, connectAll)
		g.requireResponse(request.Applied)
	})
}

func TestBulkWrite_WaitsOnlyOnceForAFollowerWithoutProgress(t *testing.T) {
	startSlowFollowerTest(t, 0, func(_ *testing.T, g *testGroup, isDelivered func(wire.Message) bool) {
		g.tickLeaderFor(15*time.Second, isDelivered)
		for range 3 {
			g.requireResponse(request.Applied)
			g.tickLeaderFor(time.Second, isDelivered)
			g.submitBulkWrite(0)
			g.runUntilIdle(isDelivered)
		}
	})
}

func TestBulkWrite_IsRefusedAfterHalfOfItsTimeout(t *testing.T) {
	startSlowFollowerTest(t, 11_000, func(t *testing.T, g *testGroup, isDelivered func(wire.Message) bool) {
		g.tickLeaderFor(time.Second, isDelivered)
		require.Equal(t, request.ReasonThrottled, g.requireResponse(request.NotApplied).Error.Reason)
	})
}

func TestBulkWrite_IsRedirectedWhenTheLeadershipEnds(t *testing.T) {
	startSlowFollowerTest(t, 0, func(t *testing.T, g *testGroup, _ func(wire.Message) bool) {
		g.hosts[1].replica.Deactivate()
		g.requireResponse(request.NotApplied)
		require.Zero(t, g.hosts[1].replica.GetTaskCount())
	})
}

func TestBulkWrite_WaitsForAFollowerThatHasNotAnsweredTheFirstProbe(t *testing.T) {
	g, leader := newLedGroup(t)
	leader.Deactivate()
	leader.Activate()
	g.tickLeaderFor(2*time.Second, connectNodes(1, 2))
	require.True(t, leader.IsReadyLeader())
	g.submitBulkWrite(0)
	g.tickLeaderFor(time.Second, connectNodes(1, 2))
	require.Empty(t, g.hosts[1].responses)
	g.tickLeaderFor(time.Second, connectAll)
	g.requireResponse(request.Applied)
}

func TestBulkWrite_WaitsForTheCompactionsOfAnyMemberAndDelaysNoPayment(t *testing.T) {
	for _, nodeID := range []uint32{1, 3} {
		for _, hasHung := range []bool{false, true} {
			g, _ := newLedGroup(t)
			g.hosts[nodeID].compactionProgress = 1
			g.submitBulkWrite(0)
			g.tickLeaderFor(time.Second, connectAll)
			g.submitOperation("payment")
			g.runUntilIdle(connectAll)
			g.requireResponse(request.Applied)
			g.submitBulkWrite(0)
			for range 5 {
				g.hosts[nodeID].compactionProgress++
				g.tickLeaderFor(10*time.Second, connectAll)
			}
			require.Empty(t, g.hosts[1].responses)
			if hasHung {
				g.tickLeaderFor(10*time.Second, connectAll)
			} else {
				g.hosts[nodeID].compactionProgress = 0
			}
			g.tickLeaderFor(time.Second, connectAll)
			g.requireResponse(request.Applied)
		}
	}
}

func TestBulkWrite_WaitsForAThrottledFollowerWhileItCompacts(t *testing.T) {
	g, _ := newLedGroup(t)
	g.hosts[3].isThrottled = true
	g.submitOperation("first")
	g.runUntilIdle(connectAll)
	g.submitBulkWrite(0)
	for range 10 {
		g.hosts[3].compactionProgress++
		g.tickLeaderFor(10*time.Second, connectAll)
	}
	require.Empty(t, g.hosts[1].responses)
	g.tickLeaderFor(15*time.Second, connectAll)
	g.requireResponse(request.Applied)
}
