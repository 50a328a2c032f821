package engine

import (
	"slices"
	"sync"
)

// retainedFiles postpones the removal of the table files that detached views read.
//
// Invariant: a file is added only while an iterator pins it, so Pebble has not yet tried to remove it.
type retainedFiles struct {
	mutex sync.Mutex
	// files is indexed by path.
	files map[string]retainedFile
	// obsoleteSize is the size of the files with isObsolete.
	obsoleteSize uint64
}

type retainedFile struct {
	size uint64
	// owner is the shard of the file's first key. A file has the records of only one.
	owner     *shard
	viewCount int
	// isObsolete is set once Pebble has tried to remove the file.
	isObsolete bool
}

// addTables retains the files of one view. tables is indexed by path, and has their sizes and owners.
func (r *retainedFiles) addTables(tables map[string]retainedFile) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.files == nil {
		r.files = map[string]retainedFile{}
	}
	for path, file := range tables {
		file.viewCount = r.files[path].viewCount + 1
		r.files[path] = file
	}
}

// removeTables reverses addTables, and returns the sorted paths that the caller must remove.
func (r *retainedFiles) removeTables(tables map[string]retainedFile) (obsoletePaths []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for path := range tables {
		file := r.files[path]
		if file.viewCount--; file.viewCount > 0 {
			r.files[path] = file
			continue
		}
		delete(r.files, path)
		if file.isObsolete {
			obsoletePaths, r.obsoleteSize = append(obsoletePaths, path), r.obsoleteSize-file.size
		}
	}
	slices.Sort(obsoletePaths)
	return obsoletePaths
}

// postponeRemoval reports whether a view retains path. Otherwise the caller removes it.
func (r *retainedFiles) postponeRemoval(path string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	file, isRetained := r.files[path]
	if isRetained && !file.isObsolete {
		file.isObsolete = true
		r.files[path], r.obsoleteSize = file, r.obsoleteSize+file.size
	}
	return isRetained
}

// belongsToOtherShard reports whether a view retains path, and that file has no record of owner.
func (r *retainedFiles) belongsToOtherShard(path string, owner *shard) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fileOwner := r.files[path].owner
	return fileOwner != nil && fileOwner != owner
}

func (r *retainedFiles) getObsoleteSize() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.obsoleteSize
}
