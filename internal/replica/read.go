package replica

import (
	"github.com/dorellpay/onelog/internal/wire"
)

// followerReadTicks bounds a follower read. The client then asks the leader.
const followerReadTicks = 10

// confirmation waits for a majority to confirm, in a round that starts after
// its arrival, that no later term has begun. It is a local read whose response
// is computed, or a follower's request for a read index.
//
// This is Raft's ReadIndex protocol with its own messages, which need no
// allocation and no Ready on either side.
type confirmation struct {
	round              uint64
	task               *Task
	follower, sequence uint64
}

func (r *Replica) awaitConfirmation(pending confirmation) {
	l := r.leader
	pending.round, l.needsRound = l.round+1, true
	l.confirmations.push(pending)
}

func (r *Replica) startConfirmation() {
	l := r.leader
	if !l.needsRound {
		return
	}
	l.needsRound = false
	l.round++
	for index := range r.members {
		if voter := &r.members[index]; voter.link == nil {
			voter.confirmedRound = l.round
		} else if !voter.isLearner {
			r.sendMessage(voter.link, wire.Message{Kind: wire.KindConfirm, To: voter.id, Term: r.term, Index: l.round})
		}
	}
	r.releaseConfirmed()
}

func (r *Replica) releaseConfirmed() {
	confirmations := &r.leader.confirmations
	confirmedRound := uint64(0)
	for confirmations.getCount() > 0 {
		if round := confirmations.peek().round; round > confirmedRound {
			if !hasMajority(r.members, func(voter *member) bool { return voter.confirmedRound >= round }) {
				return
			}
			confirmedRound = round
		}
		if pending := confirmations.pop(); pending.task != nil {
			r.finishTask(pending.task, pending.task.response)
		} else if link := r.findLink(pending.follower); link != nil {
			r.sendMessage(link, wire.Message{
				Kind: wire.KindReadIndexResponse, To: pending.follower, Term: r.term, Index: pending.sequence, Commit: r.hardState.Commit,
			})
		}
	}
}

// followerReads are reads that a follower serves once it has applied the
// leader's commit index. Catching up after a start works the same way.
type followerReads struct {
	// sequence numbers the requests for a read index.
	sequence     uint64
	needsRequest bool
	// unindexed wait for a response, and indexed for the applied index. Both are in order.
	unindexed, indexed queue[*Task]
	// firstSequence is this replica's first request, or 0.
	firstSequence uint64
	// catchUpIndex is the first read index that was received, or 0.
	catchUpIndex uint64
	// stalledTicks counts the ticks since a read last finished.
	stalledTicks int
}

func (r *Replica) awaitReadIndex(task *Task) {
	task.readSequence, r.follower.needsRequest = r.follower.sequence+1, true
	r.follower.unindexed.push(task)
}

func (r *Replica) needsReadIndex() bool {
	return r.follower.unindexed.getCount() > 0 || (!r.caughtUp && r.follower.catchUpIndex == 0)
}

func (r *Replica) requestReadIndex() {
	f := &r.follower
	if !f.needsRequest {
		return
	}
	f.needsRequest = false
	if link := r.findLink(r.leaderID); link != nil && r.needsReadIndex() {
		if f.sequence++; f.firstSequence == 0 {
			f.firstSequence = f.sequence
		}
		r.sendMessage(link, wire.Message{Kind: wire.KindReadIndex, To: r.leaderID, Term: r.term, Index: f.sequence})
	}
}

func (r *Replica) handleReadIndex(sender *member, m *wire.Message) {
	f := &r.follower
	if f.firstSequence == 0 || m.Index < f.firstSequence || m.Index > f.sequence {
		return
	}
	if f.catchUpIndex == 0 {
		f.catchUpIndex = m.Commit
	}
	for f.unindexed.getCount() > 0 && f.unindexed.peek().readSequence <= m.Index {
		task := f.unindexed.pop()
		task.readIndex = m.Commit
		f.indexed.push(task)
	}
	// The leader's commit index is in its own term. An equal term there proves
	// an equal log, so this replica can commit without waiting for an append.
	if m.Term == r.term && m.From == r.leaderID && m.Commit > r.hardState.Commit && r.log.getTerm(m.Commit) == m.Term {
		r.stepMessage(sender, &wire.Message{Kind: kindHeartbeat, From: m.From, To: r.id, Term: m.Term, Commit: m.Commit}, true)
	}
	r.releaseFollowerReads()
}

func (r *Replica) releaseFollowerReads() {
	f := &r.follower
	if f.catchUpIndex != 0 && r.appliedIndex >= f.catchUpIndex {
		r.caughtUp = true
	}
	for f.indexed.getCount() > 0 && f.indexed.peek().readIndex <= r.appliedIndex {
		f.stalledTicks = 0
		r.runLocalRead(f.indexed.pop())
	}
}

func (r *Replica) tickFollowerReads() (busy bool) {
	f := &r.follower
	if f.stalledTicks++; f.unindexed.getCount()+f.indexed.getCount() == 0 {
		f.stalledTicks = 0
	} else if f.stalledTicks > followerReadTicks {
		r.failFollowerReads()
	}
	f.needsRequest = r.needsReadIndex()
	return f.needsRequest || f.stalledTicks > 0
}

func (r *Replica) failFollowerReads() {
	for _, task := range append(r.follower.indexed.drain(), r.follower.unindexed.drain()...) {
		r.redirectTask(task, 0)
	}
}
