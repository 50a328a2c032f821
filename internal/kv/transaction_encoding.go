package kv

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The log and the transactionTable have an intent as its home slot and its writes. A write is a header byte, its key,
// its delta, the bounds that the header names, and in nodev1.Intent_MODE_EXCLUSIVE its record.
const (
	slotSize = 2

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

// encodeIntent omits the attempt ID, the ID and the time.
func encodeIntent(intent *nodev1.Intent) []byte {
	encoded := appendSlot(nil, intent.HomeSlot)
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

func (i storedIntent) newWriteDecoder() wire.Decoder {
	return wire.NewDecoder(i.encoded[slotSize:])
}

func (i storedIntent) decodeIntent(attemptID uint64) *nodev1.Intent {
	intent := &nodev1.Intent{Id: i.id, AttemptId: attemptID, PreparedAtMs: i.preparedAtMs, HomeSlot: uint32(binary.LittleEndian.Uint16(i.encoded))}
	for decoder := i.newWriteDecoder(); decoder.Len() > 0; {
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

// decodeDecision panics like readIntentWrite.
func decodeDecision(attemptID uint64, encoded []byte) *nodev1.Decision {
	decoder := wire.NewDecoder(encoded)
	decision := &nodev1.Decision{AttemptId: attemptID, HomeSlot: readSlot(&decoder)}
	for decoder.Len() > 0 {
		decision.Parts = append(decision.Parts, &nodev1.Decision_Part{Slot: readSlot(&decoder), LastSlot: uint32(decoder.ReadUvarint()), IntentId: decoder.ReadUvarint()})
	}
	if err := decoder.Err(); err != nil {
		panic(fmt.Sprintf("decode the decision of attempt %016x: %v", attemptID, err))
	}
	return decision
}
