package engine

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"syscall"
)

const (
	// While space is short, a shard is rewritten once its flushes since the last rewrite reach
	// 1/unmergedDivisor of its size. Those may have overwritten as many bytes, which nothing counts.
	unmergedDivisor = 4
	// outOfSpaceDivisor replaces it before those bytes, summed over all shards, leave no space for a rewrite.
	outOfSpaceDivisor = 100
	// maxReplacementGrowth lets a snapshot of unchanged records replace tables that are packed differently.
	maxReplacementGrowth = 16 << 10
)

// SetShortOfSpace makes rewrites start at a much smaller gain, and maintenance run without
// pauses. When the shortage begins, every shard becomes a candidate for a rewrite.
func (e *Engine) SetShortOfSpace(isShort bool) {
	if wasShort := e.isShortOfSpace.Swap(isShort); isShort && !wasShort {
		for _, shard := range e.listShards() {
			e.scheduler.addExpiryCandidate(shard)
			e.addRunCandidate(shard)
		}
	}
}

// SetOutOfSpace lowers the flushed bytes at which a shard that is short of space is rewritten.
func (e *Engine) SetOutOfSpace(isOut bool) {
	if wasOut := e.isOutOfSpace.Swap(isOut); isOut && !wasOut {
		for _, shard := range e.listShards() {
			e.scheduler.addExpiryCandidate(shard)
		}
	}
}

// handleCompactionError replaces a compaction that does not fit on the disk with rewrites, which take one shard at a time.
func (e *Engine) handleCompactionError(err error) {
	if errors.Is(err, syscall.ENOSPC) {
		for _, shard := range e.listShards() {
			shard.unmergedBytes.Store(math.MaxInt64)
			e.scheduler.addExpiryCandidate(shard)
		}
	}
	e.handleMaintenanceError(err)
}

// ForbidGrowth makes the installation fail with ErrNoSpace if it would take more space than the span has now.
// It may then use all free space. It precedes the first Add, and keeps all records under main keys, where they take the least.
func (i *Installer) ForbidGrowth() error {
	e := i.writer.engine
	if err := e.beginCall(); err != nil {
		return err
	}
	defer e.calls.Done()
	storedBytes, err := e.db.EstimateDiskUsage(i.span.StateKey, i.span.End)
	i.maxSize, i.router = storedBytes+maxReplacementGrowth, recordRouter{}
	return err
}

// SetSpaceCheck makes the installation fail with the error of check, which follows each table.
func (i *Installer) SetSpaceCheck(check func() error) { i.spaceCheck = check }

// CheckSize follows the last Add, and applies ForbidGrowth and SetSpaceCheck to all records.
func (i *Installer) CheckSize() error {
	if i.maxSize == 0 && i.spaceCheck == nil {
		return nil
	}
	return cmp.Or(i.finishTables(), i.checkSpace())
}

// checkSpace counts the finished tables.
func (i *Installer) checkSpace() error {
	if i.spaceCheck != nil {
		return i.spaceCheck()
	}
	if i.maxSize == 0 {
		return i.writer.engine.checkFreeSpace(0)
	}
	if i.writer.size > i.maxSize {
		return fmt.Errorf("the snapshot has at least %d bytes, the limit is %d: %w", i.writer.size, i.maxSize, ErrNoSpace)
	}
	return nil
}

// GetLargestShardSize returns the most bytes of tables that one shard has. It skips a shard that cannot be read.
func (e *Engine) GetLargestShardSize() (size int64) {
	if e.beginCall() != nil {
		return 0
	}
	defer e.calls.Done()
	for _, shard := range e.listShards() {
		if storedBytes, err := e.db.EstimateDiskUsage(shard.span.StateKey, shard.span.End); err == nil {
			size = max(size, int64(storedBytes))
		}
	}
	return size
}

// checkFreeSpace fails if writing size bytes would use the space that is kept for the log, compactions and the MANIFEST.
func (e *Engine) checkFreeSpace(size uint64) error {
	usage, err := e.options.FS.GetDiskUsage(e.options.Directory)
	if err != nil {
		return err
	}
	reserve := min(maxReserve, usage.TotalBytes/reserveDivisor)
	if usage.AvailBytes >= reserve+size {
		return nil
	}
	e.SetShortOfSpace(true)
	return fmt.Errorf("%d bytes available, %d needed, %d reserved: %w", usage.AvailBytes, size, reserve, ErrNoSpace)
}
