package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/fifo"
)

// leadership is the state of one term as leader.
type leadership struct {
	// isReady is set once an entry of this term has been applied.
	isReady bool

	// confirmations wait for their round, in order.
	confirmations fifo.Queue[confirmation]
	// localRound is the last result of RequestConfirmation.
	round, localRound uint64
	needsRound        bool

	// firstIndex is the term's first entry.
	firstIndex uint64
	// mayCommit is set when an acknowledgement is beyond the commit index.
	mayCommit bool
	// overdueTicks counts the ticks with an overdue answer since the last check of the quorum.
	overdueTicks int

	// finishChange is not nil while a membership change is proposed.
	finishChange func(error)
	// changeEndIndex is the entry with which a majority stores the change's commit.
	changeEndIndex uint64
	// poll is not nil while the change waits for the voters' sightings.
	poll *sightingPoll
	hold commitHold
	// firstCommit is the commit index that a majority stores with the term's first entry.
	firstCommit uint64
	transfer    transfer
	stall       stall

	// hasThrottledMajority is set if a commit needs a follower that is throttled.
	hasThrottledMajority bool
	// hasBackgroundWork is set from MustDelayBackgroundWork until the next tick. pollTicks counts down to the next poll of the followers.
	hasBackgroundWork bool
	pollTicks         int

	// The values at the previous tick.
	tickLastIndex, tickCommit, tickRound uint64
}

// beginLeadership drops the library. Its term and vote are in the log, because no vote was requested before.
func (g *Group) beginLeadership() {
	g.library, g.needsReady = nil, false
	g.leader = &leadership{firstIndex: g.log.lastIndex + 1, firstCommit: g.hardState.Commit}
	for index := range g.members {
		g.members[index].progress = newProgress(g.leader.firstIndex)
	}
	// The faster followers commit entries before the slower ones have answered the first probe.
	g.log.retainTicks = max(g.log.retainTicks, retryTicks)
	g.appendEntry(raftpb.EntryNormal, nil)
	g.startPendingPoll()
	g.machine.BeginLeadership()
	g.host.RecordElection(g.election.transferTerm == g.term)
	g.logger.Debug("became leader", "shard", g.shard, "term", g.term)
}

func (g *Group) endLeadership() {
	ended := g.leader
	g.leader = nil
	g.machine.EndLeadership(ended.transfer.nodeID)
	if ended.finishChange != nil {
		ended.finishChange(ErrNotLeader)
	}
}

// stepDown makes the leader a follower without a leader, in the same term.
func (g *Group) stepDown() {
	g.role, g.leaderID = raft.StateFollower, 0
	g.endLeadership()
}

// Propose appends an entry to the log of a ready leader. data must not be empty, and must not change.
func (g *Group) Propose(data []byte) { g.appendEntry(raftpb.EntryNormal, data) }

// finishProposal runs after an entry of the current term was applied.
func (g *Group) finishProposal(entry *raftpb.Entry) {
	switch l := g.leader; {
	case !l.isReady:
		l.isReady, g.caughtUp = true, true
		g.machine.BeginProposals()
		if g.changeIndex > l.firstCommit || g.membership.NeedsPoll {
			l.finishChange = func(error) {}
			g.storeChangeCommit()
		}
	case entry.GetType() != raftpb.EntryNormal:
		g.storeChangeCommit()
	case g.appliedIndex != l.changeEndIndex:
	case g.membership.NeedsPoll:
		g.startSightingPoll()
	default:
		g.endChange()
	}
}

func (g *Group) endChange() {
	finish := g.leader.finishChange
	g.leader.finishChange = nil
	finish(nil)
}

// storeChangeCommit appends an empty entry after a membership change, because a commit
// index is stored only with a later entry. Without one, a restarted replica
// would return to the old membership, and need a removed voter.
func (g *Group) storeChangeCommit() {
	g.broadcastHeartbeat()
	g.appendEntry(raftpb.EntryNormal, nil)
	g.leader.changeEndIndex = g.log.lastIndex
}

// tickLeader sends heartbeats only when something is overdue, so neither an
// idle shard nor a busy one pays for them. A stalled follower has rarely lost a message. It is
// usually overloaded, in all its shards at once, so beyond retryTicks a stall causes only
// two heartbeats per check of the quorum, which the other followers must answer.
func (g *Group) tickLeader() (busy bool) {
	l := g.leader
	idle := g.log.lastIndex == l.tickLastIndex
	// A follower's report that its throttling has ended may be lost.
	overdue := g.updateThrottledMajority() || !g.HasLiveMajority() || l.transfer.started
	if l.confirmations.GetCount() > 0 && l.confirmations.Peek().round <= l.tickRound {
		// A stream's acknowledgement waits for the follower's disk, and these messages do not.
		overdue = true
		g.repeatConfirmations()
	}
	if busy = g.tickStall(); g.leader == nil {
		return true
	}
	g.rankFollowers()
	g.tickCompactionPoll()
	announcement, hasStall := g.newStreamRecord(nil), false
	for index := range g.members {
		follower := &g.members[index]
		follower.snapshotDelay = max(follower.snapshotDelay-1, 0)
		if follower.link == nil || !follower.isLive() || follower.receivesSnapshot {
			continue
		}
		follower.tickPacing(g.log.lastIndex)
		stalled, lacksCommit := follower.Match < l.tickLastIndex && !follower.advanced, idle && follower.commitIndex < g.hardState.Commit
		if follower.stalledTicks++; follower.advanced || !stalled && !lacksCommit {
			follower.stalledTicks = 0
		}
		hasStall = hasStall || stalled || lacksCommit && follower.awaitsCommit
		announcesCommit := lacksCommit && follower.stalledTicks < retryTicks
		overdue = overdue || follower.stalledTicks == retryTicks ||
			(announcesCommit && (follower.awaitsCommit || !g.streamRecord(index, &announcement)))
		busy = busy || lacksCommit || follower.Match < g.log.lastIndex
		follower.awaitsCommit = lacksCommit
		follower.advanced = false
	}
	l.tickLastIndex, l.tickRound = g.log.lastIndex, l.round
	busy = g.tickSightingPoll() || busy
	busy = g.tickTransfer() || busy || overdue || !idle || l.confirmations.GetCount() > 0
	if overdue || hasStall {
		if l.overdueTicks = (l.overdueTicks + 1) % stableTicks; l.overdueTicks == 0 && !g.checkQuorum() {
			g.stepDown()
			g.scheduleCampaign()
		}
		if overdue || l.overdueTicks%(stableTicks/2) == 1 {
			g.broadcastHeartbeat()
		}
	}
	return busy
}
