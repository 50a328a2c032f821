package logstore

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// A frame's padding ends with a trailer, from which recovery restores any one sector of the frame:
//
//	tag (8) | digest (8) | parity (512)
//
// The parity is the XOR of all earlier sectors. The digest identifies the damaged one, and confirms the
// result independently of the frame's CRC. Earlier releases read no padding. See journal/damaged-last-frame.md.
const (
	sectorSize  = 512
	trailerSize = 16 + sectorSize
	// A torn write leaves whole sectors stale, which differ from the parity in more than maxFlippedBitCount bits unless they are uniform.
	maxFlippedBitCount = 16
)

// getTrailerTag returns the value by which a trailer is found without its frame's header.
func getTrailerTag(salt, number uint64, offset int64) uint64 {
	return salt ^ number ^ uint64(offset)<<32
}

// decodeLaterTag returns the number of the frame whose trailer ends at end, if that frame is later than frame number.
// The tag has 32 bits for the number alone. The bounds on the rest make a match of other bytes improbable.
func decodeLaterTag(data []byte, salt, number uint64, end int64) (laterNumber uint64, found bool) {
	tag := binary.LittleEndian.Uint64(data[end-trailerSize:]) ^ salt
	distance := uint64(uint32(tag - number))
	offset := int64((tag ^ (number + distance)) >> 32)
	return number + distance, distance > 0 && distance <= uint64(len(data)/disk.BlockSize) && offset%disk.BlockSize == 0 && offset < end
}

// appendFiller appends records without effect, if a frame of frameSize bytes has no room for a trailer. They
// extend it into another block, because every release derives the next frame's offset from the payload size.
// first is the record that follows them. Only a frame with a shard record may advance the log's position.
func appendFiller(frame []byte, frameSize int, first *record) []byte {
	paddingSize := int(alignToBlock(int64(frameSize))) - frameSize
	if paddingSize >= trailerSize {
		return frame
	}
	filler := record{kind: kindRemove, shard: math.MaxUint32}
	if first.kind == kindNodeState {
		filler = record{kind: kindNodeState}
	}
	for end := len(frame) + paddingSize; len(frame) <= end; {
		frame = appendRecordHeader(frame, &filler)
	}
	return frame
}

// putTrailer fills in the trailer of a padded frame, whose padding is zeros.
func putTrailer(padded []byte, tag uint64) {
	binary.LittleEndian.PutUint64(padded[len(padded)-trailerSize:], tag)
	data, parity := padded[:len(padded)-sectorSize], padded[len(padded)-sectorSize:]
	binary.LittleEndian.PutUint64(data[len(data)-8:], computeDigest(data))
	for start := 0; start < len(data); start += sectorSize {
		subtle.XORBytes(parity, parity, data[start:start+sectorSize])
	}
}

// hashSector returns the term of the digest for the sector of data at start.
func hashSector(data []byte, start int) uint64 {
	return xxhash.Sum64(data[start:min(start+sectorSize, len(data)-8)]) * uint64(start+1)
}

// computeDigest covers data except for the stored digest at its end. It is a sum, so that one sector can be exchanged.
func computeDigest(data []byte) (digest uint64) {
	for start := 0; start < len(data); start += sectorSize {
		digest += hashSector(data, start)
	}
	return digest
}

// damagedFrame is an invalid frame with a trailer.
type damagedFrame struct {
	// padded is a part of the segment's data, and nil if there is no such frame.
	padded []byte
	// syndrome is the XOR of all sectors, and so of all errors.
	syndrome [sectorSize]byte
	hasTag   bool
	// payloadSize is 0 without a valid header.
	payloadSize int
}

