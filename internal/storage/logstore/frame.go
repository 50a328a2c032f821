package logstore

import (
	"encoding/binary"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// A frame is what one write and one sync make durable: a header and records,
// from a block boundary on. The header holds, in little-endian order:
//
//	salt (8) | frame number (8) | payload size (4) | payload CRC (4) | header CRC (4)
const frameHeaderSize = 28

type frameHeader struct {
	// number increases by one with each frame, across segments and boots.
	number          uint64
	payloadSize     uint32
	payloadChecksum uint32
}

func alignToBlock(size int64) int64 {
	return (size + disk.BlockSize - 1) &^ (disk.BlockSize - 1)
}

// putFrameHeader fills in the header of a frame that will be written at offset.
func putFrameHeader(frame []byte, salt, number uint64, offset int64) {
	payload := frame[frameHeaderSize:]
	binary.LittleEndian.PutUint64(frame, salt)
	binary.LittleEndian.PutUint64(frame[8:], number)
	binary.LittleEndian.PutUint32(frame[16:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(frame[20:], disk.UpdateChecksum(0, payload))
	binary.LittleEndian.PutUint32(frame[24:], disk.UpdateChecksum(uint32(offset), frame[:24]))
}

func hasFrameSalt(header []byte, salt uint64) bool { return binary.LittleEndian.Uint64(header) == salt }

// decodeFrameHeader returns the header at offset in a segment's data, if the
// segment's current use wrote one there.
func decodeFrameHeader(data []byte, salt uint64, offset int64) (frameHeader, bool) {
	if offset+frameHeaderSize > int64(len(data)) {
		return frameHeader{}, false
	}
	header := data[offset:]
	if !hasFrameSalt(header, salt) || binary.LittleEndian.Uint32(header[24:]) != disk.UpdateChecksum(uint32(offset), header[:24]) {
		return frameHeader{}, false
	}
	return frameHeader{
		number:          binary.LittleEndian.Uint64(header[8:]),
		payloadSize:     binary.LittleEndian.Uint32(header[16:]),
		payloadChecksum: binary.LittleEndian.Uint32(header[20:]),
	}, true
}

// decodeFrame returns the intact frame at offset, without its padding, or nil.
func decodeFrame(data []byte, salt uint64, offset int64) (frame []byte, number uint64) {
	header, found := decodeFrameHeader(data, salt, offset)
	end := offset + frameHeaderSize + int64(header.payloadSize)
	if !found || end > int64(len(data)) || disk.UpdateChecksum(0, data[offset+frameHeaderSize:end]) != header.payloadChecksum {
		return nil, 0
	}
	return data[offset:end], header.number
}
