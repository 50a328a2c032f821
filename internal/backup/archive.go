package backup

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
)

const (
	// restartDelay separates the failure of an archiver from the next one.
	restartDelay = time.Second
	// A standby looks for the next segment each standbyInterval, and takes over after takeoverDelay without one.
	standbyInterval, takeoverDelay = 250 * time.Millisecond, 2500 * time.Millisecond
	// pruneInterval separates two prunes, unless a backup is completed earlier.
	pruneInterval = time.Hour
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
	logger := directory.getLogger()
	for isStart := true; ctx.Err() == nil; isStart = false {
		a := &archiver{client: client, directory: directory, copyOptions: CopyOptions{OnProgress: options.OnProgress}, schedule: &options}
		err := a.loadState(ctx)
		if err == nil && isStart {
			err = cluster.Retry(ctx, func() error { return a.archive.CheckExclusiveCreation(ctx) })
		}
		if err != nil && isStart && ctx.Err() == nil {
			return err
		}
		if err == nil {
			logger.Info("archiving", "destination", directory.Path, "has_backup", a.manifest != nil)
			err = a.run(ctx)
		}
		if errors.Is(err, archive.ErrConflict) {
			logger.Warn("another process writes to the destination, so this one stands by")
			err = a.waitForTakeover(ctx)
		}
		if err != nil && ctx.Err() == nil {
			logger.Error("archiving has failed, and starts again", "error", err.Error())
			_ = clock.Sleep(ctx, restartDelay)
		}
	}
	return nil
}

// waitForTakeover follows the segments of another process until they end.
func (a *archiver) waitForTakeover(ctx context.Context) error {
	for endTime := time.Now().Add(takeoverDelay); time.Now().Before(endTime); {
		header, err := a.archive.ReadHeader(ctx, a.label.ArchiveID, a.header.Sequence+1)
		if errors.Is(err, os.ErrNotExist) {
			err = clock.Sleep(ctx, standbyInterval)
		} else if err == nil {
			a.header, endTime = header, time.Now().Add(takeoverDelay)
			if header.PointSequence != 0 && a.schedule.OnPoint != nil {
				a.schedule.OnPoint(time.UnixMilli(int64(header.PointTimeMs)).UTC())
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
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
}
