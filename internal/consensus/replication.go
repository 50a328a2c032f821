package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The library elects a leader, and is then dropped. The leader appends, sends and commits
// here, with the library's tracker.Progress for each follower, and in the library's messages.
// See journal/replication-streams.md.

// progress is what the current leader knows about a member.
type progress struct {
	tracker.Progress
	// commitIndex is the follower's, as last reported. 0 asks for a heartbeat.
	commitIndex uint64
	// rejoinIndex is the leader's commit index at the last change of the connection.
	rejoinIndex uint64
	// sentRound is the last round of confirmation that a stream has carried.
	sentRound, confirmedRound uint64
	// checkedMatch is Match at the last check of a stall.
	checkedMatch uint64
	reachability reachability
	// advanced is set if Match grew since the last tick.
	advanced bool
	// stalledTicks counts the consecutive ticks in which Match did not grow, and the member lacked an entry or the commit index.
	stalledTicks int
	// isLazy is set while a majority of faster voters commits without this one.
	isLazy bool
	// awaitsCommit is set if the last tick announced the commit index.
	awaitsCommit bool
	throttled    bool
	isDamaged    bool
	// fitTicks counts the ticks for which the member could have led.
	fitTicks, snapshotDelay int
	// failedSnapshotCount counts the transfers since the last one that succeeded.
	failedSnapshotCount int
	exclusion           exclusion
	pacing              pacing
}

// newProgress starts to probe a follower at nextIndex.
func newProgress(nextIndex uint64) progress {
	return progress{Progress: tracker.Progress{Next: nextIndex, Inflights: tracker.NewInflights(maxInflightCount, maxInflightBytes)}}
}

// appendEntry adds an entry of the leader's term to the log, and sends it.
func (g *Group) appendEntry(entryType raftpb.EntryType, data []byte) {
	record := g.newStreamRecord(data)
	isStreamable := entryType == raftpb.EntryNormal && len(data) > 0
	g.storeEntries(g.scratch.newEntry(record.Index+1, g.term, entryType, data))
	g.host.HoldResponse(g, wire.Message{Kind: kindAppendResponse, To: g.id, Term: g.term, Index: g.log.lastIndex})
	var slowest *Stream
	for index := range g.members {
		switch to := &g.members[index]; {
		case to.link == nil:
		case !isStreamable || !g.streamRecord(index, &record):
			g.sendAppend(to, false)
		case !to.isLazy && !to.isLearner:
			if stream := to.link.GetStream(g.shard); slowest == nil || stream.predictSealTime() > slowest.predictSealTime() {
				slowest = stream
			}
		}
	}
	// A full batch has left already.
	if slowest != nil && slowest.open.recordCount > 0 {
		slowest.awaitBatch()
	}
}

func (g *Group) storeEntries(entries []*raftpb.Entry) {
	g.host.AppendLog(g.shard, g.hardState, entries)
	g.log.appendEntries(entries)
}

// sendAppend sends the entries from to.Next on, as far as flow control allows. It
// reports whether it has sent a message, which is empty only if allowsEmpty.
func (g *Group) sendAppend(to *member, allowsEmpty bool) bool {
	if to.IsPaused() || !to.isLive() {
		return false
	}
	if to.Next <= g.log.truncatedIndex {
		// A follower that has not answered may need no snapshot.
		if to.MsgAppFlowPaused = true; to.RecentActive {
			g.startSnapshot(to)
		}
		return false
	}
	var entries []*raftpb.Entry
	if to.Next <= g.log.lastIndex && (to.State != tracker.StateReplicate || !to.Inflights.Full()) && !to.link.IsQueueFull() {
		if !g.needsSmallAppends(to) {
			entries = g.readEntries(to.Next, g.log.lastIndex+1, maxAppendBytes)
		} else if to.Inflights.Count() == 0 {
			entries = g.readEntries(to.Next, g.log.lastIndex+1, congestedAppendBytes)
		}
	}
	if len(entries) == 0 && !allowsEmpty {
		return false
	}
	// This append must not overtake the records before it.
	if stream := to.link.GetStream(g.shard); stream != nil {
		stream.sealBatch()
	}
	g.sendMessage(to.link, wire.Message{
		Kind: kindAppend, To: to.id, Term: g.term, Index: to.Next - 1, LogTerm: g.log.getTerm(to.Next - 1), Commit: g.hardState.Commit, Entries: entries,
	})
	to.SentEntries(len(entries), uint64(sumEntrySizes(entries)-len(entries)*entryOverhead))
	return true
}

