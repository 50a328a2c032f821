package node

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A fence cannot be revoked, so it must not follow the return of a lost store, which may then hold
// acknowledged writes. A store asks every node for its topology before it serves. A node either has
// the fence by then, and the store never serves, or it records the query and refuses the fence.
// A store that was only disconnected does not ask every node, so the node also asks that store.

// recordTopologyQuery returns once any fence in progress is in the node's topology.
func (n *Node) recordTopologyQuery(ctx context.Context, storeID uint64) error {
	s := n.phase.Load().store
	if s == nil || s.snapshots.recovery.recoveryID.Load() == 0 {
		return nil
	}
	return s.snapshots.recovery.runWithFenceLock(ctx, func() error {
		if slices.ContainsFunc(n.LoadTopology().Nodes, func(descriptor *nodev1.NodeDescriptor) bool { return descriptor.HasStore(storeID) }) {
			s.snapshots.recovery.returnedStoreIDs[storeID] = true
		}
		return nil
	})
}

// FenceStores implements cluster.LocalNode.
func (n *Node) FenceStores(ctx context.Context, recoveryID uint64, storeIDs []uint64, commit func(context.Context) (*nodev1.Topology, error)) error {
	_, err := runOnStore(ctx, n, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		return &nodev1.Empty{}, s.fenceStores(ctx, &nodev1.RecoveryCondition{RecoveryId: recoveryID}, storeIDs, commit)
	})
	return err
}

func (v *service) CheckRecoveryTopology(ctx context.Context, request *nodev1.SetRecoveryTopologyRequest) (*nodev1.Empty, error) {
	// The node's own topology is not newer, so adopting it changes nothing.
	return v.applyRecoveryTopology(ctx, request, v.node.LoadTopology())
}

func (v *service) SetRecoveryTopology(ctx context.Context, request *nodev1.SetRecoveryTopologyRequest) (*nodev1.Empty, error) {
	return v.applyRecoveryTopology(ctx, request, request.Topology)
}

// applyRecoveryTopology adopts a topology if the node accepts the fence of request.
func (v *service) applyRecoveryTopology(ctx context.Context, request *nodev1.SetRecoveryTopologyRequest, adopted *nodev1.Topology) (*nodev1.Empty, error) {
	return runOnStore(ctx, v.node, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		if request.Condition == nil {
			return nil, fmt.Errorf("%w: the request has no condition", consensus.ErrRefused)
		}
		return &nodev1.Empty{}, s.fenceStores(ctx, request.Condition, request.Topology.GetLostStoreIds(), func(context.Context) (*nodev1.Topology, error) {
			return adopted, nil
		})
	})
}

// fenceStores adopts the topology that commit returns, if condition holds and none of storeIDs has returned.
func (s *store) fenceStores(ctx context.Context, condition *nodev1.RecoveryCondition, storeIDs []uint64, commit func(context.Context) (*nodev1.Topology, error)) error {
	guard := s.snapshots.recovery
	isUnfenced := func(storeID uint64) bool {
		return slices.Contains(storeIDs, storeID) && !slices.Contains(s.node.LoadTopology().LostStoreIds, storeID)
	}
	if err := s.checkNoStoreIsServing(ctx, isUnfenced); err != nil {
		return err
	}
	return guard.runStep(ctx, condition, func() error {
		if err := s.checkReplicaPositions(ctx, condition); err != nil {
			return err
		}
		return guard.runWithFenceLock(ctx, func() error {
			for _, storeID := range storeIDs {
				if guard.returnedStoreIDs[storeID] && isUnfenced(storeID) {
					return fmt.Errorf("%w: store %016x is named as lost, but has run since the recovery began", errConditionFailed, storeID)
				}
			}
			topology, err := commit(ctx)
			if err == nil {
				// A caller that disconnects must not keep a committed fence out of the answers to queries.
				_, err = s.node.changeDirectory(s.ctx, func(*phase) error { return s.replaceTopology(topology) })
			}
			return err
		})
	})
}

// checkNoStoreIsServing asks the nodes of the selected stores. A node that does not answer passes.
func (s *store) checkNoStoreIsServing(ctx context.Context, isSelected func(storeID uint64) bool) error {
	probeCtx, cancel := context.WithTimeout(ctx, transport.ResponseTimeout)
	defer cancel()
	var probes errgroup.Group
	for _, descriptor := range s.node.LoadTopology().Nodes {
		if !isSelected(descriptor.StoreId) && !slices.ContainsFunc(descriptor.FormerStoreIds, isSelected) {
			continue
		}
		probes.Go(func() error {
			connection, err := s.config.Dial(descriptor.ClientAddress)
			if err != nil {
				return err
			}
			defer connection.Close()
			status, _ := nodev1.NewNodeClient(connection).GetStatus(probeCtx, &nodev1.GetStatusRequest{OmitReplicas: true})
			if status.GetState() == nodev1.NodeStatus_STATE_ACTIVE && isSelected(status.Node.GetStoreId()) {
				return fmt.Errorf("%w: node %d is named as lost, but is running", errConditionFailed, descriptor.Id)
			}
			return nil
		})
	}
	if err := probes.Wait(); err != nil {
		return err
	}
	return ctx.Err()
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
