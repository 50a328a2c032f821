package recovery

import (
	"context"
	"fmt"
	"math"

	"golang.org/x/sync/semaphore"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
)

// scratchSpace limits the concurrent copies to those that fit in a directory.
type scratchSpace struct {
	archive  *archive.Archive
	reserved *semaphore.Weighted
}

// newScratchSpace fails if one of the shards does not fit, even alone.
func newScratchSpace(directory backup.Directory, shards []Shard) (*scratchSpace, error) {
	usage, err := directory.FS.GetDiskUsage(directory.Path)
	if err != nil {
		return nil, fmt.Errorf("measure the free space of %s: %w", directory.Path, err)
	}
	for _, shard := range shards {
		if shard.source.sizeBytes > usage.AvailBytes {
			return nil, fmt.Errorf("the copy of shard %d may take %d bytes, but %s has %d free; nothing was changed: set TMPDIR to a larger file system",
				shard.ShardID, shard.source.sizeBytes, directory.Path, usage.AvailBytes)
		}
	}
	opened, err := directory.Open()
	return &scratchSpace{opened, semaphore.NewWeighted(int64(min(usage.AvailBytes, math.MaxInt64)))}, err
}

// reserveFile waits for room for a shard's file. releaseFile deletes that file.
func (s *scratchSpace) reserveFile(ctx context.Context, shard Shard) (releaseFile func(), err error) {
	size := int64(shard.source.sizeBytes)
	return func() {
		_ = s.archive.RemoveSnapshot(ctx, archive.ShardFile{ShardID: shard.ShardID})
		s.reserved.Release(size)
	}, s.reserved.Acquire(ctx, size)
}
