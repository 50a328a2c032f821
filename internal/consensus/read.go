package consensus

import (
	"cmp"

	"github.com/dorellpay/onelog/internal/wire"
)

// confirmation waits for a majority to confirm, in a round that starts after
// its arrival, that no later term has begun. It stands for the state machine's reads of
// that round if follower is 0, and otherwise for that replica's request for a read index.
//
// This is Raft's ReadIndex protocol with its own messages, which need no
// allocation and no Ready on either side.
type confirmation struct {
	round              uint64
	follower, sequence uint64
}

// RequestConfirmation returns the next round of a ready leader, which ends in StateMachine.ConfirmRound.
func (g *Group) RequestConfirmation() (round uint64) {
	l := g.leader
	if l.localRound <= l.round {
		l.localRound = l.round + 1
		g.awaitConfirmation(confirmation{})
	}
	return l.localRound
}

func (g *Group) awaitConfirmation(pending confirmation) {
	l := g.leader
	pending.round, l.needsRound = l.round+1, true
	l.confirmations.Push(pending)
}

// beginRound starts a round if a confirmation waits for one. The caller must then call sendConfirmations.
func (g *Group) beginRound() bool {
	l := g.leader
	if !l.needsRound {
		return false
	}
	l.needsRound = false
	l.round++
	return true
}

// sendConfirmations asks the voters to which no record has carried the round. A record needs no
// message of its own, but its acknowledgement waits for the follower's sync.
func (g *Group) sendConfirmations(avoidsStreams bool) {
	round, record, isLightlyLoaded := g.leader.round, g.newStreamRecord(nil), g.host.IsLightlyLoaded()
	for index := range g.members {
		switch voter := &g.members[index]; {
		case voter.link == nil:
			voter.confirmedRound = round
		case voter.isLearner, voter.sentRound == round && !voter.throttled:
		case avoidsStreams || voter.throttled || isLightlyLoaded && !voter.isLazy || !g.streamRecord(index, &record):
			g.sendMessage(voter.link, wire.Message{Kind: wire.KindConfirm, To: voter.id, Term: g.term, Index: round})
		}
	}
	g.releaseConfirmed()
}

// repeatConfirmations starts a round whose messages do not wait for the followers' disks.
func (g *Group) repeatConfirmations() {
	g.leader.needsRound = true
	g.beginRound()
	g.sendConfirmations(true)
}

func (g *Group) recordConfirmation(from *member, round uint64) {
	if round > from.confirmedRound {
		from.confirmedRound = round
		g.releaseConfirmed()
	}
}

func (g *Group) releaseConfirmed() {
	confirmations := &g.leader.confirmations
	confirmedRound := uint64(0)
	for confirmations.GetCount() > 0 {
		if round := confirmations.Peek().round; round > confirmedRound {
			if !hasMajority(g.members, func(voter *member) bool { return voter.confirmedRound >= round }) {
				return
			}
			confirmedRound = round
		}
		if pending := confirmations.Pop(); pending.follower == 0 {
			g.machine.ConfirmRound(pending.round)
		} else if pending.follower == g.id {
			g.machine.HandleReadIndex(pending.sequence, g.hardState.Commit)
		} else if link := g.findLink(pending.follower); link != nil {
			g.sendMessage(link, wire.Message{
				Kind: wire.KindReadIndexResponse, To: pending.follower, Term: g.term, Index: pending.sequence, Commit: g.hardState.Commit,
			})
		}
	}
}

// readIndexRequests ask the leader for its commit index. A replica that has applied the answer has
// every entry that was committed before the request. Catching up after a start works the same way.
type readIndexRequests struct {
	// sequence is that of the last request, and firstSequence that of a follower's first one, or 0.
	sequence, firstSequence uint64
	needsRequest            bool
	// catchUpIndex is the first read index that was received, or 0, and awaitedIndex the highest.
	catchUpIndex, awaitedIndex uint64
}

// RequestReadIndex returns the sequence number of the next request, which ends in StateMachine.HandleReadIndex.
// A follower repeats it at each tick while StateMachine.NeedsReadIndex. A leader must be ready.
func (g *Group) RequestReadIndex() (sequence uint64) {
	if g.leader == nil {
		g.reads.needsRequest = true
		return g.reads.sequence + 1
	}
	g.reads.sequence++
	g.machine.RecordReadIndexRequest(g.reads.sequence)
	g.awaitConfirmation(confirmation{follower: g.id, sequence: g.reads.sequence})
	return g.reads.sequence
}

func (g *Group) needsReadIndex() bool {
	return (!g.caughtUp && g.reads.catchUpIndex == 0) || g.machine.NeedsReadIndex()
}

func (g *Group) sendReadIndexRequest() {
	reads := &g.reads
	if !reads.needsRequest {
		return
	}
	reads.needsRequest = false
	if link := g.findLink(g.leaderID); link != nil && g.needsReadIndex() {
		if reads.sequence++; reads.firstSequence == 0 {
			reads.firstSequence = reads.sequence
		}
		g.machine.RecordReadIndexRequest(reads.sequence)
		g.sendMessage(link, wire.Message{Kind: wire.KindReadIndex, To: g.leaderID, Term: g.term, Index: reads.sequence})
	}
}

func (g *Group) handleReadIndex(sender *member, m *wire.Message) {
	reads := &g.reads
	if reads.firstSequence == 0 || m.Index < reads.firstSequence || m.Index > reads.sequence {
		return
	}
	reads.catchUpIndex, reads.awaitedIndex = cmp.Or(reads.catchUpIndex, m.Commit), max(reads.awaitedIndex, m.Commit)
	g.machine.HandleReadIndex(m.Index, m.Commit)
	// The leader's commit index is in its own term. An equal term there proves
	// an equal log, so this replica can commit without waiting for an append.
	if m.Term == g.term && m.From == g.leaderID && m.Commit > g.hardState.Commit && g.log.getTerm(m.Commit) == m.Term {
		g.stepMessage(sender, &wire.Message{Kind: kindHeartbeat, From: m.From, To: g.id, Term: m.Term, Commit: m.Commit}, true)
	}
	g.ApplyCommitted()
	g.finishApply()
}

func (g *Group) finishApply() {
	if g.reads.catchUpIndex != 0 && g.appliedIndex >= g.reads.catchUpIndex {
		g.caughtUp = true
	}
	g.machine.FinishApply()
}
