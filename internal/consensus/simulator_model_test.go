package consensus

import (
	"bytes"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// checkProperty ends the simulation unless holds.
func checkProperty(holds bool, format string, values ...any) {
	if !holds {
		panic("VIOLATION: " + fmt.Sprintf(format, values...))
	}
}

func checkNoError(err error) { checkProperty(err == nil, "unexpected error: %v", err) }

// storedLog is a replica's log, with the state that was flushed.
type storedLog struct {
	applied   *nodev1.AppliedState
	hardState logstore.HardState
	// entries follow truncated.
	truncated logEnd
	entries   []*raftpb.Entry
}

func (l *storedLog) getLastIndex() uint64 { return l.truncated.index + uint64(len(l.entries)) }

// getEntries returns [low, high).
func (l *storedLog) getEntries(low, high uint64) []*raftpb.Entry {
	return l.entries[low-l.truncated.index-1 : high-l.truncated.index-1]
}

func (l *storedLog) getTerm(index uint64) uint64 {
	if index == l.truncated.index {
		return l.truncated.term
	}
	return l.getEntries(index, index+1)[0].GetTerm()
}

// containsEntry counts a truncated index as contained, because only applied entries are truncated.
func (l *storedLog) containsEntry(index, term uint64) bool {
	return index < l.truncated.index || (index <= l.getLastIndex() && l.getTerm(index) == term)
}

func (l *storedLog) appendRecord(record logRecord) {
	if l.hardState = record.state; len(record.entries) > 0 {
		l.entries = append(l.getEntries(l.truncated.index+1, record.entries[0].GetIndex()), record.entries...)
	}
}

func decodeChange(entry *raftpb.Entry) (*raftpb.ConfChange, *nodev1.Membership) {
	change, membership := &raftpb.ConfChange{}, &nodev1.Membership{}
	checkNoError(proto.Unmarshal(entry.Data, change))
	checkNoError(membership.UnmarshalVT(change.Context))
	return change, membership
}

type loggedEntry struct {
	entry        *raftpb.Entry
	previousTerm uint64
}

// shardModel is what all replicas of a shard have done. It checks Raft's safety properties.
type shardModel struct {
	shard        uint32
	replicaCount int
	// leaderIDs is indexed by term.
	leaderIDs map[uint64]uint64
	logged    map[logEnd]loggedEntry
	// committed is indexed by log index.
	committed []*raftpb.Entry
	// membership is the last committed one, and settledMembership the last whose commit a majority has stored.
	membership, settledMembership *nodev1.Membership
	// confirmedIndex is the highest index that a confirmed read has seen.
	confirmedIndex uint64
}

func (m *shardModel) getCommitIndex() uint64 { return uint64(len(m.committed) - 1) }

// checkElection checks that a term is won once.
func (m *shardModel) checkElection(term, replicaID uint64) {
	checkProperty(m.leaderIDs[term] == 0, "shard %d: replica %d wins term %d after replica %d", m.shard, replicaID, term, m.leaderIDs[term])
	m.leaderIDs[term] = replicaID
}

// checkAppend checks log matching: an index and a term determine the entry and the one before it.
func (m *shardModel) checkAppend(r *simReplica, record logRecord) {
	previous, next := r.log.hardState, record.state
	checkProperty(next.Term > previous.Term || (next.Term == previous.Term && (previous.Vote == 0 || next.Vote == previous.Vote)),
		"%v: hard state %+v follows %+v", r, next, previous)
	r.log.appendRecord(record)
	for _, entry := range record.entries {
		position, actual := logEnd{entry.GetTerm(), entry.GetIndex()}, loggedEntry{entry, r.log.getTerm(entry.GetIndex() - 1)}
		checkProperty(position.index > r.checkedIndex, "%v: overwrites index %d, its commit index is %d", r, position.index, r.checkedIndex)
		if expected, found := m.logged[position]; found {
			checkProperty(expected.previousTerm == actual.previousTerm && expected.entry.GetType() == entry.GetType() && bytes.Equal(expected.entry.Data, entry.Data),
				"%v: the log up to %+v differs from another log with that entry", r, position)
		} else {
			m.logged[position] = actual
		}
	}
}

// checkCommit checks that the entries up to a replica's commit index never change. The first
// replica to commit one must lead, with an entry of its term that is durable on a majority.
func (m *shardModel) checkCommit(r *simReplica) {
	state := r.GetHardState()
	// The leader may have counted with any membership that it had since the last check.
	memberships := []*nodev1.Membership{r.checkedMembership}
	for ; r.checkedIndex < state.Commit; r.checkedIndex++ {
		index := r.checkedIndex + 1
		entry, isFirst := r.log.getEntries(index, index+1)[0], index > m.getCommitIndex()
		if isFirst {
			checkProperty(m.leaderIDs[r.log.getTerm(state.Commit)] == r.id, "%v: commits index %d without an entry of a term that it has won", r, state.Commit)
			checkProperty(slices.ContainsFunc(memberships, func(membership *nodev1.Membership) bool { return r.isDurableOnMajority(membership, entry) }),
				"%v: commits index %d, which is not durable on a majority of %v", r, index, memberships)
			m.committed = append(m.committed, entry)
		}
		checkProperty(entry.GetTerm() == m.committed[index].GetTerm(), "%v: commits term %d at index %d, expected term %d", r, entry.GetTerm(), index, m.committed[index].GetTerm())
		if entry.GetType() != raftpb.EntryNormal {
			_, r.checkedMembership = decodeChange(entry)
			if memberships = append(memberships, r.checkedMembership); isFirst {
				m.membership = r.checkedMembership
			}
		}
	}
}

func (r *simReplica) isDurableOnMajority(membership *nodev1.Membership, entry *raftpb.Entry) bool {
	voterCount, diskCount := 0, 0
	for _, voter := range membership.Members {
		if voter.Learner {
			continue
		}
		if voterCount++; !voter.IsPlaceholder() {
			if stored := r.node.simulator.nodes[voter.NodeId].logs[r.model.shard]; stored != nil &&
				stored.applied.ReplicaId == voter.ReplicaId && stored.containsEntry(entry.GetIndex(), entry.GetTerm()) {
				diskCount++
			}
		}
	}
	return 2*diskCount > voterCount
}

// checkRead checks that a read at index has seen the commit index at its start.
func (m *shardModel) checkRead(r *simReplica, index, expectedIndex uint64) {
	checkProperty(index >= expectedIndex, "%v: confirms a read at index %d, but index %d was committed before it began", r, index, expectedIndex)
	m.confirmedIndex = max(m.confirmedIndex, index)
}
