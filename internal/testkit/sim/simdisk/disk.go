// Package simdisk is an in-memory disk.FS that separates synced from unsynced
// state and injects disk faults.
//
// It gives only the guarantees of POSIX: file data is durable after a sync of
// the file, and a directory entry after a sync of its directory. A rename is
// atomic, and so is the write of one sector.
package simdisk

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// SectorSize is the unit of atomic writes.
const SectorSize = 512

// DefaultCapacity is the capacity of a new Disk in bytes.
const DefaultCapacity = 1 << 40

// ErrCrashed is the result of every operation on a mount that predates a Crash.
var ErrCrashed = errors.New("simdisk: the process of this mount has crashed")

// CrashMode selects the unsynced state that survives a Crash.
type CrashMode int

const (
	// ProcessCrash keeps all unsynced state, which remains unsynced.
	ProcessCrash CrashMode = iota
	// PowerLoss discards all unsynced data and directory entries.
	PowerLoss
	// TornPowerLoss keeps a seeded subset of the unsynced sectors and directory
	// entries.
	TornPowerLoss
)

// String implements fmt.Stringer.
func (m CrashMode) String() string {
	return [...]string{"ProcessCrash", "PowerLoss", "TornPowerLoss"}[m]
}

// Disk is one simulated device and its page cache. It is safe for concurrent use.
type Disk struct {
	mutex      sync.Mutex
	random     *rand.Rand
	root       *inode
	unsynced   []entryUpdate // in sequence order
	sequence   uint64        // of the latest entryUpdate
	generation uint64        // incremented by Crash; a mount is valid for one generation
	locks      map[*inode]bool
	hook       func(Operation) error
	capacity   int64
	usedBytes  int64
	tornPaths  []string
	// volumeUsages is indexed by the path of a directory.
	volumeUsages map[string]vfs.DiskUsage

	cachesFailedSyncs, keepsOverwrittenSectors bool
}

// New returns an empty disk. seed determines the result of TornPowerLoss.
func New(seed uint64) *Disk {
	return &Disk{
		random:   rand.New(rand.NewPCG(seed, 0)),
		root:     newDirectory(),
		locks:    map[*inode]bool{},
		capacity: DefaultCapacity,
	}
}

// Mount returns a file system that is valid until the next Crash. Relative
// paths start at the root.
func (d *Disk) Mount() disk.FS {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &mount{disk: d, generation: d.generation}
}

// SetHook installs a function that runs before every operation except Close,
// on the caller's goroutine and with no lock held. It may sleep, call any Disk
// method, or return an error, which fails the operation. A failed write has no
// effect, and a failed file sync discards the file's unsynced data. A nil hook
// removes the previous one.
func (d *Disk) SetHook(hook func(Operation) error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hook = hook
}

// SetCapacity limits the total size of all files. A write that would exceed
// capacityBytes stores the whole blocks that fit and fails with ENOSPC.
func (d *Disk) SetCapacity(capacityBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.capacity = capacityBytes
}

// SetVolumeUsages replaces the result of GetDiskUsage for directories, by path, as if each were a volume. It limits no write.
func (d *Disk) SetVolumeUsages(usages map[string]vfs.DiskUsage) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.volumeUsages = usages
}

// GetUsedBytes returns the total size of all files.
func (d *Disk) GetUsedBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.usedBytes
}

// CacheFailedSyncs selects the behavior of Linux after a failed sync of
// buffered writes: the data remains readable until a power loss, but no later
// sync stores it.
func (d *Disk) CacheFailedSyncs() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.cachesFailedSyncs = true
}

// Crash invalidates all mounts and their files, releases their locks, and
// discards unsynced state according to mode.
func (d *Disk) Crash(mode CrashMode) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.generation++
	clear(d.locks)
	if mode == ProcessCrash {
		return
	}
	if mode == TornPowerLoss {
		survives := d.drawSurvivalPattern(len(d.unsynced))
		for index, update := range d.unsynced {
			if survives(index) {
				update.persistChanges()
			}
		}
	}
	d.unsynced, d.usedBytes = nil, 0
	d.restoreInode(d.root, "/", mode, map[*inode]bool{})
}

