package shard

import (
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/txn"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// sweepRetryDelayMs follows a sweep that could not read the tables, or had no room among the node's scans.
const sweepRetryDelayMs = 200

// sweeper runs the on_expiry of the records that no request reads, and the steps of erasures. A sweep is a task
// without a caller. It is abandoned rather than queued, because the next one repeats its work.
type sweeper struct {
	// task is nil between sweeps.
	task *Task
	// The next sweep waits until the leader has applied minAppliedCount entries, and until retryTime of Host.GetElapsedMilli.
	minAppliedCount uint64
	retryTime       int64
}

// canExpireRecords reports whether a ready leader may log the effects of on_expiry now.
func (s *Shard) canExpireRecords() bool {
	return s.IsActive() && !s.mustWait() && !s.leader.isStalled() && s.HasLiveMajority() && !s.LacksWriteQuorum() && !s.MayBeOldOnlyVoter()
}

// startSweep starts a sweep if one is due. The replica leads.
func (s *Shard) startSweep() {
	l := s.leader
	if !s.state.MayNeedSweep() || l.sweeper.task != nil || l.appliedCount < l.sweeper.minAppliedCount ||
		s.host.GetElapsedMilli() < l.sweeper.retryTime || !s.IsReadyLeader() || !s.canExpireRecords() {
		return
	}
	now := s.getTime()
	if !l.evaluator.IsSweepDue(now) {
		return
	}
	l.sweeper.task = &Task{Shard: s.GetShard(), viewTime: new(s.state.GetShardTime())}
	l.evaluator.BeginSweep(&l.sweeper.task.Task, now)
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
