package logstore

import (
	"encoding/binary"
	"math"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/wire"
)

type recordKind uint8

const (
	// kindAppend leaves the term and vote of the hard state unchanged.
	kindAppend recordKind = iota
	kindAppendWithVote
	// kindOverwrite is an append with a vote that replaces entries.
	kindOverwrite
	kindReset
	kindRemove
	kindNodeState

	recordKindBits = 3
	// maxRecordHeaderSize bounds the size of a record without its body.
	maxRecordHeaderSize = 2*binary.MaxVarintLen32 + 6*binary.MaxVarintLen64
	// typicalRecordHeaderSize is what a record adds to the pending bytes.
	typicalRecordHeaderSize = 8
)

// record is one atomic change of the log. Its body, the encoded entries or the
// node state, is in a separate buffer.
type record struct {
	kind recordKind
	// isShared is set if the body is in Batch.sharedEntries. It is not stored.
	isShared bool
	// isPartial is set if the next record has the rest of the append. It is not stored.
	isPartial    bool
	shard        uint32
	bodyChecksum uint32
	// bodyOffset is the body's offset in the frame. Encoding and decoding set it.
	bodyOffset, bodySize int
	state                HardState
	// index is the first entry of an append, or the truncated index of a reset.
	index, entryCount uint64
	// replicaID and term belong to a reset.
	replicaID, term uint64
	// previousSequence belongs to an overwrite. It is the segment that holds
	// entry index-1, or 0 if that entry is truncated.
	previousSequence uint64
	// ticket is set on the last record of a submission, and is not stored.
	ticket uint64
}

func (r *record) getBody(frame []byte) []byte { return frame[r.bodyOffset:][:r.bodySize] }

// appendRecordHeader appends r without its body to frame, and sets r.bodyOffset.
func appendRecordHeader(frame []byte, r *record) []byte {
	frame = binary.AppendUvarint(frame, r.entryCount<<recordKindBits|uint64(r.kind))
	switch r.kind {
	case kindNodeState:
		frame = binary.AppendUvarint(frame, uint64(r.bodySize))
	case kindRemove:
		frame = binary.AppendUvarint(frame, uint64(r.shard))
	default:
		frame = appendUvarints(frame, uint64(r.shard), r.index)
		frame = binary.AppendVarint(frame, int64(r.index-r.state.Commit))
		if r.kind != kindAppend {
			frame = appendUvarints(frame, r.state.Term, r.state.Vote)
		}
		if r.kind == kindOverwrite {
			frame = binary.AppendUvarint(frame, r.previousSequence)
		}
		if r.kind == kindReset {
			frame = appendUvarints(frame, r.replicaID, r.term)
		}
	}
	r.bodyOffset = len(frame)
	return frame
}

// decodeRecords appends the records of a frame, which includes its header.
func decodeRecords(records []record, frame []byte) ([]record, error) {
	decoder := wire.NewDecoder(frame)
	decoder.ReadRaw(frameHeaderSize)
	for decoder.Len() > 0 {
		tag := decoder.ReadUvarint()
		r := record{kind: recordKind(tag & (1<<recordKindBits - 1)), entryCount: tag >> recordKindBits}
		if r.kind > kindNodeState || (r.kind > kindOverwrite && r.entryCount > 0) || r.entryCount > uint64(decoder.Len()) {
			return nil, wire.ErrMalformed
		}
		switch r.kind {
		case kindNodeState:
			r.bodySize = len(decoder.ReadBytes())
		case kindRemove:
			r.shard = readUint32(&decoder)
		default:
			r.readShardFields(&decoder)
			r.bodySize = decoder.Len()
			for range r.entryCount {
				decoder.ReadEntryFields()
			}
			r.bodySize -= decoder.Len()
		}
		r.bodyOffset = len(frame) - decoder.Len() - r.bodySize
		r.bodyChecksum = disk.UpdateChecksum(0, r.getBody(frame))
		records = append(records, r)
	}
	return records, decoder.Err()
}

func (r *record) readShardFields(decoder *wire.Decoder) {
	r.shard, r.index = readUint32(decoder), decoder.ReadUvarint()
	zigzag := decoder.ReadUvarint()
	r.state.Commit = r.index - (zigzag>>1 ^ -(zigzag & 1))
	if r.kind != kindAppend {
		r.state.Term, r.state.Vote = decoder.ReadUvarint(), decoder.ReadUvarint()
	}
	if r.kind == kindOverwrite {
		r.previousSequence = decoder.ReadUvarint()
	}
	if r.kind == kindReset {
		r.replicaID, r.term = decoder.ReadUvarint(), decoder.ReadUvarint()
	}
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func readUint32(decoder *wire.Decoder) uint32 {
	value := decoder.ReadUvarint()
	if value > math.MaxUint32 {
		decoder.Fail()
	}
	return uint32(value)
}

func readChecksum(decoder *wire.Decoder) uint32 {
	if value := decoder.ReadRaw(4); value != nil {
		return binary.LittleEndian.Uint32(value)
	}
	return 0
}
