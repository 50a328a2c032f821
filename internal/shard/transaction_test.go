package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/txn"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func (g *testGroup) submitStep(stepType onelogv1.Step_Type, intentID uint64, operations ...*onelogv1.Operation) {
	task := &Task{Class: request.ClassInternal}
	task.Initialize(1, 1, &onelogv1.Request{Step: &onelogv1.Step{Type: stepType, AttemptId: 1, IntentId: intentID}, Operations: operations})
	g.hosts[1].responses = nil
	g.hosts[1].replica.SubmitTask(task)
	g.hosts[1].replica.StartTasks(testQuotaBytes)
}

// A successor may have decided the attempt, written the locked key, or logged the intent.
func TestStep_IsNotAnsweredByALeaderThatMayHaveASuccessor(t *testing.T) {
	for _, stepType := range []onelogv1.Step_Type{request.Query, request.Unlock, request.Commit} {
		g, _ := newLedGroup(t)
		g.submitOperation("in the memtable")
		g.runUntilIdle(connectAll)
		g.submitStep(request.Lock, 0, newTestTask("").Request.Operations...)
		g.submitStep(stepType, g.requireResponse(request.Applied).IntentId)
		g.runUntilIdle(connectNodes())
		require.Empty(t, g.hosts[1].responses, stepType)
	}
}

func TestLock_ReturnsAWriteThatIsProposedBeforeIt(t *testing.T) {
	g, _ := newLedGroup(t)
	g.submitOperation("applied")
	g.runUntilIdle(connectAll)
	g.submitOperation("proposed")
	g.submitStep(request.Lock, 0, newTestTask("").Request.Operations...)
	g.runUntilIdle(connectAll)
	require.Len(t, g.hosts[1].responses, 2)
	require.Equal(t, "proposed", string(g.hosts[1].responses[1].Results[0].GetValue()))
}

func TestRead_FindsAnIntentWhoseCommitIsOnlyProposed(t *testing.T) {
	g, _ := newLedGroup(t)
	g.submitOperation("old")
	g.submitStep(request.Prepare, 0, newTestTask("new").Request.Operations...)
	g.runUntilIdle(connectAll)
	g.submitStep(request.Commit, g.hosts[1].responses[1].IntentId)
	g.submitOperation("")
	g.runUntilIdle(connectAll)
	for _, response := range g.hosts[1].responses {
		for _, result := range response.Results {
			require.Equal(t, "new", string(result.Value))
		}
	}
	require.Len(t, g.hosts[1].responses, 2)
}

type countingObserver struct {
	Sink
	waitCount int
}

func (o *countingObserver) ObserveLongWait() { o.waitCount++ }

func TestRead_OfALockedKeyIsReportedOnceAsNoLoadAndThenRefused(t *testing.T) {
	g, leader := newLedGroup(t)
	g.submitOperation("old")
	g.submitStep(request.Prepare, 0, newTestTask("new").Request.Operations...)
	g.runUntilIdle(connectAll)
	read, observer := newTestTask(""), &countingObserver{}
	read.Sink, g.hosts[1].responses = observer, nil
	leader.SubmitTask(read)
	leader.StartTasks(testQuotaBytes)
	for _, expectedCount := range []int{0, 1, 1, 1} {
		leader.Tick()
		require.Equal(t, expectedCount, observer.waitCount)
	}
	g.elapsedMilli += txn.MaxWaitMs + 1
	leader.Tick()
	require.Equal(t, request.ReasonKeyLocked, g.requireResponse(request.NotApplied).Error.Reason)
}

func TestTransaction_ThatWaitsForAReservationIsReportedAtOnceAsNoLoad(t *testing.T) {
	g, leader := newLedGroup(t)
	g.submitOperation("old")
	g.submitStep(request.Prepare, 0, newTestTask("new").Request.Operations...)
	g.runUntilIdle(connectAll)
	observer := &countingObserver{}
	task, remote := &Task{Sink: observer}, &onelogv1.Operation{Type: request.Put, Key: []byte("in another shard")}
	task.Initialize(1, 1000, &onelogv1.Request{Operations: append(newTestTask("newer").Request.Operations, remote)})
	leader.SubmitTask(task)
	leader.StartTasks(testQuotaBytes)
	require.Equal(t, 1, observer.waitCount)
}

