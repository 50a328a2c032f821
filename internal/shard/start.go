package shard

import (
	"fmt"

	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// startQueuedTask takes a task from the backlog.
func (s *Shard) startQueuedTask(task *Task) {
	if s.measureQueueDelay(task); task.AsksForVote() && s.IsReadyLeader() && s.hasWaitedTooLong(task) {
		s.refuseTask(task, request.ReasonShardBacklog, "parts of transactions arrive faster than shard %d finishes them")
	} else {
		s.startTask(task)
	}
}

// startTask runs for a new task, and again after each wait. The replica's role decides first, and then the task's class.
func (s *Shard) startTask(task *Task) {
	if task.IsAbandoned(s.host.GetElapsedMilli()) {
		s.dropTask(task)
		return
	}
	needsLeadership := s.routeTask(task)
	switch {
	case !needsLeadership:
	case task.IsWrite():
		s.startWrite(task)
	case !s.IsReadyLeader():
		s.addWaiting(task)
	default:
		s.startRead(task)
	}
}

// routeTask refuses or redirects a task that this replica cannot serve, and starts a read that needs no leader.
// It returns true, and leaves the task to its caller, if the replica leads with a majority or awaits an election.
func (s *Shard) routeTask(task *Task) (needsLeadership bool) {
	switch consistency := task.GetConsistency(); {
	case !s.IsActive(), s.IsDamaged() && s.leader == nil:
		s.redirectTask(task, 0)
	case s.MayBeOldOnlyVoter():
		s.refuseTask(task, request.ReasonNoMajority,
			"shard %d has too few voters for its replica count on this node, whose disk may be old: start the shard's other nodes")
	case consistency == onelogv1.Consistency_CONSISTENCY_STALE && s.IsServing() && s.checkFreshness():
		s.runLocalRead(task)
	case consistency == onelogv1.Consistency_CONSISTENCY_STALE && s.IsServing() && s.leader == nil:
		// A leader instead confirms the read like a linearizable one.
		s.refuseStaleRead(task)
	case consistency == onelogv1.Consistency_CONSISTENCY_FOLLOWER && s.IsServing() && s.leader == nil && s.HasLeader():
		task.Trace.enterStage(StageReadConfirmation)
		s.awaitReadIndex(task)
	case s.leader == nil && !s.AwaitsElection():
		s.redirectTask(task, 0)
	case s.leader != nil && !s.HasLiveMajority():
		s.refuseTask(task, request.ReasonNoMajority, "shard %d has no live majority")
	case s.LacksWriteQuorum() && task.IsWrite():
		s.refuseTask(task, request.ReasonNoMajority, "shard %d has too few voters for its replica count: replace the lost nodes, or run onelog set-replicas")
	default:
		return true
	}
	return false
}

// startWrite applies the rules of the task's class. getWriteRefusal must report each lasting refusal.
func (s *Shard) startWrite(task *Task) {
	rules, leads := task.getRules(), s.leader != nil
	isStalled := leads && s.leader.isStalled()
	switch {
	case s.LacksSpace() && rules.obeysSpaceReserve && leads && request.AddsData(task.Request):
		s.refuseUnlessRepeat(task, "the disks of shard %d are full, so it accepts only reads and deletes until space is free: see onelog status")
	case s.IsOutOfSpace() && rules.obeysSpaceReserve && leads && task.Request.Idempotency != nil:
		// Its record outlasts the shortage, and the rest of the reserve is for the rewrites.
		s.refuseUnlessRepeat(task, "the disks of shard %d have no space for an idempotency record: delete without an idempotency key until space is free")
	case isStalled && rules.obeysWaitLimit:
		s.refuseTask(task, request.ReasonCommitStalled, "a majority of shard %d cannot append, because its disks are full or stalled: see onelog status")
	case task.Request.IsBulk && task.Transaction == nil && s.MustDelayBackgroundWork():
		// No other request may wait for a delayed write, as it would for the locks of a transaction across shards.
		task.LeaveQueues()
		s.leader.delayedBulkWrites.Push(task)
	case s.refusesWrites && rules.obeysWaitLimit && s.IsThrottled():
		s.refuseThrottled(task)
	case isStalled, s.mustWait(), !s.IsReadyLeader(), s.isDecisionHeld(task):
		s.addWaiting(task)
	default:
		s.leader.blockedTicks = 0
		s.evaluateTask(task)
	}
}

// refuseTask ends a task with a transient refusal, whose message formats the shard's ID.
func (s *Shard) refuseTask(task *Task, reason onelogv1.RefusalReason, format string) {
	s.finishTask(task, kv.NewTransientRefusal(reason, fmt.Sprintf(format, s.GetShard())))
}

// refuseUnlessRepeat refuses a write for lack of disk space, with a message that formats the shard's ID. It answers a repeat,
// which stores nothing, because retention time advances meanwhile.
func (s *Shard) refuseUnlessRepeat(task *Task, format string) {
	hasResult, isResolved := false, true
	if task.Request.Idempotency != nil && !s.leader.isStalled() && !s.mustWait() {
		hasResult, isResolved = s.leader.evaluator.FindResult(&task.Task, s.getTime(), &s.scratch.Evaluation)
	}
	switch {
	case !isResolved:
		s.fetchRecords(task)
	case hasResult:
		s.evaluateTask(task)
	default:
		s.refuseTask(task, request.ReasonDiskFull, format)
	}
}

// dropTask ends a task whose caller has left. A retry that has joined it starts instead.
func (s *Shard) dropTask(task *Task) {
	for task != nil && task.hasCallerLeft(s.host.GetElapsedMilli()) {
		retry := s.promoteRetry(task)
		s.finishTask(task, request.NewRefusal(0, request.NewAbandonedError()))
		task = retry
	}
	if task != nil {
		s.startTask(task)
	}
}
