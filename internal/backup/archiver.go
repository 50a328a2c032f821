package backup

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/logreader"
	"github.com/dorellpay/onelog/internal/wakeup"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// errComplete ends the run of a backup.
var errComplete = errors.New("the backup is complete")

// archiver writes an archive, from its stored state until it fails or has completed a backup. It runs once.
//
// followLog groups the committed entries into segments, and storeSegments stores those in order. Beside them,
// repairSnapshots copies each shard whose snapshot the log does not continue: all at first, and later one whose log
// was lost, once restartShards follows it again. refreshSnapshots replaces old snapshots, so that a restore replays
// a bounded log. auditPeriodically finds the objects that the storage has lost, and hands their shards to repairSnapshots.
//
// Invariants, beside those of package archive:
//   - The nodes are asked to retain all entries after the last segment that the storage has confirmed. So a restart loses
//     no entry that the retention budget covers, and keeps no state of its own.
//   - A restore point is reported, and a manifest created, only after that confirmation. At most two segments lack it.
//   - No point is reported before an audit, and none is stored or reported for a manifest that an audit has found damaged.
//   - The copy of a shard's log waits for no cut and no snapshot, and outlasts their failure. It is what recover has of that shard.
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
	// writerID is random.
	writerID uint64
	// needsRepair, needsRefresh and needsPrune wake the jobs.
	needsRepair, needsRefresh, needsPrune chan struct{}
	// isRefused is set once a node has refused to write, so that the notice appears once.
	isRefused atomic.Bool

	mutex sync.Mutex
	// Only storeSegments changes header, and only adoptManifest changes manifest. Both are immutable, and nil before the first.
	header   *nodev1.SegmentHeader
	manifest *archive.Manifest
	// files has the newest snapshot of shard i+1 at index i, or the zero value.
	files []archive.ShardFile
	// isRepairing delays a manifest until all progress has been reported.
	isRepairing bool
	// isManifestPending is set while a manifest is being created.
	isManifestPending bool
	// isAudited is set after the first audit, and damagedManifest is the last one in which an audit has found damage.
	isAudited       bool
	damagedManifest *archive.Manifest
	// lostSegment is the last segment, if that has no valid header. header is then nil.
	lostSegment uint64
}

func (a *archiver) createLabel(ctx context.Context, clusterID uint64) (*archive.Label, error) {
	return a.archive.CreateLabel(ctx, clusterID, format.GetVersion(a.client.GetTopology()))
}

// loadState gets the label from openLabel.
func (a *archiver) loadState(ctx context.Context, openLabel func(ctx context.Context, clusterID uint64) (*archive.Label, error)) (err error) {
	topology := a.client.GetTopology()
	a.files, a.header, a.manifest, a.lostSegment = make([]archive.ShardFile, len(topology.Shards)-1), nil, nil, 0
	if a.label, err = openLabel(ctx, topology.ClusterId); err != nil {
		return err
	}
	names, err := a.archive.ListManifests(ctx)
	if err != nil {
		return err
	}
	var end archive.LogEnd
	if len(names) == 0 {
		end.LastSegment, err = a.archive.FindLastSegment(ctx, 0)
	} else if err = a.loadManifest(ctx, names[len(names)-1]); err == nil {
		copy(a.files, a.manifest.Shards)
		end, err = a.archive.FindLogEnd(ctx, a.manifest)
	}
	if err != nil || end.LastSegment == 0 {
		return err
	}
	header, err := a.archive.ReadHeader(ctx, a.label.ArchiveID, end.LastSegment)
	if err == nil {
		a.header = header
	} else if errors.Is(err, archive.ErrDamaged) {
		a.lostSegment, end.Damage, err = end.LastSegment, err, nil
	}
	if end.Damage != nil {
		a.directory.getLogger().Error("the archive may have lost its last restore points, and continues after the remaining ones", "error", end.Damage.Error())
	}
	return err
}

// loadManifest continues after a damaged manifest with a new backup.
func (a *archiver) loadManifest(ctx context.Context, name string) (err error) {
	if a.manifest, err = a.archive.ReadManifest(ctx, name); errors.Is(err, archive.ErrDamaged) && !errors.Is(err, os.ErrNotExist) {
		a.directory.getLogger().Error("the newest manifest is damaged, so all shards are copied again; delete it afterwards", "error", err.Error())
		a.manifest, err = archive.NewPlaceholder(name, a.label.ArchiveID, len(a.files)), nil
		a.damagedManifest = a.manifest
	}
	return err
}

