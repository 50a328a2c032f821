package archive

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/storage/objectstore"
)

// PruneResult describes what Prune has deleted.
type PruneResult struct {
	BackupCount int   `json:"backup_count"`
	ObjectCount int   `json:"object_count"`
	SizeBytes   int64 `json:"size_bytes"`
	// FirstPointTime is that of the oldest remaining restore point.
	FirstPointTime time.Time `json:"first_point_time"`
	// DeleteMarkerCount of the objects remain in a versioned bucket, behind a delete marker.
	DeleteMarkerCount int `json:"delete_marker_count,omitempty"`
}

// DeleteMarkerNotice explains a DeleteMarkerCount.
const DeleteMarkerNotice = "the bucket is versioned, so the objects only have delete markers: " +
	"they take space and keep erased values until the bucket's rule for noncurrent versions has expired them"

// IsPruned reports whether the archive is known to have only manifests that follow manifest.
func (a *Archive) IsPruned(ctx context.Context, manifest *Manifest) bool {
	names, err := a.ListManifests(ctx)
	return err == nil && len(names) > 0 && names[0] > manifest.name
}

// Prune deletes the objects that no restore point from keepTime on needs. It keeps the newest manifest, and with a zero
// keepTime all. It may run beside a writer, and may be interrupted: a manifest goes before the objects that it names.
// It deletes nothing if the backup that would become the oldest is damaged.
func (a *Archive) Prune(ctx context.Context, keepTime time.Time) (result PruneResult, _ error) {
	manifests, err := a.ReadManifests(ctx)
	if err != nil {
		return result, err
	}
	var expired []*Manifest
	for ; len(manifests) > 1 && !manifests[1].CutTime.After(keepTime); manifests = manifests[1:] {
		expired = append(expired, manifests[0])
	}
	if len(expired) > 0 {
		if err := a.checkRemainingBackups(ctx, manifests); err != nil {
			return result, fmt.Errorf("nothing was deleted, because the backup of %s would replace the earlier ones: %w", FormatTime(manifests[0].CutTime), err)
		}
	}
	var markerCount atomic.Int64
	removeObject := func(ctx context.Context, name string) error {
		keepsVersion, err := a.store.Remove(ctx, name)
		if keepsVersion {
			markerCount.Add(1)
		}
		return err
	}
	for _, manifest := range expired {
		if err := removeObject(ctx, manifest.name); err != nil {
			return result, err
		}
		result.BackupCount++
	}
	result.FirstPointTime = manifests[0].getPointTime()
	unused, err := a.listUnusedObjects(ctx, manifests)
	if err != nil {
		return result, err
	}
	for _, object := range unused {
		result.ObjectCount, result.SizeBytes = result.ObjectCount+1, result.SizeBytes+object.SizeBytes
	}
	err = runConcurrently(ctx, len(unused), getRequestLimit(), func(ctx context.Context, index int) error { return removeObject(ctx, unused[index].Name) })
	result.DeleteMarkerCount = int(markerCount.Load())
	return result, err
}

// checkRemainingBackups checks the oldest. It also reads all its bytes, unless the newest has another snapshot of each shard.
func (a *Archive) checkRemainingBackups(ctx context.Context, manifests []*Manifest) error {
	isOnlyCopy := func(file ShardFile) bool { return slices.Contains(manifests[len(manifests)-1].Shards, file) }
	if err := a.CheckPoint(ctx, manifests[0]); err != nil || !slices.ContainsFunc(manifests[0].Shards, isOnlyCopy) {
		return err
	}
	return a.VerifyPart(ctx, manifests[0], 0, 1, func(uint32) {})
}

// listUnusedObjects omits the snapshots that a writer may yet name: those that began after the newest manifest's.
func (a *Archive) listUnusedObjects(ctx context.Context, manifests []*Manifest) (unused []objectstore.Object, _ error) {
	newest := manifests[len(manifests)-1]
	firstSegment, usedNames := newest.LastSegment, make(map[string]bool)
	for _, manifest := range manifests {
		firstSegment = min(firstSegment, manifest.GetFirstSegment())
		for _, file := range manifest.Shards {
			usedNames[file.Name] = true
		}
	}
	snapshots, err := a.store.List(ctx, "shard-", objectstore.NameRange{})
	if err != nil {
		return nil, err
	}
	unused = slices.DeleteFunc(snapshots, func(object objectstore.Object) bool {
		match := snapshotObjectPattern.FindStringSubmatch(object.Name)
		if match == nil || parseSequence(match[1])-1 >= uint64(len(newest.Shards)) {
			return true
		}
		if usedNames[match[0]] {
			return !strings.HasSuffix(object.Name, descriptionSuffix)
		}
		return parseSequence(match[2]) > newest.Shards[parseSequence(match[1])-1].FirstSegment
	})
	segments, err := a.store.List(ctx, segmentPrefix, objectstore.NameRange{})
	for _, object := range segments {
		if match := segmentObjectPattern.FindStringSubmatch(object.Name); match != nil && parseSequence(match[1]) < firstSegment {
			unused = append(unused, object)
		}
	}
	return unused, err
}
