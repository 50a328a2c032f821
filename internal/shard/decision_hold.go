package shard

import (
	"slices"

	"github.com/dorellpay/onelog/internal/request"
)

// DecisionHold precedes a Cut that should have only whole transactions. The leader proposes no decision and begins no erasure
// until ReleaseDecisions, so that the earlier ones can log their remaining parts. All other writes go on.
//
// It only makes success likely. Cut.HasPartialTransactions decides.
type DecisionHold struct {
	// onSettled is nil after its call.
	onSettled func()
}

// HoldDecisions calls onSettled exactly once: when the earlier decisions and erasures are complete, or at the release.
// The caller must call ReleaseDecisions within a bounded time.
func (s *Shard) HoldDecisions(onSettled func()) *DecisionHold {
	hold := &DecisionHold{onSettled: onSettled}
	s.decisionHolds = append(s.decisionHolds, hold)
	s.reportSettled()
	return hold
}

// ReleaseDecisions is idempotent.
func (s *Shard) ReleaseDecisions(hold *DecisionHold) {
	if index := slices.Index(s.decisionHolds, hold); index >= 0 {
		s.decisionHolds = slices.Delete(s.decisionHolds, index, index+1)
		hold.reportSettled()
		s.resumeWaiting()
	}
}

func (h *DecisionHold) reportSettled() {
	if onSettled := h.onSettled; onSettled != nil {
		h.onSettled = nil
		onSettled()
	}
}

func (s *Shard) reportSettled() {
	if len(s.decisionHolds) > 0 && !s.hasPartialRequests() {
		for _, hold := range s.decisionHolds {
			hold.reportSettled()
		}
	}
}

func (s *Shard) hasPartialRequests() bool {
	return s.IsReadyLeader() && (s.leader.coordinator.GetDecisionCount() > 0 || s.leader.evaluator.HasErasure())
}

// isDecisionHeld takes a write.
func (s *Shard) isDecisionHeld(task *Task) bool {
	return len(s.decisionHolds) > 0 && (task.Transaction != nil && task.Transaction.HasVotes() || request.IsErase(task.Request))
}
