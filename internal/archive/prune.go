package archive

import (
	"context"
	"slices"
	"strings"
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
}

// Prune deletes the objects that no restore point from keepTime on needs. It keeps the newest manifest, and with a zero
// keepTime all. It may run beside a writer, and may be interrupted: a manifest goes before the objects that it names.
func (a *Archive) Prune(ctx context.Context, keepTime time.Time) (result PruneResult, _ error) {
	manifests, err := a.ReadManifests(ctx)
	if err != nil {
		return result, err
	}
	for ; len(manifests) > 1 && !manifests[1].CutTime.After(keepTime); manifests = manifests[1:] {
		if err := a.store.Remove(ctx, manifests[0].name); err != nil {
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
	return result, runConcurrently(ctx, len(unused), getRequestLimit(), func(ctx context.Context, index int) error {
		return a.store.Remove(ctx, unused[index].Name)
	})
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
	snapshots, err := a.store.List(ctx, "shard-", "")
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
	segments, err := a.store.List(ctx, segmentPrefix, "")
	for _, object := range segments {
		if match := segmentObjectPattern.FindStringSubmatch(object.Name); match != nil && parseSequence(match[1]) < firstSegment {
			unused = append(unused, object)
		}
	}
	return unused, err
}
