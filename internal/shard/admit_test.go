package shard

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func (g *testGroup) runTasks(leader *Shard, quotaBytes int) {
	leader.StartTasks(quotaBytes)
	g.runUntilIdle(connectAll)
}

func TestStartTasks_DropsAbandonedTasksWithoutAnEntry(t *testing.T) {
	g, leader := newLedGroup(t)
	ctx, cancel := context.WithCancel(t.Context())
	expired, canceled, punctual := newTestTask("expired"), newTestTask("canceled"), newTestTask("punctual")
	expired.TimeoutMs, canceled.Context, punctual.TimeoutMs = 299, ctx, 300
	leader.SubmitTask(expired)
	leader.SubmitTask(canceled)
	g.elapsedMilli += 300
	cancel()
	lastIndex := leader.GetLastIndex()
	g.runTasks(leader, testQuotaBytes)
	require.Equal(t, lastIndex, leader.GetLastIndex())
	require.Len(t, g.hosts[1].responses, 2)
	for _, response := range g.hosts[1].responses {
		require.Equal(t, request.NotApplied, response.Outcome)
		require.Equal(t, request.ReasonAbandoned, response.Error.Reason)
	}

	g.hosts[1].responses = nil
	leader.SubmitTask(punctual)
	g.runTasks(leader, testQuotaBytes)
	g.requireResponse(request.Applied)
}

func TestResumeWaiting_DropsWritesThatTimedOutDuringThrottling(t *testing.T) {
	g, leader := newLedGroup(t)
	g.hosts[1].isThrottled = true
	task := newTestTask("value")
	task.TimeoutMs = 300
	leader.SubmitTask(task)
	g.runTasks(leader, testQuotaBytes)
	g.elapsedMilli, g.hosts[1].isThrottled = 400, false
	leader.ResumeWaiting()
	require.Equal(t, request.ReasonAbandoned, g.requireResponse(request.NotApplied).Error.Reason)
}

func TestSubmitTask_LeavesRoomForAnotherShardBesideStalledOnes(t *testing.T) {
	scratch := new(Scratch)
	for _, expectedCount := range []int{SharedTaskCount / 2, SharedTaskCount / 4, SharedTaskCount / 8} {
		g, leader := newLedGroup(t)
		leader.scratch = scratch
		for len(g.hosts[1].responses) == 0 {
			task := newTestTask("value")
			task.ClientLoad = 1000
			leader.SubmitTask(task)
		}
		require.Equal(t, request.ReasonShardLimit, g.requireResponse(request.NotApplied).Error.Reason)
		require.Equal(t, expectedCount, leader.GetTaskCount())
	}
}

// countingHost counts the replies to the tasks of each client load.
type countingHost struct {
	*testHost
	appliedCounts, refusedCounts map[uint32]int
	maxLatencyMs                 int64
}

func (h *countingHost) Reply(task *Task, response *onelogv1.Response) {
	if response.Error != nil {
		h.refusedCounts[task.ClientLoad]++
	} else {
		h.appliedCounts[task.ClientLoad]++
	}
	h.maxLatencyMs = max(h.maxLatencyMs, h.GetElapsedMilli()-task.ArrivedAt)
}

func TestStartTasks_AlternatesBetweenALightClientAndALongBacklog(t *testing.T) {
	const lightCount, heavyLoad = 10, 1000
	g, leader := newLedGroup(t)
	host := &countingHost{testHost: g.hosts[1], appliedCounts: map[uint32]int{}}
	leader.host = host
	for index := range heavyLoad + lightCount {
		task := newTestTask("value")
		if task.Size, task.ClientLoad = 1, heavyLoad; index >= heavyLoad {
			task.ClientLoad = lightCount
		}
		leader.SubmitTask(task)
	}
	g.runTasks(leader, 2*lightCount)
	require.Equal(t, map[uint32]int{lightCount: lightCount, heavyLoad: lightCount}, host.appliedCounts)
}

// submitPayment submits a put with an idempotency key, whose size is 1.
func (g *testGroup) submitPayment(idempotencyKey, value string, timeoutMs uint32) {
	g.submitDatedPayment(idempotencyKey, value, timeoutMs, 0)
}

func (g *testGroup) submitDatedPayment(idempotencyKey, value string, timeoutMs uint32, retryDeadlineMs uint64) {
	task := new(Task)
	message := newTestTask(value).Request
	message.Idempotency, message.RetryDeadlineMs = &onelogv1.Idempotency{Key: []byte(idempotencyKey)}, retryDeadlineMs
	task.Initialize(1, 1, message)
	task.Size, task.ArrivedAt, task.TimeoutMs = 1, g.elapsedMilli, timeoutMs
	g.hosts[1].replica.SubmitTask(task)
}

