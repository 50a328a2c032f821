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
type osDirectFile struct {
	*os.File
	// isBuffered is set if the writes pass through the page cache.
	isBuffered bool
}

// NewOS returns the operating system's file system.
func NewOS() FS { return osFS{vfs.Default} }

func (osFS) OpenDirect(name string) (DirectFile, error) { return openDirectFile(name, name) }

func (osFS) Truncate(name string, size int64) error { return os.Truncate(name, size) }

func (osFS) GetDiskUsage(path string) (vfs.DiskUsage, error) { return getDiskUsage(path) }

// getDiskUsage takes a file system that reports no size, such as ramfs, for an unlimited one and not a full one.
func getDiskUsage(path string) (vfs.DiskUsage, error) {
	const unlimitedBytes = 1 << 50
	usage, err := vfs.Default.GetDiskUsage(path)
	if err == nil && usage.TotalBytes == 0 {
		usage = vfs.DiskUsage{AvailBytes: unlimitedBytes, TotalBytes: unlimitedBytes}
	}
	return usage, err
}

// GetLinkCount returns the number of hard links of a file, or 0 if its file system does not report that.
func GetLinkCount(info os.FileInfo) int {
	switch system := info.Sys().(type) {
	case *syscall.Stat_t:
		return int(system.Nlink)
	case LinkCount:
		return int(system)
	}
	return 0
}

// LinkCount is the Sys value of a simulated file's os.FileInfo.
type LinkCount int

// openDirectFile opens the file at path. Its errors have name as their path.
func openDirectFile(path, name string) (DirectFile, error) {
	for flag := directFlag; ; {
		fd, err := syscall.Open(path, syscall.O_WRONLY|syscall.O_CLOEXEC|flag, 0)
		switch {
		case err == nil && flag != 0 && getDirectAlignment(fd) > BlockSize:
			// The device's sectors are larger than a block, so it would refuse the writes.
			_, flag = syscall.Close(fd), 0
		case err == nil:
			return osDirectFile{os.NewFile(uintptr(fd), name), flag == 0}, nil
		case errors.Is(err, syscall.EINVAL) && flag != 0:
			// The file system has no O_DIRECT. The syncs make its writes as durable.
			flag = 0
		case !errors.Is(err, syscall.EINTR):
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
