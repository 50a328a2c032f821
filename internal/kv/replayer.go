package kv

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// PositionFunc advances the index, the terms and the membership of position by one entry. It replaces the
// fields that change, and does not modify what they point to. consensus.AdvancePosition is one.
type PositionFunc func(position *nodev1.AppliedState, entry *raftpb.Entry) error

// Replayer applies log entries to a copy of an applied state, outside any replica.
//
// Invariant: after the entries up to an index, Export returns the state that a replica has at that index,
// and the records that have changed since the initial state. The two can therefore be flushed together.
type Replayer struct {
	state *State
	// position has the fields of the applied state that State does not own.
	position        *nodev1.AppliedState
	advancePosition PositionFunc
}

// NewReplayer starts after the index of initial, which it does not modify.
func NewReplayer(initial *nodev1.AppliedState, advancePosition PositionFunc) (*Replayer, error) {
	state, err := NewState(initial)
	if err != nil {
		return nil, err
	}
	position := &nodev1.AppliedState{}
	copyPosition(position, initial)
	return &Replayer{state: state, position: position, advancePosition: advancePosition}, nil
}

func copyPosition(target, source *nodev1.AppliedState) {
	target.Index, target.Term, target.TermStarts = source.Index, source.Term, source.TermStarts
	target.Membership, target.MembershipStarts, target.ReplicaId = source.Membership, source.MembershipStarts, source.ReplicaId
}

// GetIndex returns the index of the last applied entry.
func (r *Replayer) GetIndex() uint64 { return r.position.Index }

// ApplyEntries applies consecutive entries that follow GetIndex. After an error, the caller discards the Replayer.
func (r *Replayer) ApplyEntries(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		err := r.applyEntry(entry)
		if err != nil {
			return fmt.Errorf("apply index %d: %w", entry.GetIndex(), err)
		}
	}
	return nil
}

func (r *Replayer) applyEntry(entry *raftpb.Entry) error {
	if entry.GetIndex() != r.position.Index+1 {
		return fmt.Errorf("expected index %d", r.position.Index+1)
	}
	if format.BeginsEpoch(r.position.Term, entry.GetTerm()) {
		r.state.BeginEpoch(entry.GetTerm())
	}
	err := r.advancePosition(r.position, entry)
	data := GetEntryData(entry)
	if err != nil || len(data) == 0 {
		return err
	}
	_, err = r.state.ApplyEntry(data)
	return err
}

// Export returns the state at GetIndex, and the changed records. It ends the use of the Replayer.
func (r *Replayer) Export() (*nodev1.AppliedState, *memtable.Table) {
	exported := r.state.Export()
	copyPosition(exported, r.position)
	return exported, r.state.FreezeMemtable()
}