// newBackloggedGroup returns a shard in which the payment "original" waits between other writes.
func newBackloggedGroup(t *testing.T, timeoutMs uint32) (*testGroup, *Shard) {
	g, leader := newLedGroup(t)
	leader.scratch.Evaluation.MayContain = func([]byte) bool { return false }
	for index := range 2 * minJoinCount {
		if index == minJoinCount {
			g.submitPayment("original", "value", timeoutMs)
		}
		g.submitPayment(fmt.Sprint(index), "value", 0)
	}
	g.runTasks(leader, minJoinCount)
	g.hosts[1].responses = nil
	return g, leader
}

func TestSubmitTask_GivesRetriesTheResponseOfTheirPendingOriginal(t *testing.T) {
	g, leader := newBackloggedGroup(t, 0)
	g.submitPayment("original", "value", 0)
	g.submitPayment("original", "value", 0)
	g.submitPayment("original", "another value", 0)
	g.runTasks(leader, 1)
	responses := g.hosts[1].responses
	require.Len(t, responses, 3)
	require.Equal(t, request.Applied, responses[0].Outcome)
	// The original ends last.
	for _, response := range responses[:2] {
		require.NotSame(t, responses[2], response)
		require.False(t, responses[2].IsReplayed)
		expected := responses[2].CloneVT()
		expected.IsReplayed = true
		require.True(t, expected.EqualVT(response))
	}

	g.runTasks(leader, testQuotaBytes)
	responses = g.hosts[1].responses
	require.Equal(t, onelogv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_MISMATCH, responses[len(responses)-1].Error.GetCode())
	require.Zero(t, leader.GetTaskCount())
	require.Empty(t, leader.originals)
}

func TestStartTasks_StartsRetryInThePositionOfItsAbandonedOriginal(t *testing.T) {
	g, leader := newBackloggedGroup(t, 300)
	for range 2 {
		g.elapsedMilli += 301
		g.submitPayment("original", "value", 300)
	}
	g.runTasks(leader, 1)
	responses := g.hosts[1].responses
	require.Len(t, responses, 3)
	require.Equal(t, request.ReasonAbandoned, responses[0].Error.GetReason())
	require.Equal(t, request.Applied, responses[2].Outcome)
	require.Equal(t, minJoinCount, leader.GetTaskCount())
}

// The retry deadline of the repeat has passed, so its own evaluation refuses it.
func TestSubmitTask_GivesNoCallAResponseForAnotherRetryDeadline(t *testing.T) {
	for _, originalState := range []string{"queued", "proposed and abandoned", "abandoned with a retry"} {
		t.Run(originalState, func(t *testing.T) {
			g, leader := newBackloggedGroup(t, 300)
			switch originalState {
			case "proposed and abandoned":
				leader.StartTasks(1)
				g.elapsedMilli += 301
			case "abandoned with a retry":
				g.elapsedMilli += 301
				g.submitPayment("original", "value", 0)
			}
			g.submitDatedPayment("original", "value", 0, 1)
			g.runTasks(leader, testQuotaBytes)
			responses := g.hosts[1].responses
			require.Equal(t, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED, responses[len(responses)-1].Error.GetCode())
			require.Equal(t, request.Applied, responses[len(responses)-minJoinCount-1].Outcome)
			require.Zero(t, leader.GetTaskCount())
		})
	}
}

func TestStartTasks_StartsAnotherCallInThePositionOfAbandonedOnes(t *testing.T) {
	g, leader := newBackloggedGroup(t, 300)
	for _, retryDeadlineMs := range []uint64{1, leader.getTime() + 10_000} {
		g.elapsedMilli += 301
		g.submitDatedPayment("original", "value", 300, retryDeadlineMs)
	}
	g.runTasks(leader, 1)
	responses := g.hosts[1].responses
	require.Len(t, responses, 3)
	for _, response := range responses[:2] {
		require.Equal(t, request.ReasonAbandoned, response.Error.GetReason())
	}
	require.Equal(t, request.Applied, responses[2].Outcome)
	require.Equal(t, minJoinCount, leader.GetTaskCount())
}

func TestDeactivate_AnswersRetryOfProposedWriteAsUnknown(t *testing.T) {
	g, leader := newBackloggedGroup(t, 0)
	leader.StartTasks(1)
	g.runUntilIdle(connectNodes())
	g.submitPayment("original", "value", 0)
	leader.Deactivate()
	for index, response := range g.hosts[1].responses {
		require.Equal(t, index < 2, response.Outcome == request.Unknown)
	}
	require.Zero(t, leader.GetTaskCount())
}
