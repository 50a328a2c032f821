package node

import (
	"context"
	"errors"
	"maps"
	"math"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/node/purge"
)

// purgeHost implements purge.Host.
type purgeHost struct{ *store }

func (s *store) newPurger() *purge.Purger {
	return &purge.Purger{
		Host: purgeHost{s}, FS: s.config.FS, Clock: s.config.Clock, Logger: s.logger,
		Path: s.node.directory.JoinPath(datadir.PurgeName), Interval: s.config.PurgeInterval,
	}
}

func (h purgeHost) ListPositions(ctx context.Context) (map[uint32]purge.Position, error) {
	all := map[uint32]purge.Position{}
	for _, w := range h.workers {
		var ticket uint64
		positions, err := callWorker(ctx, w, func() (map[uint32]purge.Position, error) {
			ticket = w.submitBatch()
			return w.listPurgePositions(), nil
		})
		if err == nil && len(positions) > 0 {
			// An entry can be applied before the local log has it.
			err = h.log.WaitDurable(ctx, ticket)
		}
		if err != nil {
			return nil, err
		}
		maps.Copy(all, positions)
	}
	return all, nil
}

func (w *worker) listPurgePositions() map[uint32]purge.Position {
	positions := map[uint32]purge.Position{}
	for shard, replicaID := range w.tombstones {
		positions[shard] = purge.Position{RemovedReplicaID: replicaID}
	}
	for _, hosted := range w.replicas {
		if position := positions[hosted.GetShard()]; hosted.GetState().GetErasureEnd() != 0 {
			position.ErasureEnd, position.ForeignResultCount = hosted.GetState().GetErasureEnd(), hosted.GetState().GetForeignResultCount()
			position.ReplicaID = hosted.GetID()
			positions[hosted.GetShard()] = position
		}
	}
	return positions
}

func (h purgeHost) RollOverLog(ctx context.Context) (uint64, error) { return h.log.RollOver(ctx) }

func (h purgeHost) PurgeLog(ctx context.Context, sequence uint64) error {
	return h.log.Purge(ctx, sequence)
}

func (h purgeHost) CheckLogPurged(shard uint32, sequence uint64) error {
	return h.log.CheckPurged(shard, sequence)
}

func (h purgeHost) PurgeShard(ctx context.Context, shard uint32) (flushedTime uint64, err error) {
	flushedTime, err = h.flushShard(ctx, shard)
	if err != nil {
		return 0, err
	}
	return flushedTime, h.engine.Purge(ctx, keyspace.GetSpan(shard, h.shardCount))
}

// flushShard returns once the entries that a replica has applied so far are flushed, and their deadline time.
func (h purgeHost) flushShard(ctx context.Context, shard uint32) (flushedTime uint64, err error) {
	// Only the worker uses these until the last call has returned.
	var target *hostedReplica
	var index, deadline uint64
	w := h.getWorker(shard)
	for {
		isFlushed, err := callWorker(ctx, w, func() (bool, error) {
			hosted := w.shards[shard]
			switch {
			case w.unloaded[shard] != nil:
				return false, errors.New("the replica is not loaded, so it cannot flush")
			case hosted == nil:
				deadline = math.MaxUint64
				return true, nil
			case target == nil:
				target, index, deadline = hosted, hosted.GetAppliedIndex(), hosted.GetState().GetShardTime().Deadline
			case hosted != target || hosted.flush.retryTime != 0:
				return false, errors.New("the flush has failed, or the replica was replaced")
			}
			hosted.space.dueIndex = max(hosted.space.dueIndex, index)
			return hosted.flush.flushedIndex >= index, nil
		})
		if err != nil {
			return 0, err
		} else if isFlushed {
			return deadline, nil
		}
		err = clock.Sleep(ctx, consensus.TickInterval)
		if err != nil {
			return 0, err
		}
	}
}
