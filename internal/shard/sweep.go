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
)

// sweepWindow keeps the sweeps of a worker's shards from filling the queues that they share with requests. See journal/mass-expiry.md.
//
// Invariants:
//   - reservedCount is the sum of that of the leaders' sweepers. A sweep counts from its scan until its entry is applied.
//   - Shards begin their sweeps in turn. One that cannot read or commit delays the others for about sweepReservationMs.
type sweepWindow struct {
	queue         fifo.Queue[*Shard]
	reservedCount int
}

func (w *sweepWindow) releaseRecords(owner *sweeper) {
	w.reservedCount, owner.reservedCount = w.reservedCount-owner.reservedCount, 0
}

func (l *workerLoad) getSweepWindowCount() int {
	return sweepWindowCount + sweepCountPerOperation*l.operationCount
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
}

// canExpireRecords reports whether a ready leader may log the effects of on_expiry now.
func (s *Shard) canExpireRecords() bool {
	return s.IsActive() && !s.mustWait() && !s.leader.isStalled() && s.HasLiveMajority() && !s.LacksWriteQuorum() && !s.MayBeOldOnlyVoter()
}

// isSweepDue reports whether the replica leads, and could begin a sweep now.
func (s *Shard) isSweepDue() bool {
	l := s.leader
	return l != nil && s.state.MayNeedSweep() && l.sweeper.task == nil && l.appliedCount >= l.sweeper.minAppliedCount &&
		s.host.GetElapsedMilli() >= l.sweeper.retryTime && s.IsReadyLeader() && s.canExpireRecords() && l.evaluator.IsSweepDue(s.getTime())
}

// startSweep queues a sweep if one is due, and begins those of the worker for which its window has room. The replica leads.
func (s *Shard) startSweep() {
	l, window := s.leader, &s.scratch.sweeps
	if w := &l.sweeper; w.reservedCount > 0 && (w.task == nil && l.appliedCount >= w.minAppliedCount || s.host.GetElapsedMilli() >= w.releaseTime) {
		window.releaseRecords(w)
	}
	if !l.sweeper.isQueued && s.isSweepDue() {
		l.sweeper.isQueued = true
		window.queue.Push(s)
	}
	for window.queue.GetCount() > 0 && window.reservedCount < s.scratch.load.getSweepWindowCount() {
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
	now := s.getEntryTime()
	l.evaluator.SetClockBounds(s.getClockBounds())
	isDone := l.evaluator.ExpireRecords(&task.Task, now, &s.scratch.Evaluation)
	s.proposeEntry()
	if !isDone {
		task.fetchCount++
		s.host.FetchRecords(s, task)
		return
	}
	for _, key := range task.GetLockedKeys() {
		// The check reveals nothing of the record.
		check := &onelogv1.Operation{Type: request.Check, Key: key, Condition: onelogv1.Condition_CONDITION_ABSENT}
		s.StartCall(&Call{
			Class: request.ClassParticipant, Request: &onelogv1.Request{Operations: []*onelogv1.Operation{check}},
			Timeout: txn.CallTimeout, OnResponse: func(*onelogv1.Response) {},
		})
	}
	l.evaluator.FinishSweep(&task.Task)
	l.sweeper.task, l.sweeper.minAppliedCount = nil, l.sealedCount
	s.startSweep()
}

// getBlockedExpiryKey returns nil, or on a leader the key of a due record whose on_expiry cannot apply.
func (s *Shard) getBlockedExpiryKey() []byte {
	if !s.IsReadyLeader() {
		return nil
	}
	return s.leader.evaluator.GetBlockedExpiryKey()
}
