package backup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/logreader"
	"github.com/dorellpay/onelog/internal/wakeup"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// minSegmentTimeout ends a request that hangs, while the data at risk is still within its bound. It doubles for a slow link.
const minSegmentTimeout = 2 * time.Second

// errComplete ends the run of a backup.
var errComplete = errors.New("the backup is complete")

// archiver writes an archive, from its stored state until it fails or has completed a backup. It runs once.
//
// followLog groups the committed entries into segments, and storeSegments stores those in order. Beside them,
// repairSnapshots copies each shard whose snapshot the log does not continue: all at first, and later one whose log
// was lost. refreshSnapshots replaces old snapshots, so that a restore replays a bounded log.
//
// Invariants, beside those of package archive:
//   - header is durable, and the nodes are asked to retain all entries after it. So a restart loses no entry that the
//     retention budget covers, and keeps no state of its own.
//   - A snapshot begins after header, at or beyond its index, and has the next segment as its FirstSegment.
//   - A segment is a restore point only if it ends exactly at a cut, and continues every snapshot of the newest manifest.
//   - The times of a manifest's restore points do not decrease. If cluster time does, the next cut gets a new manifest.
type archiver struct {
	client      *cluster.Client
	directory   Directory
	copyOptions CopyOptions
	// schedule is nil for a backup, which ends with its first manifest.
	schedule *ArchiveOptions

	archive *archive.Archive
	label   *archive.Label
	reader  *logreader.Reader
	// needsRepair, needsRefresh and needsPrune wake the jobs.
	needsRepair, needsRefresh, needsPrune chan struct{}
	// isRefused is set once a node has refused to write, so that the notice appears once.
	isRefused atomic.Bool

	mutex sync.Mutex
	// Only storeSegments changes header and manifest. Both are immutable, and nil before the first.
	header   *nodev1.SegmentHeader
	manifest *archive.Manifest
	// files has the newest snapshot of shard i+1 at index i, or the zero value.
	files []archive.ShardFile
	// isRepairing delays a manifest until all progress has been reported.
	isRepairing bool
}

// loadState labels an empty destination.
func (a *archiver) loadState(ctx context.Context) (err error) {
	if a.archive, err = a.directory.Open(); err != nil {
		return err
	}
	topology := a.client.GetTopology()
	a.files = make([]archive.ShardFile, len(topology.Shards)-1)
	return cluster.Retry(ctx, func() (err error) {
		if a.label, err = a.archive.CreateLabel(ctx, topology.ClusterId); err != nil {
			return err
		}
		names, err := a.archive.ListManifests(ctx)
		if err != nil {
			return err
		}
		var end archive.LogEnd
		if len(names) == 0 {
			end.LastSegment, err = a.archive.FindLastSegment(ctx, 0)
		} else if a.manifest, err = a.archive.ReadManifest(ctx, names[len(names)-1]); err == nil {
			copy(a.files, a.manifest.Shards)
			end, err = a.archive.FindLogEnd(ctx, a.manifest)
		}
		if err == nil && end.Damage != nil {
			a.directory.getLogger().Error("the archive may have lost its last restore points, and continues after the remaining ones", "error", end.Damage.Error())
		}
		if err == nil && end.LastSegment > 0 {
			a.header, err = a.archive.ReadHeader(ctx, a.label.ArchiveID, end.LastSegment)
		}
		return err
	})
}

// run returns an error, which is errComplete after a backup.
func (a *archiver) run(ctx context.Context) error {
	a.needsRepair, a.needsRefresh, a.needsPrune = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	if a.header == nil {
		if err := a.beginLog(ctx); err != nil {
			return err
		}
	}
	a.reportPoint()
	a.reader = logreader.Open(ctx, a.client, logreader.Options{ReaderID: a.label.ArchiveID, Positions: listPositions(a.header.Ranges)})
	builder, segments := newSegmentBuilder(a.header), make(chan sealedSegment, 1)
	a.isRepairing = true
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return a.followLog(groupCtx, builder, segments) })
	group.Go(func() error { return a.storeSegments(groupCtx, segments) })
	group.Go(func() error {
		if err := a.loadSnapshots(groupCtx); err != nil {
			return err
		}
		if a.schedule != nil {
			group.Go(func() error { return a.refreshSnapshots(groupCtx) })
			group.Go(func() error { return a.prunePeriodically(groupCtx) })
		}
		return a.repairSnapshots(groupCtx)
	})
	err := group.Wait()
	a.reader.Close()
	if a.schedule == nil && a.manifest != nil || a.copyOptions.IsTemporary {
		a.reader.EndRetention(context.WithoutCancel(ctx))
	}
	return err
}

// beginLog stores an empty first segment at a cut.
func (a *archiver) beginLog(ctx context.Context) error {
	cut, err := logreader.TakeCut(ctx, a.client)
	if err != nil {
		return adviseSurvivors(ctx, a.client, err)
	}
	header := &nodev1.SegmentHeader{ArchiveId: a.label.ArchiveID, Sequence: 1}
	for _, position := range cut.Positions[1:] {
		header.Ranges = append(header.Ranges, newLogRange(position, header.Sequence))
	}
	a.header = header
	return a.createSegment(ctx, archive.Segment{Header: header, Body: &nodev1.SegmentBody{}})
}