// run returns an error, which is errComplete after a backup.
func (a *archiver) run(ctx context.Context) error {
	a.needsRepair, a.needsRefresh, a.needsPrune = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	if a.writerID = rand.Uint64(); a.header == nil {
		if err := a.beginLog(ctx); err != nil {
			return err
		}
	}
	a.reader = logreader.Open(ctx, a.client, logreader.Options{
		RetainsEntries: true, DelaysMoves: a.schedule != nil, Positions: listPositions(a.header.Ranges), NeedsWholeTransactions: true, TakesOwnCuts: true,
	})
	builder, storedHeader := newSegmentBuilder(a.header), a.header
	a.isRepairing = true
	group, groupCtx := errgroup.WithContext(ctx)
	// The reader reports a shard once until it is added again, so no send blocks.
	lostShards := make(chan *logreader.ShardError, len(a.files))
	group.Go(func() error { return a.followLog(groupCtx, builder, lostShards) })
	group.Go(func() error { return a.restartShards(groupCtx, builder, lostShards) })
	group.Go(func() error { return a.storeSegments(groupCtx, group, builder) })
	group.Go(func() error { return a.refreshTopology(groupCtx) })
	group.Go(func() error {
		if err := a.runFirstAudit(groupCtx, storedHeader); err != nil {
			return err
		}
		if err := a.loadSnapshots(groupCtx); err != nil {
			return err
		}
		if a.schedule != nil {
			group.Go(func() error { return a.refreshSnapshots(groupCtx) })
			group.Go(func() error { return a.prunePeriodically(groupCtx) })
			group.Go(func() error { return a.auditPeriodically(groupCtx) })
		}
		return a.repairSnapshots(groupCtx)
	})
	err := group.Wait()
	a.reader.Close()
	return err
}

// beginLog stores an empty segment at a cut, with which each shard begins a new range.
func (a *archiver) beginLog(ctx context.Context) error {
	header := &nodev1.SegmentHeader{ArchiveId: a.label.ArchiveID, Sequence: a.lostSegment + 1}
	if a.lostSegment != 0 {
		// The search for the restore points before the loss needs the newest of them in each later header.
		previous, err := a.archive.FindHeaderBefore(ctx, a.label.ArchiveID, a.lostSegment)
		if err != nil {
			return err
		}
		copyPoint(header, previous)
	}
	cut, err := logreader.TakeCut(ctx, a.client)
	if err != nil {
		return adviseSurvivors(ctx, a.client, err)
	}
	for _, position := range cut.Positions[1:] {
		header.Ranges = append(header.Ranges, newLogRange(position, header.Sequence))
	}
	if err := a.createSegment(ctx, archive.Segment{Header: header, Body: &nodev1.SegmentBody{}}); err != nil {
		return err
	}
	a.header = header
	return a.archive.ConfirmSegments(ctx, a.manifest, header)
}

// copyPoint accepts a nil source.
func copyPoint(target, source *nodev1.SegmentHeader) {
	target.PointSequence, target.PointTimeMs, target.PointReplicaCount = source.GetPointSequence(), source.GetPointTimeMs(), source.GetPointReplicaCount()
	target.PointFormatVersion = source.GetPointFormatVersion()
}

func (a *archiver) createSegment(ctx context.Context, segment archive.Segment) error {
	segment.Header.WriterId = a.writerID
	archive.CountPrevious(segment.Header, a.header)
	data, err := a.archive.EncodeSegment(ctx, segment)
	if err != nil {
		return err
	}
	return a.archive.CreateSegment(ctx, segment.Header.Sequence, data)
}

// isReachedBy reports whether the entries up to header bring every file to the positions of header.
func isReachedBy(files []archive.ShardFile, header *nodev1.SegmentHeader) bool {
	for index, file := range files {
		if !file.IsReachedBy(header.Ranges[index]) {
			return false
		}
	}
	return true
}

// storeSegments confirms each segment in group, while it creates the next.
func (a *archiver) storeSegments(ctx context.Context, group *errgroup.Group, builder *segmentBuilder) error {
	isConfirmed := make(chan struct{}, 1)
	for wakeup.Signal(isConfirmed); ; {
		segment, err := builder.takeSegment(ctx)
		if err != nil {
			return err
		}
		previous, header := a.header, segment.Header
		isPoint := a.markPoint(segment)
		if err := a.createSegment(ctx, segment.Segment); err != nil {
			return err
		}
		if err := waitForSignal(ctx, isConfirmed); err != nil {
			return err
		}
		manifest := a.getManifest()
		confirmSegment := func() error {
			if err := a.archive.ConfirmSegments(ctx, manifest, previous, header); err != nil {
				return err
			}
			a.reader.ReleaseEntries(listPositions(header.Ranges))
			a.reportPoint(manifest, header)
			wakeup.Signal(isConfirmed)
			return nil
		}
		switch files := a.advanceHeader(header, isPoint); {
		case files == nil:
			group.Go(confirmSegment)
		case isPoint:
			// The previous manifest covers the next points too, so they do not wait. Their confirmation includes the new one.
			group.Go(func() error {
				created, err := a.createManifest(ctx, confirmSegment, files, segment, false)
				if err != nil {
					return err
				}
				return a.adoptManifest(created)
			})
		default:
			created, err := a.createManifest(ctx, confirmSegment, files, segment, manifest != nil && !a.continuesManifest(header))
			if err == nil {
				err = a.archive.ConfirmSegments(ctx, created, header)
			}
			if err == nil {
				err = a.adoptManifest(created)
			}
			if err != nil {
				return err
			}
			a.reportPoint(created, header)
		}
	}
}