func TestStep_WithAKeyOfAnotherShardIsInvalid(t *testing.T) {
	for _, stepType := range []onelogv1.Step_Type{request.Prepare, request.Lock} {
		g, leader := newLedGroup(t)
		task, remote := &Task{Class: request.ClassParticipant}, &onelogv1.Operation{Type: request.Get, Key: []byte("in another shard")}
		task.Initialize(1, 1000, &onelogv1.Request{
			Step: &onelogv1.Step{Type: stepType, AttemptId: 1}, Operations: append(newTestTask("").Request.Operations, remote),
		})
		leader.SubmitTask(task)
		leader.StartTasks(testQuotaBytes)
		require.Equal(t, onelogv1.ErrorCode_ERROR_CODE_INVALID, g.requireResponse(request.NotApplied).Error.Code)
	}
}

// Its wait would keep the locks of the transaction's other parts.
func TestStep_ThatMeetsAStuckHolderIsRefusedAtOnce(t *testing.T) {
	g, leader := newLedGroup(t)
	g.submitOperation("old")
	g.submitStep(request.Prepare, 0, newTestTask("new").Request.Operations...)
	g.runUntilIdle(connectAll)
	locks, task := leader.leader.participant.Locks, &Task{Class: request.ClassParticipant}
	locks.MarkStuck(locks.FindHolder(1))
	task.Initialize(1, 1, &onelogv1.Request{Step: &onelogv1.Step{Type: request.Lock, AttemptId: 2}, Operations: newTestTask("").Request.Operations})
	g.hosts[1].responses = nil
	leader.SubmitTask(task)
	leader.StartTasks(testQuotaBytes)
	require.Equal(t, request.ReasonKeyLocked, g.requireResponse(request.NotApplied).Error.Reason)
}

// Each such prepare holds a part of its home's budget of calls to this shard. See docs/reference/known-issues.md.
func TestExpectedFailure_PrepareDoesNotWaitForTheUnansweredQueryOfAHolder(t *testing.T) {
	g, leader := newLedGroup(t)
	g.submitOperation("old")
	g.submitStep(request.Prepare, 0, newTestTask("new").Request.Operations...)
	g.runUntilIdle(connectAll)
	task := &Task{Class: request.ClassParticipant}
	task.Initialize(1, 1, &onelogv1.Request{Step: &onelogv1.Step{Type: request.Prepare, AttemptId: 2}, Operations: newTestTask("newer").Request.Operations})
	g.hosts[1].responses = nil
	leader.SubmitTask(task)
	leader.StartTasks(testQuotaBytes)
	for range 10 {
		g.elapsedMilli += consensus.TickInterval.Milliseconds()
		leader.Tick()
		g.runUntilIdle(connectAll)
	}
	require.NotEmpty(t, g.hosts[1].calls, "the query")
	require.Empty(t, g.hosts[1].responses, "the issue is fixed: make this an ordinary test")
}

func (h *testHost) GetPeer(uint32) txn.Peer { return h.peer }

type queueObserver struct {
	countingObserver
	delay time.Duration
}

func (o *queueObserver) ObserveParticipantQueue(delay time.Duration) { o.delay = delay }

func TestTransaction_RemainsLoadWhileItsParticipantAnswersOtherCalls(t *testing.T) {
	for isAnswering, expectedWaitCount := range map[bool]int{true: 0, false: 1} {
		g, leader := newLedGroup(t)
		g.submitOperation("in the memtable")
		g.runUntilIdle(connectAll)
		host, observer := g.hosts[1], &queueObserver{}
		task, remote := &Task{Sink: observer, TimeoutMs: 700}, &onelogv1.Operation{Type: request.Put, Key: []byte("in another shard")}
		task.Initialize(1, 1000, &onelogv1.Request{Operations: append(newTestTask("new").Request.Operations, remote)})
		g.elapsedMilli += 100
		leader.SubmitTask(task)
		leader.StartTasks(testQuotaBytes)
		require.Len(t, host.calls, 1)
		require.EqualValues(t, 600, host.calls[0].Step.TimeoutMs)
		for range 4 {
			if g.elapsedMilli += consensus.TickInterval.Milliseconds(); isAnswering {
				host.peer.VotedAt = g.elapsedMilli
			}
			leader.Tick()
		}
		require.Equal(t, expectedWaitCount, observer.waitCount)
		leader.ResumeCall(&host.calls[0], &onelogv1.Response{Outcome: request.Applied, IntentId: 1, QueueDelayMs: 190})
		g.runUntilIdle(connectAll)
		require.Equal(t, request.Applied, host.responsesByTask[task].GetOutcome())
		require.Equal(t, 190*time.Millisecond, observer.delay)
	}
}

