package shard

import "slices"

// DecisionHold precedes a Cut that should have only whole transactions. The leader proposes no decision until
// ReleaseDecisions, so that the other shards can log their parts of the earlier ones. All other writes go on.
//
// It only makes success likely. Cut.HasPartialTransactions decides.
type DecisionHold struct {
	// onSettled is nil after its call.
	onSettled func()
}

// HoldDecisions calls onSettled exactly once: when no decision has an unacknowledged part, or at the release.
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
	if len(s.decisionHolds) > 0 && !s.hasOpenDecisions() {
		for _, hold := range s.decisionHolds {
			hold.reportSettled()
		}
	}
}

func (s *Shard) hasOpenDecisions() bool {
	return s.IsReadyLeader() && s.leader.coordinator.GetDecisionCount() > 0
}

// isDecisionHeld takes a write.
func (s *Shard) isDecisionHeld(task *Task) bool {
	return len(s.decisionHolds) > 0 && task.Transaction != nil && task.Transaction.HasVotes()
}
