package engine

import (
	"errors"
	"os"
	"sync"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// removalTracker remembers the files of records whose removal has failed. Pebble and the engine's other callers
// leave those to the next Open, which a purge cannot await. A process uses no such name twice, so a repeat is safe.
type removalTracker struct {
	disk.FS
	mutex       sync.Mutex
	failedPaths []string
}

func (t *removalTracker) Remove(path string) error {
	err := t.FS.Remove(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) && (isTable(path) || t.PathBase(t.PathDir(path)) == stagingDirectory) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.failedPaths = append(t.failedPaths, path)
	}
	return err
}

// repeatRemovals returns the last error of a file that remains.
func (t *removalTracker) repeatRemovals() (lastError error) {
	t.mutex.Lock()
	paths := t.failedPaths
	t.failedPaths = nil
	t.mutex.Unlock()
	for _, path := range paths {
		err := t.Remove(path)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			lastError = err
		}
	}
	return lastError
}
