package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/internal/engine"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/replica"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// maxSnapshotCount bounds a node's concurrent transfers in each direction.
	maxSnapshotCount = 4
	// chunkTimeout ends a transfer whose other side has stopped.
	chunkTimeout = 10 * time.Second
	// admissionTimeout ends the wait in a receiver's queue. The leader then asks again.
	admissionTimeout = time.Minute
)

var errChunkTimeout = errors.New("the snapshot transfer made no progress")

// snapshotLimits throttle a node's transfers, whatever the number of peers.
type snapshotLimits struct {
	sendSlots, receiveSlots *semaphore.Weighted
	sendRate, receiveRate   *rate.Limiter
	// replacing holds the IDs of the shards whose state is being replaced.
	replacing *sync.Map
}

func newSnapshotLimits(bytesPerSecond int64) snapshotLimits {
	return snapshotLimits{
		sendSlots: semaphore.NewWeighted(maxSnapshotCount), receiveSlots: semaphore.NewWeighted(maxSnapshotCount),
		sendRate: snapshot.NewLimiter(bytesPerSecond), receiveRate: snapshot.NewLimiter(bytesPerSecond),
		replacing: &sync.Map{},
	}
}

// capture is a shard's whole state at one applied index.
type capture struct {
	state *nodev1.AppliedState
	view  *engine.View
}

// captureReplica copies the memtable, so it needs no flush.
func (w *worker) captureReplica(hosted *hostedReplica) (capture, error) {
	span := hosted.span
	view, err := w.store.engine.NewView(span.Start, span.End, hosted.GetState().CaptureMemtables()...)
	return capture{state: hosted.ExportState(), view: view}, err
}

// writeSnapshot streams the local replica's applied state. abort ends a send that blocks.
func (s *store) writeSnapshot(ctx context.Context, abort context.CancelCauseFunc, shard uint32, send func(*nodev1.SnapshotChunk) error) error {
	if err := s.snapshots.sendSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.snapshots.sendSlots.Release(1)

	// The view must be closed, so this waits for it even if ctx ends.
	w, captured := s.getWorker(shard), make(chan capture, 1)
	_, err := callWorker(s.ctx, w, func() (struct{}, error) {
		hosted := w.shards[shard]
		if hosted == nil || hosted.suspended {
			return struct{}{}, fmt.Errorf("%w: this node has no replica of shard %d", replica.ErrRefused, shard)
		}
		result, err := w.captureReplica(hosted)
		if err == nil {
			captured <- result
		}
		return struct{}{}, err
	})
	if errors.Is(err, errStoreClosed) || s.ctx.Err() != nil {
		<-w.stopped
	}
	if len(captured) == 0 {
		return err
	}
	source := <-captured
	defer source.view.Close()
	return s.checkReadError(snapshot.Write(ctx, source.state, source.view, s.snapshots.sendRate, func(chunk *nodev1.SnapshotChunk) error {
		defer time.AfterFunc(chunkTimeout, func() { abort(errChunkTimeout) }).Stop()
		s.node.metrics.snapshotSentBytes.Add(uint64(len(chunk.Records)))
		return send(chunk)
	}))
}

func (w *worker) SendSnapshot(r *replica.Replica, to *nodev1.Member) {
	s, shard := w.store, r.GetShard()
	s.startJob(func() {
		err := s.sendSnapshot(shard, to)
		if err == nil {
			s.node.metrics.snapshotSentCount.Add(1)
		} else if s.ctx.Err() == nil {
			s.logger.Warn("snapshot transfer failed", "shard", shard, "peer_node_id", to.NodeId, "error", err)
		}
		w.post(func() {
			r.FinishSnapshot(to.ReplicaId, err == nil)
			w.markShardDirty(shard)
		})
	})
}

// sendSnapshot uses a connection of its own, apart from Raft traffic. It takes
// the view only once the receiver is ready for it.
func (s *store) sendSnapshot(shard uint32, to *nodev1.Member) error {
	descriptor := findDescriptor(s.node.LoadTopology(), to.NodeId)
	if descriptor == nil {
		return fmt.Errorf("node %d is not in the topology", to.NodeId)
	}
	connection, err := s.config.Dial(descriptor.ClientAddress)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, abort := context.WithCancelCause(s.ctx)
	defer abort(nil)
	s.startJob(func() { s.abortOnPeerLoss(ctx, abort, to) })

	admission := time.AfterFunc(admissionTimeout, func() { abort(errChunkTimeout) })
	defer admission.Stop()
	stream, err := nodev1.NewNodeClient(connection).InstallSnapshot(ctx)
	if err != nil {
		return err
	}
	target := &nodev1.SnapshotTarget{ClusterId: s.identity.ClusterId, StoreId: to.StoreId, ShardId: shard, ReplicaId: to.ReplicaId}
	// A failed Send returns io.EOF, and Recv then returns the cause.
	_ = stream.Send(&nodev1.SnapshotChunk{Target: target})
	if _, err := stream.Recv(); err != nil {
		return err
	}
	admission.Stop()
	if err := s.writeSnapshot(ctx, abort, shard, stream.Send); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	admission.Reset(admissionTimeout)
	_ = stream.CloseSend()
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("install: %w", err)
	}
	return nil
}

func (s *store) abortOnPeerLoss(ctx context.Context, abort context.CancelCauseFunc, to *nodev1.Member) {
	peer, ticker := s.transport.GetPeer(to.NodeId), time.NewTicker(time.Second)
	defer ticker.Stop()
	for peer.GetLiveStoreID() == to.StoreId {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
	abort(fmt.Errorf("node %d is down", to.NodeId))
}

// receiveSnapshot builds tables from a stream and installs them in one step.
func (s *store) receiveSnapshot(ctx context.Context, abort context.CancelCauseFunc, stream nodev1.Node_InstallSnapshotServer) error {
	receive := func() (*nodev1.SnapshotChunk, error) {
		defer time.AfterFunc(chunkTimeout, func() { abort(errChunkTimeout) }).Stop()
		chunk, err := stream.Recv()
		s.node.metrics.snapshotReceivedBytes.Add(uint64(len(chunk.GetRecords())))
		return chunk, err
	}
	header, err := receive()
	if err != nil {
		return err
	}
	target := header.Target
	if target.GetClusterId() != s.identity.ClusterId || target.StoreId != s.identity.StoreId || target.ShardId > s.shardCount {
		return fmt.Errorf("%w: the snapshot is for shard %d of store %016x in cluster %016x, but this is store %016x in cluster %016x",
			replica.ErrRefused, target.GetShardId(), target.GetStoreId(), target.GetClusterId(), s.identity.StoreId, s.identity.ClusterId)
	}
	if err := s.snapshots.receiveSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.snapshots.receiveSlots.Release(1)
	if err := stream.Send(&nodev1.Empty{}); err != nil {
		return err
	}
	installer := s.engine.NewInstaller(keyspace.GetSpan(target.ShardId, s.shardCount))
	defer installer.Abort()
	state, err := snapshot.Read(ctx, receive, s.snapshots.receiveRate, installer.Add)
	if err != nil {
		return err
	}
	return s.replaceReplica(target.ShardId, installer, func(w *worker) (*nodev1.AppliedState, error) {
		next, err := w.decideSnapshot(target, state)
		if next != nil {
			s.node.metrics.snapshotInstalledCount.Add(1)
		}
		return next, err
	})
}
