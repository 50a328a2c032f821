package node

import (
	"context"
	"errors"
	"fmt"
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/node/transfer"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// service implements the calls of nodev1.NodeServer that act on replicas.
type service struct {
	nodev1.UnimplementedNodeServer
	node *Node
}

// convertError returns FailedPrecondition for a refusal, Aborted for an outdated step of a recovery,
// DataLoss for a damaged replica, OutOfRange for a truncated entry, and Unavailable for what a retry may fix.
func convertError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, consensus.ErrRefused), errors.Is(err, consensus.ErrNotLeader):
		return status.Error(codes.FailedPrecondition, err.Error())
	case errors.Is(err, snapshot.ErrBusy):
		return snapshot.ErrBusy
	case errors.Is(err, errConditionFailed):
		return status.Error(codes.Aborted, err.Error())
	case errors.Is(err, engine.ErrDamaged):
		return status.Error(codes.DataLoss, err.Error())
	case errors.Is(err, logstore.ErrTruncated):
		return status.Error(codes.OutOfRange, err.Error())
	default:
		return status.Error(codes.Unavailable, err.Error())
	}
}

// runOnStore runs job while the store is open. It returns early when job's
// context ends, because only that unblocks a job that waits on a gRPC stream.
func runOnStore[T any](ctx context.Context, n *Node, job func(context.Context, context.CancelCauseFunc, *store) (*T, error)) (*T, error) {
	current := n.phase.Load()
	s, state := current.store, current.state
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	var result *T
	done := make(chan error, 1)
	started := s != nil && s.startJob(func() {
		defer context.AfterFunc(s.ctx, func() { abort(errStoreClosed) })()
		var err error
		result, err = job(ctx, abort, s)
		done <- err
	})
	if !started {
		return nil, status.Errorf(codes.Unavailable, "the node has no open store: its state is %s", state)
	}
	select {
	case err := <-done:
		return result, convertError(err)
	case <-ctx.Done():
		return nil, convertError(context.Cause(ctx))
	}
}

func (s *store) checkClusterID(clusterID uint64) error {
	if clusterID != s.identity.ClusterId {
		return fmt.Errorf("%w: cluster ID %016x, expected %016x", consensus.ErrRefused, clusterID, s.identity.ClusterId)
	}
	return nil
}

func (s *store) checkShard(shard uint32) error {
	if shard > s.shardCount {
		return fmt.Errorf("%w: shard %d does not exist, the highest is %d", consensus.ErrRefused, shard, s.shardCount)
	}
	return nil
}

// callReplica runs action with the local replica of a shard, on its worker.
func callReplica[T any](ctx context.Context, s *store, shard uint32, action func(*hostedReplica) (T, error)) (T, error) {
	w := s.getWorker(shard)
	return callWorker(ctx, w, func() (result T, err error) {
		if shard > s.shardCount || w.shards[shard] == nil {
			return result, fmt.Errorf("%w: this node has no replica of shard %d", consensus.ErrRefused, shard)
		}
		w.markShardDirty(shard)
		return action(w.shards[shard])
	})
}

func (v *service) ChangeMembership(ctx context.Context, request *nodev1.ChangeMembershipRequest) (*nodev1.Membership, error) {
	return runOnStore(ctx, v.node, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Membership, error) {
		var membership *nodev1.Membership
		finished := make(chan error, 1)
		_, err := callReplica(ctx, s, request.ShardId, func(hosted *hostedReplica) (struct{}, error) {
			// A change takes four frames. If the throttling lasts, the leader hands over, and its successor makes the change.
			if s.getWorker(request.ShardId).isLogThrottled() && hosted.CanHandOver() {
				return struct{}{}, fmt.Errorf("%w: the leader of shard %d is throttled until its log has room", consensus.ErrRefused, request.ShardId)
			}
			replicaCount := len(v.node.LoadTopology().Shards[request.ShardId].NodeIds)
			return struct{}{}, hosted.ChangeMembership(request, replicaCount, func(err error) {
				membership = hosted.GetMembership()
				finished <- err
			})
		})
		if err != nil {
			return nil, err
		}
		select {
		case err = <-finished:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		if err != nil {
			return nil, err
		}
		s.node.metrics.membershipChangeCount.Add(1)
		s.logger.Info("changed membership", "shard", request.ShardId, "action", request.Action, "member_node_id", request.NodeId)
		return membership, nil
	})
}

func (v *service) TransferLeadership(ctx context.Context, request *nodev1.TransferLeadershipRequest) (*nodev1.Empty, error) {
	return runOnStore(ctx, v.node, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		return callReplica(ctx, s, request.ShardId, func(hosted *hostedReplica) (*nodev1.Empty, error) {
			return &nodev1.Empty{}, hosted.TransferLeadership(request.NodeId)
		})
	})
}

func (v *service) EraseReplica(ctx context.Context, request *nodev1.EraseReplicaRequest) (*nodev1.Empty, error) {
	return runOnStore(ctx, v.node, func(_ context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		if err := s.checkClusterID(request.ClusterId); err != nil {
			return nil, err
		}
		if err := s.checkShard(request.ShardId); err != nil {
			return nil, err
		}
		return &nodev1.Empty{}, s.eraseReplica(request.ShardId, request.Membership)
	})
}

