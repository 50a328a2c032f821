package engine

import (
	"container/list"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// descriptorCache bounds the descriptors of the tables that Pebble reads. Pebble's MaxOpenFiles only sizes its
// cache of readers: each iterator keeps its evicted tables open, and opens a table again for sequential reads.
//
// Invariants: at most limit descriptors are open. A caller holds one only during a
// call of the file system, and never two, so a wait for one ends when any such call does.
type descriptorCache struct {
	mutex   sync.Mutex // Also guards the last fields of each reopenableFile. Never held across I/O.
	changed sync.Cond
	// openCount includes the files that are being opened or closed.
	limit, openCount int
	// idleFiles has each open *reopenableFile without a call in progress, the least recently used first.
	idleFiles list.List
}

func newDescriptorCache(limit int) *descriptorCache {
	c := &descriptorCache{limit: limit}
	c.changed.L = &c.mutex
	return c
}

// reopenableFile is a read-only file whose descriptor the cache can close between two calls.
// Its path stays valid, because a table is removed only after its readers have closed it.
type reopenableFile struct {
	// File is nil. Pebble calls only the methods below on a table that it reads.
	vfs.File
	cache    *descriptorCache
	openFile func() (vfs.File, error)
	// readOffset is the position of Read.
	readOffset int64

	opened      vfs.File
	isOpening   bool
	callCount   int
	idleElement *list.Element
}

// openFile returns the file of open, which it calls now and after each eviction.
func (c *descriptorCache) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	file := &reopenableFile{cache: c, openFile: open}
	if _, err := file.acquireDescriptor(); err != nil {
		return nil, err
	}
	file.releaseDescriptor()
	return file, nil
}

// acquireDescriptor returns the open file, which stays valid until releaseDescriptor.
func (f *reopenableFile) acquireDescriptor() (vfs.File, error) {
	c := f.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for f.opened == nil && (f.isOpening || c.openCount == c.limit && c.idleFiles.Len() == 0) {
		c.changed.Wait()
	}
	if f.opened == nil {
		if err := f.reopenFile(); err != nil {
			return nil, err
		}
	}
	f.removeFromIdleFiles()
	f.callCount++
	return f.opened, nil
}

// reopenFile requires the cache's mutex, and releases it during the I/O.
func (f *reopenableFile) reopenFile() error {
	c := f.cache
	var evicted vfs.File
	if c.openCount < c.limit {
		c.openCount++
	} else {
		evicted = c.idleFiles.Front().Value.(*reopenableFile).takeDescriptor()
	}
	f.isOpening = true
	c.mutex.Unlock()
	if evicted != nil {
		_ = evicted.Close() // It was only read.
	}
	opened, err := f.openFile()
	c.mutex.Lock()
	f.isOpening = false
	c.changed.Broadcast()
	if err != nil {
		c.openCount--
		return err
	}
	f.opened = opened
	return nil
}

func (f *reopenableFile) releaseDescriptor() {
	c := f.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if f.callCount--; f.callCount == 0 {
		f.idleElement = c.idleFiles.PushBack(f)
		c.changed.Broadcast()
	}
}

func (f *reopenableFile) removeFromIdleFiles() {
	if f.idleElement != nil {
		f.cache.idleFiles.Remove(f.idleElement)
		f.idleElement = nil
	}
}

// takeDescriptor returns the open file, or nil, which the caller closes. It requires the cache's mutex.
func (f *reopenableFile) takeDescriptor() (opened vfs.File) {
	f.removeFromIdleFiles()
	opened, f.opened = f.opened, nil
	return opened
}

func callWithDescriptor[Result any](f *reopenableFile, call func(vfs.File) (Result, error)) (result Result, err error) {
	opened, err := f.acquireDescriptor()
	if err != nil {
		return result, err
	}
	defer f.releaseDescriptor()
	return call(opened)
}

func (f *reopenableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return callWithDescriptor(f, func(opened vfs.File) (int, error) { return opened.ReadAt(buffer, offset) })
}

// Read serves Pebble's copy of a staged table that it cannot link.
func (f *reopenableFile) Read(buffer []byte) (int, error) {
	size, err := f.ReadAt(buffer, f.readOffset)
	f.readOffset += int64(size)
	return size, err
}

func (f *reopenableFile) Stat() (vfs.FileInfo, error) { return callWithDescriptor(f, vfs.File.Stat) }

func (f *reopenableFile) Prefetch(offset, size int64) error {
	_, err := callWithDescriptor(f, func(opened vfs.File) (any, error) { return nil, opened.Prefetch(offset, size) })
	return err
}

func (*reopenableFile) Fd() uintptr { return vfs.InvalidFd }

// Close requires that no call is in progress.
func (f *reopenableFile) Close() error {
	c := f.cache
	c.mutex.Lock()
	opened := f.takeDescriptor()
	c.mutex.Unlock()
	if opened == nil {
		return nil
	}
	err := opened.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.openCount--
	c.changed.Broadcast()
	return err
}
