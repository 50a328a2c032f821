package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/node/purge"
	"github.com/dorellpay/onelog/internal/node/transfer"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// transferHost implements transfer.Host.
type transferHost struct{ *store }

// newTransferService requires the engine and the transport.
func newTransferService(s *store) *transfer.Service {
	return transfer.NewService(transfer.Config{
		Host: transferHost{s}, Peers: s.peers, Engine: s.engine, Log: s.log, Logger: s.logger, Identity: s.identity, Counters: &s.node.metrics.transfers,
		ShardCount: s.shardCount, Rate: s.config.SnapshotRate, MaxFlushSize: s.workers[0].flusher.shardTrigger.memtable,
	})
}

func (h transferHost) CallReplica(ctx context.Context, shard uint32, action func(*transfer.Replica) error) error {
	_, err := callReplica(ctx, h.store, shard, func(hosted *hostedReplica) (struct{}, error) { return struct{}{}, action(hosted.Shard) })
	return err
}

func (h transferHost) CallForCapture(shard uint32, action func(*transfer.Replica) error) error {
	w := h.getWorker(shard)
	_, err := callWorker(h.ctx, w, func() (struct{}, error) {
		hosted := w.shards[shard]
		if hosted == nil || hosted.suspended {
			return struct{}{}, fmt.Errorf("%w: this node has no replica of shard %d", consensus.ErrRefused, shard)
		}
		return struct{}{}, action(hosted.Shard)
	})
	if errors.Is(err, errStoreClosed) || h.ctx.Err() != nil {
		<-w.stopped
	}
	return err
}

func (h transferHost) ReadAppliedEntries(shard uint32, low, high uint64) ([]*raftpb.Entry, error) {
	return h.readAppliedEntries(shard, low, high)
}

// CheckTarget knows the voters without a snapshot only in the topology of a restore, where they have the first IDs.
func (h transferHost) CheckTarget(ctx context.Context, target *nodev1.SnapshotTarget) error {
	w := h.getWorker(target.ShardId)
	_, err := callWorker(ctx, w, func() (struct{}, error) {
		isRestoredVoter := target.ReplicaId <= uint64(h.node.LoadTopology().ReplicaCount) && w.MayBeRestoring()
		if isRestoredVoter && !target.Bootstrap && target.ReplicaId > w.getHighestReplicaID(target.ShardId) {
			return struct{}{}, newMissingVoterError(target)
		}
		return struct{}{}, nil
	})
	return err
}

func newMissingVoterError(target *nodev1.SnapshotTarget) error {
	return fmt.Errorf("%w: replica %d of shard %d is a voter, but this store does not have it", consensus.ErrRefused, target.ReplicaId, target.ShardId)
}

func (h transferHost) LimitSnapshotSize(ctx context.Context, shard uint32, installer *engine.Installer) error {
	return h.limitSnapshotSize(ctx, shard, installer)
}

func (h transferHost) InstallSnapshot(
	ctx context.Context, target *nodev1.SnapshotTarget, state *nodev1.AppliedState, installer *engine.Installer, advance transfer.AdvanceFunc,
) error {
	return h.recovery.runStep(ctx, target.Condition, func() error {
		return h.replaceReplica(target.ShardId, installer, func(w *worker) (*nodev1.AppliedState, error) {
			next, err := w.decideSnapshot(target, state)
			if next != nil {
				h.node.metrics.snapshotInstalledCount.Add(1)
			}
			return next, err
		}, advance)
	})
}

func (h transferHost) WriteNewLog(ctx context.Context, shard uint32, addRecords func(*logstore.Batch)) error {
	w := h.getWorker(shard)
	// The worker's batch may have earlier records of the shard. The call must not outlast the installation, so ctx does not end it.
	ticket, err := callWorker(h.ctx, w, func() (uint64, error) {
		if w.shards[shard] != nil || w.unloaded[shard] != nil {
			return 0, transfer.ErrHasReplica
		}
		addRecords(&w.batch)
		return w.submitBatch(), nil
	})
	if err != nil {
		return err
	}
	return h.log.WaitDurable(ctx, ticket)
}

func (h transferHost) GetLogPurgeTime(ctx context.Context, shard uint32) (time.Time, error) {
	w := h.getWorker(shard)
	position, err := callWorker(ctx, w, func() (purge.Position, error) { return w.listPurgePositions()[shard], nil })
	if err != nil {
		return time.Time{}, err
	}
	return h.purger.GetLogPurgeTime(shard, position), nil
}

func (h transferHost) ScheduleLogPurge(shard uint32, dueTime time.Time) {
	h.purger.ScheduleLogPurge(shard, dueTime)
}

func (h transferHost) CheckReadError(err error) error { return h.checkReadError(err) }

func (w *worker) SendSnapshot(r *consensus.Group, to *nodev1.Member) {
	s, shard := w.store, r.GetShard()
	target := &nodev1.SnapshotTarget{
		ClusterId: s.identity.ClusterId, StoreId: to.StoreId, ShardId: shard, ReplicaId: to.ReplicaId,
		Sources: r.ListSnapshotSources(to.ReplicaId), MinIndex: r.GetAppliedIndex(),
	}
	s.startJob(func() {
		err := s.transfers.OfferSnapshot(s.ctx, target, to)
		isPostponed := errors.Is(err, snapshot.ErrNotAdmitted)
		if err == nil {
			s.node.metrics.snapshotSentCount.Add(1)
		} else if s.ctx.Err() == nil && !isPostponed {
			s.logger.Warn("snapshot transfer failed", "shard", shard, "peer_node_id", to.NodeId, "error", err)
		}
		w.post(func() {
			if isPostponed {
				r.PostponeSnapshot(to.ReplicaId)
			} else {
				r.FinishSnapshot(to.ReplicaId, err == nil)
			}
			w.markShardDirty(shard)
		})
	})
}
