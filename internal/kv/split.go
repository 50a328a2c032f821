package kv

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Split derives one shard of a cluster with a multiple of the shard count from its parent, which has all its slots.
//
// Each child gets the parent's clocks, version counter and sessions, and the records, timers and pending writes of its
// own slots. An intent keeps its ID in every child that has one of its writes. A decision goes to the child with its
// home slot, and names each intent in all children of that intent's shard, so it is kept until all of them have committed.
type Split struct {
	// ShardID is one of ShardCount shards, and ParentCount divides that.
	ShardID, ShardCount, ParentCount uint32
}

// GetParentID returns the shard that had the slots.
func (s Split) GetParentID() uint32 { return (s.ShardID-1)/(s.ShardCount/s.ParentCount) + 1 }

func (s Split) hasSlot(slot uint16) bool { return keyspace.GetShard(slot, s.ShardCount) == s.ShardID }

// GetTimerPrefix returns the start of the engine keys of the child's timers.
func (s Split) GetTimerPrefix() []byte {
	return keyspace.AppendKey(nil, keyspace.GetFirstSlot(s.ShardID, s.ShardCount), keyspace.KindTimer, nil)
}

// ConvertKey returns the child's engine key for one of the parent, or nil if the record belongs to another child.
func (s Split) ConvertKey(key []byte) ([]byte, error) {
	switch {
	case len(key) < keyspace.PrefixSize || keyspace.GetKind(key) == keyspace.KindTimer && len(key) <= timerKeyOffset:
		return nil, fmt.Errorf("engine key %q is too short: %w", key, wire.ErrMalformed)
	case keyspace.GetKind(key) == keyspace.KindTimer:
		if s.hasSlot(keyspace.GetSlot(key[timerKeyOffset:])) {
			return append(s.GetTimerPrefix(), key[keyspace.PrefixSize:]...), nil
		}
	case s.hasSlot(binary.BigEndian.Uint16(key)):
		return key, nil
	}
	return nil, nil
}

// ConvertState returns the child's state.
func (s Split) ConvertState(parent *nodev1.AppliedState) *nodev1.AppliedState {
	state := parent.CloneVT()
	if len(state.TimerPrefix) > 0 {
		state.TimerPrefix = s.GetTimerPrefix()
	}
	state.Erasures = slices.DeleteFunc(state.Erasures, func(key []byte) bool { return !s.hasSlot(keyspace.GetSlot(key)) })
	state.ErasureKeys = slices.DeleteFunc(state.ErasureKeys, func(key *nodev1.ErasureKey) bool { return !s.hasSlot(keyspace.GetSlot(key.PartitionKey)) })
	state.Intents = slices.DeleteFunc(state.Intents, func(intent *nodev1.Intent) bool {
		intent.Writes = slices.DeleteFunc(intent.Writes, func(write *nodev1.Intent_Write) bool { return !s.hasSlot(keyspace.GetSlot(write.Key)) })
		return len(intent.Writes) == 0
	})
	state.Decisions = slices.DeleteFunc(state.Decisions, func(decision *nodev1.Decision) bool { return !s.hasSlot(uint16(decision.HomeSlot)) })
	childCount := s.ShardCount / s.ParentCount
	for _, decision := range state.Decisions {
		var parts []*nodev1.Decision_Part
		for _, part := range decision.Parts {
			firstChildID := (keyspace.GetShard(uint16(part.Slot), s.ParentCount)-1)*childCount + 1
			for childID := firstChildID; childID < firstChildID+childCount; childID++ {
				first, end := keyspace.GetFirstSlot(childID, s.ShardCount), keyspace.GetFirstSlot(childID+1, s.ShardCount)
				parts = append(parts, &nodev1.Decision_Part{Slot: uint32(first), LastSlot: uint32(end - 1), IntentId: part.IntentId})
			}
		}
		decision.Parts = parts
	}
	return state
}
