package keyspace

import (
	"encoding/binary"

	"github.com/dorellpay/onelog/internal/wire"
)

// Record is the value of a data or idempotency key. The zero Record is an
// absent key, and its encoding is empty.
type Record struct {
	Version uint64
	// ExpiresAt is a deadline time, or a retention time in an idempotency record: see
	// package shardtime. 0 means never.
	ExpiresAt uint64
	Value     []byte
}

// IsExpired reports whether the record is absent at shardTime.
func (r Record) IsExpired(shardTime uint64) bool {
	return r.ExpiresAt != 0 && r.ExpiresAt <= shardTime
}

// AppendRecord appends the encoding of record.
func AppendRecord(buffer []byte, record Record) []byte {
	if record.Version == 0 {
		return buffer
	}
	buffer = binary.AppendUvarint(buffer, record.ExpiresAt)
	buffer = binary.AppendUvarint(buffer, record.Version)
	return append(buffer, record.Value...)
}

// DecodeRecord decodes a record. Its value aliases data.
func DecodeRecord(data []byte) (Record, error) {
	if len(data) == 0 {
		return Record{}, nil
	}
	decoder := wire.NewDecoder(data)
	record := Record{ExpiresAt: decoder.ReadUvarint(), Version: decoder.ReadUvarint()}
	record.Value = decoder.ReadRaw(decoder.Len())
	return record, decoder.Err()
}
