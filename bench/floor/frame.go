//go:build linux

package main

import (
	"encoding/binary"
	"slices"
)

// headerSize holds a frame's payload length, kind and index.
const headerSize = 4 + 1 + 8

type frameKind byte

const (
	// kindHello has the sender's node index.
	kindHello frameKind = iota
	kindRequests
	kindReplies
	// kindAppend has the index of its last record in the sender's stream.
	kindAppend
	// kindAcknowledgement has the last durable index of the receiver's stream.
	kindAcknowledgement
)

var byteOrder = binary.LittleEndian

type frame struct {
	kind    frameKind
	index   uint64
	payload []byte
}

func appendFrame(buffer []byte, f frame) []byte {
	buffer = byteOrder.AppendUint32(buffer, uint32(len(f.payload)))
	buffer = byteOrder.AppendUint64(append(buffer, byte(f.kind)), f.index)
	return append(buffer, f.payload...)
}

// consumeFrames calls handle for each complete frame, and returns the rest of input.
func consumeFrames(input []byte, handle func(frame)) []byte {
	offset := 0
	for len(input)-offset >= headerSize {
		end := offset + headerSize + int(byteOrder.Uint32(input[offset:]))
		if end > len(input) {
			break
		}
		handle(frame{frameKind(input[offset+4]), byteOrder.Uint64(input[offset+5:]), input[offset+headerSize : end]})
		offset = end
	}
	return slices.Delete(input, 0, offset)
}
