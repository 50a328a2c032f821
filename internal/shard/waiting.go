package shard

import (
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/request"
)

// maxWaitingTicks bounds the wait for an election, a transfer, a flush or a cut.
const maxWaitingTicks = 20

// addWaiting keeps a task that cannot start yet, unless its caller has left.
func (s *Shard) addWaiting(task *Task) {
	if task.hasCallerLeft(s.host.GetElapsedMilli()) {
		s.dropTask(task)
	} else {
		s.waiting = append(s.waiting, task)
	}
}

// mustWait reports whether the replica expects to take writes soon, but cannot now.
func (s *Shard) mustWait() bool {
	if s.leader == nil {
		return s.IsActive() && s.AwaitsElection()
	}
	return s.leader.evaluator == nil || s.leader.holdCount > 0 || s.IsTransferring() || s.IsThrottled() || s.getTime() == 0
}

// canLogTimeForRead reports whether even a throttled leader can propose an entry without effects, which the read
// of an expired record needs. It has one in flight, and proposes one per tick at most.
func (s *Shard) canLogTimeForRead() bool {
	l := s.leader
	return l != nil && l.evaluator != nil && !s.IsTransferring() && s.getTime() != 0 && l.appliedCount == l.sealedCount &&
		l.holdCount == 0 && s.host.GetElapsedMilli()-l.sealTime >= consensus.TickInterval.Milliseconds() && s.host.HasReserveFor(&s.Group, nil)
}

func (s *Shard) restartWaitingReads() {
	tasks, waitingTicks := s.waiting, s.waitingTicks
	s.waiting, s.waitingTicks = nil, 0
	for _, task := range tasks {
		if task.IsWrite() {
			s.waiting, s.waitingTicks = append(s.waiting, task), waitingTicks
		} else {
			s.startTask(task)
		}
	}
}

func (s *Shard) takeWaiting() []*Task {
	tasks := s.waiting
	s.waiting, s.waitingTicks = nil, 0
	return tasks
}

func (s *Shard) restartWaiting() {
	for _, task := range s.takeWaiting() {
		s.startTask(task)
	}
}

// ResumeWaiting starts the tasks and the appends that waited, if the cause has ended.
func (s *Shard) ResumeWaiting() (resumed bool) {
	s.ReportThrottlingEnd()
	s.refusesWrites = s.refusesWrites && s.IsThrottled()
	return s.resumeWaiting()
}

func (s *Shard) resumeWaiting() (resumed bool) {
	if resumed = len(s.waiting) > 0 && !s.mustWait(); resumed {
		s.restartWaiting()
	}
	return resumed
}

func (s *Shard) tickWaiting() {
	if s.ResumeWaiting() || len(s.waiting) == 0 {
		return
	}
	if s.canLogTimeForRead() {
		if s.restartWaitingReads(); len(s.waiting) == 0 {
			return
		}
	}
	if s.waitingTicks++; s.waitingTicks <= maxWaitingTicks {
		return
	}
	s.refusesWrites = s.IsThrottled()
	for _, task := range s.takeWaiting() {
		switch {
		case s.leader != nil && !task.getRules().obeysWaitLimit:
			s.addWaiting(task)
		case s.refusesWrites:
			s.refuseThrottled(task)
		default:
			s.refuseTask(task, request.ReasonLeaderChange, "shard %d is changing its leader")
		}
	}
}

func (s *Shard) refuseThrottled(task *Task) {
	s.refuseTask(task, request.ReasonThrottled, "shard %d is throttled until its disks catch up")
}
