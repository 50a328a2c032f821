package transfer

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/metadata"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/priority"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// limitSendTime calls abort, which ends a send that blocks, after timeout.
func limitSendTime(send snapshot.SendFunc, timeout time.Duration, abort context.CancelCauseFunc) snapshot.SendFunc {
	return func(chunk *nodev1.SnapshotChunk) error {
		defer time.AfterFunc(timeout, func() { abort(snapshot.ErrStalled) }).Stop()
		return send(chunk)
	}
}

// RunInSendSlot counts send as one of the node's outgoing transfers.
func (s *Service) RunInSendSlot(ctx context.Context, send func() error) error {
	if err := s.sendSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.sendSlots.Release(1)
	return send()
}

func getCaller(ctx context.Context) rpc.Process {
	return rpc.ParseProcess(func(key string) []string { return metadata.ValueFromIncomingContext(ctx, key) })
}

// SendShard streams a snapshot to a command or a feed, or returns snapshot.ErrBusy. abort must end ctx.
func (s *Service) SendShard(
	ctx context.Context, abort context.CancelCauseFunc, request *nodev1.ShardRequest, captureState CaptureFunc, send snapshot.SendFunc,
) error {
	shard, send := request.ShardId, limitSendTime(send, ProgressTimeout, abort)
	if request.OmitsRecords {
		return runInReadSlot(ctx, s.stateSlots, func() error { return s.sendState(shard, captureState, send) })
	}
	if getCaller(ctx).ID != "" {
		// A node calls only for a feed. Its consumer may take hours, so it holds no slot of a backup or a repair.
		return runInReadSlot(ctx, s.feedSlots, func() error { return s.writeCapture(ctx, shard, captureState, send) })
	}
	return runInReadSlot(ctx, s.shardReadSlots, func() error { return s.writeSnapshot(ctx, shard, captureState, send) })
}

// runInReadSlot runs read in one of slots, or returns snapshot.ErrBusy.
func runInReadSlot(ctx context.Context, slots *semaphore.Weighted, read func() error) error {
	// The caller cannot tell a longer wait from a hung node.
	slotCtx, cancel := context.WithTimeout(ctx, transport.ResponseTimeout/2)
	defer cancel()
	if err := slots.Acquire(slotCtx, 1); err != nil {
		return snapshot.ErrBusy
	}
	defer slots.Release(1)
	return read()
}

// sendState sends one chunk, which is no complete snapshot.
func (s *Service) sendState(shard uint32, captureState CaptureFunc, send snapshot.SendFunc) error {
	source, err := s.captureShard(shard, captureState)
	if err != nil {
		return err
	}
	source.View.Close()
	return send(&nodev1.SnapshotChunk{State: source.State})
}

// writeSnapshot streams the local replica's state. It lowers the priority of the goroutine.
func (s *Service) writeSnapshot(ctx context.Context, shard uint32, captureState CaptureFunc, send snapshot.SendFunc) error {
	return s.RunInSendSlot(ctx, func() error { return s.writeCapture(ctx, shard, captureState, send) })
}

func (s *Service) writeCapture(ctx context.Context, shard uint32, captureState CaptureFunc, send snapshot.SendFunc) error {
	source, err := s.captureShard(shard, captureState)
	if err != nil {
		return err
	}
	defer source.View.Close()
	priority.LowerPermanently()
	// The receiver sets the pace, so the stream must not keep the obsolete tables of other shards.
	err = source.View.Detach()
	if err != nil {
		return err
	}
	// The topology is read after the capture, so its version covers all that was captured.
	version := format.GetReservedVersion(s.config.Peers.LoadTopology())
	return s.config.Host.CheckReadError(snapshot.Write(ctx, version, source.State, source.View, s.sendRate, func(chunk *nodev1.SnapshotChunk) error {
		s.config.Counters.SentBytes.Add(uint64(len(chunk.Records)))
		return send(chunk)
	}))
}

// WaitUntilApplied waits for request.Index, because a follower learns of a commit after its leader.
// It does not wait for an entry that the caller has committed, since no leader may be elected before the caller's repair.
func (s *Service) WaitUntilApplied(ctx context.Context, request *nodev1.ReplicaRequest) error {
	for deadline := time.Now().Add(transport.ResponseTimeout); ; time.Sleep(consensus.TickInterval / 8) {
		appliedIndex, err := s.readIndex(ctx, request.ShardId, func(replica *Replica) (uint64, error) {
			if replica.HasUnappliedEntry(request.Index, request.Repair.GetCommittedTerm()) {
				return request.Index, nil
			}
			return replica.GetAppliedIndex(), nil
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

// SendReplica streams a snapshot to a node that pulls it.
func (s *Service) SendReplica(ctx context.Context, abort context.CancelCauseFunc, request *nodev1.ReplicaRequest, send snapshot.SendFunc) error {
	if err := s.config.Engine.CheckIntact(request.ShardId); err != nil && !request.Repair.GetAllowsDamage() {
		return err
	}
	caller := getCaller(ctx)
	for _, other := range s.config.Peers.LoadTopology().GetNodes() {
		if other.ClientAddress == caller.RegisteredAddress && other.Id != s.config.Identity.NodeId {
			s.config.Peers.WatchConnectedPeer(ctx, abort, other.Id)
		}
	}
	if request.Repair != nil {
		// A replica that is being repaired may throttle. With one per intact source, those are a minority.
		if _, isSource := s.repairSources.LoadOrStore(request.ShardId, true); isSource {
			return fmt.Errorf("the replica of shard %d is the source of another repair", request.ShardId)
		}
		defer s.repairSources.Delete(request.ShardId)
	}
	if err := s.WaitUntilApplied(ctx, request); err != nil {
		return err
	}
	return s.writeSnapshot(ctx, request.ShardId, s.newRequestedCapture(request), limitSendTime(send, transferTimeout, abort))
}

// OfferSnapshot returns once the member to has installed a snapshot from one of target.Sources.
func (s *Service) OfferSnapshot(ctx context.Context, target *nodev1.SnapshotTarget, to *nodev1.Member) error {
	connection, err := s.config.Peers.DialNode(to.NodeId)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	s.config.Peers.StartJob(func() { s.config.Peers.abortOnPeerLoss(ctx, abort, to) })
	return snapshot.Install(ctx, nodev1.NewNodeClient(connection), target, transferTimeout, func(snapshot.SendFunc) error {
		return fmt.Errorf("node %d does not pull shard %d from any of %d sources", to.NodeId, target.ShardId, len(target.Sources))
	})
}
