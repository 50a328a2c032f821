package backup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/logreader"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// maxSegmentAge ends a segment while no cut does, so that the nodes can truncate their logs.
	maxSegmentAge = 2 * time.Second
	// entryOverhead approximates the memory of an entry without its data.
	entryOverhead = 64
)

type sealedSegment struct {
	archive.Segment
	// cutTime is zero unless the segment ends at a cut.
	cutTime time.Time
}

// segmentBuilder collects the entries of the next segment.
type segmentBuilder struct {
	header    *nodev1.SegmentHeader
	entries   map[uint32][]*raftpb.Entry
	size      int
	startTime time.Time
}

func newSegmentBuilder(previous *nodev1.SegmentHeader) *segmentBuilder {
	header := &nodev1.SegmentHeader{ArchiveId: previous.ArchiveId, Sequence: previous.Sequence + 1, Ranges: previous.CloneVT().Ranges}
	return &segmentBuilder{header: header, entries: make(map[uint32][]*raftpb.Entry), startTime: time.Now()}
}

func newLogRange(position *nodev1.CutPosition, sequence uint64) *nodev1.LogRange {
	return &nodev1.LogRange{
		HistoryNumber: position.HistoryNumber, StartSegment: sequence,
		StartIndex: position.Index, StartTerm: position.Term, LastIndex: position.Index, LastTerm: position.Term,
	}
}

// listPositions returns the ends of ranges, indexed by shard ID.
func listPositions(ranges []*nodev1.LogRange) []*nodev1.CutPosition {
	positions := make([]*nodev1.CutPosition, len(ranges)+1)
	for index, logRange := range ranges {
		positions[index+1] = &nodev1.CutPosition{
			ShardId: uint32(index + 1), HistoryNumber: logRange.HistoryNumber, Index: logRange.LastIndex, Term: logRange.LastTerm,
		}
	}
	return positions
}

func (b *segmentBuilder) addEntries(shards []logreader.ShardEntries) {
	for _, shard := range shards {
		logRange, last := b.header.Ranges[shard.ShardID-1], shard.Entries[len(shard.Entries)-1]
		logRange.LastIndex, logRange.LastTerm = last.GetIndex(), last.GetTerm()
		b.entries[shard.ShardID] = append(b.entries[shard.ShardID], shard.Entries...)
		for _, entry := range shard.Entries {
			b.size += entryOverhead + len(entry.Data)
		}
	}
}

// endsAtCut is false for a cut that the reader has returned while it did not follow a shard.
func (b *segmentBuilder) endsAtCut(cut *cluster.Cut) bool {
	return cut != nil && slices.EqualFunc(b.header.Ranges, cut.Positions[1:], func(logRange *nodev1.LogRange, position *nodev1.CutPosition) bool {
		return logRange.HistoryNumber == position.HistoryNumber && logRange.LastIndex == position.Index && logRange.LastTerm == position.Term
	})
}

// sealSegment begins the next segment. cut may be nil.
func (b *segmentBuilder) sealSegment(cut *cluster.Cut) sealedSegment {
	sealed := sealedSegment{Segment: archive.Segment{Header: b.header, Body: &nodev1.SegmentBody{}}}
	if b.endsAtCut(cut) {
		sealed.cutTime, b.header.HasWholeTransactions = time.UnixMilli(int64(cut.ClusterTimeMs)).UTC(), !cut.HasPartialTransactions
	}
	for _, shardID := range slices.Sorted(maps.Keys(b.entries)) {
		sealed.Body.Shards = append(sealed.Body.Shards, &nodev1.SegmentBody_Shard{
			ShardId: shardID, HistoryNumber: b.header.Ranges[shardID-1].HistoryNumber, Batch: snapshot.EncodeEntries(b.entries[shardID]),
		})
	}
	*b = *newSegmentBuilder(b.header)
	return sealed
}

// followLog blocks while segments is full, so a slow store costs the nodes' retention and no memory.
func (a *archiver) followLog(ctx context.Context, builder *segmentBuilder, segments chan<- sealedSegment) error {
	// restart is the cut from which the shards continue that are reported as lost in a row.
	var restart *cluster.Cut
	for {
		batch, err := a.reader.Read(ctx)
		if lost, isLost := errors.AsType[*logreader.ShardError](err); isLost {
			if restart, err = a.restartShard(ctx, builder, lost, restart); err == nil {
				continue
			}
		}
		if err != nil {
			return err
		}
		restart = nil
		builder.addEntries(batch.Shards)
		if batch.Cut == nil && builder.size < archive.SegmentSize && time.Since(builder.startTime) < maxSegmentAge {
			continue
		}
		select {
		case segments <- builder.sealSegment(batch.Cut):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// restartShard begins a new range at cut, which it takes if that is nil. No earlier snapshot is valid for that range.
func (a *archiver) restartShard(ctx context.Context, builder *segmentBuilder, lost *logreader.ShardError, cut *cluster.Cut) (_ *cluster.Cut, err error) {
	if cut == nil {
		a.directory.getLogger().Warn("the log has a gap, so there is no new restore point until its shards have new snapshots", "cause", lost.Error())
		if cut, err = logreader.TakeCut(ctx, a.client); err != nil {
			return nil, adviseSurvivors(ctx, a.client, err)
		}
	}
	delete(builder.entries, lost.ShardID)
	builder.header.Ranges[lost.ShardID-1] = newLogRange(cut.Positions[lost.ShardID], builder.header.Sequence)
	a.reader.AddShard(cut.Positions[lost.ShardID])
	return cut, nil
}
