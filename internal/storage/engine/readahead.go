package engine

import (
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// No table is read with the kernel's readahead, whose size is a setting of the device and can exceed a table. A merge
// would then fetch all its inputs at once, whatever its pauses, and the log's syncs would wait behind those reads.

// newReadaheadConfig makes Pebble's iterators prefetch at most 256 KiB.
func newReadaheadConfig() *objstorageprovider.ReadaheadConfig {
	config := objstorageprovider.NewReadaheadConfig()
	config.Set(objstorageprovider.SysReadahead, objstorageprovider.SysReadahead)
	return config
}

// prefetchingFile keeps one to two deviceReadSize ahead of ascending reads. It is used by one goroutine.
type prefetchingFile struct {
	vfs.File
	// The range [start, end) has been prefetched.
	start, end int64
}

// openPrefetching opens a table for a reader that bypasses the database.
func (fs *guardedFS) openPrefetching(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.openReopenable(name, append(options, vfs.RandomReadsOption)...)
	if err != nil {
		return nil, err
	}
	return &prefetchingFile{File: file}, nil
}

func (f *prefetchingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < f.start || offset > f.end {
		f.start, f.end = offset, offset
	}
	for ; f.end < offset+int64(len(buffer))+deviceReadSize; f.end += deviceReadSize {
		_ = f.Prefetch(f.end, deviceReadSize) // A read reports any error.
	}
	return f.File.ReadAt(buffer, offset)
}
