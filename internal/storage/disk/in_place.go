package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// A file of WriteInPlace has two slots of equal size, in whole blocks. Each has
// a CRC32C of its remainder, the payload's size (4 bytes), the payload and zeros.

// WriteInPlace replaces the payload of the file at path atomically and durably. It needs free space only
// to create the file or to enlarge its slots. Calls for one path must not be concurrent.
func WriteInPlace(fs FS, path string, payload []byte) error {
	slotSize := (fileHeaderSize + len(payload) + BlockSize - 1) / BlockSize * BlockSize
	var overwriteError error
	if data, err := ReadBytes(fs, path); err == nil && len(data)%(2*BlockSize) == 0 && len(data) >= 2*slotSize {
		if overwriteError = overwriteSlots(fs, path, data, payload); overwriteError == nil {
			return nil
		}
	}
	if err := ReplaceFile(fs, path, slices.Repeat(encodeSlot(payload, slotSize), 2)); err != nil {
		return errors.Join(overwriteError, err)
	}
	return nil
}

// overwriteSlots takes the file's current data.
func overwriteSlots(fs FS, path string, data, payload []byte) error {
	slot := encodeSlot(payload, len(data)/2)
	// The slot that ReadInPlace uses is written last, and is durable while the other can be torn.
	offsets := []int64{0, int64(len(slot))}
	if _, isValid := decodeSlot(data[:len(slot)]); isValid {
		slices.Reverse(offsets)
	}
	file, err := fs.OpenDirect(path)
	if err != nil {
		return err
	}
	err = file.SyncData()
	for _, offset := range offsets {
		if err == nil {
			_, err = file.WriteAt(slot, offset)
		}
		if err == nil {
			err = file.SyncData()
		}
	}
	return errors.Join(err, file.Close())
}

// ReadInPlace returns the payload of WriteInPlace. Its errors include os.ErrNotExist and ErrCorrupt.
func ReadInPlace(fs FS, path string) ([]byte, error) {
	data, err := ReadBytes(fs, path)
	if err != nil {
		return nil, err
	}
	for _, slot := range [][]byte{data[:len(data)/2], data[len(data)/2:]} {
		if payload, isValid := decodeSlot(slot); isValid {
			return payload, nil
		}
	}
	return nil, fmt.Errorf("read %s: checksum mismatch in both slots: %w", path, ErrCorrupt)
}

func encodeSlot(payload []byte, slotSize int) []byte {
	slot := NewAlignedBuffer(slotSize)
	binary.LittleEndian.PutUint32(slot[checksumSize:], uint32(len(payload)))
	copy(slot[fileHeaderSize:], payload)
	binary.LittleEndian.PutUint32(slot, UpdateChecksum(0, slot[checksumSize:]))
	return slot
}

func decodeSlot(slot []byte) (payload []byte, isValid bool) {
	if !hasValidChecksum(slot) {
		return nil, false
	}
	size, padded := int(binary.LittleEndian.Uint32(slot[checksumSize:])), slot[fileHeaderSize:]
	return padded[:min(size, len(padded))], size <= len(padded)
}
