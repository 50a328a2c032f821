package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// replayEntries replaces the shard's file with its state at target, and deletes the log.
func (l *shardLog) replayEntries(ctx context.Context, file ShardFile, target *nodev1.CutPosition, options CopyOptions) (ShardFile, error) {
	directory, shardID := l.directory, l.shardID
	state, err := directory.ReadState(ctx, shardID)
	if err != nil {
		return file, err
	}
	var pass *kv.Replayer
	var passBytes int64
	applyBatch := func(entries []*raftpb.Entry, sizeBytes int64) (isIncomplete bool, err error) {
		if pass == nil {
			if pass, err = kv.NewReplayer(state, consensus.AdvancePosition); err != nil {
				return false, err
			}
		}
		// The log may have been copied beyond the cut.
		entries = entries[:min(uint64(len(entries)), target.Index-pass.GetIndex())]
		if err := pass.ApplyEntries(entries); err != nil {
			return false, err
		}
		isIncomplete, passBytes = pass.GetIndex() < target.Index, passBytes+sizeBytes
		if isIncomplete && passBytes < options.MaxPassBytes {
			return true, ctx.Err()
		}
		changes := snapshot.Changes{KeepsKey: options.KeepsKey}
		changes.State, changes.Records = pass.Export()
		state, pass, passBytes = changes.State, nil, 0
		return isIncomplete, directory.ReadFile(shardID, func(receive snapshot.ReceiveFunc) (err error) {
			file, err = writeMergedFile(ctx, directory, shardID, receive, changes)
			return err
		})
	}
	if state.Index < target.Index {
		if err := l.readBatches(applyBatch); err != nil {
			return file, err
		}
	}
	if state.Index != target.Index || state.Term != target.Term {
		return file, fmt.Errorf("the copy ends at index %d of term %d, expected index %d of term %d", state.Index, state.Term, target.Index, target.Term)
	}
	return file, l.removeFile()
}

// writeMergedFile is writeShardFile of the result of snapshot.Merge.
func writeMergedFile(ctx context.Context, directory Directory, shardID uint32, receive snapshot.ReceiveFunc, changes snapshot.Changes) (ShardFile, error) {
	var mergeErr error
	nextChunk, stop := iter.Pull(func(yield func(*nodev1.SnapshotChunk) bool) {
		mergeErr = snapshot.Merge(ctx, receive, changes, func(chunk *nodev1.SnapshotChunk) error {
			if isNeeded := yield(chunk); !isNeeded {
				return errors.New("the file is closed")
			}
			return nil
		})
	})
	defer stop()
	return writeShardFile(ctx, directory, shardID, func() (*nodev1.SnapshotChunk, error) {
		chunk, hasChunk := nextChunk()
		switch {
		case hasChunk:
			return chunk, nil
		case mergeErr != nil:
			return nil, mergeErr
		}
		return nil, io.EOF
	})
}
