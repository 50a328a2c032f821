package disk

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type osFS struct{ vfs.FS }

// osDirectFile gets SyncData from a file for each platform.
type osDirectFile struct{ *os.File }

// NewOS returns the operating system's file system.
func NewOS() FS { return osFS{vfs.Default} }

func (osFS) OpenDirect(name string) (DirectFile, error) { return openDirectFile(name, name) }

// openDirectFile opens the file at path. Its errors have name as their path.
func openDirectFile(path, name string) (DirectFile, error) {
	for {
		fd, err := syscall.Open(path, syscall.O_WRONLY|syscall.O_CLOEXEC|directFlag, 0)
		if err == nil {
			return osDirectFile{os.NewFile(uintptr(fd), name)}, nil
		} else if !errors.Is(err, syscall.EINTR) {
			return nil, &os.PathError{Op: "open", Path: name, Err: err}
		}
	}
}

// NewAlignedBuffer returns size zero bytes at an address that is a multiple of
// BlockSize, as DirectFile requires.
func NewAlignedBuffer(size int) []byte {
	buffer := make([]byte, size+BlockSize)
	start := int(-uintptr(unsafe.Pointer(&buffer[0])) % BlockSize)
	return buffer[start : start+size : start+size]
}
