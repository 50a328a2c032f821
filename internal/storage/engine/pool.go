package engine

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
)

const (
	// maxPoolSize is about what one round of compactions frees with the default budgets.
	maxPoolSize = 512 << 20
	// poolShareDivisor bounds the pool by the size of the live tables.
	poolShareDivisor = 8
	// poolExcessDivisor gives the share by which the pool may exceed its limit between two trims.
	poolExcessDivisor = 8
	// maxPoolAge bounds how long a pooled file keeps deleted records. It covers the time between two such rounds at peak.
	maxPoolAge = 15 * time.Minute
	// poolIdleTime without a new table empties the pool. At such a load new blocks delay no sync.
	poolIdleTime = 4 * time.Second
	// maxBufferedSize bounds the memory of all tables that wait for their size to select a file.
	maxBufferedSize = 16 << 20
)

// pooledFile is the file of an obsolete table, under that table's name.
type pooledFile struct {
	path         string
	size         int64
	obsoleteTime time.Time
}

// tableInode counts the uses of a table that this process has written.
type tableInode struct {
	size                 int64
	linkCount, openCount int
}

// filePool keeps the files of obsolete tables, so that new tables overwrite them instead of allocating
// blocks, which delays the log's syncs. See journal/table-writes.md.
//
// A table takes only a file that is at most as long as itself, so none keeps an old byte or needs truncation.
// The pool takes only files that this process has written. After a crash, an obsolete name can be a link to a live table.
type filePool struct {
	mutex sync.Mutex
	// inodes is indexed by path.
	inodes map[string]*tableInode
	// files is ordered by size.
	files                         []pooledFile
	size, sizeLimit, bufferedSize int64
	// requestTime is that of the last takeFile or markRequest.
	requestTime time.Time
	reusedBytes uint64
}

func (p *filePool) addTable(path string, size int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.inodes[path] = &tableInode{size: size, linkCount: 1}
}

func (p *filePool) addLink(oldPath, newPath string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if inode := p.inodes[oldPath]; inode != nil {
		inode.linkCount++
		p.inodes[newPath] = inode
	}
}

// openTable keeps the file of path out of the pool until closeTable. It returns nil for a file that never enters it.
func (p *filePool) openTable(path string) *tableInode {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	inode := p.inodes[path]
	if inode != nil {
		inode.openCount++
	}
	return inode
}

func (p *filePool) closeTable(inode *tableInode) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	inode.openCount--
}

// removeLink reports whether the pool has taken the file. Otherwise the caller must remove path.
// isUnused is set if the file is reusable, and has no other link and no reader.
func (p *filePool) removeLink(path string, isReusable bool) (isPooled, isUnused bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	inode := p.inodes[path]
	if inode == nil {
		return false, false
	}
	delete(p.inodes, path)
	sizeLimit := p.sizeLimit
	if p.countFilesUpTo(inode.size) < len(p.files) {
		// A shorter file fits more tables, so it may displace a longer one at the next trim.
		sizeLimit += sizeLimit / poolExcessDivisor
	}
	inode.linkCount--
	if isUnused = isReusable && inode.linkCount == 0 && inode.openCount == 0; !isUnused || p.size+inode.size > sizeLimit {
		return false, isUnused
	}
	p.files, p.size = slices.Insert(p.files, p.countFilesUpTo(inode.size), pooledFile{path, inode.size, time.Now()}), p.size+inode.size
	return true, true
}

func (p *filePool) countFilesUpTo(size int64) int {
	count, _ := slices.BinarySearchFunc(p.files, size+1, func(file pooledFile, size int64) int { return cmp.Compare(file.size, size) })
	return count
}

// reserveBuffer reports whether a table of tableSize should wait with writebackSize more in memory, because a longer file may fit it.
func (p *filePool) reserveBuffer(tableSize int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.countFilesUpTo(tableSize) == len(p.files) || p.bufferedSize+writebackSize > maxBufferedSize {
		return false
	}
	p.bufferedSize += writebackSize
	return true
}

func (p *filePool) releaseBuffers(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.bufferedSize -= int64(count) * writebackSize
}

// takeFile returns the path of the longest file of at most size bytes, or "".
func (p *filePool) takeFile(size int64) (path string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestTime = time.Now()
	index := p.countFilesUpTo(size) - 1
	if index < 0 {
		return ""
	}
	file := p.files[index]
	p.files, p.size, p.reusedBytes = slices.Delete(p.files, index, index+1), p.size-file.size, p.reusedBytes+uint64(file.size)
	return file.path
}

func (p *filePool) markRequest() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestTime = time.Now()
}

func (p *filePool) getReusedBytes() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.reusedBytes
}

// takeUnneededFiles sets the limit of the pool's size, and returns the paths that the caller must remove.
func (p *filePool) takeUnneededFiles(sizeLimit int64) (paths []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sizeLimit = sizeLimit; time.Since(p.requestTime) > poolIdleTime {
		p.sizeLimit = 0
	}
	// The longest files are the least likely to fit a table.
	for index, file := range slices.Backward(p.files) {
		if p.size > p.sizeLimit || time.Since(file.obsoleteTime) > maxPoolAge {
			paths, p.size, p.files = append(paths, file.path), p.size-file.size, slices.Delete(p.files, index, index+1)
		}
	}
	return paths
}

// runPoolTrimmer keeps the pool below its share of the live tables, and empty while space is short.
// Pebble deletes the files that remain at the next Open.
func (e *Engine) runPoolTrimmer() {
	for clock.Sleep(e.ctx, poolIdleTime/4) == nil {
		e.mutex.Lock()
		sizeLimit := min(int64(e.stats.TableBytes)/poolShareDivisor, maxPoolSize)
		e.mutex.Unlock()
		if e.isShortOfSpace.Load() {
			sizeLimit = 0
		} else if e.options.Congestion.GetRemainingTime() > 0 {
			// Flushes and compactions only wait, so the pool is not idle.
			e.fs.pool.markRequest()
		}
		e.trimPool(sizeLimit)
	}
}

func (e *Engine) trimPool(sizeLimit int64) {
	paths := e.fs.pool.takeUnneededFiles(sizeLimit)
	for _, path := range paths {
		_ = e.fs.removeFile(path, true)
	}
	// A start needs the space before Pebble deletes any file that a power loss has restored.
	if len(paths) > 0 {
		_ = e.fs.syncParent(paths[0])
	}
}
