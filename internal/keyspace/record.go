package keyspace

import (
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

var errMalformedRecord = errors.New("malformed encoding of a record")

// Record is the value of every key but the state key. The zero Record is an
// absent key, and its encoding is empty.
type Record struct {
	Version uint64
	// ExpiresAt is a deadline time, or a retention time in an idempotency record: see
	// package shardtime. 0 means never.
	ExpiresAt uint64
	Value     []byte
	// Extension is empty, or an encoded RecordExtension. It needs format version 5.
	Extension []byte
}

// extendedVersion marks an extended record, whose version and extension follow. No stored record has that version.
const extendedVersion = 0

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
	if len(record.Extension) == 0 {
		return append(binary.AppendUvarint(buffer, record.Version), record.Value...)
	}
	buffer = binary.AppendUvarint(append(buffer, extendedVersion), record.Version)
	return append(protowire.AppendBytes(buffer, record.Extension), record.Value...)
}

// DecodeRecord decodes a record. Its value and extension alias data.
func DecodeRecord(data []byte) (record Record, _ error) {
	if len(data) == 0 {
		return Record{}, nil
	}
	expiresAt, expirySize := protowire.ConsumeVarint(data)
	version, versionSize := protowire.ConsumeVarint(data[max(expirySize, 0):])
	if expirySize <= 0 || versionSize <= 0 {
		return Record{}, errMalformedRecord
	}
	// The copy of a local Record to the result would stall on the stores of its fields.
	record.ExpiresAt, record.Version = expiresAt, version
	remaining := slices.Clip(data[expirySize+versionSize:])
	if version == extendedVersion {
		record.Version, versionSize = protowire.ConsumeVarint(remaining)
		extension, extensionSize := protowire.ConsumeBytes(remaining[max(versionSize, 0):])
		if record.Version == 0 || len(extension) == 0 {
			return Record{}, errMalformedRecord
		}
		record.Extension, remaining = slices.Clip(extension), remaining[versionSize+extensionSize:]
	}
	record.Value = remaining
	return record, nil
}
