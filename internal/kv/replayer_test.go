package kv

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func advanceIndexAndTerm(position *nodev1.AppliedState, entry *raftpb.Entry) error {
	position.Index, position.Term = entry.GetIndex(), entry.GetTerm()
	return nil
}

func TestReplayer_ExportsTheStateAndRecordsOfAReplica(t *testing.T) {
	shard := newTestShard(t)
	for _, identity := range []string{"first", "second"} {
		shard.executeRequest(newIncrements(identity, "balance"))
		shard.applyAll()
	}
	shard.evaluator.OpenEntry(shard.now + 5)
	shard.flushAll()
	entries := []*raftpb.Entry{wire.NewEntry(8, 3, raftpb.EntryNormal, nil), wire.NewEntry(9, 3, raftpb.EntryConfChange, []byte("no effects"))}
	for index, data := range shard.log {
		entries = append(entries, wire.NewEntry(uint64(10+index), 3, raftpb.EntryNormal, data))
	}

	initial := &nodev1.AppliedState{Index: 7, Term: 2, ReplicaId: 4}
	original := initial.CloneVT()
	replayer, err := NewReplayer(initial, advanceIndexAndTerm)
	require.NoError(t, err)
	require.NoError(t, replayer.ApplyEntries(entries))
	exported, table := replayer.Export()
	expected := shard.state.Export()
	expected.Index, expected.Term, expected.ReplicaId = 12, 3, 4
	require.True(t, expected.EqualVT(exported), "state %v, expected %v", exported, expected)
	require.True(t, original.EqualVT(initial))

	visited := mapEngine{}
	for _, entry := range entries {
		require.NoError(t, VisitChanges(entry, func(change Change) { visited[string(change.Key)] = change.Record }))
	}
	require.Equal(t, shard.engine, visited)
	require.Len(t, visited, 3)
	for key, record := range visited {
		replayed, _ := table.Get([]byte(key))
		require.Equal(t, record, replayed)
	}
}

func TestReplayer_RefusesAGapARepeatAndAMalformedEntry(t *testing.T) {
	for expected, entry := range map[string]*raftpb.Entry{
		"apply index 9: expected index 8": wire.NewEntry(9, 1, raftpb.EntryNormal, nil),
		"apply index 7: expected index 8": wire.NewEntry(7, 1, raftpb.EntryNormal, nil),
		"apply index 8: decode entry":     wire.NewEntry(8, 1, raftpb.EntryNormal, []byte{0, 1, 0xFF}),
	} {
		replayer, err := NewReplayer(&nodev1.AppliedState{Index: 7}, advanceIndexAndTerm)
		require.NoError(t, err)
		require.ErrorContains(t, replayer.ApplyEntries([]*raftpb.Entry{entry}), expected)
	}
}

func TestVisitChanges_AssignsEachRecordToItsRequest(t *testing.T) {
	encodeRecord := func(key string) []byte {
		encoded, _, _ := appendRecordFields([]byte{tagRecord}, []byte(key), nil)
		return encoded
	}
	// Both requests have the same summary.
	summary := wire.AppendBytes([]byte{tagRequest}, []byte("summary"))
	data := slices.Concat(appendEntryHeader(nil, &shardtime.Time{Deadline: 6}, false),
		summary, encodeRecord("a"), []byte{tagNoFence}, encodeRecord("b"), summary, encodeRecord("c"))
	var requestNumbers []int
	require.NoError(t, VisitChanges(wire.NewEntry(1, 1, raftpb.EntryNormal, data), func(change Change) {
		require.EqualValues(t, 6, change.ShardTime)
		require.Equal(t, "summary", string(change.Summary))
		requestNumbers = append(requestNumbers, change.RequestNumber)
	}))
	require.Equal(t, []int{1, 1, 2}, requestNumbers)
	require.ErrorIs(t, VisitChanges(wire.NewEntry(1, 1, raftpb.EntryNormal, data[:len(data)-1]), func(Change) {}), wire.ErrMalformed)
}