func TestTransaction_ThatIsRefusedAtOnceIsLoadOnlyIfItsParticipantVotes(t *testing.T) {
	for name, test := range map[string]struct {
		voteAgeMs, waitMs int64
		expectedWaitCount int
	}{"voting participant": {150, 0, 0}, "failed participant": {200, 0, 1}, "slow worker": {1000, 100, 0}} {
		g, leader := newLedGroup(t)
		g.submitOperation("in the memtable")
		g.runUntilIdle(connectAll)
		host, observer := g.hosts[1], &countingObserver{}
		task, remote := &Task{Sink: observer}, &onelogv1.Operation{Type: request.Put, Key: []byte("in another shard")}
		task.Initialize(1, 1000, &onelogv1.Request{Operations: append(newTestTask("new").Request.Operations, remote)})
		task.ArrivedAt, host.peer.VotedAt = g.elapsedMilli, g.elapsedMilli-test.voteAgeMs
		leader.SubmitTask(task)
		leader.StartTasks(testQuotaBytes)
		g.elapsedMilli += test.waitMs
		leader.ResumeCall(&host.calls[0], request.NewRefusal(0, request.NewRefusalError(request.ReasonWorkerLimit, "full budget")))
		require.Equal(t, request.ReasonWorkerLimit, host.responsesByTask[task].GetError().GetReason())
		require.Equal(t, test.expectedWaitCount, observer.waitCount, name)
	}
}

func TestPrepare_ReportsItsWaitInTheBacklogAndIsRefusedAfterHalfOfItsCallersTimeout(t *testing.T) {
	for waitMs, expectedOutcome := range map[int64]onelogv1.Outcome{250: request.Applied, 251: request.NotApplied} {
		g, leader := newLedGroup(t)
		g.submitOperation("in the memtable")
		g.runUntilIdle(connectAll)
		task, lastIndex := &Task{Class: request.ClassParticipant}, leader.GetLastIndex()
		task.Initialize(1, 1, &onelogv1.Request{Step: &onelogv1.Step{Type: request.Prepare, AttemptId: 1, TimeoutMs: 500}, Operations: newTestTask("new").Request.Operations})
		g.hosts[1].responses = nil
		leader.SubmitTask(task)
		g.elapsedMilli += waitMs
		leader.StartTasks(testQuotaBytes)
		g.runUntilIdle(connectAll)
		vote := g.requireResponse(expectedOutcome)
		require.EqualValues(t, waitMs, vote.QueueDelayMs)
		if expectedOutcome == request.NotApplied {
			require.Equal(t, request.ReasonShardBacklog, vote.Error.Reason)
			require.Equal(t, lastIndex, leader.GetLastIndex())
		}
	}
}

func TestWrites_ThatMeetAStuckHolderAreNoLoadAndLeaveRoomForOtherKeys(t *testing.T) {
	g, leader := newLedGroup(t)
	g.submitOperation("old")
	g.submitStep(request.Prepare, 0, newTestTask("new").Request.Operations...)
	g.runUntilIdle(connectAll)
	locks, observer := leader.leader.participant.Locks, &countingObserver{}
	locks.MarkStuck(locks.FindHolder(1))
	g.hosts[1].responses = nil
	for range SharedTaskCount {
		task := newTestTask("newer")
		task.Sink = observer
		leader.SubmitTask(task)
		leader.StartTasks(testQuotaBytes)
	}
	require.InDelta(t, 3500, leader.GetTaskCount(), 500)
	require.Equal(t, SharedTaskCount, observer.waitCount)
	for _, response := range g.hosts[1].responses {
		require.Equal(t, request.NotApplied, response.Outcome)
		require.Equal(t, request.ReasonShardBacklog, response.Error.Reason)
	}
}
