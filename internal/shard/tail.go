package shard

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

type entryPosition struct{ term, index uint64 }

// loadLastWrite returns the applied position for the state of an earlier release, which records no write.
func loadLastWrite(applied *nodev1.AppliedState) entryPosition {
	if applied.LastWriteIndex == 0 {
		return entryPosition{applied.Term, applied.Index}
	}
	return entryPosition{applied.LastWriteTerm, applied.LastWriteIndex}
}

// findLastWrite returns an entry after which no entry of the log has an effect.
func (s *Shard) findLastWrite() entryPosition { return s.findLastWriteWith(s.GetUnappliedEntries()) }

// findLastWriteWith is findLastWrite for a prefix of the unapplied entries.
func (s *Shard) findLastWriteWith(entries []*raftpb.Entry) entryPosition {
	for _, entry := range slices.Backward(entries) {
		if entry.GetType() == raftpb.EntryNormal && kv.HasEffects(entry.Data) {
			return entryPosition{entry.GetTerm(), entry.GetIndex()}
		}
	}
	return s.lastWrite
}

// ExportLogTail returns the state after the last entry of the log, and memtables
// with the records of the unapplied entries, which precede the replica's own. It
// changes nothing in the replica, and ignores unapplied membership changes.
//
// An unapplied entry may have been acknowledged: a follower learns of a commit
// with a later message, and stores it with a later append.
func (s *Shard) ExportLogTail() (*nodev1.AppliedState, []*memtable.Table, error) {
	return s.exportEntries(s.GetUnappliedEntries())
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
	entries := s.GetUnappliedEntries()[:index-s.GetAppliedIndex()]
	exported, tail, err := s.exportEntries(entries)
	if err != nil {
		return nil, nil, err
	}
	s.ExportPosition(exported)
	for _, entry := range entries {
		if err := consensus.AdvancePosition(exported, entry); err != nil {
			return nil, nil, fmt.Errorf("decode the membership at index %d of shard %d: %w", entry.GetIndex(), s.GetShard(), err)
		}
	}
	return exported, tail, nil
}

// exportEntries is ExportLogTail for a prefix of the unapplied entries.
func (s *Shard) exportEntries(entries []*raftpb.Entry) (*nodev1.AppliedState, []*memtable.Table, error) {
	applied := s.ExportState()
	lastTerm := applied.Term
	state, err := kv.NewState(applied)
	if err != nil {
		return nil, nil, err
	}
	for _, entry := range entries {
		if lastTerm = entry.GetTerm(); entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0 {
			continue
		}
		if _, err := state.ApplyEntry(entry.Data); err != nil {
			return nil, nil, fmt.Errorf("apply index %d of shard %d: %w", entry.GetIndex(), s.GetShard(), err)
		}
	}
	exported := state.Export()
	exported.Index, exported.Term, exported.Membership = applied.Index+uint64(len(entries)), lastTerm, s.GetMembership()
	lastWrite := s.findLastWriteWith(entries)
	exported.LastWriteTerm, exported.LastWriteIndex = lastWrite.term, lastWrite.index
	return exported, state.GetMemtables(), nil
}
