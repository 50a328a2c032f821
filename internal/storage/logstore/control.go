package logstore

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/wire"
)

const (
	// formatVersion covers every file in the log directory.
	formatVersion = 1
	// maxBootCount is the length of the boot history. It fits in one block.
	maxBootCount = 200
)

// control says which files make up the log.
type control struct {
	// secret is random, and is the source of every segment's salt.
	secret uint64
	// Segments firstSequence to lastSequence exist. Those up to sealedSequence
	// have a durable footer. The writer uses none after lastSequence.
	firstSequence, sealedSequence, lastSequence uint64
	// movedFileCount is a lower bound on the moved files before firstSequence.
	movedFileCount uint64
	// Frames up to durableFrameNumber were synced, so they cannot be torn.
	durableFrameNumber uint64
	// boots have consecutive numbers. Offset is final in all but the last.
	boots []Position
	// tailLoss and readerKind are last, where an earlier release has written zeros and reads nothing.
	tailLoss TailLoss
	// readerKind, unless 0, makes the next boot retain the log for external readers. Format version 5 has their number here, and then their IDs.
	readerKind ReaderKind
}

// getSalt returns the value that marks the frames and footer of one use of a
// segment file. Clients cannot predict it, so no value can imitate a frame.
func (c *control) getSalt(sequence uint64) uint64 {
	return xxhash.Sum64(appendUvarints(nil, c.secret, sequence))
}

// startBoot ends the previous boot at offset and adds a new one.
func (c *control) startBoot(offset uint64) {
	boot := Position{BootNumber: 1, BootID: generateRandomID(), Offset: offset}
	if count := len(c.boots); count > 0 {
		c.boots[count-1].Offset = offset
		boot.BootNumber = c.boots[count-1].BootNumber + 1
	}
	c.boots = append(c.boots[max(0, len(c.boots)+1-maxBootCount):], boot)
}

func generateRandomID() uint64 {
	var id [8]byte
	_, _ = rand.Read(id[:]) // rand.Read never returns an error.
	return binary.LittleEndian.Uint64(id[:])
}

// encodeControl returns an aligned block: CRC (4), version (4), fields, zeros.
func encodeControl(c *control, generation uint64) []byte {
	block := disk.NewAlignedBuffer(disk.BlockSize)
	fields := binary.LittleEndian.AppendUint32(block[:4], formatVersion)
	fields = appendUvarints(fields, generation, c.secret, c.firstSequence, c.sealedSequence, c.lastSequence,
		c.movedFileCount, c.durableFrameNumber, uint64(len(c.boots)))
	for i, boot := range c.boots {
		if i == 0 {
			fields = binary.AppendUvarint(fields, boot.BootNumber)
		}
		fields = binary.AppendUvarint(binary.LittleEndian.AppendUint64(fields, boot.BootID), boot.Offset)
	}
	copy(block[len(fields):], []byte{byte(c.tailLoss), byte(c.readerKind)})
	binary.LittleEndian.PutUint32(block, disk.UpdateChecksum(0, block[4:]))
	return block
}

func decodeControl(block []byte) (c *control, generation uint64, err error) {
	if len(block) != disk.BlockSize || binary.LittleEndian.Uint32(block) != disk.UpdateChecksum(0, block[4:]) {
		return nil, 0, fmt.Errorf("checksum mismatch: %w", disk.ErrCorrupt)
	}
	if version := binary.LittleEndian.Uint32(block[4:]); version > formatVersion {
		return nil, 0, fmt.Errorf("log format version %d, expected %d: %w", version, formatVersion, disk.ErrNewerFormat)
	}
	decoder := wire.NewDecoder(block[8:])
	generation = decoder.ReadUvarint()
	c = &control{
		secret: decoder.ReadUvarint(), firstSequence: decoder.ReadUvarint(), sealedSequence: decoder.ReadUvarint(),
		lastSequence: decoder.ReadUvarint(), movedFileCount: decoder.ReadUvarint(), durableFrameNumber: decoder.ReadUvarint(),
	}
	var bootNumber uint64
	for i := range decoder.ReadCount() {
		if bootNumber++; i == 0 {
			bootNumber = decoder.ReadUvarint()
		}
		c.boots = append(c.boots, Position{BootNumber: bootNumber, BootID: decoder.ReadUint64(), Offset: decoder.ReadUvarint()})
	}
	c.tailLoss, c.readerKind = TailLoss(decoder.ReadUint8()), min(ReaderKind(decoder.ReadUint8()), ReaderOfStream)
	if decoder.Err() != nil || c.tailLoss > TailLossCertain || len(c.boots) > maxBootCount ||
		c.firstSequence == 0 || c.firstSequence > max(1, c.sealedSequence) || c.sealedSequence >= max(1, c.lastSequence) {
		return nil, 0, fmt.Errorf("invalid fields: %w", disk.ErrCorrupt)
	}
	return c, generation, nil
}

// controlFile stores a control in two blocks that are overwritten in place, so
// that an update needs no free space. An update writes and syncs one block and
// then the other. A torn block thus falls back to the state before an update
// that nothing depends on yet, and a block damaged later has an equal copy.
type controlFile struct {
	control
	// nextGeneration selects the next block to write: its parity is the block's index.
	nextGeneration uint64
	// copyError is why one of the blocks was unreadable, if it was.
	copyError error
}

func readControlFile(d directory) (*controlFile, error) {
	data, err := d.readFile(d.getControlPath(), nil)
	if err != nil {
		return nil, err
	}
	var result controlFile
	var newest *control
	for index := range 2 {
		c, generation, err := decodeControl(data[min(len(data), index*disk.BlockSize):min(len(data), (index+1)*disk.BlockSize)])
		if err != nil {
			result.copyError = fmt.Errorf("read %s: block %d: %w", d.getControlPath(), index, err)
			if errors.Is(err, disk.ErrNewerFormat) {
				return nil, result.copyError
			}
		} else if newest == nil || generation > result.nextGeneration {
			newest, result.nextGeneration = c, generation
		}
	}
	if newest == nil {
		return nil, result.copyError
	}
	// The next write must spare the block that is known to be durable. Of two
	// intact blocks that is the older, since the newer may be only in a cache.
	if result.copyError != nil {
		result.nextGeneration++
	}
	result.control = *newest
	return &result, nil
}

func createControlFile(d directory) error {
	c := control{secret: generateRandomID(), firstSequence: 1}
	return disk.ReplaceFile(d.fs, d.getControlPath(), append(encodeControl(&c, 0), encodeControl(&c, 1)...))
}

func (f *controlFile) write(file disk.DirectFile) error {
	for range 2 {
		if err := writeDurably(file, encodeControl(&f.control, f.nextGeneration), int64(f.nextGeneration%2)*disk.BlockSize); err != nil {
			return fmt.Errorf("update control file: %w", err)
		}
		f.nextGeneration++
	}
	return nil
}
