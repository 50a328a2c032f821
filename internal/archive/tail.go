package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/dorellpay/onelog/internal/retry"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// shardEnd is the last segment that continues the snapshot of a shard, and the shard's position after it.
type shardEnd struct {
	segment  uint64
	position *nodev1.LogRange
}

// getLastSegment returns the last segment whose entries of a shard belong to m.
func (m *Manifest) getLastSegment(shardID uint32) uint64 {
	if m.shardEnds == nil {
		return m.LastSegment
	}
	return m.shardEnds[shardID-1].segment
}

// ExtendPoint takes the newest restore point, and returns it with, for each shard, all later segments that continue its snapshot.
// Those have only committed entries, but end at no cut, so the result may have parts of transactions.
func (a *Archive) ExtendPoint(ctx context.Context, point *Manifest) (*Manifest, error) {
	end, err := a.findSpanEnd(ctx, point, nil)
	if err != nil || end.LastSegment <= point.LastSegment {
		return point, err
	}
	positions, err := a.ReadPositions(ctx, point)
	if err != nil {
		return nil, err
	}
	extended := *point
	for _, position := range positions {
		extended.shardEnds = append(extended.shardEnds, shardEnd{point.LastSegment, position})
	}
	err = a.extendShards(ctx, &extended, point.Shards, point.LastSegment, end.LastSegment)
	if errors.Is(err, ErrDamaged) {
		err = retry.MarkPermanent(fmt.Errorf("%w; --until %s selects the last restore point before that", err, FormatTime(point.CutTime)))
	}
	return &extended, err
}

// extendShards is a binary search for the ends of files, which are from segment low to high.
// No segment continues a snapshot after one that does not.
func (a *Archive) extendShards(ctx context.Context, point *Manifest, files []ShardFile, low, high uint64) error {
	if len(files) == 0 || low == high {
		return nil
	}
	middle := high - (high-low)/2
	header, err := a.ReadHeader(ctx, point.ArchiveID, middle)
	if err != nil {
		return err
	}
	var continued, ended []ShardFile
	for _, file := range files {
		if len(header.Ranges) == len(point.Shards) && file.IsContinuedBy(header.Ranges[file.ShardID-1]) {
			continued = append(continued, file)
			point.shardEnds[file.ShardID-1] = shardEnd{middle, header.Ranges[file.ShardID-1]}
			point.LastSegment = max(point.LastSegment, middle)
		} else {
			ended = append(ended, file)
		}
	}
	if err := a.extendShards(ctx, point, ended, low, middle-1); err != nil {
		return err
	}
	return a.extendShards(ctx, point, continued, middle, high)
}
