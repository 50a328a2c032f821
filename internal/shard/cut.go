package shard

import (
	"fmt"

	"github.com/dorellpay/onelog/internal/consensus"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Cut is one shard's part of a cut, which is one committed log index per shard. A coordinator calls BeginCut on the
// leaders of all shards, waits for all of them, and then calls FinishCut on each. Let T be an instant between the steps.
//
// Invariants of a position that FinishCut reports:
//   - It covers every entry that was committed at T, and so all that any response had revealed by then. It is the
//     commit index after T, of a leader that a majority has confirmed after T.
//   - It covers no entry that was proposed after T. It is at most the last index of BeginCut, in the same term.
//
// So if a cut has a write, it has every entry of any shard that was committed before that write was proposed: the
// writes that were acknowledged or read before it began, and the steps of a transaction that it depends on.
//
// Between the steps the leader holds its writes, so that the second invariant can be met under load. Neither invariant
// depends on the hold or on a clock. ReleaseHold may end it at any time, and FinishCut then fails if a later entry
// has committed.
type Cut struct {
	// HasPartialTransactions is false if, at BeginCut, every decision in the log had all its parts committed. Those are
	// then in the cut, by the first invariant. If that holds for all shards, the cut has each transaction whole or not at all.
	// An erasure that has not ended sets it too, because its steps are separate entries.
	HasPartialTransactions bool

	leadership *leadership
	isHolding  bool
	lastIndex  uint64

	// FinishCut sets these.
	position *nodev1.CutPosition
	round    uint64
	onFinish func(*nodev1.CutPosition, error)
}

// BeginCut holds the writes of a ready leader. The caller must call ReleaseHold within a bounded time.
func (s *Shard) BeginCut() (*Cut, error) {
	if !s.IsReadyLeader() {
		return nil, fmt.Errorf("shard %d: %w", s.GetShard(), consensus.ErrNotLeader)
	}
	s.proposeEntry()
	s.leader.holdCount++
	return &Cut{HasPartialTransactions: s.hasPartialRequests(), leadership: s.leader, isHolding: true, lastIndex: s.GetLastIndex()}, nil
}

// ReleaseHold starts the writes that wait for cut. It is idempotent.
func (s *Shard) ReleaseHold(cut *Cut) {
	if !cut.isHolding {
		return
	}
	cut.isHolding = false
	cut.leadership.holdCount--
	if cut.leadership.holdCount < 0 {
		panic(fmt.Sprintf("shard %d has hold count %d", s.GetShard(), cut.leadership.holdCount))
	}
	s.resumeWaiting()
}

// FinishCut releases the hold. It calls onFinish exactly once, at the latest when the term of leadership ends.
func (s *Shard) FinishCut(cut *Cut, onFinish func(*nodev1.CutPosition, error)) {
	defer s.ReleaseHold(cut)
	index := s.GetAppliedIndex()
	switch {
	case cut.leadership != s.leader || !s.IsActive():
		onFinish(nil, fmt.Errorf("shard %d has changed its leader during the cut: %w", s.GetShard(), consensus.ErrNotLeader))
	case index > cut.lastIndex:
		onFinish(nil, fmt.Errorf("%w: shard %d has committed index %d during the cut, expected at most %d",
			consensus.ErrRefused, s.GetShard(), index, cut.lastIndex))
	case index < s.GetHardState().Commit:
		panic(fmt.Sprintf("the leader of shard %d has applied index %d, expected its commit index %d", s.GetShard(), index, s.GetHardState().Commit))
	default:
		cut.position = &nodev1.CutPosition{
			ShardId: s.GetShard(), HistoryNumber: s.GetMembership().HistoryNumber, Index: index, Term: s.GetAppliedTerm(),
		}
		cut.round, cut.onFinish = s.RequestConfirmation(), onFinish
		s.leader.unconfirmedCuts.Push(cut)
	}
}

func (l *leadership) confirmCuts() {
	for l.unconfirmedCuts.GetCount() > 0 && l.unconfirmedCuts.Peek().round <= l.confirmedRound {
		cut := l.unconfirmedCuts.Pop()
		cut.onFinish(cut.position, nil)
	}
}

func (l *leadership) failCuts() {
	for _, cut := range l.unconfirmedCuts.Drain() {
		cut.onFinish(nil, fmt.Errorf("shard %d has lost its leader before a majority confirmed the cut: %w", cut.position.ShardId, consensus.ErrNotLeader))
	}
}
