package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/logreader"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// FindCut returns the restore point that until selects, as in archive.FindPoint, and its positions.
func (d Directory) FindCut(ctx context.Context, until time.Time) (*archive.Manifest, *cluster.Cut, error) {
	opened, point, err := d.FindPoint(ctx, until)
	if err != nil {
		return nil, nil, err
	}
	ranges, err := opened.ReadPositions(ctx, point)
	if err != nil {
		return nil, nil, err
	}
	header, err := opened.ReadHeader(ctx, point.ArchiveID, point.LastSegment)
	return point, &cluster.Cut{
		Positions: listPositions(ranges), ClusterTimeMs: uint64(point.CutTime.UnixMilli()), HasPartialTransactions: !header.GetHasWholeTransactions(),
	}, err
}

// LogReader returns archived entries as a logreader.Reader returns those of the cluster. Its cuts are the restore points.
type LogReader struct {
	// ClusterID and ShardCount are those of the archive.
	ClusterID  uint64
	ShardCount int

	// anchor is a segment at which each shard has the history of its position.
	anchor    uint64
	segments  *archive.SegmentReader
	positions map[uint32]*nodev1.CutPosition
	// cutTimes has, by segment, the times of the cuts that only a manifest records.
	cutTimes map[uint64]time.Time
	// cut follows the last batch, or is nil.
	cut *cluster.Cut
}

// OpenLog reads the entries after positions, whose nil elements are skipped, up to the archive's present end. The caller closes the result.
func (d Directory) OpenLog(ctx context.Context, positions []*nodev1.CutPosition) (*LogReader, error) {
	opened, err := d.Open()
	if err != nil {
		return nil, err
	}
	manifests, err := opened.ReadManifests(ctx)
	if err != nil {
		return nil, err
	}
	newest, first := manifests[len(manifests)-1], uint64(math.MaxUint64)
	r := &LogReader{ClusterID: newest.ClusterID, ShardCount: len(newest.Shards), positions: map[uint32]*nodev1.CutPosition{}, cutTimes: map[uint64]time.Time{}}
	for _, manifest := range manifests {
		first, r.cutTimes[manifest.LastSegment] = min(first, manifest.GetFirstSegment()), manifest.CutTime
	}
	for _, position := range positions {
		if position == nil {
			continue
		}
		if position.ShardId == 0 || int(position.ShardId) > r.ShardCount {
			return nil, fmt.Errorf("%s has %d shards, and not shard %d", d.Path, r.ShardCount, position.ShardId)
		}
		r.positions[position.ShardId] = position.CloneVT()
	}
	if _, err := opened.ReadPositions(ctx, newest); err != nil {
		return nil, err
	}
	if err := r.findAnchor(manifests); err != nil {
		return nil, err
	}
	last, err := opened.FindLastSegment(ctx, newest.LastSegment)
	// The search finds the first segment that does not end before or at all positions.
	for high := last + 1; err == nil && first < high; {
		middle := first + (high-first)/2
		var header *nodev1.SegmentHeader
		if header, err = opened.ReadHeader(ctx, newest.ArchiveID, middle); err == nil && r.hasAllEntries(header) {
			first = middle + 1
		} else {
			high = middle
		}
	}
	if err != nil {
		return nil, err
	}
	r.segments = opened.NewSegmentReader(ctx, newest, first, last, slices.Collect(maps.Keys(r.positions)))
	return r, nil
}

// findAnchor takes the newest manifest that has the history of each position.
func (r *LogReader) findAnchor(manifests []*archive.Manifest) (err error) {
	for _, manifest := range slices.Backward(manifests) {
		r.anchor, err = manifest.LastSegment, nil
		for shardID, position := range r.positions {
			if manifest.Shards[shardID-1].HistoryNumber != position.HistoryNumber {
				err = &logreader.ShardError{ShardID: shardID, Index: position.Index, Err: logreader.ErrHistoryChanged}
			}
		}
		if err == nil {
			break
		}
	}
	return err
}

