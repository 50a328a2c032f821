package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// runConcurrently calls task for 0 to count-1, at most limit at a time, and stops at the first error.
func runConcurrently(ctx context.Context, count, limit int, task func(ctx context.Context, index int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for index := 0; index < count && groupCtx.Err() == nil; index++ {
		group.Go(func() error { return task(groupCtx, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// getRequestLimit bounds concurrent requests, which wait for the store as well as for a core.
func getRequestLimit() int { return max(runtime.GOMAXPROCS(0), prefetchCount) }

// VerifyPart checks the stored bytes of one of partCount parts of a restore point, which together are all that it needs.
// It follows CheckPoint, and needs no private key. onShard is called concurrently, after each snapshot.
func (a *Archive) VerifyPart(ctx context.Context, point *Manifest, partIndex, partCount int, onShard func(shardID uint32)) error {
	return a.verifyPart(ctx, point, partIndex, partCount, onShard, func(*nodev1.SegmentHeader) {})
}

// VerifySpan is CheckPoint and VerifyPart for all restore points of span, and sets their times. It also checks the label, which a writer needs.
func (a *Archive) VerifySpan(ctx context.Context, span *Span, onShard func(shardID uint32)) error {
	if err := a.CheckPoint(ctx, span.Last); err != nil {
		return err
	}
	first := span.First
	times := make([]time.Time, span.Last.LastSegment-first.LastSegment+1)
	times[0] = first.CutTime
	err := a.verifyPart(ctx, span.Last, 0, 1, onShard, func(header *nodev1.SegmentHeader) {
		if header.PointSequence == header.Sequence && header.Sequence > first.LastSegment {
			times[header.Sequence-first.LastSegment] = first.AdvancePoint(header).CutTime
		}
	})
	if span.PointTimes = slices.DeleteFunc(times, time.Time.IsZero); err == nil && first.ArchiveID != 0 {
		return a.checkLabel(ctx, first.ArchiveID)
	}
	return err
}

func (a *Archive) verifyPart(ctx context.Context, point *Manifest, partIndex, partCount int, onShard func(uint32), onSegment func(*nodev1.SegmentHeader)) error {
	firstSegment := point.GetFirstSegment()
	objectCount := len(point.Shards) + int(point.LastSegment+1-firstSegment)
	return runConcurrently(ctx, (objectCount+partCount-1-partIndex)/partCount, getRequestLimit(), func(ctx context.Context, offset int) error {
		index := partIndex + offset*partCount
		if index >= len(point.Shards) {
			header, err := a.VerifySegment(ctx, point.ArchiveID, firstSegment+uint64(index-len(point.Shards)))
			if err == nil {
				onSegment(header)
			}
			return err
		}
		err := a.VerifySnapshot(ctx, point.Shards[index])
		if err == nil {
			onShard(point.Shards[index].ShardID)
		}
		return err
	})
}

// CheckIdentity returns ErrNoIdentity unless the private keys decrypt the restore point. It asks the first snapshot that is not damaged.
func (a *Archive) CheckIdentity(ctx context.Context, point *Manifest) (err error) {
	for index := 0; point.IsEncrypted && index < len(point.Shards); index++ {
		if _, err = a.readState(ctx, point.Shards[index], true); !errors.Is(err, ErrDamaged) {
			break
		}
	}
	return err
}

// HasIdentities reports whether the archive was opened with a private key.
func (a *Archive) HasIdentities() bool { return len(a.keys.identities) > 0 }

// CheckManifest fails unless the archive has the manifest to which a restore point belongs.
func (a *Archive) CheckManifest(ctx context.Context, point *Manifest) error {
	names, err := a.requireManifests(ctx)
	for _, name := range slices.Backward(names) {
		manifest, err := a.ReadManifest(ctx, name)
		if err != nil || slices.Equal(manifest.Shards, point.Shards) {
			return err
		}
	}
	return cmp.Or(err, fmt.Errorf("%s has another backup", a.location))
}
