package simdisk

import "fmt"

// KeepOverwrittenSectors enables LoseWrites for the writes that are synced from now on. It can double the disk's memory.
func (d *Disk) KeepOverwrittenSectors() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.keepsOverwrittenSectors = true
}

// saveOverwrittenSectors precedes a sync.
func (n *inode) saveOverwrittenSectors() {
	if n.overwrittenSectors == nil {
		n.overwrittenSectors = map[int64]*[SectorSize]byte{}
	}
	for index, sector := range n.dirtySectors {
		n.overwrittenSectors[index] = new(sector.durableData)
	}
}

// LoseWrites undoes the last synced write of each sector of a file that overlaps the bytes [start, end), in the page cache
// and on the device. The file keeps its size, so a sector that was written once has zeros. It skips unsynced sectors.
func (d *Disk) LoseWrites(name string, start, end int64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node, err := d.findInode(name)
	if err != nil {
		return err
	} else if !d.keepsOverwrittenSectors {
		return fmt.Errorf("simdisk: cannot lose writes to %s without KeepOverwrittenSectors", name)
	}
	node.unshareData()
	for index := start / SectorSize; index*SectorSize < min(end, node.durableSize); index++ {
		if node.dirtySectors[index] != nil {
			continue
		} else if previous := node.overwrittenSectors[index]; previous != nil {
			copy(node.getSector(index), previous[:])
		} else {
			clear(node.getSector(index))
		}
	}
	return nil
}
