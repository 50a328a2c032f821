package shard

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func (s *Shard) hasUnappliedEffects() bool {
	return slices.ContainsFunc(s.GetUnappliedEntries(), func(entry *raftpb.Entry) bool {
		return entry.GetType() == raftpb.EntryNormal && kv.HasEffects(entry.Data)
	})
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
	return exported, state.GetMemtables(), nil
}