// needsSmallAppends reports whether a follower gets one append of congestedAppendBytes at a time.
func (g *Group) needsSmallAppends(to *member) bool {
	if to.State != tracker.StateReplicate {
		// Each heartbeat response repeats a probe. A full follower drops it, unless it has the start of the term.
		return to.throttled && g.leader.isReady || to.link.IsCongested()
	}
	// The windows of all shards that catch up would queue tens of megabytes, which delays every message
	// to that node, and blocks the workers while the queue grows. One small append keeps each shard going.
	return to.Next+maxLagEntries < g.hardState.Commit && to.link.IsCongested()
}

// handleFollowerResponse handles a response of the leader's term.
func (g *Group) handleFollowerResponse(from *member, m *wire.Message) {
	if from.RecentActive = true; reportsDamage(m) {
		from.isDamaged = m.RejectHint == damagedHint
	}
	switch {
	case m.Kind == kindHeartbeatResponse:
		from.commitIndex, from.throttled, from.MsgAppFlowPaused = m.Commit, m.Reject, false
		from.reachability = decodeReachability(m.LogTerm)
		from.pacing.recordCompactionProgress(m.Index)
		g.updateThrottledMajority()
		if from.Match < g.log.lastIndex || from.State == tracker.StateProbe {
			g.sendAppend(from, true)
		}
	case !m.Reject && m.Index > g.log.lastIndex:
		g.rejectAcknowledgement(from)
	case !m.Reject:
		g.recordAcknowledgement(from, m.Index)
	case from.MaybeDecrTo(m.Index, g.log.findLastIndexUpToTerm(m.RejectHint, m.LogTerm)):
		g.probeFollower(from)
	}
}

// probeFollower looks for the last entry that the follower shares.
func (g *Group) probeFollower(follower *member) {
	if follower.State == tracker.StateReplicate {
		follower.BecomeProbe()
	}
	g.sendAppend(follower, true)
}

// recordAcknowledgement notes that a member's log is durable and equal to the leader's up to index.
func (g *Group) recordAcknowledgement(from *member, index uint64) {
	if from.nodeID == nodev1.PlaceholderNodeID {
		// This was in flight during the removal, after which the replica is erased.
		return
	}
	if from.MaybeUpdate(index) {
		from.advanced = true
		g.leader.mayCommit = g.leader.mayCommit || index > g.hardState.Commit
	} else if index == 0 || index != from.Match || from.State != tracker.StateProbe {
		// The index 0 answers a message of an earlier term, and says nothing about the log.
		return
	}
	if from.link == nil {
		return
	}
	if from.State == tracker.StateReplicate {
		from.Inflights.FreeLE(index)
	} else if from.State == tracker.StateProbe || from.Match >= g.log.truncatedIndex {
		from.BecomeReplicate()
	}
	for from.Next <= g.log.lastIndex && g.sendAppend(from, false) {
		continue
	}
}

// commitEntries commits and applies what a majority has stored. As Raft requires, it
// counts replicas only for an entry of the leader's term.
func (g *Group) commitEntries() {
	if g.leader.mayCommit = false; g.leader.getHeldIndex() != 0 {
		g.requestSightings()
	}
	commit := max(g.hardState.Commit, g.leader.firstIndex-1)
	previous := commit
	for index := range g.members {
		if match := g.members[index].Match; match > commit && hasMajority(g.members, func(voter *member) bool { return voter.Match >= match }) {
			commit = match
		}
	}
	if commit = g.leader.hold.limitCommit(commit); commit > previous {
		// The commit index is stored with the next append.
		g.hardState.Commit = commit
		g.ApplyCommitted()
	}
}

