// Package keyspace maps user keys to slots, shards and engine keys, and
// defines the stored record. All of it is part of the disk format.
//
// An engine key is a big-endian 16-bit slot, a Kind, and the key.
package keyspace

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

const (
	// MetadataShard is the ID of the metadata group. Data shards start at 1.
	MetadataShard uint32 = 0
	// MetadataSlot is the only slot of the metadata group. Data slots are lower.
	MetadataSlot uint16 = 0xFFFF
	// MaxShardCount gives every data shard at least one slot.
	MaxShardCount = uint32(MetadataSlot)
	// PrefixSize is the number of bytes that precede the key in an engine key.
	PrefixSize = 3
)

// FindHashTag returns the text between the first '{' and the next '}', if that
// is not empty.
func FindHashTag(key []byte) ([]byte, bool) {
	_, rest, _ := bytes.Cut(key, []byte{'{'})
	tag, _, closed := bytes.Cut(rest, []byte{'}'})
	return tag, closed && len(tag) > 0
}

// GetPartitionKey returns the key's hash tag, or else the whole key.
func GetPartitionKey(key []byte) []byte {
	if tag, found := FindHashTag(key); found {
		return tag
	}
	return key
}

// GetSlot returns the data slot of a user key.
func GetSlot(key []byte) uint16 {
	return uint16(xxhash.Sum64(GetPartitionKey(key)) % uint64(MetadataSlot))
}

// GetShard returns the data shard, 1 to shardCount, that owns a data slot.
func GetShard(slot uint16, shardCount uint32) uint32 {
	return uint32(slot)*shardCount/uint32(MetadataSlot) + 1
}

// AppendKey appends the engine key for key.
func AppendKey(buffer []byte, slot uint16, kind Kind, key []byte) []byte {
	return append(append(binary.BigEndian.AppendUint16(buffer, slot), byte(kind)), key...)
}

// Span is the range of engine keys that one shard owns.
type Span struct {
	Shard uint32
	// StateKey is the lowest key. It holds the applied state, not a Record.
	StateKey []byte
	// Records have keys in [Start, End).
	Start, End []byte
}

// GetSpan returns the span of a shard in a cluster of shardCount data shards.
func GetSpan(shard, shardCount uint32) Span {
	first, last := MetadataSlot, MetadataSlot
	if shard != MetadataShard {
		first, last = GetFirstSlot(shard, shardCount), GetFirstSlot(shard+1, shardCount)-1
	}
	return Span{
		Shard:    shard,
		StateKey: AppendKey(nil, first, KindState, nil),
		Start:    AppendKey(nil, first, KindData, nil),
		End:      AppendKey(nil, last, kindLimit, nil),
	}
}

// GetFirstSlot returns the lowest slot of a data shard.
func GetFirstSlot(shard, shardCount uint32) uint16 {
	return uint16(((shard-1)*uint32(MetadataSlot) + shardCount - 1) / shardCount)
}
