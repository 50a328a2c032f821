package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// assertInvariants panics if the state of an active replica after Process is inconsistent.
func (g *Group) assertInvariants() {
	if !checksInvariants || !g.active {
		return
	}
	if violation := g.findViolation(); violation != "" {
		panic(fmt.Sprintf("shard %d, replica %d: %s: term %d, hard state %+v, applied index %d, last index %d, members %+v",
			g.shard, g.id, violation, g.term, g.hardState, g.appliedIndex, g.log.lastIndex, g.members))
	}
}

func (g *Group) findViolation() string {
	log := &g.log
	switch {
	case log.truncatedIndex > g.appliedIndex || g.appliedIndex > g.hardState.Commit || g.hardState.Commit > log.lastIndex:
		return "expected truncated index <= applied index <= commit index <= last index"
	case log.getFirstCachedIndex() > min(g.appliedIndex, log.durableIndex)+1:
		return "an entry that is not applied or not durable is not cached"
	case log.cachedBytes != sumEntrySizes(log.entries):
		return "cachedBytes differs from the size of the cached entries"
	case len(log.entries) > 0 && !log.endsAt(log.entries[len(log.entries)-1].GetIndex(), log.entries[len(log.entries)-1].GetTerm()):
		return "the cached entries do not end at the last index and term"
	case g.term != g.hardState.Term || log.getTerm(log.lastIndex) > g.term:
		return "the term is not in the hard state, or is lower than that of the last entry"
	case (g.leader != nil) != (g.role == raft.StateLeader):
		return "the role and the leadership disagree"
	case g.leader == nil:
		return ""
	case g.library != nil || g.hardState.Vote != g.id || !g.isVoter():
		return "the leader has a library instance, has voted for another replica, or is no voter"
	case log.getTerm(g.leader.firstIndex) != g.term && g.leader.firstIndex >= log.truncatedIndex:
		return "firstIndex is not an entry of the leader's term"
	case g.leader.isReady && (g.appliedTerm != g.term || g.appliedIndex != g.hardState.Commit):
		return "a ready leader has not applied an entry of its term, or all that is committed"
	}
	for index := range g.members {
		switch m := &g.members[index]; {
		case m.Match > log.lastIndex || m.confirmedRound > g.leader.round:
			return "a member has acknowledged an index or a round that does not exist"
		case m.link != nil && m.State != tracker.StateSnapshot && (m.Next <= m.Match || m.Next > log.lastIndex+1):
			return "expected Match < Next <= last index + 1"
		}
	}
	return ""
}

// assertInvariants panics if the outstanding records do not belong to the outstanding batches.
func (s *Stream) assertInvariants() {
	if !checksInvariants {
		return
	}
	batchCount, recordCount := s.batches.GetCount(), s.records.GetCount()-s.open.recordCount
	if recordCount < batchCount || (batchCount == 0 && (recordCount != 0 || s.size != s.open.size)) ||
		(batchCount > 0 && s.batches.Peek().position+uint64(batchCount) != s.open.position) {
		panic(fmt.Sprintf("stream to node %d: %d records and %d bytes do not match %d batches before %+v", s.link.GetNodeID(), recordCount, s.size, batchCount, s.open))
	}
}