func (v *service) InstallSnapshot(stream nodev1.Node_InstallSnapshotServer) error {
	_, err := runOnStore(stream.Context(), v.node, func(ctx context.Context, abort context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		return nil, s.transfers.ReceiveSnapshot(ctx, abort, stream)
	})
	return err
}

func (v *service) ReadReplica(request *nodev1.ReplicaRequest, stream nodev1.Node_ReadReplicaServer) error {
	_, err := runOnStore(stream.Context(), v.node, func(ctx context.Context, abort context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		return nil, s.transfers.SendReplica(ctx, abort, request, stream.Send)
	})
	return err
}

func (v *service) ReadRepairPage(ctx context.Context, request *nodev1.ReplicaRequest) (*nodev1.RepairPage, error) {
	return runOnStore(ctx, v.node, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.RepairPage, error) {
		if err := s.checkShard(request.ShardId); err != nil {
			return nil, err
		}
		return s.repairs.ReadPage(ctx, request)
	})
}

func (v *service) ReadLogTail(request *nodev1.ReplicaRequest, stream nodev1.Node_ReadLogTailServer) error {
	_, err := runOnStore(stream.Context(), v.node, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		if request.Repair != nil {
			return nil, s.repairs.SendStoredEntries(request, stream.Send)
		}
		return nil, s.transfers.SendLogTail(ctx, request, stream.Send)
	})
	return err
}

func (v *service) GetRetainedLog(ctx context.Context, request *nodev1.ReplicaRequest) (*nodev1.RetainedLog, error) {
	return runOnStore(ctx, v.node, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.RetainedLog, error) {
		return s.transfers.GetRetainedLog(ctx, request)
	})
}

func (v *service) ReadShard(request *nodev1.ShardRequest, stream nodev1.Node_ReadShardServer) error {
	_, err := runOnStore(stream.Context(), v.node, func(ctx context.Context, abort context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		if err := s.checkShard(request.ShardId); err != nil {
			return nil, err
		}
		captureState := func(replica *transfer.Replica) (transfer.Capture, error) {
			w := s.getWorker(request.ShardId)
			if request.Condition != nil {
				if err := w.checkReplicaPosition(request.Condition, request.ShardId); err != nil {
					return transfer.Capture{}, err
				}
			}
			// Processing brings the replica's view of its log up to date.
			w.processReplica(w.shards[request.ShardId])
			return s.transfers.CaptureWholeLog(replica)
		}
		if !request.Local {
			captureState = s.transfers.CaptureApplied
			if err := v.node.confirmLeadership(ctx, request.ShardId); err != nil {
				return nil, err
			}
		}
		return nil, s.transfers.SendShard(ctx, abort, request, captureState, stream.Send)
	})
	return err
}

// confirmLeadership returns nil once the applied state has every acknowledged write of a shard.
// It waits out an overload, which is no sign that another node leads.
func (n *Node) confirmLeadership(ctx context.Context, shard uint32) error {
	// A logged request without effects also brings shard time up to date.
	barrier := &onelogv1.Operation{Type: request.Delete, Key: []byte{0}, Condition: onelogv1.Condition_CONDITION_VERSION, ExpectedVersion: math.MaxUint64}
	for {
		failure := n.Execute(ctx, shard, &onelogv1.Request{Operations: []*onelogv1.Operation{barrier}}).Error
		switch {
		case failure == nil:
			return nil
		case failure.Reason == request.ReasonThrottled, failure.Reason == request.ReasonCommitStalled,
			failure.Reason == request.ReasonNoMajority && barrier.Type != request.Get:
			// A shard that takes no writes still confirms a read. Its records keep their deadlines.
			barrier = &onelogv1.Operation{Type: request.Get, Key: barrier.Key}
		case failure.Code != onelogv1.ErrorCode_ERROR_CODE_OVERLOADED:
			return fmt.Errorf("%w: %s", consensus.ErrNotLeader, failure.Message)
		}
		if err := clock.Sleep(ctx, consensus.TickInterval); err != nil {
			return err
		}
	}
}

func (v *service) StartChecksum(ctx context.Context, request *nodev1.ShardRequest) (*nodev1.Checksum, error) {
	return runOnStore(ctx, v.node, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Checksum, error) {
		return callReplica(ctx, s, request.ShardId, func(hosted *hostedReplica) (*nodev1.Checksum, error) {
			index, err := hosted.ProposeChecksum()
			return &nodev1.Checksum{Index: index}, err
		})
	})
}

func (v *service) GetChecksum(ctx context.Context, request *nodev1.GetChecksumRequest) (*nodev1.Checksum, error) {
	return runOnStore(ctx, v.node, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Checksum, error) {
		checksum, err := s.waitForChecksum(ctx, request.ShardId, request.Index)
		if err == nil && request.VerifiesFiles {
			err = s.verifyFiles(ctx, request.ShardId, request.Index)
		} else if err == nil {
			err = s.verifyTables(ctx, request.ShardId)
		}
		return checksum, err
	})
}
