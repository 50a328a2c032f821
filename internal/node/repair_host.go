package node

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/node/repair"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// repairHost implements repair.Host.
type repairHost struct{ *store }

// newRepairService requires the log, the engine and the transfers.
func newRepairService(s *store) *repair.Service {
	return repair.NewService(repair.Config{
		Host: repairHost{s}, Peers: s.peers, Transfers: s.transfers, Engine: s.engine, Log: s.log, Marker: s.config.Marker,
		Logger: s.logger, Identity: s.identity, RepairedCount: &s.node.metrics.repairedCount, ShardCount: s.shardCount,
	})
}

func (h repairHost) ListDamagedShards(ctx context.Context) (shards []uint32) {
	for _, w := range h.workers {
		workerShards, _ := callWorker(ctx, w, w.listDamagedShards)
		shards = append(shards, workerShards...)
	}
	return shards
}

// listDamagedShards lists the unloaded replicas first, because they do not vote.
func (w *worker) listDamagedShards() ([]uint32, error) {
	shards := slices.Sorted(maps.Keys(w.unloaded))
	for _, hosted := range w.replicas {
		if hosted.IsDamaged() {
			shards = append(shards, hosted.GetShard())
		}
	}
	return shards, nil
}

func (h repairHost) FindDamagedReplica(ctx context.Context, shard uint32, holdsFlushes bool) (repair.DamagedReplica, error) {
	w := h.getWorker(shard)
	return callWorker(ctx, w, func() (repair.DamagedReplica, error) {
		found := repair.DamagedReplica{ID: w.getHighestReplicaID(shard)}
		switch hosted := w.shards[shard]; {
		case hosted != nil && hosted.IsDamaged():
			if holdsFlushes {
				hosted.flush.isHeld = true
			}
			found.Running = &repair.RunningReplica{
				AppliedIndex: hosted.GetAppliedIndex(), Members: slices.Clone(hosted.GetMembership().Members),
				WaitForIndex: func(ctx context.Context, index uint64) error { return w.waitForDurableIndex(ctx, hosted, index) },
			}
		case w.unloaded[shard] != nil:
			found.Unloaded = w.unloaded[shard]
		default:
			return found, fmt.Errorf("shard %d has no damaged replica here", shard)
		}
		return found, nil
	})
}

func (h repairHost) ReleaseFlushes(shard uint32) {
	w := h.getWorker(shard)
	w.post(func() {
		if hosted := w.shards[shard]; hosted != nil {
			hosted.flush.isHeld = false
		}
	})
}

// waitForDurableIndex is repair.RunningReplica.WaitForIndex. It must not run on the worker.
func (w *worker) waitForDurableIndex(ctx context.Context, hosted *hostedReplica, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	for {
		ticket, err := callWorker(ctx, w, func() (*uint64, error) {
			if w.shards[hosted.GetShard()] != hosted || hosted.suspended {
				return nil, fmt.Errorf("replica %d of shard %d was replaced", hosted.GetID(), hosted.GetShard())
			}
			// It may need the flush that this repair holds in order to get there.
			if hosted.GetAppliedIndex() < index && w.IsFull(&hosted.Group) {
				return nil, fmt.Errorf("replica %d of shard %d takes no entries at index %d", hosted.GetID(), hosted.GetShard(), hosted.GetAppliedIndex())
			}
			if hosted.GetAppliedIndex() < index || hosted.flush.request != nil {
				return nil, nil
			}
			hosted.StoreCommitIndex()
			return new(w.submitBatch()), nil
		})
		if err == nil && ticket != nil {
			return w.store.log.WaitDurable(ctx, *ticket)
		} else if err == nil {
			err = clock.Sleep(ctx, consensus.TickInterval/8)
		}
		if err != nil {
			return fmt.Errorf("wait for index %d: %w", index, err)
		}
	}
}

func (h repairHost) FindUnloadedReplica(ctx context.Context, shard uint32) (*repair.UnloadedReplica, error) {
	w := h.getWorker(shard)
	return callWorker(ctx, w, func() (*repair.UnloadedReplica, error) { return w.unloaded[shard], nil })
}

func (h repairHost) LoadReplica(
	ctx context.Context, shard uint32, replica *repair.UnloadedReplica, state *nodev1.AppliedState, entries []*raftpb.Entry, damagedIndex uint64,
) error {
	w := h.getWorker(shard)
	_, err := callWorker(ctx, w, func() (struct{}, error) {
		if w.unloaded[shard] != replica {
			return struct{}{}, fmt.Errorf("the replica of shard %d was replaced", shard)
		}
		delete(w.unloaded, shard)
		hosted, keepsLog, err := w.loadReplica(shard, state, w.store.log.GetShards()[shard])
		if keepsLog {
			w.store.log.SetFlushedIndex(shard, state.Index)
		}
		for index := 0; err == nil && index < len(entries); index++ {
			entry := entries[index]
			err = hosted.RecoverEntry(entry.GetIndex(), entry.GetTerm(), entry.GetType(), entry.Data)
		}
		if err == nil {
			err = hosted.Start()
		}
		if err != nil {
			w.store.reportDamage(err)
			return struct{}{}, err
		}
		// The damaged record stays in the log, where no start reads it after a flush.
		hosted.space.dueIndex = damagedIndex
		w.markDirty(hosted)
		w.activateReplicas()
		return struct{}{}, nil
	})
	return err
}

func (h repairHost) RunReplacement(shard uint32, replace func() error) error {
	return h.runReplacement(shard, replace)
}

func (h repairHost) CheckReadError(err error) error { return h.checkReadError(err) }