// findDamagedFrame examines the offset at which frame number would start, and where no intact one does.
// One damaged sector spares either the header or the tag.
func findDamagedFrame(data []byte, salt, number uint64, offset int64) (f damagedFrame) {
	hasTagBefore := func(end int64) bool {
		return binary.LittleEndian.Uint64(data[end-trailerSize:]) == getTrailerTag(salt, number, offset)
	}
	end := offset + disk.BlockSize
	header, found := decodeFrameHeader(data, salt, offset)
	if found {
		end = offset + alignToBlock(frameHeaderSize+int64(header.payloadSize))
	} else {
		for end <= int64(len(data)) && !hasTagBefore(end) {
			end += disk.BlockSize
		}
	}
	if end > int64(len(data)) {
		return f
	}
	f.padded, f.hasTag = data[offset:end], hasTagBefore(end)
	f.payloadSize = int(header.payloadSize)
	for start := 0; start < len(f.padded); start += sectorSize {
		subtle.XORBytes(f.syndrome[:], f.syndrome[:], f.padded[start:start+sectorSize])
	}
	return f
}

// restoreSector corrects the frame in place, and returns the offset of the changed sector in it.
func (f *damagedFrame) restoreSector() (start int, isRestored bool) {
	data := f.padded[:max(len(f.padded)-sectorSize, 0)]
	digest := computeDigest(data)
	for ; start < len(data); start += sectorSize {
		sector, otherTerms := data[start:start+sectorSize], digest-hashSector(data, start)
		subtle.XORBytes(sector, sector, f.syndrome[:])
		if otherTerms+hashSector(data, start) == binary.LittleEndian.Uint64(data[len(data)-8:]) {
			return start, true
		}
		subtle.XORBytes(sector, sector, f.syndrome[:])
	}
	return 0, false
}

// hasFlippedBits reports whether all sectors of the frame were written, and few bits have changed since.
func (f *damagedFrame) hasFlippedBits() bool {
	bitCount := 0
	for _, value := range f.syndrome {
		bitCount += bits.OnesCount8(value)
	}
	return f.hasTag && bitCount > 0 && bitCount <= maxFlippedBitCount && !f.hasUniformSector()
}

// hasUniformSector reports whether a sector of the payload has almost only one byte value. Such a sector may be
// stale although the syndrome has few bits: the errors of equal sectors cancel, and sparse data is close to zeros.
func (f *damagedFrame) hasUniformSector() bool {
	for start := sectorSize; start < frameHeaderSize+f.payloadSize; start += sectorSize {
		var counts [256]int
		for _, value := range f.padded[start:][:sectorSize] {
			counts[value]++
		}
		if slices.Max(counts[:]) >= sectorSize-maxFlippedBitCount {
			return true
		}
	}
	return false
}

// blockWrite is a block of an unsealed segment that repairTail must write.
type blockWrite struct {
	segment *segment
	offset  int64
	data    []byte
}

// restoredFrame is a frame that recovery has corrected in memory.
type restoredFrame struct {
	blockWrite
	number         uint64
	hasFlippedBits bool
}

// readNextFrame returns the frame at the end of s, which it restores if necessary, or nil.
func (r *recovery) readNextFrame(s *segment, data []byte) (frame []byte, number uint64) {
	if frame, number = decodeFrame(data, s.salt, s.dataSize); frame != nil {
		return frame, number
	}
	damaged := findDamagedFrame(data, s.salt, r.frameNumber+1, s.dataSize)
	hasFlippedBits := damaged.hasFlippedBits()
	start, isRestored := damaged.restoreSector()
	if !isRestored {
		return nil, 0
	}
	if frame, number = decodeFrame(data, s.salt, s.dataSize); frame != nil {
		offset := s.dataSize + int64(start&^(disk.BlockSize-1))
		block := blockWrite{s, offset, bytes.Clone(data[offset:][:disk.BlockSize])}
		r.restoredFrames = append(r.restoredFrames, restoredFrame{block, number, hasFlippedBits})
	}
	return frame, number
}

func (b *blockWrite) writeBlock() error {
	block := disk.NewAlignedBuffer(disk.BlockSize)
	copy(block, b.data)
	return writeDurably(b.segment.file, block, b.offset)
}
