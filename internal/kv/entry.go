package kv

import (
	"encoding/binary"
	"fmt"

	"github.com/dorellpay/onelog/internal/wire"
)

// An entry is a flags byte, the shard time, and a sequence of tagged effects.
const (
	// flagChecksum asks every replica to checksum its state after the entry.
	flagChecksum byte = 1

	tagRecord byte = 1
	tagResult byte = 2
)

// effect is one change of a shard's state. It sets a record (key is not nil),
// or stores the response of a session request.
type effect struct {
	key, record []byte

	clientID, sequence, firstUnanswered, expiresAt uint64
	response                                       []byte
}

func appendEntryHeader(entry []byte, shardTime uint64) []byte {
	return binary.AppendUvarint(append(entry, 0), shardTime)
}

// appendRecordEffect also returns the copies of key and record inside the entry.
func appendRecordEffect(entry, key, record []byte) (extended, storedKey, storedRecord []byte) {
	entry = wire.AppendBytes(append(entry, tagRecord), key)
	storedKey = entry[len(entry)-len(key):]
	entry = wire.AppendBytes(entry, record)
	return entry, storedKey, entry[len(entry)-len(record):]
}

// appendResultEffect stores firstUnanswered and expiresAt as differences, which are short.
func appendResultEffect(entry []byte, result *effect, shardTime uint64) []byte {
	entry = binary.LittleEndian.AppendUint64(append(entry, tagResult), result.clientID)
	entry = binary.AppendUvarint(entry, result.sequence)
	entry = binary.AppendUvarint(entry, result.sequence-result.firstUnanswered)
	entry = binary.AppendUvarint(entry, result.expiresAt-shardTime)
	return wire.AppendBytes(entry, result.response)
}

// entryReader iterates over the effects of an entry.
type entryReader struct {
	decoder   wire.Decoder
	flags     byte
	shardTime uint64
}

func newEntryReader(entry []byte) entryReader {
	reader := entryReader{decoder: wire.NewDecoder(entry)}
	reader.flags = reader.decoder.ReadUint8()
	reader.shardTime = reader.decoder.ReadUvarint()
	if reader.flags&^flagChecksum != 0 {
		reader.decoder.Fail()
	}
	return reader
}

// readEffect returns false at the end of the entry or on malformed input.
func (r *entryReader) readEffect(next *effect) bool {
	if r.decoder.Len() == 0 {
		return false
	}
	switch r.decoder.ReadUint8() {
	case tagRecord:
		next.key, next.record = r.decoder.ReadBytes(), r.decoder.ReadBytes()
	case tagResult:
		next.key = nil
		next.clientID, next.sequence = r.decoder.ReadUint64(), r.decoder.ReadUvarint()
		next.firstUnanswered = next.sequence - r.decoder.ReadUvarint()
		next.expiresAt = r.shardTime + r.decoder.ReadUvarint()
		next.response = r.decoder.ReadBytes()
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
