package disk

import (
	"errors"
	"fmt"
	"os"
	"strings"
)

// ErrDirectoryReplaced means that a path no longer leads to the directory that PinnedFS has opened.
var ErrDirectoryReplaced = errors.New("no longer leads to the directory that this process has opened, because of a mount, rename or removal")

// pinnedDirectory is an open directory.
type pinnedDirectory struct {
	file *os.File
	path string
	// descriptorPath leads to file whatever happens to path. It is empty without procfs, as on macOS.
	descriptorPath string
}

// openPinnedDirectory opens resolvedPath, which is the directory at path.
func openPinnedDirectory(path, resolvedPath string) (pinnedDirectory, error) {
	file, err := os.Open(resolvedPath)
	if err != nil {
		return pinnedDirectory{}, err
	}
	directory := pinnedDirectory{file: file, path: path}
	if descriptorPath := fmt.Sprintf("/proc/self/fd/%d/", file.Fd()); isFileAt(file, descriptorPath) {
		directory.descriptorPath = descriptorPath
	}
	return directory, nil
}

// checkPath returns ErrDirectoryReplaced, or the error of a failed stat call.
func (d pinnedDirectory) checkPath() error {
	opened, openedErr := d.file.Stat()
	named, namedErr := os.Stat(d.path)
	if errors.Is(namedErr, os.ErrNotExist) || openedErr == nil && namedErr == nil && !os.SameFile(opened, named) {
		return fmt.Errorf("%s %w", d.path, ErrDirectoryReplaced)
	}
	return errors.Join(openedErr, namedErr)
}

// pathMapping pairs a caller's path with the one for the operating system.
type pathMapping struct{ path, resolvedPath string }

// restorePaths makes err, which may be nil, name the caller's path.
func (m pathMapping) restorePaths(err error) error {
	if err == nil {
		return nil
	}
	var paths []*string
	if pathError, found := errors.AsType[*os.PathError](err); found {
		paths = []*string{&pathError.Path}
	} else if linkError, found := errors.AsType[*os.LinkError](err); found {
		paths = []*string{&linkError.Old, &linkError.New}
	}
	for _, path := range paths {
		if *path == m.resolvedPath || strings.HasPrefix(*path, m.resolvedPath+"/") {
			*path = m.path + strings.TrimPrefix(*path, m.resolvedPath)
		}
	}
	return err
}
