package shard

import (
	"slices"

	"github.com/dorellpay/onelog/internal/fifo"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/txn"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// maxStalledTicks bounds the wait for a commit while a majority is connected
// but takes no entries, because it is throttled or its disks are stalled.
const maxStalledTicks = 40

// leadership is the state of one term as leader. Discarding it discards the overlay.
type leadership struct {
	// evaluator is nil until an entry of this term has been applied.
	evaluator    *kv.Evaluator
	serviceClock serviceClock
	// coordinator and participant are set with evaluator.
	coordinator *txn.Coordinator
	participant txn.Participant
	// proposed are the evaluated tasks, in order. Each waits for its entry.
	proposed fifo.Queue[*Task]
	// delayedBulkWrites wait until the slowest replica has caught up.
	delayedBulkWrites fifo.Queue[*Task]
	// The open entry has the number sealedCount.
	sealedCount, appliedCount uint64
	// sealTime is the Host.GetElapsedMilli of the last proposal.
	sealTime int64
	// stalledTicks counts the ticks for which proposals have waited since one was last applied.
	stalledTicks int
	// blockedTicks counts the ticks since a write could last start.
	blockedTicks int
	// unconfirmed are the reads whose response is computed. Each waits for its round, and for those before it.
	unconfirmed    fifo.Queue[*Task]
	confirmedRound uint64
	sweeper        sweeper
	erasure        erasureWaiters
	// holdCount counts the cuts for which writes wait, and unconfirmedCuts wait for their rounds, in order.
	holdCount       int
	unconfirmedCuts fifo.Queue[*Cut]
}

func (l *leadership) isStalled() bool { return l.stalledTicks > maxStalledTicks }

func (s stateMachine) BeginLeadership() {
	s.leader = &leadership{serviceClock: serviceClock{Host: s.host}}
	s.failFollowerReads()
}

func (s stateMachine) BeginProposals() {
	s.leader.evaluator = kv.NewEvaluator(s.state, &s.leader.serviceClock)
	s.leader.evaluator.Epoch = format.GetEpoch(s.GetTerm())
	s.beginTransactions()
}

func (s stateMachine) FlushProposal() { s.proposeEntry() }

func (s stateMachine) ConfirmRound(round uint64) {
	s.leader.confirmedRound = round
	for reads := &s.leader.unconfirmed; reads.GetCount() > 0 && reads.Peek().readSequence <= round; {
		task := reads.Pop()
		s.finishTask(task, task.response)
	}
	s.leader.confirmCuts()
}

func (s stateMachine) EndLeadership(successorNodeID uint32) {
	ended := s.leader
	s.leader = nil
	s.scratch.sweeps.releaseRecords(&ended.sweeper)
	s.scratch.sweeps.checkCount -= ended.sweeper.checkCount
	suspended := ended.endTransactions()
	ended.failCuts()
	s.abandonErasures(ended, successorNodeID)
	s.abandonProposed(ended, successorNodeID, request.ReasonLeaderChange, "the leader changed after the write was proposed")
	for _, task := range slices.Concat(ended.unconfirmed.Drain(), s.takeWaiting(), ended.delayedBulkWrites.Drain(), suspended) {
		s.redirectTask(task, successorNodeID)
	}
}

// abandonProposed answers the tasks whose entries may still commit.
func (s *Shard) abandonProposed(l *leadership, successorNodeID uint32, reason onelogv1.RefusalReason, message string) {
	for _, task := range l.proposed.Drain() {
		if task.IsWrite() {
			s.finishTask(task, &onelogv1.Response{Outcome: request.Unknown, Error: request.NewRefusalError(reason, message)})
		} else {
			s.redirectTask(task, successorNodeID)
		}
	}
}

func (s *Shard) hasOpenEntry() bool {
	return s.leader != nil && s.leader.evaluator != nil && s.leader.evaluator.GetEntrySize() > 0
}

// proposeEntry proposes all writes that were evaluated since the last call as one entry.
func (s *Shard) proposeEntry() {
	if s.hasOpenEntry() {
		s.leader.evaluator.ForgetDecisions(s.leader.coordinator.TakeFinished())
		s.leader.sealedCount, s.leader.sealTime = s.leader.sealedCount+1, s.host.GetElapsedMilli()
		s.Propose(s.leader.evaluator.SealEntry())
	}
}

// proposeFullEntry follows each evaluation, also one that has met an obstacle after it has added expiries.
func (s *Shard) proposeFullEntry() {
	if s.leader.evaluator.IsEntryFull() {
		s.proposeEntry()
	}
}

// finishProposal runs after the oldest proposed entry was applied.
func (s *Shard) finishProposal(data []byte) {
	l := s.leader
	l.evaluator.RetireEntry(data)
	number := l.appliedCount
	l.appliedCount, l.stalledTicks = number+1, 0
	l.coordinator.RetireEntry(number)
	for l.proposed.GetCount() > 0 && l.proposed.Peek().entryNumber == number {
		s.finishProposedTask(l.proposed.Pop())
	}
	if l.appliedCount == l.sweeper.minAppliedCount {
		s.resumeAfterErasure()
		s.startSweep()
	}
}

func (s *Shard) tickLeader() (busy bool) {
	l := s.leader
	if l.sealedCount > l.appliedCount {
		// Stalled tasks would keep the worker's other shards from being admitted.
		if l.stalledTicks++; l.isStalled() {
			s.abandonProposed(l, 0, request.ReasonCommitStalled, "a majority has not stored the write in time")
		}
	}
	busy = l.erasure.hasTasks()
	s.resumeAfterErasure()
	s.tickErasureWaiters()
	busy = s.refuseStalledTasks() || busy
	busy = s.tickTransactions() || busy
	busy = s.resumeBulkWrites() || busy
	busy = s.tickBlockedWrites() || busy
	s.startSweep()
	return s.tickTime() || busy
}
