package simdisk

import (
	"path"
	"slices"
	"strings"
	"syscall"
)

// The methods in this file require Disk.mutex.

func splitPath(name string) []string {
	return strings.FieldsFunc(path.Clean("/"+name), func(character rune) bool { return character == '/' })
}

func (d *Disk) resolveElements(elements []string) (*inode, error) {
	node := d.root
	for _, element := range elements {
		if !node.isDirectory() {
			return nil, syscall.ENOTDIR
		}
		if node = node.entries[element]; node == nil {
			return nil, syscall.ENOENT
		}
	}
	return node, nil
}

func (d *Disk) findInode(name string) (*inode, error) { return d.resolveElements(splitPath(name)) }

// findEntry returns the directory entry of name. Its target is nil if only
// the parent directory exists.
func (d *Disk) findEntry(name string) (entryChange, error) {
	elements := splitPath(name)
	if len(elements) == 0 {
		return entryChange{}, syscall.EINVAL
	}
	base := elements[len(elements)-1]
	directory, err := d.resolveElements(elements[:len(elements)-1])
	if err != nil {
		return entryChange{}, err
	}
	if !directory.isDirectory() {
		return entryChange{}, syscall.ENOTDIR
	}
	return entryChange{directory, base, directory.entries[base]}, nil
}

func (c entryChange) withTarget(target *inode) entryChange {
	c.target = target
	return c
}

// updateEntries applies changes to the cached directories as one unsynced update.
func (d *Disk) updateEntries(changes ...entryChange) {
	for _, change := range changes {
		d.addLinks(change.directory.entries[change.name], -1)
		d.addLinks(change.target, 1)
		if change.target == nil {
			delete(change.directory.entries, change.name)
		} else {
			change.directory.entries[change.name] = change.target
		}
	}
	d.sequence++
	d.unsynced = append(d.unsynced, entryUpdate{d.sequence, changes})
}

func (d *Disk) addLinks(node *inode, delta int) {
	if node != nil {
		d.updateInode(node, func() { node.linkCount += delta })
	}
}

// updateInode runs update and accounts for its change of the used space. A
// file with no link uses none.
func (d *Disk) updateInode(node *inode, update func()) {
	if node.linkCount > 0 {
		d.usedBytes -= node.getAllocatedSize()
	}
	update()
	if node.linkCount > 0 {
		d.usedBytes += node.getAllocatedSize()
	}
}

func (d *Disk) getAvailableBytes() int64 { return max(d.capacity-d.usedBytes, 0) }

func (d *Disk) syncDirectory(directory *inode) {
	d.unsynced = slices.DeleteFunc(d.unsynced, func(update entryUpdate) bool {
		isAffected := slices.ContainsFunc(update.changes, func(change entryChange) bool { return change.directory == directory })
		if isAffected {
			update.persistChanges()
		}
		return isAffected
	})
}

// createFile returns the regular file called name. It creates a new inode if
// there is none, or if replace is true.
func (d *Disk) createFile(name string, replace bool) (*inode, error) {
	entry, err := d.findEntry(name)
	if err != nil {
		return nil, err
	}
	if entry.target != nil && entry.target.isDirectory() {
		return nil, syscall.EISDIR
	}
	if entry.target != nil && replace {
		entry.target = nil
		d.updateEntries(entry)
	}
	if entry.target == nil {
		entry.target = &inode{}
		d.updateEntries(entry)
	}
	return entry.target, nil
}
