package engine

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

const spaceRetryDelay = 100 * time.Millisecond

// guardedFS is Pebble's view of the disk.
//
// Pebble panics, or is left inconsistent, when a write to its MANIFEST, a
// marker or its directory fails. guardedFS therefore records such a failure,
// reports success, and ignores every later change. The disk stays as a crash
// would leave it, Pebble stays able to close, and the engine checks getFailure
// before it reports anything as durable.
type guardedFS struct {
	disk.FS
	ctx     context.Context
	cancel  context.CancelCauseFunc
	failure atomic.Pointer[error]
	// onFailure is nil until Open has succeeded.
	onFailure atomic.Pointer[func(error)]
	// ingestContext is the context of the ingestion in progress, if any.
	ingestContext atomic.Pointer[context.Context]
	// maintenanceBytes counts the bytes that compactions and rewrites have written, and metadataBytes those of other files than tables.
	maintenanceBytes, metadataBytes atomic.Uint64
	// pauseCompaction follows each piece of a compaction's output.
	pauseCompaction func(startTime time.Time)
	// pauseRemoval follows each step of the removal of a large table.
	pauseRemoval func(startTime time.Time)
	descriptors  *descriptorCache
	retained     retainedFiles
}

func (fs *guardedFS) startRuntime(onFailure func(error)) { fs.onFailure.Store(&onFailure) }

func (fs *guardedFS) getFailure() error {
	if failure := fs.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (fs *guardedFS) recordFailure(err error) {
	if err == nil || !fs.failure.CompareAndSwap(nil, &err) {
		return
	}
	fs.cancel(err)
	if onFailure := fs.onFailure.Load(); onFailure != nil && !errors.Is(context.Cause(fs.ctx), ErrClosed) {
		(*onFailure)(err)
	}
}

// checkOpenError records an I/O error during Open, where Pebble's own errors
// do not distinguish it from damage.
func (fs *guardedFS) checkOpenError(err error) error {
	if fs.onFailure.Load() == nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, io.EOF) {
		fs.recordFailure(err)
	}
	return err
}

