package backup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/wakeup"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// An audit lists the log since the newest backup, so it is followed by a pause of auditPauseFactor times its duration.
const auditPauseFactor, minAuditPause = 20, 3 * time.Second

// getLogExtent returns the segments that the newest manifest, which may be nil, and later snapshots need.
func (a *archiver) getLogExtent() (archive.LogExtent, *archive.Manifest) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	extent := archive.LogExtent{ArchiveID: a.label.ArchiveID, FirstSegment: 1, LastSegment: a.header.Sequence}
	if a.manifest != nil {
		extent.FirstSegment = a.manifest.GetFirstSegment()
	}
	return extent, a.manifest
}

// auditObjects discards each snapshot that the storage has lost, or a part of whose log. repairSnapshots replaces it.
func (a *archiver) auditObjects(ctx context.Context) error {
	a.mutex.Lock()
	files := slices.DeleteFunc(slices.Clone(a.files), func(file archive.ShardFile) bool { return file.Name == "" })
	a.mutex.Unlock()
	extent, manifest := a.getLogExtent()
	namedCount := 0
	isStored := manifest != nil && !manifest.IsPlaceholder()
	if isStored {
		files, namedCount = slices.Concat(manifest.Shards, files), len(manifest.Shards)
	}
	damage, err := a.archive.FindDamage(ctx, extent, files)
	if err == nil && cmp.Or(damage...) != nil {
		// The objects only seem lost while the volume is not mounted, and after another writer's backup and its prune.
		_, err = a.archive.ReadLabel(ctx, a.label.ClusterID)
		err = cmp.Or(err, a.archive.CheckNewestManifest(ctx, manifest))
	}
	if err == nil && isStored {
		err = a.archive.CheckStoredManifest(ctx, manifest)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.manifest != manifest {
		// A prune may have followed the new manifest.
		return nil
	} else if err != nil {
		return err
	}
	var newDamage error
	for index, cause := range damage {
		if cause != nil && index < namedCount && a.damagedManifest != manifest {
			a.damagedManifest, newDamage = manifest, cause
		}
		if current := &a.files[files[index].ShardID-1]; cause != nil && *current == files[index] {
			*current, newDamage = archive.ShardFile{}, cause
		}
	}
	if newDamage != nil {
		a.directory.getLogger().Error("the storage has lost an object, so the shards that need it are copied again", "error", newDamage.Error())
		wakeup.Signal(a.needsRepair)
	}
	return nil
}

// runFirstAudit reports the point at the stored header if it is intact, and then allows the reports of later ones.
func (a *archiver) runFirstAudit(ctx context.Context, header *nodev1.SegmentHeader) error {
	if err := a.auditObjects(ctx); err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isAudited && a.manifest != a.damagedManifest {
		a.schedule.reportPoint(a.manifest.AdvancePoint(header).CutTime)
	}
	a.isAudited = true
	return nil
}

func (a *archiver) auditPeriodically(ctx context.Context) error {
	for pause := minAuditPause; clock.Sleep(ctx, pause) == nil; {
		startTime := time.Now()
		if err := a.auditObjects(ctx); err != nil {
			return err
		}
		pause = max(auditPauseFactor*time.Since(startTime), minAuditPause)
	}
	return context.Cause(ctx)
}
