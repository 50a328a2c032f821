package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Every parent has an intent with the same ID, because IDs are versions of their shards. Only that of shard 2 is decided.
func TestSplit_KeepsEachWriteDecisionAndErasureInExactlyOneChild(t *testing.T) {
	const parentCount, shardCount, keyCount = 3, 21, 300
	parents := make([]*nodev1.AppliedState, parentCount+1)
	for id := range parents {
		parents[id] = &nodev1.AppliedState{Intents: []*nodev1.Intent{{Id: 5, AttemptId: 1}}, Sessions: []byte{byte(id)}, LastVersion: 9}
	}
	for index := range keyCount {
		key := fmt.Append(nil, "key", index)
		parent := parents[keyspace.GetShard(keyspace.GetSlot(key), parentCount)]
		parent.Intents[0].Writes, parent.Erasures = append(parent.Intents[0].Writes, &nodev1.Intent_Write{Key: key}), append(parent.Erasures, key)
	}
	part := &nodev1.Decision_Part{Slot: uint32(keyspace.GetSlot(parents[2].Intents[0].Writes[0].Key)), IntentId: 5}
	parents[1].Decisions = []*nodev1.Decision{{AttemptId: 1, HomeSlot: uint32(keyspace.GetFirstSlot(4, shardCount)), Parts: []*nodev1.Decision_Part{part}}}

	cut, children, writeCount := NewCut(), map[Split]*nodev1.AppliedState{}, 0
	for shardID := uint32(1); shardID <= shardCount; shardID++ {
		split := Split{ShardID: shardID, ShardCount: shardCount, ParentCount: parentCount}
		children[split] = split.ConvertState(parents[split.GetParentID()])
		cut.AddShard(shardID, children[split])
	}
	for split, child := range children {
		require.Equal(t, split.ShardID == 4, len(child.Decisions) == 1)
		require.Equal(t, []byte{byte(split.GetParentID())}, child.Sessions)
		require.Len(t, child.Intents, 1)
		require.Equal(t, split.GetParentID() == 2, cut.IsCommitted(child.Intents[0]), "shard %d", split.ShardID)
		require.Len(t, child.Erasures, len(child.Intents[0].Writes))
		for _, write := range child.Intents[0].Writes {
			require.Equal(t, split.ShardID, keyspace.GetShard(keyspace.GetSlot(write.Key), shardCount))
			writeCount++
		}
	}
	require.Equal(t, keyCount, writeCount)
}
