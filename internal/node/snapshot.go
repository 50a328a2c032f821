package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/priority"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// maxSnapshotCount bounds a node's concurrent transfers in each direction, and its concurrent checksums.
	maxSnapshotCount = 4
	// defaultChecksumRate, in bytes per second, is apart from the snapshot rate, so that a scrub never slows a repair.
	defaultChecksumRate = 256 << 20
	// transferTimeout ends a wait of a transfer between nodes: for a slot, or for a chunk that
	// shares the rate with others. The leader then asks again.
	transferTimeout = 6 * progressTimeout
)

// snapshotLimits throttle a node's transfers and checksums, whatever the number of peers.
type snapshotLimits struct {
	sendSlots, receiveSlots, checksumSlots *semaphore.Weighted
	sendRate, receiveRate, checksumRate    *rate.Limiter
	// replacing holds the IDs of the shards whose state is being replaced.
	replacing *sync.Map
	// repairSources holds the IDs of the shards that a peer's repair is reading.
	repairSources *sync.Map
	sources       *sourceCounts
	recovery      *recoveryGuard
}

func newSnapshotLimits(transferRate, checksumRate int64) snapshotLimits {
	return snapshotLimits{
		sendSlots: semaphore.NewWeighted(maxSnapshotCount), receiveSlots: semaphore.NewWeighted(maxSnapshotCount),
		sendRate: snapshot.NewLimiter(transferRate), receiveRate: snapshot.NewLimiter(transferRate),
		checksumSlots: semaphore.NewWeighted(maxSnapshotCount), checksumRate: snapshot.NewLimiter(checksumRate),
		replacing: &sync.Map{}, repairSources: &sync.Map{}, sources: &sourceCounts{counts: map[uint32]int{}}, recovery: newRecoveryGuard(),
	}
}

// capture is a shard's whole state at one applied index.
type capture struct {
	state *nodev1.AppliedState
	view  *engine.View
}

// captureReplica includes the memtables, so it needs no flush.
func (w *worker) captureReplica(hosted *hostedReplica) (capture, error) {
	return w.captureFromKey(hosted, hosted.span.Start, hosted.ExportState(), nil)
}

// captureFromKey takes the records of the unapplied entries up to state.Index from tail.
func (w *worker) captureFromKey(hosted *hostedReplica, firstKey []byte, state *nodev1.AppliedState, tail []*memtable.Table) (capture, error) {
	view, err := w.store.engine.NewView(firstKey, hosted.span.End, append(tail, hosted.GetState().GetMemtables()...)...)
	return capture{state: state, view: view}, err
}

// captureWholeLog is captureReplica at the last index of the log.
func (w *worker) captureWholeLog(hosted *hostedReplica) (capture, error) {
	// Processing brings the replica's view of its log up to date.
	w.processReplica(hosted)
	state, tail, err := hosted.ExportLogTail()
	if err != nil {
		return capture{}, err
	}
	return w.captureFromKey(hosted, hosted.span.Start, state, tail)
}

// captureFunc is captureReplica or captureWholeLog.
type captureFunc = func(*worker, *hostedReplica) (capture, error)

// limitSendTime calls abort, which ends a send that blocks, after timeout.
func limitSendTime(send snapshot.SendFunc, timeout time.Duration, abort context.CancelCauseFunc) snapshot.SendFunc {
	return func(chunk *nodev1.SnapshotChunk) error {
		defer time.AfterFunc(timeout, func() { abort(snapshot.ErrStalled) }).Stop()
		return send(chunk)
	}
}

// captureShard runs captureState on the worker. It takes no context, because the view must be closed.
func (s *store) captureShard(shard uint32, captureState captureFunc) (capture, error) {
	w, captured := s.getWorker(shard), make(chan capture, 1)
	_, err := callWorker(s.ctx, w, func() (struct{}, error) {
		hosted := w.shards[shard]
		if hosted == nil || hosted.suspended {
			return struct{}{}, fmt.Errorf("%w: this node has no replica of shard %d", consensus.ErrRefused, shard)
		}
		result, err := captureState(w, hosted)
		if err == nil {
			captured <- result
		}
		return struct{}{}, err
	})
	if errors.Is(err, errStoreClosed) || s.ctx.Err() != nil {
		<-w.stopped
	}
	if len(captured) == 0 {
		return capture{}, err
	}
	return <-captured, nil
}

// writeSnapshot streams the local replica's state. It lowers the priority of the goroutine.
func (s *store) writeSnapshot(ctx context.Context, shard uint32, captureState captureFunc, send snapshot.SendFunc) error {
	if err := s.snapshots.sendSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.snapshots.sendSlots.Release(1)

	source, err := s.captureShard(shard, captureState)
	if err != nil {
		return err
	}
	defer source.view.Close()
	priority.LowerPermanently()
	// The topology is read after the capture, so its version covers all that was captured.
	version := format.GetReservedVersion(s.node.LoadTopology())
	return s.checkReadError(snapshot.Write(ctx, version, source.state, source.view, s.snapshots.sendRate, func(chunk *nodev1.SnapshotChunk) error {
		s.node.metrics.snapshotSentBytes.Add(uint64(len(chunk.Records)))
		return send(chunk)
	}))
}

// checkSource refuses a request for another replica. After recover, a newer one may have another history.
func (s *store) checkSource(request *nodev1.ReplicaRequest, hosted *hostedReplica) error {
	if request.ClusterId != s.identity.ClusterId || request.ReplicaId != hosted.GetID() {
		return fmt.Errorf("%w: shard %d has replica %d of cluster %016x here, expected replica %d of cluster %016x",
			consensus.ErrRefused, request.ShardId, hosted.GetID(), s.identity.ClusterId, request.ReplicaId, request.ClusterId)
	}
	return nil
}

