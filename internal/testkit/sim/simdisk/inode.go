package simdisk

import (
	"maps"
	"slices"
)

// inode is a regular file or a directory.
type inode struct {
	linkCount int

	data         []byte // the contents that reads return
	isShared     bool   // a clone refers to data too
	durableSize  int64
	reservedSize int64
	// dirtySectors holds each modified or truncated sector that starts below durableSize.
	// The device holds zeros for the bytes from durableSize on.
	dirtySectors map[int64]*dirtySector
	hasDirectIO  bool // an unsynced write bypassed the page cache
	// overwrittenSectors has the content of each sector before its last synced write. Its values are immutable.
	overwrittenSectors map[int64]*[SectorSize]byte

	entries        map[string]*inode // nil for a regular file
	durableEntries map[string]durableEntry
}

type dirtySector struct {
	durableData [SectorSize]byte
	isAbandoned bool // its sync failed, so later syncs skip it until the next write
}

type durableEntry struct {
	target   *inode // nil after a removal
	sequence uint64
}

// entryChange sets a directory entry, or removes it if target is nil.
type entryChange struct {
	directory *inode
	name      string
	target    *inode
}

// entryUpdate is a group of changes that become durable atomically.
type entryUpdate struct {
	sequence uint64
	changes  []entryChange
}

// persistChanges makes each change durable, unless a later change of its entry is.
func (u entryUpdate) persistChanges() {
	for _, change := range u.changes {
		if change.directory.durableEntries[change.name].sequence <= u.sequence {
			change.directory.durableEntries[change.name] = durableEntry{change.target, u.sequence}
		}
	}
}

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, durableEntries: map[string]durableEntry{}}
}

func (n *inode) isDirectory() bool { return n.entries != nil }

func (n *inode) getAllocatedSize() int64 { return max(int64(len(n.data)), n.reservedSize) }

func (n *inode) unshareData() {
	if n.isShared {
		n.data, n.isShared = slices.Clone(n.data), false
	}
}

// getSector returns the cached bytes of a sector that starts inside the file.
func (n *inode) getSector(index int64) []byte {
	return n.data[index*SectorSize : min((index+1)*SectorSize, int64(len(n.data)))]
}

// markDirty saves the durable contents of a sector before its modification.
func (n *inode) markDirty(index int64) *dirtySector {
	sector := n.dirtySectors[index]
	if sector == nil {
		sector = &dirtySector{}
		if start := index * SectorSize; start < n.durableSize {
			copy(sector.durableData[:], n.data[start:min(start+SectorSize, n.durableSize)])
		}
		if n.dirtySectors == nil {
			n.dirtySectors = map[int64]*dirtySector{}
		}
		n.dirtySectors[index] = sector
	}
	return sector
}

func (n *inode) writeData(data []byte, offset int64) {
	if len(data) == 0 {
		return
	}
	n.unshareData()
	end := offset + int64(len(data))
	for index := offset / SectorSize; index*SectorSize < min(end, n.durableSize); index++ {
		n.markDirty(index).isAbandoned = false
	}
	n.extendData(end)
	copy(n.data[offset:], data)
}

// extendData appends zeros until the cached size is at least size.
func (n *inode) extendData(size int64) {
	if growth := size - int64(len(n.data)); growth > 0 {
		n.unshareData()
		n.data = append(n.data, make([]byte, growth)...)
	}
}

func (n *inode) truncateData(size int64) {
	for index := size / SectorSize; index*SectorSize < n.durableSize; index++ {
		n.markDirty(index)
	}
	n.data, n.reservedSize = n.data[:size], 0
}

func (n *inode) syncData() {
	n.durableSize, n.hasDirectIO = int64(len(n.data)), false
	maps.DeleteFunc(n.dirtySectors, func(index int64, sector *dirtySector) bool {
		return !sector.isAbandoned || index*SectorSize >= n.durableSize
	})
}

// abandonUnsynced marks the unsynced data clean without storing it.
func (n *inode) abandonUnsynced() {
	for index := n.durableSize / SectorSize; index*SectorSize < int64(len(n.data)); index++ {
		n.markDirty(index)
	}
	for _, sector := range n.dirtySectors {
		sector.isAbandoned = true
	}
}

func (n *inode) discardUnsynced() {
	n.extendData(n.durableSize)
	for index, sector := range n.dirtySectors {
		n.unshareData()
		copy(n.getSector(index), sector.durableData[:])
	}
	n.data, n.dirtySectors, n.hasDirectIO = n.data[:n.durableSize], nil, false
}

// tearFile keeps a subset of the unsynced sectors, and a size between the
// durable and the cached size.
func (d *Disk) tearFile(n *inode) (isTorn bool) {
	size := int64(len(n.data))
	if size > n.durableSize {
		for index := n.durableSize / SectorSize; index*SectorSize < size; index++ {
			n.markDirty(index)
		}
		size = [...]int64{n.durableSize, n.durableSize + d.random.Int64N(size-n.durableSize), size, size}[d.random.IntN(4)]
	} else if size < n.durableSize {
		size = [...]int64{n.durableSize, size}[d.random.IntN(2)]
		n.extendData(n.durableSize)
	}
	dirtyCount := len(n.dirtySectors)
	survives := d.drawSurvivalPattern(dirtyCount)
	for position, index := range slices.Sorted(maps.Keys(n.dirtySectors)) {
		if survives(position) && !n.dirtySectors[index].isAbandoned {
			delete(n.dirtySectors, index)
		}
	}
	isTorn = len(n.dirtySectors) < dirtyCount && (len(n.dirtySectors) > 0 || size < int64(len(n.data)))
	n.durableSize = size
	n.discardUnsynced()
	return isTorn
}

// cloneTree copies n and its descendants. copies preserves hard links.
func (n *inode) cloneTree(copies map[*inode]*inode) *inode {
	if n == nil || copies[n] != nil {
		return copies[n]
	}
	n.isShared = true
	clone := *n
	copies[n] = &clone
	clone.dirtySectors = maps.Clone(n.dirtySectors)
	for index, sector := range n.dirtySectors {
		sectorCopy := *sector
		clone.dirtySectors[index] = &sectorCopy
	}
	clone.overwrittenSectors = maps.Clone(n.overwrittenSectors)
	clone.entries, clone.durableEntries = maps.Clone(n.entries), maps.Clone(n.durableEntries)
	for name, child := range n.entries {
		clone.entries[name] = child.cloneTree(copies)
	}
	for name, entry := range n.durableEntries {
		clone.durableEntries[name] = durableEntry{entry.target.cloneTree(copies), entry.sequence}
	}
	return &clone
}
