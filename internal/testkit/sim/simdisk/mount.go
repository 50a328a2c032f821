package simdisk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// mount implements disk.FS for one process lifetime.
type mount struct {
	disk       *Disk
	generation uint64
}

// runOperation calls the hook and then, under Disk.mutex, action.
func (m *mount) runOperation(kind Kind, name string, action func() error) error {
	return m.runWithFailureHandler(kind, name, action, func() {})
}

// runWithFailureHandler is runOperation, except that it calls onInjectedError
// under Disk.mutex if the hook returns an error.
func (m *mount) runWithFailureHandler(kind Kind, name string, action func() error, onInjectedError func()) error {
	d := m.disk
	d.mutex.Lock()
	hook, isLive := d.hook, d.generation == m.generation
	d.mutex.Unlock()
	var err error
	if hook != nil && isLive {
		err = hook(Operation{kind, name})
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case d.generation != m.generation:
		err = ErrCrashed
	case err != nil:
		onInjectedError()
	default:
		err = action()
	}
	if err != nil {
		return &fs.PathError{Op: string(kind), Path: name, Err: err}
	}
	return nil
}

func (m *mount) openFile(kind Kind, name string, mode accessMode, find func(name string) (*inode, error)) (vfs.File, error) {
	opened := &file{mount: m, name: name, mode: mode}
	err := m.runOperation(kind, name, func() (err error) {
		opened.node, err = find(name)
		return err
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (m *mount) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return m.openFile(KindCreate, name, readWrite, func(name string) (*inode, error) { return m.disk.createFile(name, true) })
}

func (m *mount) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return m.openFile(KindCreate, name, readWrite, func(name string) (*inode, error) { return m.disk.createFile(name, false) })
}

func (m *mount) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return m.openFile(KindOpen, name, readOnly, m.disk.findInode)
}

func (m *mount) OpenDir(name string) (vfs.File, error) { return m.Open(name) }

func (m *mount) OpenDirect(name string) (disk.DirectFile, error) {
	return m.openFile(KindOpen, name, directWrite, m.disk.findInode)
}

func (m *mount) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := m.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return m.OpenReadWrite(newName, category)
}

func (m *mount) Truncate(name string, size int64) error {
	return m.runOperation(KindTruncate, name, func() error {
		node, err := m.disk.findInode(name)
		switch {
		case err != nil:
			return err
		case node.isDirectory():
			return syscall.EISDIR
		case size < 0 || size > int64(len(node.data)):
			return syscall.EINVAL
		}
		m.disk.updateInode(node, func() { node.truncateData(size) })
		return nil
	})
}

// relinkEntry runs action on the entries of oldName, which must exist, and newName.
func (m *mount) relinkEntry(kind Kind, oldName, newName string, action func(source, destination entryChange) error) error {
	return m.runOperation(kind, newName, func() error {
		source, err := m.disk.findEntry(oldName)
		if err != nil {
			return err
		}
		if source.target == nil {
			return syscall.ENOENT
		}
		destination, err := m.disk.findEntry(newName)
		if err != nil {
			return err
		}
		return action(source, destination)
	})
}

func (m *mount) Link(oldName, newName string) error {
	return m.relinkEntry(KindLink, oldName, newName, func(source, destination entryChange) error {
		if destination.target != nil {
			return syscall.EEXIST
		}
		m.disk.updateEntries(destination.withTarget(source.target))
		return nil
	})
}

func (m *mount) Rename(oldName, newName string) error {
	return m.relinkEntry(KindRename, oldName, newName, func(source, destination entryChange) error {
		if destination.target != nil && destination.target.isDirectory() {
			return syscall.EEXIST
		}
		if destination.target != source.target {
			m.disk.updateEntries(destination.withTarget(source.target), source.withTarget(nil))
		}
		return nil
	})
}

func (m *mount) Remove(name string) error {
	return m.runOperation(KindRemove, name, func() error {
		entry, err := m.disk.findEntry(name)
		switch {
		case err != nil:
			return err
		case entry.target == nil:
			return syscall.ENOENT
		case len(entry.target.entries) > 0:
			return syscall.ENOTEMPTY
		}
		m.disk.updateEntries(entry.withTarget(nil))
		return nil
	})
}

// RemoveAll removes one entry at a time, so a crash can interrupt it.
func (m *mount) RemoveAll(name string) error {
	children, err := m.List(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil && !errors.Is(err, syscall.ENOTDIR) {
		return err
	}
	for _, child := range children {
		if err := m.RemoveAll(path.Join(name, child)); err != nil {
			return err
		}
	}
	return m.Remove(name)
}

func (m *mount) MkdirAll(name string, _ fs.FileMode) error {
	return m.runOperation(KindMakeDirectory, name, func() error {
		directory := m.disk.root
		for _, element := range splitPath(name) {
			if directory.entries[element] == nil {
				m.disk.updateEntries(entryChange{directory, element, newDirectory()})
			}
			if directory = directory.entries[element]; !directory.isDirectory() {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

func (m *mount) Lock(name string) (io.Closer, error) {
	return m.openFile(KindLock, name, locked, func(name string) (*inode, error) {
		node, err := m.disk.createFile(name, false)
		if err != nil {
			return nil, err
		}
		if m.disk.locks[node] {
			return nil, syscall.EAGAIN
		}
		m.disk.locks[node] = true
		return node, nil
	})
}

// readInode runs action on the existing inode of name.
func (m *mount) readInode(kind Kind, name string, action func(node *inode) error) error {
	return m.runOperation(kind, name, func() error {
		node, err := m.disk.findInode(name)
		if err != nil {
			return err
		}
		return action(node)
	})
}

func (m *mount) List(name string) (names []string, err error) {
	err = m.readInode(KindList, name, func(node *inode) error {
		if !node.isDirectory() {
			return syscall.ENOTDIR
		}
		names = slices.Sorted(maps.Keys(node.entries))
		return nil
	})
	return names, err
}

func (m *mount) Stat(name string) (info vfs.FileInfo, err error) {
	err = m.readInode(KindStat, name, func(node *inode) error {
		info = newFileInfo(name, node)
		return nil
	})
	return info, err
}

func (m *mount) GetDiskUsage(name string) (usage vfs.DiskUsage, err error) {
	err = m.readInode(KindStat, name, func(*inode) error {
		d := m.disk
		usage = vfs.DiskUsage{AvailBytes: uint64(d.getAvailableBytes()), TotalBytes: uint64(d.capacity), UsedBytes: uint64(d.usedBytes)}
		if volume, isSet := d.volumeUsages[name]; isSet {
			usage = volume
		}
		return nil
	})
	return usage, err
}

func (*mount) PathBase(name string) string        { return path.Base(name) }
func (*mount) PathJoin(elements ...string) string { return path.Join(elements...) }
func (*mount) PathDir(name string) string         { return path.Dir(name) }
func (*mount) Unwrap() vfs.FS                     { return nil }