// waitUntilApplied waits for request.Index, because a follower learns of a commit after its leader.
// It does not wait for an entry that the caller has committed, since no leader may be elected before the caller's repair.
func (s *store) waitUntilApplied(ctx context.Context, request *nodev1.ReplicaRequest) error {
	for deadline := time.Now().Add(transport.ResponseTimeout); ; time.Sleep(consensus.TickInterval / 8) {
		appliedIndex, err := callReplica(ctx, s, request.ShardId, func(hosted *hostedReplica) (uint64, error) {
			if hosted.HasUnappliedEntry(request.Index, request.Repair.GetCommittedTerm()) {
				return request.Index, nil
			}
			return hosted.GetAppliedIndex(), nil
		})
		if err != nil {
			return err
		}
		if appliedIndex >= request.Index {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w: shard %d is at index %d, expected at least %d", consensus.ErrRefused, request.ShardId, appliedIndex, request.Index)
		}
	}
}

// sendReplica streams a snapshot to a node that pulls it.
func (s *store) sendReplica(ctx context.Context, abort context.CancelCauseFunc, request *nodev1.ReplicaRequest, send snapshot.SendFunc) error {
	if err := s.checkIntact(request.ShardId); err != nil && !request.Repair.GetAllowsDamage() {
		return err
	}
	caller := rpc.ParseProcess(func(key string) []string { return metadata.ValueFromIncomingContext(ctx, key) })
	for _, other := range s.node.LoadTopology().GetNodes() {
		if other.ClientAddress == caller.RegisteredAddress && other.Id != s.identity.NodeId {
			s.watchConnectedPeer(ctx, abort, other.Id)
		}
	}
	if request.Repair != nil {
		// A replica that is being repaired may throttle. With one per intact source, those are a minority.
		if _, isSource := s.snapshots.repairSources.LoadOrStore(request.ShardId, true); isSource {
			return fmt.Errorf("the replica of shard %d is the source of another repair", request.ShardId)
		}
		defer s.snapshots.repairSources.Delete(request.ShardId)
	}
	if err := s.waitUntilApplied(ctx, request); err != nil {
		return err
	}
	return s.writeSnapshot(ctx, request.ShardId, s.captureRequestedKeys(request), limitSendTime(send, transferTimeout, abort))
}

func (s *store) captureRequestedKeys(request *nodev1.ReplicaRequest) captureFunc {
	return func(w *worker, hosted *hostedReplica) (capture, error) {
		if err := s.checkSource(request, hosted); err != nil {
			return capture{}, err
		}
		state, tail, err := hosted.ExportCommittedTail(request.Index, request.Repair.GetCommittedTerm())
		if err != nil {
			return capture{}, err
		}
		return w.captureFromKey(hosted, getFirstRequestedKey(request, hosted.span), state, tail)
	}
}

func getFirstRequestedKey(request *nodev1.ReplicaRequest, span keyspace.Span) []byte {
	if lastKey := request.Repair.GetLastKey(); bytes.Compare(lastKey, span.Start) >= 0 {
		return append(bytes.Clone(lastKey), 0)
	}
	return span.Start
}

func (w *worker) SendSnapshot(r *consensus.Group, to *nodev1.Member) {
	s, shard := w.store, r.GetShard()
	target := &nodev1.SnapshotTarget{
		ClusterId: s.identity.ClusterId, StoreId: to.StoreId, ShardId: shard, ReplicaId: to.ReplicaId,
		Sources: r.ListSnapshotSources(to.ReplicaId), MinIndex: r.GetAppliedIndex(),
	}
	s.startJob(func() {
		err := s.offerSnapshot(target, to)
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

// offerSnapshot uses a connection of its own, apart from Raft traffic. Only a node of
// release 1.0.0 does not pull, and gets the leader's state once it is ready for it.
func (s *store) offerSnapshot(target *nodev1.SnapshotTarget, to *nodev1.Member) error {
	connection, err := s.dialNode(to.NodeId)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, abort := context.WithCancelCause(s.ctx)
	defer abort(nil)
	s.startJob(func() { s.abortOnPeerLoss(ctx, abort, to) })
	return snapshot.Install(ctx, nodev1.NewNodeClient(connection), target, transferTimeout, func(send snapshot.SendFunc) error {
		return s.writeSnapshot(ctx, target.ShardId, (*worker).captureReplica, send)
	})
}

func (s *store) dialNode(nodeID uint32) (*grpc.ClientConn, error) {
	descriptor := findDescriptor(s.node.LoadTopology(), nodeID)
	if descriptor == nil {
		return nil, fmt.Errorf("node %d is not in the topology", nodeID)
	}
	return s.config.Dial(descriptor.ClientAddress)
}

// watchConnectedPeer ends a transfer with a node once its present peer connection is lost. gRPC would notice only after its keepalive.
func (s *store) watchConnectedPeer(ctx context.Context, abort context.CancelCauseFunc, nodeID uint32) {
	if peer := (&nodev1.Member{NodeId: nodeID, StoreId: s.transport.GetPeer(nodeID).GetLiveStoreID()}); peer.StoreId != 0 {
		s.startJob(func() { s.abortOnPeerLoss(ctx, abort, peer) })
	}
}

func (s *store) abortOnPeerLoss(ctx context.Context, abort context.CancelCauseFunc, to *nodev1.Member) {
	peer, ticker := s.transport.GetPeer(to.NodeId), time.NewTicker(transport.ResponseTimeout)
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
