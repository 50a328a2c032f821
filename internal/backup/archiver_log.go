package backup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/logreader"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/wakeup"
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

// segmentBuilder passes the entries from followLog to storeSegments. A segment is sealed only when the storage can
// take it, at the newest cut that has arrived by then. So slow storage makes larger segments, and no queue of them.
type segmentBuilder struct {
	// hasSegment wakes takeSegment, hasSpace wakes followLog, and hasSealed wakes beginRange.
	hasSegment, hasSpace, hasSealed chan struct{}

	mutex sync.Mutex
	// header has the positions after all entries.
	header    *nodev1.SegmentHeader
	entries   map[uint32][]*raftpb.Entry
	size      int
	startTime time.Time
	// cut is the newest one among the entries, or nil. isDue ends a segment without one.
	cut   *cluster.Cut
	isDue bool
}

func newSegmentBuilder(previous *nodev1.SegmentHeader) *segmentBuilder {
	return &segmentBuilder{
		hasSegment: make(chan struct{}, 1), hasSpace: make(chan struct{}, 1), hasSealed: make(chan struct{}, 1),
		entries: make(map[uint32][]*raftpb.Entry), startTime: time.Now(),
		header: &nodev1.SegmentHeader{ArchiveId: previous.ArchiveId, Sequence: previous.Sequence + 1, Ranges: previous.CloneVT().Ranges},
	}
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

func computeSize(entries []*raftpb.Entry) (size int) {
	for _, entry := range entries {
		size += entryOverhead + len(entry.Data)
	}
	return size
}

func (b *segmentBuilder) addBatch(batch *logreader.Batch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, shard := range batch.Shards {
		logRange, last := b.header.Ranges[shard.ShardID-1], shard.Entries[len(shard.Entries)-1]
		logRange.LastIndex, logRange.LastTerm = last.GetIndex(), last.GetTerm()
		b.entries[shard.ShardID] = append(b.entries[shard.ShardID], shard.Entries...)
		b.size += computeSize(shard.Entries)
	}
	if b.endsAtCut(batch.Cut) {
		b.cut = batch.Cut
	}
	if b.isDue = batch.Cut != nil || b.size >= archive.SegmentSize || b.size > 0 && time.Since(b.startTime) >= maxSegmentAge || b.isDue; b.isDue {
		wakeup.Signal(b.hasSegment)
	}
}

// waitUntil returns with the mutex held, unless it fails.
func (b *segmentBuilder) waitUntil(ctx context.Context, signal <-chan struct{}, condition func() bool) error {
	for b.mutex.Lock(); !condition(); b.mutex.Lock() {
		b.mutex.Unlock()
		if err := waitForSignal(ctx, signal); err != nil {
			return err
		}
	}
	return nil
}

// endsAtCut is false for a cut that the reader has returned while it did not follow a shard.
func (b *segmentBuilder) endsAtCut(cut *cluster.Cut) bool {
	return cut != nil && slices.EqualFunc(b.header.Ranges, cut.Positions[1:], func(logRange *nodev1.LogRange, position *nodev1.CutPosition) bool {
		return logRange.HistoryNumber == position.HistoryNumber && logRange.LastIndex == position.Index && logRange.LastTerm == position.Term
	})
}

// takeSegment waits until a segment is due. The entries after its cut begin the next one.
func (b *segmentBuilder) takeSegment(ctx context.Context) (sealedSegment, error) {
	// No further batch may follow the last entries.
	timer := time.AfterFunc(maxSegmentAge-time.Since(b.startTime), func() { b.addBatch(&logreader.Batch{}) })
	defer timer.Stop()
	if err := b.waitUntil(ctx, b.hasSegment, func() bool { return b.isDue }); err != nil {
		return sealedSegment{}, err
	}
	header, cut, entries := b.header.CloneVT(), b.cut, b.entries
	b.entries, b.size, b.startTime, b.cut = make(map[uint32][]*raftpb.Entry), 0, time.Now(), nil
	b.header.Sequence++
	sealed := sealedSegment{Segment: archive.Segment{Header: header, Body: &nodev1.SegmentBody{}}}
	if cut != nil {
		sealed.cutTime, header.EndsAtCut, header.HasWholeTransactions = time.UnixMilli(int64(cut.ClusterTimeMs)).UTC(), true, !cut.HasPartialTransactions
		for shardID, all := range entries {
			logRange, position := header.Ranges[shardID-1], cut.Positions[shardID]
			if count := len(all) - int(logRange.LastIndex-position.Index); count < len(all) {
				entries[shardID], b.entries[shardID] = all[:count], slices.Clone(all[count:])
				logRange.LastIndex, logRange.LastTerm, b.size = position.Index, position.Term, b.size+computeSize(all[count:])
			}
		}
	}
	b.isDue = b.size >= archive.SegmentSize
	b.mutex.Unlock()
	wakeup.Signal(b.hasSpace)
	wakeup.Signal(b.hasSealed)
	for _, shardID := range slices.Sorted(maps.Keys(entries)) {
		if len(entries[shardID]) > 0 {
			sealed.Body.Shards = append(sealed.Body.Shards, &nodev1.SegmentBody_Shard{
				ShardId: shardID, HistoryNumber: header.Ranges[shardID-1].HistoryNumber, Batch: snapshot.EncodeEntries(entries[shardID]),
			})
		}
	}
	return sealed, nil
}

// waitForSpace blocks while a whole segment waits, so a slow store costs the nodes' retention and no memory.
func (b *segmentBuilder) waitForSpace(ctx context.Context) error {
	err := b.waitUntil(ctx, b.hasSpace, func() bool { return b.size < archive.SegmentSize })
	if err == nil {
		b.mutex.Unlock()
	}
	return err
}

// beginRange discards the entries of a shard. It first waits until a cut that needs them has its segment.
func (b *segmentBuilder) beginRange(ctx context.Context, position *nodev1.CutPosition) error {
	if err := b.waitUntil(ctx, b.hasSealed, func() bool { return b.cut == nil }); err != nil {
		return err
	}
	defer b.mutex.Unlock()
	b.size -= computeSize(b.entries[position.ShardId])
	delete(b.entries, position.ShardId)
	b.header.Ranges[position.ShardId-1] = newLogRange(position, b.header.Sequence)
	return nil
}

// followLog passes each shard whose log is lost to restartShards.
func (a *archiver) followLog(ctx context.Context, builder *segmentBuilder, lostShards chan<- *logreader.ShardError) error {
	for {
		batch, err := a.reader.Read(ctx)
		if lost, isLost := errors.AsType[*logreader.ShardError](err); isLost {
			lostShards <- lost
			continue
		} else if err != nil {
			return err
		}
		builder.addBatch(batch)
		if err := builder.waitForSpace(ctx); err != nil {
			return err
		}
	}
}

// restartShards begins a new range for each of lostShards, at a cut. No earlier snapshot is valid for that range.
func (a *archiver) restartShards(ctx context.Context, builder *segmentBuilder, lostShards <-chan *logreader.ShardError) error {
	for {
		var lost []*logreader.ShardError
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case first := <-lostShards:
			lost = append(lost, first)
		}
		a.directory.getLogger().Warn("the log has a gap, so there is no new restore point until its shards have new snapshots", "cause", lost[0].Error())
		var cut *cluster.Cut
		err := a.repeatWhileArchiving(ctx, func() (err error) {
			cut, err = logreader.TakeCut(ctx, a.client)
			return adviseSurvivors(ctx, a.client, err)
		})
		if err != nil {
			return err
		}
		// A shard that has lost its position in the cut too is reported again.
		for range len(lostShards) {
			lost = append(lost, <-lostShards)
		}
		for _, shard := range lost {
			if err := builder.beginRange(ctx, cut.Positions[shard.ShardID]); err != nil {
				return err
			}
			a.reader.AddShard(cut.Positions[shard.ShardID])
		}
	}
}