// comparePosition is negative if the log up to header ends before position. Within one history, the term
// decides first, because trust-disks continues with a higher one, and may reuse indexes.
func (r *LogReader) comparePosition(header *nodev1.SegmentHeader, position *nodev1.CutPosition) int {
	logRange := header.Ranges[position.ShardId-1]
	switch {
	case logRange.HistoryNumber != position.HistoryNumber:
		return cmp.Compare(header.Sequence, r.anchor)
	case position.Term != 0 && logRange.LastTerm != position.Term:
		return cmp.Compare(logRange.LastTerm, position.Term)
	}
	return cmp.Compare(logRange.LastIndex, position.Index)
}

// listNextEntries returns the entries of batch that continue position, which may be none.
func listNextEntries(batch *nodev1.EntryBatch, logRange *nodev1.LogRange, position *nodev1.CutPosition) ([]*raftpb.Entry, error) {
	if logRange.HistoryNumber != position.HistoryNumber || batch.FirstIndex > position.Index+1 || logRange.LastIndex <= position.Index {
		return nil, nil
	}
	entries, err := snapshot.DecodeEntries(batch, batch.FirstIndex)
	if err != nil {
		return nil, err
	}
	// Otherwise the previous segment has ended at the position, by the term too.
	term, knownCount := position.Term, position.Index+1-batch.FirstIndex
	if knownCount > 0 {
		term = entries[knownCount-1].GetTerm()
	} else if logRange.StartIndex == position.Index {
		term = logRange.StartTerm
	}
	if position.Term != 0 && term != position.Term {
		return nil, &logreader.ShardError{ShardID: position.ShardId, Index: position.Index, Err: logreader.ErrHistoryChanged}
	}
	return entries[knownCount:], nil
}

func (r *LogReader) hasAllEntries(header *nodev1.SegmentHeader) bool {
	for _, position := range r.positions {
		if r.comparePosition(header, position) > 0 {
			return false
		}
	}
	return true
}

// Read returns io.EOF at the end, and a *logreader.ShardError where the archive does not continue a position.
// After an error, the caller only closes the reader.
func (r *LogReader) Read(ctx context.Context) (*logreader.Batch, error) {
	for ctx.Err() == nil {
		if cut := r.cut; cut != nil {
			r.cut = nil
			return &logreader.Batch{Cut: cut}, nil
		}
		segment, err := r.segments.ReadSegment()
		if err != nil {
			return nil, err
		}
		batch, err := r.convertSegment(segment)
		if err != nil || len(batch.Shards) > 0 {
			return batch, err
		}
	}
	return nil, context.Cause(ctx)
}

func (r *LogReader) convertSegment(segment archive.Segment) (*logreader.Batch, error) {
	batch, header := &logreader.Batch{}, segment.Header
	for _, part := range segment.Body.Shards {
		position := r.positions[part.ShardId]
		if position == nil || r.comparePosition(header, position) <= 0 {
			continue
		}
		entries, err := listNextEntries(part.Batch, header.Ranges[part.ShardId-1], position)
		if err != nil {
			return nil, err
		} else if len(entries) > 0 {
			batch.Shards = append(batch.Shards, logreader.ShardEntries{ShardID: part.ShardId, HistoryNumber: part.HistoryNumber, Entries: entries})
			position.Index, position.Term = entries[len(entries)-1].GetIndex(), entries[len(entries)-1].GetTerm()
		}
	}
	isAtEnd := true
	for shardID, position := range r.positions {
		order, logRange := r.comparePosition(header, position), header.Ranges[shardID-1]
		if isAtEnd = isAtEnd && order == 0; order <= 0 {
			continue
		}
		failure := &logreader.ShardError{ShardID: shardID, Index: position.Index, Err: logreader.ErrTruncated}
		if logRange.HistoryNumber != position.HistoryNumber || logRange.LastIndex <= position.Index {
			failure.Err = logreader.ErrHistoryChanged
		}
		return nil, failure
	}
	cutTime, isCut := r.cutTimes[header.Sequence]
	if header.PointSequence == header.Sequence {
		cutTime, isCut = time.UnixMilli(int64(header.PointTimeMs)), true
	}
	if isCut && isAtEnd {
		r.cut = &cluster.Cut{
			Positions: listPositions(header.Ranges), ClusterTimeMs: uint64(cutTime.UnixMilli()), HasPartialTransactions: !header.HasWholeTransactions,
		}
	}
	return batch, nil
}

// Close ends the reads.
func (r *LogReader) Close() { r.segments.Close() }
