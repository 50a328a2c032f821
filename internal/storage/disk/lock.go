package disk

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// LockSuffix ends the name of the file of a TemporaryLock.
const LockSuffix = ".lock"

// ErrLocked means that another process holds a TemporaryLock.
var ErrLocked = errors.New("in use by another process")

// TemporaryLock is an exclusive lock on a file of the operating system, which Close
// removes. The file of a killed process remains, and excludes no later process.
type TemporaryLock struct{ file *os.File }

// AcquireTemporaryLock does not wait. Its errors include ErrLocked.
func AcquireTemporaryLock(path string) (TemporaryLock, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return TemporaryLock{}, err
	}
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	// The previous holder may have removed the file between the open and the lock.
	if errors.Is(err, syscall.EWOULDBLOCK) || err == nil && !isFileAt(file, path) {
		err = ErrLocked
	}
	if info, statErr := file.Stat(); err == nil && statErr == nil && info.Size() > 0 {
		err = errors.New("the file has content, so it is no lock of this program; move it, or choose another path")
	}
	if err != nil {
		return TemporaryLock{}, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return TemporaryLock{file}, nil
}

func isFileAt(file *os.File, path string) bool {
	opened, openedErr := file.Stat()
	named, namedErr := os.Stat(path)
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}

// Close removes the file while it still holds the lock, and then releases the lock.
func (l TemporaryLock) Close() error { return errors.Join(os.Remove(l.file.Name()), l.file.Close()) }