func (g *Group) broadcastHeartbeat() {
	if g.leader == nil {
		return
	}
	for index := range g.members {
		if to := &g.members[index]; to.link != nil {
			g.sendHeartbeat(to)
		}
	}
}

func (g *Group) sendHeartbeat(to *member) {
	g.sendMessage(to.link, wire.Message{
		Kind: kindHeartbeat, To: to.id, Term: g.term, Commit: min(to.Match, g.hardState.Commit), Index: max(to.rejoinIndex, g.log.truncatedIndex),
	})
}

// checkQuorum reports whether a majority has answered since the last call.
func (g *Group) checkQuorum() bool {
	hasQuorum := hasMajority(g.members, func(voter *member) bool { return voter.link == nil || voter.RecentActive })
	for index := range g.members {
		g.members[index].RecentActive = false
	}
	return hasQuorum
}

// isDeposedBy applies the library's rules for a message of another term to a leader.
func (g *Group) isDeposedBy(m *wire.Message) bool {
	switch {
	case m.Term < g.term && IsFromLeader(m.Kind):
		g.sendToReplica(wire.Message{Kind: kindAppendResponse, To: m.From, Term: g.term})
		return false
	case raft.IsResponseMsg(raftpb.MessageType(m.Kind)) && g.findMember(m.From) == nil:
		// The library discards the response of a removed replica, whatever its term.
		return false
	case m.Kind == kindPreVote, m.Kind == kindPreVoteResponse && !m.Reject:
		// These name a term that has not begun.
		return false
	case m.Kind == kindVote && len(m.Context) == 0:
		// Only the target of a transfer, whose request has a context, may disrupt a leader.
		return false
	}
	return m.Term > g.term
}

func (g *Group) startSnapshot(to *member) {
	if !to.receivesSnapshot && to.snapshotDelay == 0 && to.isLive() && !to.exclusion.isActive {
		to.receivesSnapshot = true
		g.host.SendSnapshot(g, &nodev1.Member{ReplicaId: to.id, NodeId: to.nodeID, StoreId: to.storeID})
	}
	if to.receivesSnapshot && to.State != tracker.StateSnapshot {
		to.BecomeSnapshot(g.appliedIndex)
	}
}

// ListSnapshotSources returns the replicas from which a member should read its snapshot. Those are
// the voters that keep up, because the leader's node is the busiest. After a failed transfer from
// them it is the leader, so that no single faulty source blocks the member.
func (g *Group) ListSnapshotSources(replicaID uint64) (sources []*nodev1.Member) {
	if g.findMember(replicaID).failedSnapshotCount%2 == 0 {
		for index := range g.members {
			if other := &g.members[index]; other.id != replicaID && g.canLead(other, g.hardState.Commit) {
				sources = append(sources, g.membership.Members[index])
			}
		}
	}
	if len(sources) == 0 {
		sources = append(sources, &nodev1.Member{ReplicaId: g.id, NodeId: g.nodeID})
	}
	return sources
}

// PostponeSnapshot ends a Host.SendSnapshot for which the member had no free slot. No source has failed, so the next one has the same sources.
func (g *Group) PostponeSnapshot(replicaID uint64) {
	if to := g.findMember(replicaID); to != nil {
		failedCount := to.failedSnapshotCount
		g.FinishSnapshot(replicaID, false)
		to.failedSnapshotCount = failedCount
	}
}

// FinishSnapshot delivers the result of Host.SendSnapshot.
func (g *Group) FinishSnapshot(replicaID uint64, succeeded bool) {
	to := g.findMember(replicaID)
	if to == nil {
		return
	}
	// The follower's answer to its previous state may still arrive.
	to.receivesSnapshot, to.snapshotDelay = false, retryTicks
	if to.failedSnapshotCount++; succeeded {
		to.failedSnapshotCount = 0
	}
	if g.leader != nil && to.State == tracker.StateSnapshot {
		// The follower may be far beyond the index at the start, which the log may have
		// truncated since. It answers a probe at the applied index with its own last index.
		if to.PendingSnapshot = 0; succeeded {
			to.PendingSnapshot = g.appliedIndex
		}
		to.BecomeProbe()
		to.MsgAppFlowPaused = true
	}
	g.broadcastHeartbeat()
}
