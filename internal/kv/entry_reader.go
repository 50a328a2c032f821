package kv

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// entryReader iterates over the effects of an entry. It is the only decoder of entries.
type entryReader struct {
	decoder   wire.Decoder
	flags     byte
	shardTime uint64
	// retentionLag is valid with flagLag.
	retentionLag int64
}

func newEntryReader(entry []byte) entryReader {
	reader := entryReader{decoder: wire.NewDecoder(entry)}
	reader.flags = reader.decoder.ReadUint8()
	reader.shardTime = reader.decoder.ReadUvarint()
	if reader.flags&flagLag != 0 {
		reader.retentionLag = int64(reader.decoder.ReadUint64())
	}
	if reader.flags&^(flagChecksum|flagLag) != 0 {
		reader.decoder.Fail()
	}
	return reader
}

// HasEffects reports whether an entry does more than advance shard time. An empty one does not.
func HasEffects(entry []byte) bool {
	reader := newEntryReader(entry)
	return reader.decoder.Len() > 0
}

// GetEntryData returns the encoded effects of a log entry. It is empty for a membership change and the start of a term.
func GetEntryData(entry *raftpb.Entry) []byte {
	if entry.GetType() != raftpb.EntryNormal {
		return nil
	}
	return entry.Data
}

// Change is one record that an entry writes. Its slices alias the entry.
type Change struct {
	// Key is an engine key, and Record an encoded record, which is empty for a deletion.
	Key, Record []byte
	// IsIncrement is set if the record is the result of adding Delta.
	IsIncrement bool
	Delta       int64
	// ShardTime is the entry's deadline time.
	ShardTime uint64
	// RequestNumber counts the requests of the entry up to that of the change, whose encoded
	// RequestSummary is Summary. It is 0 in an entry without summaries.
	RequestNumber int
	Summary       []byte
	// AttemptID is 0 unless the request has parts in other shards.
	AttemptID uint64
}

// VisitChanges passes visit each record that a log entry writes, in order. It needs no state, because
// entries hold whole records. After an error, the caller discards the changes of that entry.
func VisitChanges(entry *raftpb.Entry, visit func(Change)) error {
	return VisitChangesAndErasures(entry, visit, func(Erasure) {})
}

// Erasure is the start of a partition's erasure, whose deletions are in later entries. Its slices alias the entry.
type Erasure struct {
	// IdempotencyKey is empty without one, and before format version 6.
	PartitionKey, IdempotencyKey []byte
	ShardTime                    uint64
}

// VisitChangesAndErasures is VisitChanges that also visits each erasure that the entry begins.
func VisitChangesAndErasures(entry *raftpb.Entry, visit func(Change), visitErasure func(Erasure)) error {
	data := GetEntryData(entry)
	if len(data) == 0 {
		return nil
	}
	reader := newEntryReader(data)
	change := Change{ShardTime: reader.shardTime}
	for next := new(effect); reader.readEffect(next); {
		switch next.tag {
		case tagRequest:
			change.RequestNumber, change.Summary, change.AttemptID = change.RequestNumber+1, next.message, 0
		case tagDecision, tagResolution:
			change.RequestNumber, change.Summary, change.AttemptID = change.RequestNumber+1, nil, next.attemptID
		case tagRecord:
			change.Key, change.Record, change.IsIncrement, change.Delta = next.key, next.record, next.isIncrement, next.delta
			visit(change)
		case tagErasure:
			visitErasure(Erasure{PartitionKey: next.key, IdempotencyKey: next.message, ShardTime: reader.shardTime})
		}
	}
	return reader.getError()
}

// readEffect returns false at the end of the entry or on malformed input.
func (r *entryReader) readEffect(next *effect) bool {
	if r.decoder.Len() == 0 {
		return false
	}
	switch next.tag = r.decoder.ReadUint8(); next.tag {
	case tagRecord:
		next.isIncrement, next.delta = false, 0
		next.key, next.record = r.decoder.ReadBytes(), r.decoder.ReadBytes()
	case tagIncrement:
		next.tag, next.isIncrement, next.delta = tagRecord, true, protowire.DecodeZigZag(r.decoder.ReadUvarint())
		next.key, next.record = r.decoder.ReadBytes(), r.decoder.ReadBytes()
	case tagResult:
		next.clientID, next.sequence = r.decoder.ReadUint64(), r.decoder.ReadUvarint()
		next.firstUnanswered = next.sequence - r.decoder.ReadUvarint()
		next.expiresAt = r.shardTime + r.decoder.ReadUvarint()
		next.response = r.decoder.ReadBytes()
	case tagFence:
		next.fence = &nodev1.ImportFence{ImportId: r.decoder.ReadUint64(), Version: r.decoder.ReadUvarint()}
		next.lastVersion = r.decoder.ReadUvarint()
	case tagNoFence:
		next.fence, next.lastVersion = nil, 0
	case tagGrace:
		next.graceBound = &nodev1.GraceBound{GraceMs: r.decoder.ReadUvarint(), RetentionEndMs: r.decoder.ReadUvarint()}
	case tagIntent:
		next.attemptID, next.lastVersion, next.message = r.decoder.ReadUint64(), r.decoder.ReadUvarint(), r.decoder.ReadBytes()
	case tagDecision:
		next.attemptID, next.message = r.decoder.ReadUint64(), r.decoder.ReadBytes()
	case tagRequest:
		next.message = r.decoder.ReadBytes()
	case tagSuspension:
		next.message = r.decoder.ReadBytes()
	case tagErasure, tagNoErasure:
		next.key, next.message = r.decoder.ReadBytes(), nil
	case tagKeyedErasure:
		next.tag, next.key, next.message = tagErasure, r.decoder.ReadBytes(), r.decoder.ReadBytes()
	case tagForeignResult:
		next.kind, next.expiresAt = keyspace.Kind(r.decoder.ReadUint8()), r.decoder.ReadUvarint()
	case tagResolution, tagNoDecision:
		next.attemptID = r.decoder.ReadUint64()
	default:
		r.decoder.Fail()
	}
	return r.decoder.Err() == nil
}

func (r *entryReader) getError() error {
	if err := r.decoder.Err(); err != nil {
		return fmt.Errorf("decode entry: %w", err)
	}
	return nil
}
