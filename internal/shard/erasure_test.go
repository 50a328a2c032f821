package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

type memoryObserver struct {
	countingObserver
	isShortOfMemory bool
}

func (o *memoryObserver) IsShortOfMemory() bool { return o.isShortOfMemory }

// beginEndlessErasure returns the sink of an erase request whose first scan never ends.
func (g *testGroup) beginEndlessErasure() *memoryObserver {
	g.submitOperation("in the memtable")
	g.runUntilIdle(connectAll)
	observer := &memoryObserver{}
	task := &Task{Sink: observer}
	task.Initialize(1, 1, &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Erase, Key: []byte("key")}}})
	g.hosts[1].responses = nil
	g.hosts[1].replica.SubmitTask(task)
	g.hosts[1].replica.StartTasks(testQuotaBytes)
	g.runUntilIdle(connectAll)
	require.Empty(g.t, g.hosts[1].responses)
	return observer
}

func TestRequest_ThatWaitsForAnErasureReleasesItsCreditAndItsMemory(t *testing.T) {
	for _, value := range []string{"", "value"} {
		g, leader := newLedGroup(t)
		eraser := g.beginEndlessErasure()
		task, observer := newTestTask(value), &memoryObserver{}
		task.Sink = observer
		leader.SubmitTask(task)
		leader.StartTasks(testQuotaBytes)
		for _, expectedCount := range []int{0, 1, 1, 1, 1, 1} {
			leader.Tick()
			g.runUntilIdle(connectAll)
			require.Equal(t, []int{expectedCount, expectedCount}, []int{observer.waitCount, eraser.waitCount})
		}
		require.Empty(t, g.hosts[1].responses)
		observer.isShortOfMemory, eraser.isShortOfMemory = true, true
		leader.Tick()
		require.Equal(t, request.ReasonNodeMemory, g.requireResponse(request.NotApplied).Error.Reason)
		require.Equal(t, 1, leader.GetTaskCount())
	}
}

func TestRequests_ThatWaitForAnErasureLeaveCapacityForOtherPartitions(t *testing.T) {
	const taskCount = SharedTaskCount / 4
	g, leader := newLedGroup(t)
	g.beginEndlessErasure()
	for range taskCount {
		leader.SubmitTask(newTestTask("value"))
	}
	leader.StartTasks(1 << 30)
	require.Empty(t, g.hosts[1].responses)
	oldest := leader.leader.erasure.blocked[0]
	for range longWaitTicks {
		leader.Tick()
	}
	require.LessOrEqual(t, leader.GetTaskCount(), SharedTaskCount/stuckWaitDivisor)
	require.Same(t, oldest, leader.leader.erasure.blocked[0])
	for _, response := range g.hosts[1].responses {
		require.Equal(t, request.NotApplied, response.Outcome)
		require.Equal(t, request.ReasonShardBacklog, response.Error.Reason)
	}
}
