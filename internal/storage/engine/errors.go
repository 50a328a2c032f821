package engine

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

var (
	// ErrClosed is returned by every call after Close.
	ErrClosed = errors.New("engine is closed")
	// ErrNoSpace reports that the disk's free space is below the reserve. It
	// wraps syscall.ENOSPC.
	ErrNoSpace = fmt.Errorf("free disk space is below the reserve: %w", syscall.ENOSPC)
)

// isIOError reports whether err is a failed system call on a file that exists.
// Such a call returns no data, so it is no evidence about what the disk holds.
func isIOError(err error) bool {
	errno, found := errors.AsType[syscall.Errno](err)
	return found && errno != syscall.ENOENT
}

// markCorruption wraps err in disk.ErrCorrupt if it reports a damaged,
// truncated or missing file. Pebble's own mark is not enough: a compaction sets
// it on every error that occurs while it merges operands.
func markCorruption(err error) error {
	if err == nil || errors.Is(err, disk.ErrCorrupt) || isIOError(err) {
		return err
	}
	if pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist) ||
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %w", disk.ErrCorrupt, err)
	}
	return err
}

// checkError classifies an error of Pebble, and stops the engine on corruption that is not confined to one shard.
func (e *Engine) checkError(err error) error {
	if err == nil || errors.Is(err, ErrDamaged) {
		return err
	}
	e.recordFailedRead(err)
	if info := pebble.ExtractDataCorruptionInfo(err); e.recordDamagedTable(info) != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, info.Details)
	}
	if err = markCorruption(err); errors.Is(err, disk.ErrCorrupt) {
		e.corruptionOnce.Do(func() {
			e.cancel(err)
			e.options.Logger.Error("tables are corrupt", "error", err)
			if e.options.OnCorruption != nil {
				e.options.OnCorruption(err)
			}
		})
	}
	return err
}
