package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/retry"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// FormatTime keeps the milliseconds of a restore point, so that the result selects it.
func FormatTime(value time.Time) string { return value.UTC().Format("2006-01-02T15:04:05.000Z07:00") }

// getPointTime is the time by which a restore point is selected.
func (m *Manifest) getPointTime() time.Time {
	if m.CutTime.IsZero() {
		return m.EndTime
	}
	return m.CutTime
}

// AdvancePoint returns the newest restore point up to header, which is m or belongs to it.
func (m *Manifest) AdvancePoint(header *nodev1.SegmentHeader) *Manifest {
	point := *m
	if header.PointSequence > m.LastSegment {
		point.LastSegment, point.CutTime = header.PointSequence, time.UnixMilli(int64(header.PointTimeMs)).UTC()
		point.EndTime, point.ReplicaCount = point.CutTime, cmp.Or(int(header.PointReplicaCount), m.ReplicaCount)
		point.LogFormatVersion = max(m.LogFormatVersion, header.PointFormatVersion)
	}
	return &point
}

// FindPoint returns the last restore point at or before until, or with a zero until the newest one.
// It fails rather than return an earlier one, if damage or a gap in the log lies between that and until.
func (a *Archive) FindPoint(ctx context.Context, until time.Time) (*Manifest, error) {
	names, err := a.requireManifests(ctx)
	if err != nil {
		return nil, err
	}
	var next *Manifest
	for _, name := range slices.Backward(names) {
		manifest, err := a.ReadManifest(ctx, name)
		if err != nil {
			return nil, fmt.Errorf("%w%s", err, adviseOlderManifest(err, name != names[0]))
		}
		if until.IsZero() || !manifest.getPointTime().After(until) {
			// Without the manifest's own segment, the search in the previous one's log finds the last point before the loss.
			if name == names[0] || !errors.Is(a.checkExistence(ctx, getSegmentName(manifest.LastSegment)), os.ErrNotExist) {
				return a.searchPoints(ctx, manifest, next, until)
			}
		}
		next = manifest
	}
	return nil, retry.MarkPermanent(fmt.Errorf("%s has no restore point at or before %s: the first is at %s",
		a.location, FormatTime(until), FormatTime(next.getPointTime())))
}

func adviseOlderManifest(err error, hasOlderManifest bool) string {
	if hasOlderManifest && errors.Is(err, ErrDamaged) {
		return "; delete that object to restore from the previous backup and its log"
	}
	return ""
}

// findSpanEnd returns the last segment that may have a restore point of manifest. next follows it, or is nil.
func (a *Archive) findSpanEnd(ctx context.Context, manifest, next *Manifest) (LogEnd, error) {
	switch {
	case manifest.LastSegment == 0:
		return LogEnd{}, nil
	case next != nil:
		return LogEnd{LastSegment: next.LastSegment}, nil
	}
	return a.FindLogEnd(ctx, manifest)
}

// searchPoints is a binary search, because the times of one manifest's restore points do not decrease.
func (a *Archive) searchPoints(ctx context.Context, manifest, next *Manifest, until time.Time) (*Manifest, error) {
	end, err := a.findSpanEnd(ctx, manifest, next)
	if err != nil {
		return nil, err
	}
	// point is the newest one up to segment low. obstacle is why no later one than that of segment high is known.
	low, high, point, obstacle := manifest.LastSegment, end.LastSegment, manifest, end.Damage
	if next != nil && next.FollowsGap {
		obstacle = fmt.Errorf("the log of %s has a gap, after which its next restore point is at %s", a.location, FormatTime(next.CutTime))
	}
	for low < high {
		middle := high - (high-low)/2
		header, err := a.ReadHeader(ctx, manifest.ArchiveID, middle)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		if candidate := manifest.AdvancePoint(header); err == nil && (until.IsZero() || !candidate.CutTime.After(until)) {
			low, point = middle, candidate
		} else {
			high, obstacle = middle-1, err
		}
	}
	if obstacle != nil && (until.IsZero() || until.Truncate(time.Millisecond).After(point.CutTime)) {
		return nil, retry.MarkPermanent(fmt.Errorf("%w; --until %s selects the last restore point before that", obstacle, FormatTime(point.CutTime)))
	}
	return point, nil
}

// ReadPositions returns the log positions of a restore point, of shard i+1 at index i. It fails if they do not continue its snapshots.
func (a *Archive) ReadPositions(ctx context.Context, point *Manifest) ([]*nodev1.LogRange, error) {
	if point.LastSegment == 0 {
		return nil, retry.MarkPermanent(fmt.Errorf("the backup in %s has no log", a.location))
	}
	if point.shardEnds != nil {
		positions := make([]*nodev1.LogRange, len(point.shardEnds))
		for index, end := range point.shardEnds {
			positions[index] = end.position
		}
		return positions, nil
	}
	header, err := a.ReadHeader(ctx, point.ArchiveID, point.LastSegment)
	if err != nil {
		return nil, err
	}
	for index, file := range point.Shards {
		if len(header.Ranges) != len(point.Shards) || !file.IsReachedBy(header.Ranges[index]) {
			return nil, a.newDamageError(getSegmentName(point.LastSegment),
				fmt.Errorf("its log does not continue the snapshot of shard %d at index %d, so a manifest is missing", file.ShardID, file.Index))
		}
	}
	return header.Ranges, nil
}

// Span is a manifest with the restore points that belong to it.
type Span struct {
	First, Last *Manifest
	// PointTimes has the ascending times of the restore points, once VerifySpan has set it.
	PointTimes []time.Time
}

// ListSpans returns the spans of all manifests, oldest first.
func (a *Archive) ListSpans(ctx context.Context) ([]Span, error) {
	manifests, err := a.ReadManifests(ctx)
	if err != nil {
		return nil, err
	}
	spans := make([]Span, len(manifests))
	for index, manifest := range manifests {
		var next *Manifest
		if index+1 < len(manifests) {
			next = manifests[index+1]
		}
		spans[index] = Span{First: manifest, Last: manifest}
		end, err := a.findSpanEnd(ctx, manifest, next)
		if err = cmp.Or(err, end.Damage); err == nil && end.LastSegment > manifest.LastSegment {
			var header *nodev1.SegmentHeader
			header, err = a.ReadHeader(ctx, manifest.ArchiveID, end.LastSegment)
			spans[index].Last = manifest.AdvancePoint(header)
		}
		if err != nil {
			return nil, err
		}
	}
	return spans, nil
}

// ReadManifests returns all manifests, oldest first, and fails if there is none.
func (a *Archive) ReadManifests(ctx context.Context) (manifests []*Manifest, _ error) {
	names, err := a.requireManifests(ctx)
	for index, name := range names {
		manifest, err := a.ReadManifest(ctx, name)
		if errors.Is(err, os.ErrNotExist) && index+1 < len(names) {
			// A prune has deleted it since the listing, and all older ones before it.
			manifests = nil
			continue
		} else if err != nil {
			return nil, err
		}
		manifests = append(manifests, manifest)
	}
	return manifests, err
}
