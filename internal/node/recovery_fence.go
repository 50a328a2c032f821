package node

import (
	"context"
	"fmt"

	"github.com/dorellpay/onelog/internal/consensus"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// FenceStores implements cluster.LocalNode.
func (n *Node) FenceStores(ctx context.Context, recoveryID uint64, commit func(context.Context) (*nodev1.Topology, error)) error {
	_, err := runOnStore(ctx, n, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		return &nodev1.Empty{}, s.adoptFence(ctx, &nodev1.RecoveryCondition{RecoveryId: recoveryID}, commit)
	})
	return err
}

func (v *service) SetRecoveryTopology(ctx context.Context, request *nodev1.SetRecoveryTopologyRequest) (*nodev1.Empty, error) {
	return runOnStore(ctx, v.node, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		if request.Condition == nil {
			return nil, fmt.Errorf("%w: the request has no condition", consensus.ErrRefused)
		}
		return &nodev1.Empty{}, s.adoptFence(ctx, request.Condition, func(context.Context) (*nodev1.Topology, error) { return request.Topology, nil })
	})
}

// adoptFence adopts the topology that commit returns, if condition holds.
func (s *store) adoptFence(ctx context.Context, condition *nodev1.RecoveryCondition, commit func(context.Context) (*nodev1.Topology, error)) error {
	return s.recovery.runStep(ctx, condition, func() error {
		if err := s.checkReplicaPositions(ctx, condition); err != nil {
			return err
		}
		topology, err := commit(ctx)
		if err == nil {
			// A caller that disconnects must not keep a committed fence out of the answers to queries.
			_, err = s.node.changeDirectory(s.ctx, func(*phase) error { return s.replaceTopology(topology) })
		}
		return err
	})
}

func (s *store) checkReplicaPositions(ctx context.Context, condition *nodev1.RecoveryCondition) error {
	for shard := range condition.Replicas {
		if err := s.checkShard(shard); err != nil {
			return err
		}
		w := s.getWorker(shard)
		if _, err := callWorker(ctx, w, func() (struct{}, error) { return struct{}{}, w.checkReplicaPosition(condition, shard) }); err != nil {
			return err
		}
	}
	return nil
}
