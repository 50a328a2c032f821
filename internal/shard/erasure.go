package shard

import (
	"slices"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// erasureWaiters are the tasks of a leader that wait for the erasure of a partition to end. The shard's task limits bound them.
type erasureWaiters struct {
	// blocked have not been evaluated. The entries of erasing have been applied, and their responses are ready.
	blocked, erasing []*Task
}

func (w *erasureWaiters) hasTasks() bool { return len(w.blocked)+len(w.erasing) > 0 }

// awaitErasure takes a task that cannot be evaluated before an erasure has ended, and reports whether it has.
func (s *Shard) awaitErasure(task *Task) (isTaken bool) {
	l := s.leader
	if !l.evaluator.MustAwaitErasure(&task.Task) {
		return false
	}
	task.LeaveQueues()
	if task.Transaction != nil && task.Transaction.HasVotes() {
		// Its locks in other shards could hold up a transaction for which the erasure waits.
		s.refuseTask(task, request.ReasonKeyLocked, "shard %d is erasing a partition of the transaction")
	} else {
		l.erasure.blocked = append(l.erasure.blocked, task)
	}
	return true
}

// resumeAfterErasure continues the tasks whose erasure has ended, and ends those whose caller has left.
func (s *Shard) resumeAfterErasure() {
	l, now := s.leader, s.host.GetElapsedMilli()
	waiters := l.erasure
	l.erasure = erasureWaiters{}
	for _, task := range waiters.erasing {
		if s.state.IsErasing(&task.Task) {
			l.erasure.erasing = append(l.erasure.erasing, task)
		} else {
			s.finishTask(task, task.response)
		}
	}
	for _, task := range waiters.blocked {
		switch {
		case task.hasCallerLeft(now):
			s.dropTask(task)
		case !l.evaluator.MustAwaitErasure(&task.Task):
			s.startTask(task)
		default:
			l.erasure.blocked = append(l.erasure.blocked, task)
		}
	}
	s.reportSettled()
}

// tickErasureWaiters treats a long wait for an erasure like one for a lock: the task stops counting as load, and
// is refused if it holds memory that its connection needs, or capacity that the shard's other partitions need.
func (s *Shard) tickErasureWaiters() {
	waiters := &s.leader.erasure
	for _, task := range slices.Concat(waiters.erasing, waiters.blocked) {
		task.addWaitTicks(1)
	}
	blocked := waiters.blocked
	waiters.blocked = nil
	// The newest tasks are refused first.
	for _, task := range slices.Backward(blocked) {
		switch {
		case s.recordWaitingTick(task):
			s.refuseTask(task, request.ReasonNodeMemory, "too many requests of the connection wait, as this one has for an erasure in shard %d")
		case task.waitTickCount >= longWaitTicks && task.getRules().obeysCountLimit && !s.hasRoomForStuckWait():
			s.refuseTask(task, request.ReasonShardBacklog, "the request waits for an erasure, and too many requests wait in shard %d")
		default:
			waiters.blocked = append(waiters.blocked, task)
		}
	}
	slices.Reverse(waiters.blocked)
}

// abandonErasures answers the waiters of a leadership that has ended. The next leader completes the erasures.
func (s *Shard) abandonErasures(ended *leadership, successorNodeID uint32) {
	for _, task := range ended.erasure.erasing {
		failure := request.NewRefusalError(request.ReasonLeaderChange, "the leader changed during the erasure, which continues")
		s.finishTask(task, &onelogv1.Response{Outcome: request.Unknown, Error: failure})
	}
	for _, task := range ended.erasure.blocked {
		s.redirectTask(task, successorNodeID)
	}
}
