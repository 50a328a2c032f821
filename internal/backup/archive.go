package backup

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/logreader"
)

const (
	// restartDelay separates the failure of an archiver from the next one.
	restartDelay = time.Second
	// A standby looks for the next segment each standbyInterval, and takes over after takeoverDelay without progress.
	standbyInterval, takeoverDelay = 250 * time.Millisecond, 2500 * time.Millisecond
	// pruneInterval separates two prunes, unless a backup is completed earlier.
	pruneInterval = time.Hour
	// topologyInterval separates two reads of the topology.
	topologyInterval = time.Second
)

// ArchiveOptions describes the schedule of RunArchive.
type ArchiveOptions struct {
	// BackupInterval separates the starts of two backups.
	BackupInterval time.Duration
	// Retention is the age up to which restore points are kept. With 0, all are.
	Retention time.Duration
	// OnPoint gets the time of the newest restore point after each segment. It and OnProgress may be nil.
	OnPoint    func(time.Time)
	OnProgress cluster.ProgressFunc
}

// RunArchive extends the archive in directory until ctx ends, and then returns nil. It fails only at its start.
// While another process extends that archive, it stands by.
func RunArchive(ctx context.Context, client *cluster.Client, directory Directory, options ArchiveOptions) error {
	opened, err := directory.Open()
	if err != nil {
		return err
	}
	newArchiver := func() *archiver {
		return &archiver{client: client, directory: directory, archive: opened, copyOptions: CopyOptions{OnProgress: options.OnProgress}, schedule: &options}
	}
	a, logger := newArchiver(), directory.getLogger()
	if err = a.loadState(ctx, a.createLabel); err == nil {
		err = opened.CheckExclusiveCreation(ctx)
	}
	if err != nil && ctx.Err() == nil {
		return err
	}
	for ctx.Err() == nil {
		if err == nil {
			logger.Info("archiving", "destination", directory.Path, "has_backup", a.manifest != nil)
			err = a.run(ctx)
		}
		next := newArchiver()
		if errors.Is(err, archive.ErrConflict) {
			logger.Warn("another process writes to the destination, so this one stands by")
			err = next.waitForTakeover(ctx)
		} else if ctx.Err() == nil {
			logger.Error("archiving has failed, and starts again", "error", err.Error())
			if err = clock.Sleep(ctx, restartDelay); err == nil {
				// An empty location is now one whose volume is not mounted, or whose objects were deleted.
				err = next.loadState(ctx, opened.ReadLabel)
			}
		}
		a = next
	}
	return nil
}

// repeatWhileArchiving repeats a job of an archive until it succeeds or ctx ends. A backup returns the job's first error.
func (a *archiver) repeatWhileArchiving(ctx context.Context, runJob func() error) error {
	for {
		err := runJob()
		if err == nil || a.schedule == nil || ctx.Err() != nil {
			return err
		}
		a.directory.getLogger().Error("a snapshot has failed, and starts again while the log is copied", "error", err.Error())
		if err := clock.Sleep(ctx, restartDelay); err != nil {
			return err
		}
	}
}

// waitForTakeover follows the segments of another process, and returns with the state from which to continue them.
//
// Only a segment that ends at a cut is progress. That is a restore point, unless a backup is running. While others
// arrive, it takes over only if it can take a cut itself, so two processes do not alternate while a shard has no leader.
func (a *archiver) waitForTakeover(ctx context.Context) error {
	if err := a.loadState(ctx, a.archive.ReadLabel); err != nil || a.header == nil {
		return err
	}
	for cutTime, segmentTime := time.Now(), time.Now(); time.Since(segmentTime) < takeoverDelay; {
		header, err := a.archive.ReadHeader(ctx, a.label.ArchiveID, a.header.Sequence+1)
		if err == nil {
			a.header, segmentTime = header, time.Now()
			if header.EndsAtCut || header.PointSequence == header.Sequence {
				cutTime = segmentTime
			}
			if header.PointSequence == header.Sequence {
				a.schedule.reportPoint(time.UnixMilli(int64(header.PointTimeMs)).UTC())
			}
			continue
		} else if !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if time.Since(cutTime) >= takeoverDelay && time.Since(segmentTime) < takeoverDelay {
			if logreader.TakeOwnCut(ctx, a.client) != nil {
				break
			}
			cutTime = time.Now()
		}
		if err := clock.Sleep(ctx, standbyInterval); err != nil {
			return err
		}
	}
	// The first audit would delay the report of each point by the listing of the whole log.
	a.isAudited = true
	if err := a.archive.CheckNewestManifest(ctx, a.manifest); !errors.Is(err, archive.ErrConflict) {
		return err
	}
	return a.loadState(ctx, a.archive.ReadLabel)
}

func (o *ArchiveOptions) reportPoint(pointTime time.Time) {
	if o != nil && o.OnPoint != nil {
		o.OnPoint(pointTime)
	}
}

// refreshTopology keeps the replica count and the format version of the restore points current, and the nodes on which the reader retains the log.
func (a *archiver) refreshTopology(ctx context.Context) error {
	for {
		a.client.RefreshTopology(ctx, keyspace.MetadataShard)
		if err := clock.Sleep(ctx, topologyInterval); err != nil {
			return err
		}
	}
}

func (a *archiver) prunePeriodically(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-a.needsPrune:
		case <-time.After(pruneInterval):
		}
		var keepTime time.Time
		if a.schedule.Retention > 0 {
			// A cut's time comes from a majority of the nodes, so a wrong clock of this process deletes nothing.
			keepTime = time.UnixMilli(int64(a.getHeader().PointTimeMs)).Add(-a.schedule.Retention)
		}
		a.pruneObjects(ctx, keepTime)
	}
}

// pruneObjects only logs a failure, because credentials may lack the permission to delete.
func (a *archiver) pruneObjects(ctx context.Context, keepTime time.Time) {
	result, err := a.archive.Prune(ctx, keepTime)
	if err != nil && ctx.Err() == nil {
		a.directory.getLogger().Warn("cannot delete the objects that are no longer needed", "error", err.Error())
	} else if result.BackupCount > 0 {
		a.directory.getLogger().Info("pruned", "backup_count", result.BackupCount, "first_restore_point", archive.FormatTime(result.FirstPointTime))
	}
	if result.DeleteMarkerCount > 0 && result.BackupCount > 0 {
		a.directory.getLogger().Warn(archive.DeleteMarkerNotice, "delete_marker_count", result.DeleteMarkerCount)
	}
}
