// Package disk abstracts the file system, so that a simulation can replace it.
package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	// ErrCorrupt marks stored data that is damaged or missing. The node repairs
	// it from its peers.
	ErrCorrupt = errors.New("corrupt data")
	// ErrNewerFormat marks intact data of a later release. The node refuses to
	// start and changes nothing.
	ErrNewerFormat = errors.New("unsupported format version")
)

// BlockSize is the alignment of direct writes, and the unit that a power loss
// may damage.
const BlockSize = 4096

// FS is a file system.
type FS interface {
	vfs.FS
	// OpenDirect opens an existing file for writes that bypass the page cache.
	// The offset, size and memory address of each write are multiples of BlockSize.
	OpenDirect(name string) (DirectFile, error)
	// Truncate shortens an existing file to size bytes. The new size is durable after a sync of the file.
	Truncate(name string, size int64) error
}

// DirectFile is a file opened with OpenDirect. Writes are durable after SyncData.
type DirectFile interface {
	WriteAt(data []byte, offset int64) (int, error)
	SyncData() error
	Close() error
}

// AsyncFile is a DirectFile of the operating system, which an event loop can write.
type AsyncFile interface {
	DirectFile
	// AllowsAsyncWrite is false while a wrapper must see each write, for example to inject a fault.
	AllowsAsyncWrite() bool
	// GetDescriptor is valid until Close.
	GetDescriptor() uintptr
}
