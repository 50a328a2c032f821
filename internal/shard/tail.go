package shard

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// ExportLogTail returns the state after the last entry of the log, and memtables
// with the records of the unapplied entries, which precede the replica's own. It
// changes nothing in the replica, and ignores unapplied membership changes.
//
// An unapplied entry may have been acknowledged: a follower learns of a commit
// with a later message, and stores it with a later append.
func (s *Shard) ExportLogTail() (*nodev1.AppliedState, []*memtable.Table, error) {
	exported, tail, err := s.exportEntries(s.GetUnappliedEntries())
	if err == nil {
		// The copy belongs to no replica, and its last terms may never have committed.
		exported.Membership, exported.ReplicaId, exported.TermStarts, exported.MembershipStarts = s.GetMembership(), 0, nil, nil
	}
	return exported, tail, err
}

// HasUnappliedEntry reports whether the log has an entry with index and term after the applied index.
func (s *Shard) HasUnappliedEntry(index, term uint64) bool {
	appliedIndex := s.GetAppliedIndex()
	return index > appliedIndex && index <= s.GetLastIndex() && s.GetUnappliedEntries()[index-appliedIndex-1].GetTerm() == term
}

// ExportCommittedTail is ExportLogTail up to an entry that another replica has committed, with the membership
// changes. Unless HasUnappliedEntry is true for index and term, it returns the applied state.
func (s *Shard) ExportCommittedTail(index, term uint64) (*nodev1.AppliedState, []*memtable.Table, error) {
	if !s.HasUnappliedEntry(index, term) {
		return s.ExportState(), nil, nil
	}
	return s.exportEntries(s.GetUnappliedEntries()[:index-s.GetAppliedIndex()])
}

// exportEntries applies a prefix of the unapplied entries to a copy of the state.
func (s *Shard) exportEntries(entries []*raftpb.Entry) (*nodev1.AppliedState, []*memtable.Table, error) {
	replayer, err := kv.NewReplayer(s.ExportState(), consensus.AdvancePosition)
	if err == nil {
		err = replayer.ApplyEntries(entries)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("replay the log of shard %d: %w", s.GetShard(), err)
	}
	exported, records := replayer.Export()
	return exported, []*memtable.Table{records}, nil
}