func (a *archiver) getManifest() *archive.Manifest {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.manifest
}

func waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// continuesManifest reports whether the stored log up to header continues the newest manifest.
func (a *archiver) continuesManifest(header *nodev1.SegmentHeader) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.manifest != nil && a.manifest != a.damagedManifest && isReachedBy(a.manifest.Shards, header)
}

// markPoint notes the newest restore point in the header of segment, and reports whether that is its own.
func (a *archiver) markPoint(segment sealedSegment) (isPoint bool) {
	header := segment.Header
	copyPoint(header, a.header)
	isPoint = header.EndsAtCut && a.continuesManifest(header) && !segment.cutTime.Before(a.getManifest().AdvancePoint(a.header).CutTime)
	if isPoint {
		header.PointSequence, header.PointTimeMs = header.Sequence, uint64(segment.cutTime.UnixMilli())
		topology := a.client.GetTopology()
		header.PointReplicaCount, header.PointFormatVersion = topology.ReplicaCount, max(header.PointFormatVersion, format.GetReservedVersion(topology))
	}
	return isPoint
}

// advanceHeader wakes the jobs after a segment, and returns the snapshots of the manifest that is due at its end, or nil.
func (a *archiver) advanceHeader(header *nodev1.SegmentHeader, isPoint bool) []archive.ShardFile {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.header = header
	hasOldShards := len(a.listOldShards()) > 0
	if len(a.listBrokenShards()) > 0 {
		wakeup.Signal(a.needsRepair)
	} else if hasOldShards {
		wakeup.Signal(a.needsRefresh)
	}
	isRefreshed := a.manifest != nil && !hasOldShards && !slices.Equal(a.files, a.manifest.Shards)
	if header.EndsAtCut && (!isPoint || isRefreshed) && !a.isRepairing && !a.isManifestPending && isReachedBy(a.files, header) {
		a.isManifestPending = true
		return slices.Clone(a.files)
	}
	return nil
}

// createManifest stores the manifest at the end of segment, after confirmSegment.
func (a *archiver) createManifest(ctx context.Context, confirmSegment func() error, files []archive.ShardFile, segment sealedSegment, followsGap bool,
) (*archive.Manifest, error) {
	if err := confirmSegment(); err != nil {
		return nil, err
	}
	manifest := newManifest(a.client.GetTopology())
	manifest.Shards, manifest.EndTime, manifest.CutTime, manifest.HasEndMarker = files, time.Now().UTC(), segment.cutTime, true
	manifest.ArchiveID, manifest.LastSegment, manifest.FollowsGap = a.label.ArchiveID, segment.Header.Sequence, followsGap
	manifest.LogFormatVersion = format.GetReservedVersion(a.client.GetTopology())
	manifest.StartTime = slices.MinFunc(files, func(a, b archive.ShardFile) int { return a.StartTime.Compare(b.StartTime) }).StartTime
	return manifest, a.archive.CreateManifest(ctx, manifest, a.getManifest())
}

// adoptManifest returns errComplete for a backup.
func (a *archiver) adoptManifest(manifest *archive.Manifest) error {
	a.mutex.Lock()
	a.manifest, a.isManifestPending = manifest, false
	a.mutex.Unlock()
	if a.schedule == nil {
		return errComplete
	}
	a.directory.getLogger().Info("a backup is complete", "restore_point", archive.FormatTime(manifest.CutTime), "follows_gap", manifest.FollowsGap)
	wakeup.Signal(a.needsPrune)
	return nil
}

// reportPoint takes a confirmed header, and the manifest that it follows or nil.
func (a *archiver) reportPoint(manifest *archive.Manifest, header *nodev1.SegmentHeader) {
	a.mutex.Lock()
	isValid := manifest != nil && manifest != a.damagedManifest && a.isAudited
	a.mutex.Unlock()
	if isValid {
		a.schedule.reportPoint(manifest.AdvancePoint(header).CutTime)
	}
}
