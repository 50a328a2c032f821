package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const defaultReplayMemory = 256 << 20

// ReplayOptions describes the resources of a replay.
type ReplayOptions struct {
	// CreateScratchFile is called at most once. The file gets the records that the log has changed.
	CreateScratchFile func() (ScratchFile, error)
	// MemoryBytes bounds the entries whose records are in memory, apart from one segment. 0 selects the default.
	MemoryBytes int64
}

// Source has some shards of a restore point. It is safe for concurrent use.
//
// Replay reads each segment once, applies the entries to memtables, and writes those to the scratch file as sorted runs.
// ReadShard merges a shard's runs into its snapshot. So memory does not depend on the size of the log or of a shard.
//
// Invariant: a shard's state and runs are the result of exactly the entries from its snapshot to the restore point.
type Source struct {
	Point   *Manifest
	archive *Archive
	runFile *runFile
	shards  map[uint32]*replayedShard
}

type replayedShard struct {
	file ShardFile
	// state is that after the last run, and replayer has the later entries, or is nil.
	state    *nodev1.AppliedState
	replayer *kv.Replayer
	runs     [][]runBlock
}

// Replay returns the shards of point with distinct IDs. The caller closes the result.
func (a *Archive) Replay(ctx context.Context, point *Manifest, shardIDs []uint32, options ReplayOptions) (*Source, error) {
	source := &Source{Point: point, archive: a, runFile: &runFile{create: options.CreateScratchFile}, shards: make(map[uint32]*replayedShard)}
	if point.LastSegment == 0 || len(shardIDs) == 0 {
		return source, nil
	}
	positions, err := a.ReadPositions(ctx, point)
	if err != nil {
		return nil, err
	}
	shards, firstSegment, lastSegment := make([]*replayedShard, len(shardIDs)), point.LastSegment+1, uint64(0)
	for index, shardID := range shardIDs {
		shards[index] = &replayedShard{file: point.Shards[shardID-1]}
		source.shards[shardID], firstSegment = shards[index], min(firstSegment, shards[index].file.FirstSegment)
		lastSegment = max(lastSegment, point.getLastSegment(shardID))
	}
	err = runConcurrently(ctx, len(shards), getRequestLimit(), func(ctx context.Context, index int) (err error) {
		shards[index].state, err = a.readState(ctx, shards[index].file, point.IsEncrypted)
		return err
	})
	if err == nil {
		err = source.applySegments(ctx, shards, firstSegment, lastSegment, cmp.Or(options.MemoryBytes, defaultReplayMemory))
	}
	for _, shard := range shards {
		if expected := positions[shard.file.ShardID-1]; err == nil && (shard.state.Index != expected.LastIndex || shard.state.Term != expected.LastTerm) {
			err = a.newDamageError(getSegmentName(point.getLastSegment(shard.file.ShardID)), fmt.Errorf("shard %d ends at index %d of term %d, expected index %d of term %d",
				shard.file.ShardID, shard.state.Index, shard.state.Term, expected.LastIndex, expected.LastTerm))
		}
	}
	if err != nil {
		source.Close()
		return nil, err
	}
	return source, nil
}

func (s *Source) applySegments(ctx context.Context, shards []*replayedShard, firstSegment, lastSegment uint64, maxBytes int64) error {
	writeRuns := func() error {
		return runConcurrently(ctx, len(shards), runtime.GOMAXPROCS(0), func(_ context.Context, index int) error {
			return shards[index].writeRun(s.runFile)
		})
	}
	reader := s.archive.NewSegmentReader(ctx, s.Point, firstSegment, lastSegment, slices.Collect(maps.Keys(s.shards)))
	defer reader.Close()
	for appliedBytes := int64(0); ; {
		segment, err := reader.ReadSegment()
		if errors.Is(err, io.EOF) {
			return writeRuns()
		} else if err != nil {
			return err
		}
		parts := slices.DeleteFunc(segment.Body.Shards, func(part *nodev1.SegmentBody_Shard) bool {
			shard := s.shards[part.ShardId]
			return shard == nil || segment.Header.Sequence < shard.file.FirstSegment || segment.Header.Sequence > s.Point.getLastSegment(part.ShardId) ||
				part.HistoryNumber != shard.file.HistoryNumber
		})
		err = runConcurrently(ctx, len(parts), runtime.GOMAXPROCS(0), func(_ context.Context, index int) error {
			if err := s.shards[parts[index].ShardId].applyBatch(parts[index].Batch); err != nil {
				return s.archive.newDamageError(getSegmentName(segment.Header.Sequence), fmt.Errorf("shard %d: %w", parts[index].ShardId, err))
			}
			return nil
		})
		for _, part := range parts {
			appliedBytes += int64(len(part.Batch.GetEntries()))
		}
		if err == nil && appliedBytes >= maxBytes {
			appliedBytes, err = 0, writeRuns()
		}
		if err != nil {
			return err
		}
	}
}

