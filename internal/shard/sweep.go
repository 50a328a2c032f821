package shard

import (
	"github.com/dorellpay/onelog/internal/fifo"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/txn"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// sweepRetryDelayMs follows a sweep that could not read the tables, or had no room among the node's scans.
	sweepRetryDelayMs = 200
	// A worker's sweeps have sweepWindowCount records in progress, and sweepCountPerOperation more per operation in progress.
	// So they keep up with the writes of a saturated worker, each operation of which can start a timer.
	sweepWindowCount, sweepCountPerOperation = 512, 2
	// sweepReservationMs bounds the time for which a sweep counts in the window.
	sweepReservationMs = 100
	// With slow commits, the window instead has sweepCountPerCommitMs records per millisecond of the fastest one.
	sweepCountPerCommitMs = 192
	// A backlog of due records ends once no sweep has left one for backlogEndMs.
	backlogEndMs = 1000
	// A sweep checks its locked records unless its shard has maxShardCheckCount checks in progress, or its worker maxWorkerCheckCount.
	// Checks share their budgets with the steps of transactions. The timers of the other records are repeated anyway.
	maxShardCheckCount, maxWorkerCheckCount = 256, 2048
)

// sweepWindow keeps the sweeps of a worker's shards from filling the queues that they share with requests. See journal/mass-expiry.md.
//
// Invariants:
//   - reservedCount is the sum of that of the leaders' sweepers. A sweep counts from its scan until its entry is applied.
//   - Shards begin their sweeps in turn. One that cannot read or commit delays the others for about sweepReservationMs.
//   - The window covers the time that a commit takes without a backlog, so slow syncs and long round trips do not bound the rate of
//     sweeps. It does not grow during a backlog, whose own queues lengthen the commits.
type sweepWindow struct {
	queue         fifo.Queue[*Shard]
	reservedCount int
	// minCommitMs is the last commit of a sweep, or the fastest one during a backlog, which lasts until backlogEndTime.
	minCommitMs, backlogEndTime int64
	// checkCount is the sum of that of the leaders' sweepers.
	checkCount int
}

// observeCommit takes times of Host.GetElapsedMilli.
func (w *sweepWindow) observeCommit(proposalTime, now int64, hasBacklog bool) {
	if durationMs := min(now-proposalTime, sweepReservationMs); now >= w.backlogEndTime || durationMs < w.minCommitMs {
		w.minCommitMs = durationMs
	}
	if hasBacklog {
		w.backlogEndTime = now + backlogEndMs
	}
}

func (w *sweepWindow) getLimit(l *workerLoad) int {
	return max(sweepWindowCount, sweepCountPerCommitMs*int(w.minCommitMs)) + sweepCountPerOperation*l.operationCount
}

func (w *sweepWindow) releaseRecords(owner *sweeper) {
	w.reservedCount, owner.reservedCount = w.reservedCount-owner.reservedCount, 0
}

// sweeper runs the on_expiry of the records that no request reads, and the steps of erasures. A sweep is a task
// without a caller. It is abandoned rather than queued, because the next one repeats its work.
type sweeper struct {
	// task is nil between sweeps.
	task *Task
	// The next sweep waits until the leader has applied minAppliedCount entries, and until retryTime of Host.GetElapsedMilli.
	minAppliedCount uint64
	retryTime       int64
	// reservedCount is the last sweep's part of the sweepWindow, which it keeps until releaseTime at most.
	reservedCount int
	releaseTime   int64
	isQueued      bool
	// hasProposal is set while the entry that the last sweep has proposed at proposalTime is not applied.
	hasProposal  bool
	proposalTime int64
	// checkCount checks of locked records are in progress. At maxShardCheckCount, the next sweep waits for them until checkWaitTime.
	checkCount    int
	checkWaitTime int64
}

// canExpireRecords reports whether a ready leader may log the effects of on_expiry now.
func (s *Shard) canExpireRecords() bool {
	return s.IsActive() && !s.mustWait() && !s.leader.isStalled() && s.HasLiveMajority() && !s.LacksWriteQuorum() && !s.MayBeOldOnlyVoter()
}

// isSweepDue reports whether the replica leads, and could begin a sweep now.
func (s *Shard) isSweepDue() bool {
	l := s.leader
	return l != nil && s.state.MayNeedSweep() && l.sweeper.task == nil && l.appliedCount >= l.sweeper.minAppliedCount &&
		s.host.GetElapsedMilli() >= l.sweeper.retryTime && !s.awaitsChecks() && s.IsReadyLeader() && s.canExpireRecords() && l.evaluator.IsSweepDue(s.getTime())
}

