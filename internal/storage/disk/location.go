package disk

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// GetLocation describes the paths and the mounts of the pinned directories. The result is the same
// after they are emptied or their disk is replaced, and differs while their volume is not mounted.
// It omits a subdirectory that is missing, or is a plain entry of the outermost directory.
func (f *PinnedFS) GetLocation() string {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	outerPath, outerMount := f.directories[f.paths[0]].resolveLocation()
	location := fmt.Sprintf("%q%s", outerPath, outerMount)
	for _, pinnedPath := range f.paths[1:] {
		if directory, isPinned := f.directories[pinnedPath]; isPinned {
			name := filepath.Base(pinnedPath)
			if path, mount := directory.resolveLocation(); path != filepath.Join(outerPath, name) || mount != outerMount {
				location += fmt.Sprintf(" with %s/ in %q%s", name, path, mount)
			}
		}
	}
	return location
}

// resolveLocation returns the directory's path without symbolic links, and a description of its mount.
// That is empty without procfs.
func (d pinnedDirectory) resolveLocation() (path, mount string) {
	if d.descriptorPath == "" {
		path, _ = filepath.Abs(d.path)
		resolvedPath, _ := filepath.EvalSymlinks(path)
		return cmp.Or(resolvedPath, path), ""
	}
	// A failed read yields another location, which at worst makes a replacement wait for an operator.
	path, _ = os.Readlink(filepath.Clean(d.descriptorPath))
	descriptorInfo, _ := os.ReadFile(fmt.Sprintf("/proc/self/fdinfo/%d", d.file.Fd()))
	mountInfo, _ := os.ReadFile("/proc/self/mountinfo")
	return path, describeMount(string(descriptorInfo), string(mountInfo))
}

// describeMount takes the contents of fdinfo and mountinfo: see proc(5). It names no device, because a replaced
// disk has another. It names the source of a bind mount, which is all that a container sees of the host's mounts.
func describeMount(descriptorInfo, mountInfo string) string {
	_, mountID, _ := strings.Cut(descriptorInfo, "mnt_id:")
	mountID, _, _ = strings.Cut(mountID, "\n")
	for line := range strings.Lines(mountInfo) {
		fields := strings.Split(line, " ")
		separator := slices.Index(fields, "-")
		if fields[0] != strings.TrimSpace(mountID) || separator < 6 || separator+1 == len(fields) {
			continue
		}
		source, mountPoint, fileSystemType := fields[3], fields[4], fields[separator+1]
		if source == "/" {
			return fmt.Sprintf(" (%s mounted at %q)", fileSystemType, mountPoint)
		}
		return fmt.Sprintf(" (directory %q of %s mounted at %q)", source, fileSystemType, mountPoint)
	}
	return ""
}