func (a *archiver) createSegment(ctx context.Context, segment archive.Segment) error {
	data, err := a.archive.EncodeSegment(ctx, segment)
	if err != nil {
		return err
	}
	err = retryStoreCall(ctx, func(ctx context.Context) error { return a.archive.CreateSegment(ctx, segment.Header.Sequence, data) })
	if err != nil {
		return err
	}
	return retryStoreCall(ctx, func(ctx context.Context) error {
		return a.archive.WriteEndMarker(ctx, a.label.ArchiveID, segment.Header.Sequence)
	})
}

// retryStoreCall bounds each attempt by a timeout that begins at minSegmentTimeout.
func retryStoreCall(ctx context.Context, call func(context.Context) error) error {
	timeout := minSegmentTimeout
	return cluster.Retry(ctx, func() error {
		attemptCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		err := call(attemptCtx)
		if attemptCtx.Err() != nil {
			timeout *= 2
		}
		return err
	})
}

// isReachedBy reports whether the entries up to header bring every file to the positions of header.
func isReachedBy(files []archive.ShardFile, header *nodev1.SegmentHeader) bool {
	for index, file := range files {
		if !file.IsContinuedBy(header.Ranges[index]) || file.Index > header.Ranges[index].LastIndex {
			return false
		}
	}
	return true
}

func (a *archiver) storeSegments(ctx context.Context, segments <-chan sealedSegment) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case segment := <-segments:
			if err := a.storeSegment(ctx, segment); err != nil {
				return err
			}
		}
	}
}

func (a *archiver) storeSegment(ctx context.Context, segment sealedSegment) error {
	header, previousTime := segment.Header, a.getPointTime()
	header.PointSequence, header.PointTimeMs = a.header.PointSequence, a.header.PointTimeMs
	isContinued := a.manifest != nil && isReachedBy(a.manifest.Shards, header)
	isPoint := !segment.cutTime.IsZero() && isContinued && !segment.cutTime.Before(previousTime)
	if isPoint {
		header.PointSequence, header.PointTimeMs = header.Sequence, uint64(segment.cutTime.UnixMilli())
	}
	if err := a.createSegment(ctx, segment.Segment); err != nil {
		return err
	}
	a.reader.ReleaseEntries(listPositions(header.Ranges))

	a.mutex.Lock()
	a.header = header
	files, isRepairing := slices.Clone(a.files), a.isRepairing
	hasBrokenShards, hasOldShards := len(a.listBrokenShards()) > 0, len(a.listOldShards()) > 0
	a.mutex.Unlock()
	if hasBrokenShards {
		wakeup.Signal(a.needsRepair)
	} else if hasOldShards {
		wakeup.Signal(a.needsRefresh)
	}
	isRefreshed := a.manifest != nil && !hasOldShards && !slices.Equal(files, a.manifest.Shards)
	if !segment.cutTime.IsZero() && (!isPoint || isRefreshed) && !isRepairing && isReachedBy(files, header) {
		if err := a.createManifest(ctx, files, segment.cutTime, a.manifest != nil && !isContinued); err != nil {
			return err
		}
	}
	a.reportPoint()
	return nil
}

func (a *archiver) createManifest(ctx context.Context, files []archive.ShardFile, cutTime time.Time, followsGap bool) error {
	manifest := newManifest(a.client.GetTopology())
	manifest.Shards, manifest.EndTime, manifest.CutTime, manifest.HasEndMarker = files, time.Now().UTC(), cutTime, true
	manifest.ArchiveID, manifest.LastSegment, manifest.FollowsGap = a.label.ArchiveID, a.header.Sequence, followsGap
	manifest.StartTime = slices.MinFunc(files, func(a, b archive.ShardFile) int { return a.StartTime.Compare(b.StartTime) }).StartTime
	if err := cluster.Retry(ctx, func() error { return a.archive.CreateManifest(ctx, manifest, a.manifest) }); err != nil {
		return err
	}
	a.mutex.Lock()
	a.manifest = manifest
	a.mutex.Unlock()
	if a.schedule == nil {
		return errComplete
	}
	a.directory.getLogger().Info("a backup is complete", "restore_point", archive.FormatTime(cutTime), "follows_gap", followsGap)
	wakeup.Signal(a.needsPrune)
	return nil
}

// getPointTime returns the time of the newest restore point, or the zero value.
func (a *archiver) getPointTime() time.Time {
	if a.manifest == nil {
		return time.Time{}
	}
	return a.manifest.AdvancePoint(a.header).CutTime
}

func (a *archiver) reportPoint() {
	if a.schedule != nil && a.schedule.OnPoint != nil && a.manifest != nil {
		a.schedule.OnPoint(a.getPointTime())
	}
}