// restoreInode resets node and its descendants to their state after a power loss.
func (d *Disk) restoreInode(node *inode, nodePath string, mode CrashMode, visited map[*inode]bool) {
	if visited[node] {
		node.linkCount++
		return
	}
	visited[node] = true
	node.linkCount = 1
	if !node.isDirectory() {
		if mode != TornPowerLoss {
			node.discardUnsynced()
		} else if d.tearFile(node) {
			d.tornPaths = append(d.tornPaths, nodePath)
		}
		node.reservedSize = 0
		d.usedBytes += node.getAllocatedSize()
		return
	}
	clear(node.entries)
	for _, name := range slices.Sorted(maps.Keys(node.durableEntries)) {
		if child := node.durableEntries[name].target; child != nil {
			node.entries[name] = child
			d.restoreInode(child, path.Join(nodePath, name), mode, visited)
		}
	}
}

// ListTornPaths returns the files of which any TornPowerLoss has kept some, but not all, unsynced sectors.
func (d *Disk) ListTornPaths() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.tornPaths)
}

// ClearTornPaths empties the result of ListTornPaths.
func (d *Disk) ClearTornPaths() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.tornPaths = nil
}

// drawSurvivalPattern returns a predicate that selects a subset of unitCount
// sectors or entries. Each unit is tested once.
func (d *Disk) drawSurvivalPattern(unitCount int) func(index int) bool {
	pivot := d.random.IntN(max(unitCount, 1))
	switch d.random.IntN(6) {
	case 0:
		return func(int) bool { return true }
	case 1:
		return func(index int) bool { return index < pivot }
	case 2:
		return func(index int) bool { return index > pivot }
	case 3:
		return func(index int) bool { return index != pivot }
	case 4:
		blockMask := d.random.Uint64()
		return func(index int) bool { return blockMask>>(index/(disk.BlockSize/SectorSize)%64)&1 == 1 }
	default:
		return func(int) bool { return d.random.IntN(2) == 0 }
	}
}

// FlipBit inverts one bit of a file, in the page cache and on the device.
// bitIndex counts from the least significant bit of the first byte.
func (d *Disk) FlipBit(name string, bitIndex int64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node, err := d.findInode(name)
	if err != nil {
		return err
	}
	offset, mask := bitIndex/8, byte(1)<<(bitIndex&7)
	if bitIndex < 0 || offset >= int64(len(node.data)) {
		return fmt.Errorf("simdisk: bit %d is outside %s, which has %d bytes", bitIndex, name, len(node.data))
	}
	node.unshareData()
	node.data[offset] ^= mask
	if sector := node.dirtySectors[offset/SectorSize]; sector != nil {
		sector.durableData[offset%SectorSize] ^= mask
	}
	return nil
}

// FileSize is one result of ListFiles.
type FileSize struct {
	Path string // absolute
	Size int64
}

// ListFiles returns every regular file, sorted by path. It bypasses the hook.
func (d *Disk) ListFiles() []FileSize {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return appendFiles(nil, "/", d.root)
}

func appendFiles(files []FileSize, name string, node *inode) []FileSize {
	if !node.isDirectory() {
		return append(files, FileSize{name, int64(len(node.data))})
	}
	for _, child := range slices.Sorted(maps.Keys(node.entries)) {
		files = appendFiles(files, path.Join(name, child), node.entries[child])
	}
	return files
}

// Clone returns an independent disk with the same synced and unsynced state
// and capacity, and with no hook, mount or lock. File data is copied on write.
func (d *Disk) Clone() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clone := New(d.random.Uint64())
	copies := map[*inode]*inode{}
	clone.root = d.root.cloneTree(copies)
	clone.sequence, clone.capacity, clone.usedBytes = d.sequence, d.capacity, d.usedBytes
	clone.keepsOverwrittenSectors = d.keepsOverwrittenSectors
	clone.cachesFailedSyncs, clone.tornPaths = d.cachesFailedSyncs, slices.Clone(d.tornPaths)
	for _, update := range d.unsynced {
		changes := slices.Clone(update.changes)
		for index, change := range changes {
			changes[index] = entryChange{change.directory.cloneTree(copies), change.name, change.target.cloneTree(copies)}
		}
		clone.unsynced = append(clone.unsynced, entryUpdate{update.sequence, changes})
	}
	return clone
}