// writeMetadata runs write unless the engine has failed. On a full disk it
// retries until the engine closes or the waiting ingestion is canceled.
func (fs *guardedFS) writeMetadata(write func() error) {
	for fs.getFailure() == nil {
		err := write()
		ingestContext := fs.ingestContext.Load()
		if !errors.Is(err, syscall.ENOSPC) || fs.onFailure.Load() == nil || fs.ctx.Err() != nil ||
			ingestContext != nil && (*ingestContext).Err() != nil {
			fs.recordFailure(err)
			return
		}
		time.Sleep(spaceRetryDelay)
	}
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

func (fs *guardedFS) isStaged(name string) bool {
	return fs.PathBase(fs.PathDir(name)) == stagingDirectory
}

// isUnused matches the WAL and the OPTIONS file, which Pebble creates on every
// Open even with the WAL disabled. Neither is stored.
func isUnused(name string) bool {
	return strings.HasSuffix(name, ".log") || strings.HasSuffix(name, ".dbtmp")
}

func (fs *guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if isTable(name) {
		if err := context.Cause(fs.ctx); err != nil {
			return nil, err
		}
		file, err := fs.FS.Create(name, category)
		if err != nil {
			return nil, err
		}
		return &tableFile{File: file, fs: fs, category: category, resumeTime: time.Now()}, nil
	}
	file := &metadataFile{fs: fs}
	if isUnused(name) {
		return file, nil
	}
	// Pebble creates a MANIFEST, creates its marker and removes the old marker
	// with no directory sync in between. A power loss could reorder those.
	fs.writeMetadata(func() error { return file.setFile(fs.FS.Create(name, category)) })
	if !isManifest(fs.PathBase(name)) {
		return file, fs.syncParent(name)
	}
	copyFile := &metadataFile{fs: fs}
	fs.writeMetadata(func() error { return copyFile.setFile(fs.FS.Create(name+disk.CopySuffix, category)) })
	return manifestFile{file, copyFile}, fs.syncParent(name)
}

func (fs *guardedFS) syncParent(name string) error {
	directory, _ := fs.OpenDir(fs.PathDir(name))
	return errors.Join(directory.Sync(), directory.Close())
}

func (fs *guardedFS) OpenDir(name string) (vfs.File, error) {
	file := &metadataFile{fs: fs}
	fs.writeMetadata(func() error { return file.setFile(fs.FS.OpenDir(name)) })
	return file, nil
}

func (fs *guardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if !isTable(name) {
		file, err := fs.FS.Open(name, options...)
		if err != nil {
			return nil, fs.checkOpenError(err)
		}
		return &metadataFile{File: file, fs: fs}, nil
	}
	file, err := fs.openReopenable(name, options...)
	if err != nil {
		return nil, fs.checkOpenError(err)
	}
	return &openedTable{File: checkedFile{file}, fs: fs, path: name}, nil
}

// openReopenable opens a table within the limit of descriptors. Its file must stay until it is closed.
func (fs *guardedFS) openReopenable(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.descriptors.openFile(func() (vfs.File, error) { return fs.FS.Open(name, options...) })
}

func (fs *guardedFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := fs.FS.Stat(name)
	return info, fs.checkOpenError(err)
}

// List reports no error, because pebble.Open leaks a goroutine if its last listing fails.
func (fs *guardedFS) List(directory string) ([]string, error) {
	names, err := fs.FS.List(directory)
	fs.recordFailure(err)
	return names, nil
}

// MkdirAll does nothing: Open has created the directory.
func (fs *guardedFS) MkdirAll(string, os.FileMode) error { return nil }

func (fs *guardedFS) Lock(name string) (io.Closer, error) {
	lock, err := fs.FS.Lock(name)
	fs.recordFailure(err)
	return lock, err
}

func (fs *guardedFS) Rename(oldName, newName string) error {
	if !isUnused(oldName) {
		fs.writeMetadata(func() error { return fs.FS.Rename(oldName, newName) })
	}
	return nil
}

func (fs *guardedFS) Remove(name string) error {
	isPostponed := fs.retained.postponeRemoval(name)
	if isPostponed || fs.failure.Load() != nil {
		return nil
	}
	if isManifest(fs.PathBase(name)) {
		_ = fs.FS.Remove(name + disk.CopySuffix) // The next Open removes a copy that remains.
	}
	// A staged table that is its file's last link belongs to a failed ingestion, and the cause may be a lack of space.
	if isTable(name) && !fs.isStaged(name) && fs.onFailure.Load() != nil && fs.truncateInSteps(name) {
		defer fs.pauseRemoval(time.Now())
	}
	return fs.checkOpenError(fs.FS.Remove(name))
}

// truncateInSteps frees the blocks of an obsolete table in steps of removalStepSize, while its file has no other link,
// such as one in salvageDirectory or an operator's. It reports whether the table had at least that size.
func (fs *guardedFS) truncateInSteps(name string) (isLarge bool) {
	for ; ; isLarge = true {
		info, err := fs.FS.Stat(name)
		if err != nil || info.Size() < removalStepSize {
			return isLarge
		}
		startTime := time.Now()
		// After an error, Remove frees the remainder.
		if disk.GetLinkCount(info) != 1 || fs.Truncate(name, info.Size()-removalStepSize) != nil {
			return true
		}
		fs.pauseRemoval(startTime)
	}
}

// metadataFile is a MANIFEST, a marker or a directory. With a nil File it
// discards what is written.
type metadataFile struct {
	vfs.File
	fs *guardedFS
}

func (f *metadataFile) setFile(file vfs.File, err error) error {
	if err == nil {
		f.File = file
	}
	return err
}

func (f *metadataFile) Read(data []byte) (int, error) {
	size, err := f.File.Read(data)
	return size, f.fs.checkOpenError(err)
}

func (f *metadataFile) Write(data []byte) (int, error) {
	if f.File != nil {
		remainder := data
		f.fs.writeMetadata(func() error {
			size, err := f.File.Write(remainder)
			remainder = remainder[size:]
			return err
		})
		f.fs.metadataBytes.Add(uint64(len(data)))
	}
	return len(data), nil
}

// Sync is never retried: a failed sync may have dropped the dirty pages.
func (f *metadataFile) Sync() error {
	if f.File != nil && f.fs.getFailure() == nil {
		f.fs.recordFailure(f.File.Sync())
	}
	return nil
}

func (f *metadataFile) SyncData() error { return f.Sync() }

func (f *metadataFile) Fd() uintptr { return vfs.InvalidFd }

func (f *metadataFile) Close() error {
	if f.File != nil {
		f.fs.recordFailure(f.File.Close())
	}
	return nil
}
