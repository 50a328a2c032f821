package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// pinnedFile is a file of PinnedFS, whose errors name the caller's path.
type pinnedFile struct {
	vfs.File
	pathMapping
}

func (f *pinnedFile) Read(data []byte) (int, error) {
	size, err := f.File.Read(data)
	return size, f.restorePaths(err)
}

func (f *pinnedFile) ReadAt(data []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(data, offset)
	return size, f.restorePaths(err)
}

func (f *pinnedFile) Write(data []byte) (int, error) {
	size, err := f.File.Write(data)
	return size, f.restorePaths(err)
}

func (f *pinnedFile) WriteAt(data []byte, offset int64) (int, error) {
	size, err := f.File.WriteAt(data, offset)
	return size, f.restorePaths(err)
}

func (f *pinnedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.restorePaths(err)
}

func (f *pinnedFile) Sync() error     { return f.restorePaths(f.File.Sync()) }
func (f *pinnedFile) SyncData() error { return f.restorePaths(f.File.SyncData()) }
func (f *pinnedFile) Close() error    { return f.restorePaths(f.File.Close()) }
