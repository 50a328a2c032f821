package shard

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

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
func (s *Shard) findLastWrite() entryPosition {
	for _, entry := range slices.Backward(s.GetUnappliedEntries()) {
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
	applied, entries := s.ExportState(), s.GetUnappliedEntries()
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
	exported.Index, exported.Term, exported.Membership = s.GetLastIndex(), lastTerm, s.GetMembership()
	lastWrite := s.findLastWrite()
	exported.LastWriteTerm, exported.LastWriteIndex = lastWrite.term, lastWrite.index
	return exported, state.GetMemtables(), nil
}