// startSweep queues a sweep if one is due, and begins those of the worker for which its window has room. The replica leads.
func (s *Shard) startSweep() {
	l, window := s.leader, &s.scratch.sweeps
	if w := &l.sweeper; w.reservedCount > 0 && (w.task == nil && l.appliedCount >= w.minAppliedCount || s.host.GetElapsedMilli() >= w.releaseTime) {
		window.releaseRecords(w)
	}
	if w := &l.sweeper; w.hasProposal && l.appliedCount >= w.minAppliedCount {
		w.hasProposal = false
		window.observeCommit(w.proposalTime, s.host.GetElapsedMilli(), s.isSweepDue())
	}
	if !l.sweeper.isQueued && s.isSweepDue() {
		l.sweeper.isQueued = true
		window.queue.Push(s)
	}
	for window.queue.GetCount() > 0 && window.reservedCount < window.getLimit(&s.scratch.load) {
		next := window.queue.Pop()
		if next.leader != nil {
			next.leader.sweeper.isQueued = false
		}
		if next.isSweepDue() {
			next.beginSweep()
		}
	}
}

func (s *Shard) beginSweep() {
	l, window := s.leader, &s.scratch.sweeps
	window.releaseRecords(&l.sweeper)
	l.sweeper.reservedCount, l.sweeper.releaseTime = l.evaluator.GetSweepLimit(), s.host.GetElapsedMilli()+sweepReservationMs
	window.reservedCount += l.sweeper.reservedCount
	l.sweeper.task = &Task{Shard: s.GetShard(), viewTime: new(s.state.GetShardTime())}
	l.evaluator.BeginSweep(&l.sweeper.task.Task, s.getTime())
	s.host.ScanRecords(s, l.sweeper.task)
}

// resumeSweep continues a sweep after its scan, and after each fetch.
func (s *Shard) resumeSweep(task *Task, err error) {
	l := s.leader
	if l == nil || l.sweeper.task != task {
		return
	}
	if err != nil || task.fetchCount > maxFetchCount || !s.canExpireRecords() {
		l.sweeper.task, l.sweeper.retryTime = nil, s.host.GetElapsedMilli()+sweepRetryDelayMs
		return
	}
	now, sealedCount := s.getEntryTime(), l.sealedCount
	l.evaluator.SetClockBounds(s.getClockBounds())
	isDone := l.evaluator.ExpireRecords(&task.Task, now, &s.scratch.Evaluation)
	s.proposeEntry()
	if !isDone {
		task.fetchCount++
		s.host.FetchRecords(s, task)
		return
	}
	s.checkLockedRecords(task.GetLockedKeys())
	l.evaluator.FinishSweep(&task.Task)
	l.sweeper.task, l.sweeper.minAppliedCount = nil, l.sealedCount
	l.sweeper.hasProposal, l.sweeper.proposalTime = sealedCount < l.sealedCount, s.host.GetElapsedMilli()
	s.startSweep()
}

func (s *Shard) awaitsChecks() bool {
	return s.leader.sweeper.checkCount >= maxShardCheckCount && s.host.GetElapsedMilli() < s.leader.sweeper.checkWaitTime
}

// checkLockedRecords reads due records, which waits for their locks and then runs their on_expiry.
func (s *Shard) checkLockedRecords(keys [][]byte) {
	owner, window := &s.leader.sweeper, &s.scratch.sweeps
	if len(keys) == 0 || owner.checkCount >= maxShardCheckCount || window.checkCount >= maxWorkerCheckCount {
		return
	}
	owner.checkCount, window.checkCount = owner.checkCount+len(keys), window.checkCount+len(keys)
	owner.checkWaitTime = s.host.GetElapsedMilli() + sweepReservationMs
	finishCheck := func(*onelogv1.Response) {
		owner.checkCount, window.checkCount = owner.checkCount-1, window.checkCount-1
		s.startSweep()
	}
	for _, key := range keys {
		// The check reveals nothing of the record.
		check := &onelogv1.Operation{Type: request.Check, Key: key, Condition: onelogv1.Condition_CONDITION_ABSENT}
		s.StartCall(&Call{
			Class: request.ClassParticipant, Request: &onelogv1.Request{Operations: []*onelogv1.Operation{check}},
			Timeout: txn.CallTimeout, OnResponse: finishCheck,
		})
	}
}

// getBlockedExpiryKey returns nil, or on a leader the key of a due record whose on_expiry cannot apply.
func (s *Shard) getBlockedExpiryKey() []byte {
	if !s.IsReadyLeader() {
		return nil
	}
	return s.leader.evaluator.GetBlockedExpiryKey()
}
