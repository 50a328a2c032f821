package disk

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PinnedFS is the operating system's file system, except that the paths in one directory and in its
// subdirectories resolve through open descriptors. After a mount, a rename or a change of a symbolic
// link, they still lead to the same files. Without procfs, each operation checks the path instead.
//
// It has no Close, because a late operation could then resolve through a reused descriptor number.
// It embeds no FS, so that a new method cannot bypass resolvePath.
type PinnedFS struct {
	// paths are the clean paths to pin, the outermost first.
	paths []string
	// mutex is held for reading while a resolved path is in use, so that its descriptor stays open.
	mutex sync.RWMutex
	// directories has those of paths that exist.
	directories map[string]pinnedDirectory
}

// NewPinnedFS pins nothing yet: MkdirAll of path must precede any other use of that directory.
func NewPinnedFS(path string, subdirectoryNames ...string) *PinnedFS {
	f := &PinnedFS{paths: []string{filepath.Clean(path)}, directories: make(map[string]pinnedDirectory)}
	for _, name := range subdirectoryNames {
		f.paths = append(f.paths, filepath.Join(path, name))
	}
	return f
}

// CheckPaths returns ErrDirectoryReplaced for the outermost pinned directory that is not at its path.
func (f *PinnedFS) CheckPaths() error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	for _, path := range f.paths {
		if directory, isPinned := f.directories[path]; isPinned {
			if err := directory.checkPath(); errors.Is(err, ErrDirectoryReplaced) {
				return err
			}
		}
	}
	return nil
}

// resolvePath resolves path through its innermost pinned directory, if any. The caller holds mutex.
func (f *PinnedFS) resolvePath(path string) (pathMapping, error) {
	cleanPath := filepath.Clean(path)
	for ancestor, previous := cleanPath, ""; ancestor != previous; ancestor, previous = filepath.Dir(ancestor), ancestor {
		if directory, isPinned := f.directories[ancestor]; isPinned && directory.descriptorPath == "" {
			return pathMapping{path, cleanPath}, directory.checkPath()
		} else if isPinned {
			relativePath, err := filepath.Rel(ancestor, cleanPath)
			return pathMapping{path, directory.descriptorPath + relativePath}, err
		}
	}
	return pathMapping{path, cleanPath}, nil
}

// applyToPath calls operation with the resolved path.
func applyToPath[T any](f *PinnedFS, path string, operation func(resolvedPath string) (T, error)) (result T, err error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	mapping, err := f.resolvePath(path)
	if err == nil {
		result, err = operation(mapping.resolvedPath)
	}
	return result, mapping.restorePaths(err)
}

func (f *PinnedFS) changePath(path string, change func(resolvedPath string) error) error {
	_, err := applyToPath(f, path, func(resolvedPath string) (struct{}, error) { return struct{}{}, change(resolvedPath) })
	return err
}

func (f *PinnedFS) changePaths(oldPath, newPath string, change func(oldPath, newPath string) error) error {
	return f.changePath(oldPath, func(resolvedPath string) error {
		mapping, err := f.resolvePath(newPath)
		if err != nil {
			return err
		}
		return mapping.restorePaths(change(resolvedPath, mapping.resolvedPath))
	})
}

func (f *PinnedFS) openFile(path string, open func(resolvedPath string) (vfs.File, error)) (vfs.File, error) {
	return applyToPath(f, path, func(resolvedPath string) (vfs.File, error) {
		file, err := open(resolvedPath)
		if err != nil {
			return nil, err
		}
		return &pinnedFile{file, pathMapping{path, resolvedPath}}, nil
	})
}

func (f *PinnedFS) pinDirectory(path string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, isPinned := f.directories[path]; isPinned {
		return nil
	}
	mapping, err := f.resolvePath(path)
	if err != nil {
		return err
	}
	directory, err := openPinnedDirectory(path, mapping.resolvedPath)
	if err == nil {
		f.directories[path] = directory
	}
	return mapping.restorePaths(err)
}

// MkdirAll also pins each directory of NewPinnedFS that then exists.
func (f *PinnedFS) MkdirAll(path string, mode os.FileMode) error {
	if err := f.changePath(path, func(resolvedPath string) error { return os.MkdirAll(resolvedPath, mode) }); err != nil {
		return err
	}
	for _, pinnedPath := range f.paths {
		if err := f.pinDirectory(pinnedPath); err != nil && (pinnedPath == filepath.Clean(path) || !errors.Is(err, os.ErrNotExist)) {
			return err
		}
	}
	return nil
}

