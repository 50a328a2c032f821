package keyspace_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
)

func TestGetPartitionKey_UsesFirstNonEmptyClosedTag(t *testing.T) {
	for key, expected := range map[string]string{
		"": "", "plain": "plain", "{a}b": "a", "x{a}{b}": "a", "{{a}}": "{a", "}{a}": "a", "{}{a}": "{}{a}", "{a": "{a", "a}": "a}",
	} {
		require.Equal(t, expected, string(keyspace.GetPartitionKey([]byte(key))), "key %q", key)
	}
}

func TestGetSlot_MatchesPublishedXXH64Values(t *testing.T) {
	require.EqualValues(t, uint64(0xef46db3751d8e999)%65535, keyspace.GetSlot(nil))
	require.EqualValues(t, uint64(0xd24ec4f1a98c6e5b)%65535, keyspace.GetSlot([]byte("balance:{a}")))
}

func TestGetSpan_PartitionsSlotsAsGetShardDoes(t *testing.T) {
	for _, shardCount := range []uint32{1, 2, 7, 167, 1500, keyspace.MaxShardCount - 1, keyspace.MaxShardCount} {
		var previous keyspace.Span
		for slot := range keyspace.MetadataSlot {
			span := keyspace.GetSpan(keyspace.GetShard(slot, shardCount), shardCount)
			lowest, highest := keyspace.AppendKey(nil, slot, keyspace.KindData, nil), keyspace.AppendKey(nil, slot, keyspace.KindIdempotency, []byte{0xFF})
			isContained := bytes.Compare(span.StateKey, span.Start) < 0 && bytes.Compare(span.Start, lowest) <= 0 && bytes.Compare(highest, span.End) < 0
			isConsecutive := span.Shard == previous.Shard || (span.Shard == previous.Shard+1 && bytes.Compare(previous.End, span.StateKey) <= 0)
			require.True(t, isContained && isConsecutive, "slot %d of %d shards", slot, shardCount)
			previous = span
		}
		require.Equal(t, shardCount, previous.Shard)
		require.Negative(t, bytes.Compare(previous.End, keyspace.GetSpan(keyspace.MetadataShard, shardCount).StateKey))
	}
}

func TestIsExpired_IncludesExpiryTime(t *testing.T) {
	require.False(t, keyspace.Record{Version: 1, ExpiresAt: 10}.IsExpired(9))
	require.True(t, keyspace.Record{Version: 1, ExpiresAt: 10}.IsExpired(10))
	require.False(t, keyspace.Record{Version: 1}.IsExpired(10))
}

func TestDecodeRecord_RefusesExtendedRecordWithoutVersionOrExtension(t *testing.T) {
	for _, encoded := range []string{"\x00\x00", "\x00\x00\x00\x01e", "\x00\x00\x03\x00value", "\x00\x00\x03\x02e"} {
		_, err := keyspace.DecodeRecord([]byte(encoded))
		require.Error(t, err, "%q", encoded)
	}
}

func FuzzGetSlot(f *testing.F) {
	f.Add([]byte("hold:{account}:7"))
	f.Fuzz(func(t *testing.T, key []byte) {
		slot := keyspace.GetSlot(key)
		require.Less(t, slot, keyspace.MetadataSlot)
		if tag, found := keyspace.FindHashTag(key); found {
			require.Equal(t, slot, keyspace.GetSlot([]byte("other{"+string(tag)+"}key")))
		}
	})
}

func FuzzDecodeRecord(f *testing.F) {
	seed := keyspace.AppendRecord(nil, keyspace.Record{Version: 3, ExpiresAt: 128, Value: []byte("value")})
	require.Equal(f, []byte("\x80\x01\x03value"), seed, "the encoding is part of the disk format")
	f.Add(seed)
	extended := keyspace.AppendRecord(nil, keyspace.Record{Version: 3, Extension: []byte("ext"), Value: []byte("value")})
	require.Equal(f, []byte("\x00\x00\x03\x03extvalue"), extended, "the encoding is part of the disk format")
	f.Add(extended)
	f.Add([]byte{})
	f.Add([]byte{0x80})
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := keyspace.DecodeRecord(data)
		if err != nil {
			return
		}
		actual, err := keyspace.DecodeRecord(keyspace.AppendRecord(nil, expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
