package kv

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The log and the transactionTable have an intent as its home slot, originHeader and the origin if it has one, and its
// writes. A write is a header byte, its key, its delta, the bounds that the header names, and in nodev1.Intent_MODE_EXCLUSIVE its record.
const (
	slotSize = 2
	// originHeader is that of no write.
	originHeader = 0xFF

	writeModeMask  = 3
	writeHasMin    = 4
	writeHasMax    = 8
	writeTypeShift = 4
)

func appendSlot(buffer []byte, slot uint32) []byte {
	return binary.LittleEndian.AppendUint16(buffer, uint16(slot))
}

func readSlot(decoder *wire.Decoder) uint32 {
	return uint32(decoder.ReadUint8()) | uint32(decoder.ReadUint8())<<8
}

func appendIntentWrite(buffer []byte, write *nodev1.Intent_Write) []byte {
	headerIndex := len(buffer)
	buffer = append(buffer, byte(write.Mode)|byte(write.OperationType)<<writeTypeShift)
	buffer = binary.AppendVarint(wire.AppendBytes(buffer, write.Key), write.Delta)
	if write.Min != nil {
		buffer[headerIndex] |= writeHasMin
		buffer = binary.AppendVarint(buffer, *write.Min)
	}
	if write.Max != nil {
		buffer[headerIndex] |= writeHasMax
		buffer = binary.AppendVarint(buffer, *write.Max)
	}
	if write.Mode == nodev1.Intent_MODE_EXCLUSIVE {
		buffer = wire.AppendBytes(buffer, write.Record)
	}
	return buffer
}

// appendIntentHead appends what precedes the writes of a prepare's intent.
func appendIntentHead(buffer []byte, prepare *onelogv1.Step) []byte {
	buffer = appendSlot(buffer, prepare.SenderSlot)
	if len(prepare.Origin) == 0 {
		return buffer
	}
	buffer = binary.AppendUvarint(append(buffer, originHeader), uint64(slotSize+len(prepare.Origin)))
	return append(appendSlot(buffer, prepare.Slot), prepare.Origin...)
}

// encodeIntent omits the attempt ID, the ID and the time.
func encodeIntent(intent *nodev1.Intent) []byte {
	encoded := appendSlot(nil, intent.HomeSlot)
	if len(intent.Origin) > 0 {
		encoded = wire.AppendBytes(append(encoded, originHeader), intent.Origin)
	}
	for _, write := range intent.Writes {
		encoded = appendIntentWrite(encoded, write)
	}
	return encoded
}

// readIntentWrite overwrites write with fields that alias the decoder's input. It panics on malformed
// input, because checksums cover every source of an intent.
func readIntentWrite(decoder *wire.Decoder, write *nodev1.Intent_Write) {
	header := decoder.ReadUint8()
	*write = nodev1.Intent_Write{Mode: nodev1.Intent_Mode(header & writeModeMask), OperationType: uint32(header >> writeTypeShift)}
	write.Key, write.Delta = decoder.ReadBytes(), protowire.DecodeZigZag(decoder.ReadUvarint())
	if header&writeHasMin != 0 {
		write.Min = new(protowire.DecodeZigZag(decoder.ReadUvarint()))
	}
	if header&writeHasMax != 0 {
		write.Max = new(protowire.DecodeZigZag(decoder.ReadUvarint()))
	}
	if write.Mode == nodev1.Intent_MODE_EXCLUSIVE {
		write.Record = decoder.ReadBytes()
	}
	if err := decoder.Err(); err != nil {
		panic(fmt.Sprintf("decode the write of an intent with header %#x: %v", header, err))
	}
}

func (i storedIntent) splitEncoding() (origin []byte, writes wire.Decoder) {
	writes = wire.NewDecoder(i.encoded[slotSize:])
	if writes.Len() > 0 && i.encoded[slotSize] == originHeader {
		writes.ReadUint8()
		origin = writes.ReadBytes()
	}
	return origin, writes
}

func (i storedIntent) decodeIntent(attemptID uint64) *nodev1.Intent {
	intent := &nodev1.Intent{Id: i.id, AttemptId: attemptID, PreparedAtMs: i.preparedAtMs, HomeSlot: uint32(binary.LittleEndian.Uint16(i.encoded))}
	var decoder wire.Decoder
	for intent.Origin, decoder = i.splitEncoding(); decoder.Len() > 0; {
		write := &nodev1.Intent_Write{}
		readIntentWrite(&decoder, write)
		intent.Writes = append(intent.Writes, write)
	}
	return intent
}

// appendDecision omits the attempt ID. A part is its slot, its last slot, and its intent ID.
func appendDecision(buffer []byte, decision *nodev1.Decision) []byte {
	buffer = appendSlot(buffer, decision.HomeSlot)
	for _, part := range decision.Parts {
		buffer = binary.AppendUvarint(binary.AppendUvarint(appendSlot(buffer, part.Slot), uint64(part.LastSlot)), part.IntentId)
	}
	return buffer
}

func readDecision(attemptID uint64, decoder *wire.Decoder) *nodev1.Decision {
	decision := &nodev1.Decision{AttemptId: attemptID, HomeSlot: readSlot(decoder)}
	for decoder.Len() > 0 {
		decision.Parts = append(decision.Parts, &nodev1.Decision_Part{Slot: readSlot(decoder), LastSlot: uint32(decoder.ReadUvarint()), IntentId: decoder.ReadUvarint()})
	}
	return decision
}

// decodeDecision panics like readIntentWrite.
func decodeDecision(attemptID uint64, encoded []byte) *nodev1.Decision {
	decoder := wire.NewDecoder(encoded)
	decision := readDecision(attemptID, &decoder)
	if err := decoder.Err(); err != nil {
		panic(fmt.Sprintf("decode the decision of attempt %016x: %v", attemptID, err))
	}
	return decision
}
