package shard

import (
	"time"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/txn"
	"github.com/dorellpay/onelog/internal/txn/lock"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// longWaitTicks are at least one whole tick interval.
const longWaitTicks = 2

// WaitObserver is a Sink that counts its tasks as load.
type WaitObserver interface {
	// ObserveLongWait precedes Reply at most once, on the same goroutine. The task waits for a lock, for an erasure,
	// or for a shard that sends no vote, so no refusal of other requests would speed it up.
	ObserveLongWait()
}

// QueueObserver is a Sink that admits its tasks by their queues.
type QueueObserver interface {
	// ObserveParticipantQueue precedes Reply at most once, on the same goroutine. delay is the longest
	// wait that a participant of the task's transaction has reported.
	ObserveParticipantQueue(delay time.Duration)
}

// transactionHost implements txn.Host, and keeps those methods from the shard's callers.
type transactionHost struct{ *Shard }

func (s transactionHost) SendStep(class request.Class, step txn.Step, onResponse func(*onelogv1.Response)) {
	s.StartCall(&Call{Class: class, Step: step, Timeout: txn.CallTimeout, OnResponse: onResponse})
}

func (s transactionHost) ResumeTransaction(t *txn.Transaction) { s.startTask(t.Owner.(*Task)) }

func (s transactionHost) FinishTransaction(t *txn.Transaction, response *onelogv1.Response) {
	s.finishTask(t.Owner.(*Task), response)
}

func (s transactionHost) CancelLockWait(t *txn.Transaction) (wasParked bool) {
	task := t.Owner.(*Task)
	if wasParked = task.GetWaiter() != nil && task.GetWaiter().IsParked(); wasParked {
		task.LeaveQueues()
	}
	return wasParked
}

func (s transactionHost) ReserveVotes(t *txn.Transaction, size int) *onelogv1.Response {
	if task := t.Owner.(*Task); !task.ReserveVotes(size) {
		return task.NewMemoryRefusal()
	}
	return nil
}

func (s transactionHost) GetPeer(shard uint32) txn.Peer { return s.host.GetPeer(shard) }

func (s transactionHost) GetTimeoutMs(t *txn.Transaction) (timeoutMs uint32, isAbandoned bool) {
	task, now := t.Owner.(*Task), s.host.GetElapsedMilli()
	if task.TimeoutMs != 0 && task.getRules().obeysTimeout {
		timeoutMs = uint32(max(task.ArrivedAt+int64(task.TimeoutMs)-now, 1))
	}
	return timeoutMs, task.IsAbandoned(now)
}

func (s *Shard) isShardSilent(shard uint32) bool { return s.host.GetPeer(shard).IsSilent }

// hasStoppedVoting is meaningful only for a shard that has had a call for longWaitTicks.
func (s *Shard) hasStoppedVoting(shard uint32) bool {
	return s.host.GetElapsedMilli()-s.host.GetPeer(shard).VotedAt >= longWaitTicks*consensus.TickInterval.Milliseconds()
}

func (s transactionHost) CountAbort() { s.host.CountAbort() }

// beginTransactions follows the creation of the term's evaluator.
func (s *Shard) beginTransactions() {
	l := s.leader
	l.coordinator = txn.NewCoordinator(transactionHost{s})
	l.participant = txn.Participant{Caller: transactionHost{s}, Locks: l.evaluator.GetLocks(), Intents: s.state}
	for _, decision := range s.state.ListDecisions() {
		l.coordinator.InheritDecision(decision)
	}
}

// endTransactions returns the tasks that have waited for a lock or for another shard in a term that has ended.
func (l *leadership) endTransactions() (tasks []*Task) {
	if l.coordinator == nil {
		return nil
	}
	for _, t := range l.coordinator.Close() {
		tasks = append(tasks, t.Owner.(*Task))
	}
	for _, waiter := range l.participant.Locks.TakeParked(func(*lock.Waiter) bool { return true }) {
		tasks = append(tasks, waiter.Owner.(*Task))
	}
	return tasks
}

// GetOldestIntent returns nil unless the replica leads and has an intent.
func (s *Shard) GetOldestIntent() (intent *nodev1.Intent, ageMs uint64) {
	if s.leader == nil {
		return nil, 0
	}
	intent, now := s.state.GetOldestIntent(), s.getTime()
	return intent, now - min(now, intent.GetPreparedAtMs())
}

// suspendTask takes a task whose evaluation has met an obstacle.
func (s *Shard) suspendTask(task *Task) {
	s.proposeFullEntry()
	switch task.TakeObstacle() {
	case kv.NeedsEntry:
		task.fetchCount = 0
		s.addWaiting(task)
	case kv.NeedsFetch:
		s.fetchRecords(task)
	case kv.NeedsVotes:
		s.beginAttempt(task)
	case kv.NeedsLock:
		if task.Request.Step != nil && task.GetWaiter().HasMetStuckHolder() {
			// The wait would keep the locks of the transaction's other parts.
			s.refuseLockedTask(task)
			return
		}
		if task.GetWaiter().HasMetStuckHolder() {
			task.addWaitTicks(longWaitTicks)
			if task.getRules().obeysCountLimit && !s.hasRoomForStuckWait() {
				s.refuseTask(task, request.ReasonShardBacklog, "an undecided transaction holds a key of the request, and too many requests wait in shard %d: see onelog status")
				return
			}
		}
		task.fetchCount, task.GetWaiter().Owner = 0, task
		task.GetWaiter().Park()
		if t := task.Transaction; t != nil && t.HasVotes() {
			s.leader.coordinator.YieldIfWounded(t)
		} else if t != nil {
			// The wait for a reservation does not depend on the size of its batch.
			task.addWaitTicks(longWaitTicks)
		}
	}
}

func (s *Shard) refuseLockedTask(task *Task) {
	s.refuseTask(task, request.ReasonKeyLocked, "an undecided transaction holds a key of the request in shard %d: see onelog status")
}

func (s *Shard) beginAttempt(task *Task) {
	t, l := task.Transaction, s.leader
	if !task.GetWaiter().HasReservation() {
		task.LeaveQueues()
	}
	switch {
	case t.Owner != nil && s.hasWaitedTooLong(task):
		s.refuseTask(task, request.ReasonKeyLocked, "shard %d has repeated the transaction too often, because of conflicts or changes of leaders")
	case task.IsWrite() && !l.evaluator.HasRoomForDecision():
		s.refuseTask(task, request.ReasonParticipantFailed, "shard %d has too many commits that other shards have not acknowledged")
	default:
		if t.Owner == nil {
			t.Owner, t.Priority, t.IsLarge = task, lock.NewPriority(s.host.GetClusterTime()), task.Size > maxStalledSize
		}
		if waiter := task.GetWaiter(); waiter != nil {
			t.Priority = waiter.Priority
		}
		task.fetchCount, task.voteTickCount = 0, 0
		if t.HasPartIn(s.isShardSilent) {
			task.addVoteTicks(longWaitTicks)
			task.addWaitTicks(longWaitTicks)
		}
		t.Origin = l.evaluator.EncodeOrigin(&task.Task, s.GetMembership().HistoryNumber)
		l.coordinator.BeginAttempt(t)
	}
}

// hasWaitedTooLong leaves half of its caller's timeout to the rest of a step's transaction.
// Otherwise a full queue would start each step just in time to be aborted.
func (s *Shard) hasWaitedTooLong(task *Task) bool {
	limitMs := int64(txn.MaxWaitMs)
	if step := task.Request.Step; step != nil {
		if limitMs = txn.MaxStepWaitMs; step.TimeoutMs != 0 {
			limitMs = min(limitMs, int64(step.TimeoutMs/2))
		}
	}
	return s.host.GetElapsedMilli()-task.ArrivedAt > limitMs
}

// AsksForVote reports whether the task is a prepare or a lock.
func (t *Task) AsksForVote() bool {
	return t.Class == request.ClassParticipant && t.Request.Step != nil
}

// measureQueueDelay takes a task that leaves the backlog or the queue of a lock.
func (s *Shard) measureQueueDelay(task *Task) {
	task.queueDelayMs = uint32(max(s.host.GetElapsedMilli()-task.ArrivedAt, 0))
}

// reportQueueDelay passes the wait of a step to its home, and there to the transaction's sink. A lock that
// has outlasted the wait may be that of a failed home, so it is no queue.
func (t *Task) reportQueueDelay(response *onelogv1.Response) {
	if t.AsksForVote() && response.Error.GetReason() != request.ReasonKeyLocked {
		response.QueueDelayMs = t.queueDelayMs
	} else if t.Transaction != nil && t.Transaction.QueueDelayMs != 0 {
		if observer, ok := t.Sink.(QueueObserver); ok {
			observer.ObserveParticipantQueue(time.Duration(t.Transaction.QueueDelayMs) * time.Millisecond)
		}
	}
}

// addWaitTicks takes a task that waits for a lock, an erasure or another shard, and tells its sink once that wait is long.
func (t *Task) addWaitTicks(tickCount uint8) {
	if t.waitTickCount >= longWaitTicks {
		return
	}
	if t.waitTickCount += tickCount; t.waitTickCount >= longWaitTicks {
		if observer, ok := t.Sink.(WaitObserver); ok {
			observer.ObserveLongWait()
		}
	}
}

// addVoteTicks takes an attempt that waits for other shards. A long one loses its reservation, which would pass a failure on to the home's key.
func (t *Task) addVoteTicks(tickCount uint8) (isLong bool) {
	if t.voteTickCount = min(t.voteTickCount+tickCount, longWaitTicks); t.voteTickCount == longWaitTicks {
		t.LeaveQueues()
	}
	return t.voteTickCount == longWaitTicks
}

// startRead runs on a ready leader.
func (s *Shard) startRead(task *Task) {
	l, step := s.leader, task.Request.Step
	task.term = s.GetTerm()
	switch {
	case task.Transaction != nil && !task.Transaction.HasVotes():
		if l.evaluator.MayBeginRead(&task.Task, s.getTime(), &s.scratch.Evaluation) {
			s.beginAttempt(task)
		} else {
			s.suspendTask(task)
		}
	case step == nil || step.Type == request.Lock:
		s.runLocalRead(task)
	case step.Type == request.Unlock:
		task.response = &onelogv1.Response{Outcome: request.ConditionFailed}
		if l.evaluator.UnlockRead(step, s.getTime()) {
			task.response.Outcome = request.Applied
		}
		s.continueRead(task, kv.ReadDone)
	default:
		var needsConfirmation bool
		if task.response, needsConfirmation = l.coordinator.AnswerQuery(step); !needsConfirmation {
			task.term = 0
		} else if !s.state.ReviseAbort(&task.Task, task.response, s.GetMembership().HistoryNumber, &s.scratch.Evaluation) {
			s.fetchRecords(task)
			return
		}
		s.continueRead(task, kv.ReadDone)
	}
}

// meetsIntent reports whether the applied state cannot answer a read, because of a transaction that may have committed.
func (s *Shard) meetsIntent(task *Task) bool {
	switch {
	case task.term == 0 && task.GetConsistency() == onelogv1.Consistency_CONSISTENCY_STALE:
		return s.state.MeetsOldIntent(&task.Task, s.freshness.maxOldIntentID)
	case s.IsReadyLeader():
		return s.leader.evaluator.MustEvaluateRead(&task.Task, &s.scratch.Evaluation)
	default:
		return s.state.MeetsIntent(&task.Task)
	}
}

// lockRead takes a lock step whose records the applied state has. The unlock confirms the term.
// A failure confirms it at once, because a home of format version 5 does not wait for the unlock of a decline.
func (s *Shard) lockRead(task *Task, now uint64) {
	switch task.response = s.leader.evaluator.LockRead(&task.Task, task.response, now, &s.scratch.Evaluation); {
	case task.response == nil:
		s.suspendTask(task)
	case task.response.Outcome == request.Applied:
		s.finishTask(task, task.response)
	default:
		task.LeaveQueues()
		s.continueRead(task, kv.ReadDone)
	}
}

// resumeParked starts the tasks whose locks may be free.
func (s *Shard) resumeParked() {
	if !s.IsReadyLeader() {
		return
	}
	participant := s.leader.participant
	for ready := participant.Locks.TakeReady(); len(ready) > 0; ready = participant.Locks.TakeReady() {
		for _, waiter := range ready {
			task := waiter.Owner.(*Task)
			s.measureQueueDelay(task)
			s.startTask(task)
		}
	}
	participant.SendWounds()
}

// tickTransactions runs on a leader, and reports whether it has a timeout running.
func (s *Shard) tickTransactions() (isBusy bool) {
	l := s.leader
	if l.coordinator == nil {
		return false
	}
	now, locks := s.host.GetElapsedMilli(), l.participant.Locks
	for _, waiter := range locks.TakeParked(func(waiter *lock.Waiter) bool {
		task := waiter.Owner.(*Task)
		task.addWaitTicks(1)
		return task.hasCallerLeft(now) || s.hasWaitedTooLong(task)
	}) {
		if task := waiter.Owner.(*Task); task.hasCallerLeft(now) {
			s.dropTask(task)
		} else {
			s.refuseLockedTask(task)
		}
		isBusy = true
	}
	for t := range l.coordinator.ListAttempts() {
		// A wait for shards that vote on other transactions is a queue, and remains load.
		if task := t.Owner.(*Task); !t.HasVotes() && task.addVoteTicks(1) && t.AwaitsShard(s.hasStoppedVoting) {
			task.addWaitTicks(longWaitTicks)
		}
		isBusy = true
	}
	hasDecisions, needsEntry := l.coordinator.Tick()
	if needsEntry && s.canExpireRecords() {
		s.ProposeTime()
	}
	return l.participant.Tick() || hasDecisions || isBusy || locks.HasParked()
}
