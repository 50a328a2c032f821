package engine

import (
	"encoding/binary"
	"errors"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/wire"
)

// errMissingValue is a violation of the invariants of run.
var errMissingValue = errors.New("no run has the value of a live record")

// stub stands under the main key for a data record that a run has. Compactions, overwrites and deletions treat it as that record.
// Its encoding is that of an extended record with version 0, which keyspace.DecodeRecord refuses, so no caller can store or read one.
type stub struct {
	expiresAt, version uint64
	// tag is the log index of the flush plus 1, or installationTag. So it differs between the versions of a key, and rises.
	tag uint64
	// size is that of the encoded record.
	size uint64
}

const installationTag = 1

func (s stub) appendEncoding(buffer []byte) []byte {
	for _, field := range [...]uint64{s.expiresAt, 0, 0, s.version, s.tag, s.size} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return buffer
}

func decodeStub(value []byte) (_ stub, isStub bool) {
	expiresAt, size := binary.Uvarint(value)
	if size <= 0 || len(value) < size+2 || value[size] != 0 || value[size+1] != 0 {
		return stub{}, false
	}
	decoder := wire.NewDecoder(value[size+2:])
	decoded := stub{expiresAt: expiresAt, version: decoder.ReadUvarint(), tag: decoder.ReadUvarint(), size: decoder.ReadUvarint()}
	return decoded, decoder.Err() == nil
}

// resolveEntry returns the encoded record in the value of a run's entry, or nil if the stub does not refer to that entry.
func (s stub) resolveEntry(entry []byte) []byte {
	if tag, size := binary.Uvarint(entry); size > 0 && tag == s.tag {
		return entry[size:]
	}
	return nil
}

// decodeHeader is keyspace.DecodeRecord for the value of a main key. The record of a stub has only its version and expiry.
func decodeHeader(value []byte) (keyspace.Record, error) {
	record, err := keyspace.DecodeRecord(value)
	if err == nil {
		return record, nil
	} else if found, isStub := decodeStub(value); isStub {
		return keyspace.Record{Version: found.version, ExpiresAt: found.expiresAt}, nil
	}
	return record, err
}