// RemoveAll removes the content of a pinned directory through its descriptor, and then its
// entry, which fails if another directory with content is there. Of a symbolic link it removes only the link.
func (f *PinnedFS) RemoveAll(path string) error {
	path = filepath.Clean(path)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	content, err := f.resolvePath(path)
	if err != nil {
		return err
	}
	directory, isPinned := f.directories[path]
	if !isPinned {
		return content.restorePaths(os.RemoveAll(content.resolvedPath))
	}
	delete(f.directories, path)
	entry, err := f.resolvePath(path)
	if err == nil {
		err = removeDirectory(entry, content)
	}
	if err != nil {
		f.directories[path] = directory
		return err
	}
	return directory.file.Close()
}

func removeDirectory(entry, content pathMapping) error {
	if info, err := os.Lstat(entry.resolvedPath); err != nil {
		return entry.restorePaths(err)
	} else if info.IsDir() {
		names, err := vfs.Default.List(content.resolvedPath)
		for _, name := range names {
			if err == nil {
				err = os.RemoveAll(content.resolvedPath + "/" + name)
			}
		}
		if err != nil {
			return content.restorePaths(err)
		}
	}
	return entry.restorePaths(os.Remove(entry.resolvedPath))
}

// Create implements FS.
func (f *PinnedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(path, func(resolvedPath string) (vfs.File, error) { return vfs.Default.Create(resolvedPath, category) })
}

// Open implements FS.
func (f *PinnedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(path, func(resolvedPath string) (vfs.File, error) { return vfs.Default.Open(resolvedPath, options...) })
}

// OpenReadWrite implements FS.
func (f *PinnedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(path, func(resolvedPath string) (vfs.File, error) {
		return vfs.Default.OpenReadWrite(resolvedPath, category, options...)
	})
}

// ReuseForWrite implements FS.
func (f *PinnedFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldPath, newPath); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newPath, category)
}

// OpenDirect implements FS.
func (f *PinnedFS) OpenDirect(path string) (DirectFile, error) {
	return applyToPath(f, path, func(resolvedPath string) (DirectFile, error) { return openDirectFile(resolvedPath, path) })
}

// Truncate implements FS.
func (f *PinnedFS) Truncate(path string, size int64) error {
	return f.changePath(path, func(resolvedPath string) error { return os.Truncate(resolvedPath, size) })
}

// GetDiskUsage implements FS.
func (f *PinnedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return applyToPath(f, path, getDiskUsage)
}

// OpenDir implements FS.
func (f *PinnedFS) OpenDir(path string) (vfs.File, error) {
	return f.openFile(path, vfs.Default.OpenDir)
}

// Lock implements FS.
func (f *PinnedFS) Lock(path string) (io.Closer, error) {
	return applyToPath(f, path, vfs.Default.Lock)
}

// List implements FS.
func (f *PinnedFS) List(path string) ([]string, error) { return applyToPath(f, path, vfs.Default.List) }

// Stat implements FS.
func (f *PinnedFS) Stat(path string) (vfs.FileInfo, error) {
	return applyToPath(f, path, vfs.Default.Stat)
}

// Remove implements FS.
func (f *PinnedFS) Remove(path string) error { return f.changePath(path, os.Remove) }

// Link implements FS.
func (f *PinnedFS) Link(oldPath, newPath string) error {
	return f.changePaths(oldPath, newPath, os.Link)
}

// Rename implements FS.
func (f *PinnedFS) Rename(oldPath, newPath string) error {
	return f.changePaths(oldPath, newPath, os.Rename)
}

// PathBase implements FS.
func (*PinnedFS) PathBase(path string) string { return filepath.Base(path) }

// PathDir implements FS.
func (*PinnedFS) PathDir(path string) string { return filepath.Dir(path) }

// PathJoin implements FS.
func (*PinnedFS) PathJoin(elements ...string) string { return filepath.Join(elements...) }

// Unwrap implements FS.
func (*PinnedFS) Unwrap() vfs.FS { return nil }