// applyBatch skips the entries that the snapshot has. The Replayer refuses a gap.
func (r *replayedShard) applyBatch(batch *nodev1.EntryBatch) error {
	entries, err := snapshot.DecodeEntries(batch, batch.GetFirstIndex())
	for ; len(entries) > 0 && entries[0].GetIndex() <= r.file.Index; entries = entries[1:] {
		if entries[0].GetIndex() == r.file.Index && entries[0].GetTerm() != r.state.Term {
			return fmt.Errorf("index %d has term %d, but term %d in the snapshot", r.file.Index, entries[0].GetTerm(), r.state.Term)
		}
	}
	if err == nil && len(entries) > 0 && r.replayer == nil {
		r.replayer, err = kv.NewReplayer(r.state, consensus.AdvancePosition)
	}
	if err != nil || len(entries) == 0 {
		return err
	}
	return r.replayer.ApplyEntries(entries)
}

func (r *replayedShard) writeRun(file *runFile) error {
	if r.replayer == nil {
		return nil
	}
	state, table := r.replayer.Export()
	run, err := file.writeRun(snapshot.NewTableReader(table))
	r.state, r.replayer, r.runs = state, nil, append(r.runs, run)
	return retry.MarkPermanent(err)
}

// Close deletes the scratch file. It follows all reads, and may be repeated.
func (s *Source) Close() { s.runFile.close() }

// ReadState returns the state of a shard at the restore point. The caller does not modify it.
func (s *Source) ReadState(ctx context.Context, shardID uint32) (*nodev1.AppliedState, error) {
	if s.Point.LastSegment == 0 {
		return s.archive.readState(ctx, s.Point.Shards[shardID-1], s.Point.IsEncrypted)
	}
	return s.shards[shardID].state, nil
}

// ReadShard passes the snapshot of a shard at the restore point to consume.
func (s *Source) ReadShard(ctx context.Context, shardID uint32, consume func(snapshot.ReceiveFunc) error) error {
	file := s.Point.Shards[shardID-1]
	if s.Point.LastSegment == 0 {
		return s.archive.ReadSnapshot(ctx, file, s.Point.IsEncrypted, consume)
	}
	shard := s.shards[shardID]
	runs := make([]snapshot.RecordReader, len(shard.runs))
	for index, run := range shard.runs {
		runs[index] = s.runFile.newRunReader(run)
	}
	return snapshot.Pipe(ctx, func(ctx context.Context, send snapshot.SendFunc) error {
		return s.archive.ReadSnapshot(ctx, file, s.Point.IsEncrypted, func(receive snapshot.ReceiveFunc) error {
			return snapshot.Merge(ctx, receive, snapshot.Changes{State: shard.state, Records: mergeRuns(runs)}, send)
		})
	}, consume)
}

// discardedFile is the scratch file of a replay whose shards nobody reads.
type discardedFile struct{ ScratchFile }

func (discardedFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }
func (discardedFile) Close() error                              { return nil }

// CheckReplay returns the error that Replay would, or ErrNoIdentity, and needs no scratch space.
func (a *Archive) CheckReplay(ctx context.Context, point *Manifest, shardIDs []uint32) error {
	_, err := a.Replay(ctx, point, shardIDs, ReplayOptions{CreateScratchFile: func() (ScratchFile, error) { return discardedFile{}, nil }})
	return cmp.Or(err, a.CheckIdentity(ctx, point))
}
