package disk

import (
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type osFS struct{ vfs.FS }

// osDirectFile gets SyncData from a file for each platform.
type osDirectFile struct{ *os.File }

// NewOS returns the operating system's file system.
func NewOS() FS { return osFS{vfs.Default} }

func (osFS) OpenDirect(name string) (DirectFile, error) {
	file, err := os.OpenFile(name, os.O_WRONLY|directFlag, 0)
	if err != nil {
		return nil, err
	}
	return osDirectFile{file}, nil
}

// NewAlignedBuffer returns size zero bytes at an address that is a multiple of
// BlockSize, as DirectFile requires.
func NewAlignedBuffer(size int) []byte {
	buffer := make([]byte, size+BlockSize)
	start := int(-uintptr(unsafe.Pointer(&buffer[0])) % BlockSize)
	return buffer[start : start+size : start+size]
}
