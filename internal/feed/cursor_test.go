package feed

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dorellpay/onelog/internal/keyspace"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestCursor_RoundTripsAndDetectsAnyTruncation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := &cursor{clusterID: rapid.Uint64().Draw(t, "cluster"), shardCount: rapid.Uint32Range(1, keyspace.MaxShardCount).Draw(t, "shard count")}
		expected.firstShardID = rapid.Uint32Range(1, expected.shardCount).Draw(t, "first shard")
		for range rapid.Uint32Range(1, min(expected.shardCount-expected.firstShardID+1, 20)).Draw(t, "count") {
			shard := shardCursor{
				hasPosition: true, historyNumber: rapid.Uint64Range(0, 2).Draw(t, "history"),
				index: rapid.Uint64().Draw(t, "index"), term: rapid.Uint64().Draw(t, "term"),
			}
			if shard.isInSnapshot = rapid.Bool().Draw(t, "in snapshot"); shard.isInSnapshot {
				shard.lastKey = rapid.SliceOfN(rapid.Byte(), 1, 10).Draw(t, "last key")
			}
			expected.shards = append(expected.shards, shard)
		}
		text := expected.encode()
		actual, err := decodeCursor(text)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		_, err = decodeCursor(text[:rapid.IntRange(0, len(text)-1).Draw(t, "size")])
		require.Error(t, err)
	})
}

func TestNewStream_GivesEachShardToOneConsumer(t *testing.T) {
	for _, counts := range [][2]uint32{{1, 1}, {1500, 7}, {16, 16}, {keyspace.MaxShardCount, keyspace.MaxShardCount - 1}} {
		nextShardID := uint32(1)
		for index := range counts[1] {
			s, err := newStream(Consumer{Request: &onelogv1.ChangesRequest{ConsumerIndex: index, ConsumerCount: counts[1]}}, 1, counts[0])
			require.NoError(t, err)
			require.Equal(t, nextShardID, s.cursor.firstShardID)
			require.NotEmpty(t, s.cursor.shards)
			nextShardID += uint32(len(s.cursor.shards))
		}
		require.Equal(t, counts[0]+1, nextShardID)
	}
}
