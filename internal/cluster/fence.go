package cluster

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func (s *adminService) FenceStores(ctx context.Context, request *adminv1.FenceStoresRequest) (*adminv1.Plan, error) {
	if _, err := s.loadPlan(ctx); err != nil {
		return nil, err
	}
	err := s.metadata.node.FenceStores(ctx, request.RecoveryId, request.StoreIds, func(ctx context.Context) (*nodev1.Topology, error) {
		plan, err := s.editPlan(ctx, max(len(request.StoreIds), 1), inspectNothing, func(plan *adminv1.Plan) error {
			planner.AddLostStores(plan.Topology, request.StoreIds)
			planner.AddDiscardedStores(plan.Topology, request.DiscardedStoreIds)
			plan.Topology.Unsurveyed = request.Unsurveyed
			plan.Topology.Version = max(plan.Topology.Version, request.MinTopologyVersion)
			if len(request.Placements) == 0 {
				return nil
			}
			if err := SetPlacements(plan.Topology, request.Placements); err != nil {
				return err
			}
			planner.Retarget(plan)
			return nil
		})
		return plan.GetTopology(), err
	})
	if status.Code(err) == codes.Aborted {
		// An Admin client would repeat an aborted call.
		return nil, status.Error(codes.FailedPrecondition, status.Convert(err).Message())
	} else if err != nil {
		return nil, err
	}
	return s.GetPlan(ctx, &adminv1.GetPlanRequest{})
}

// SetPlacements replaces placements, by shard ID. Each must keep its size, which decides the quorum of the shard's writes.
func SetPlacements(topology *nodev1.Topology, placements map[uint32]*nodev1.Placement) error {
	for shardID, placed := range placements {
		if err := CheckShardID(topology, shardID); err != nil {
			return err
		}
		nodeIDs, expectedCount := placed.GetNodeIds(), len(topology.Shards[shardID].NodeIds)
		isUnknown := func(nodeID uint32) bool { return planner.FindNode(topology, nodeID) == nil }
		if len(nodeIDs) != expectedCount || len(slices.Compact(slices.Sorted(slices.Values(nodeIDs)))) != expectedCount || slices.ContainsFunc(nodeIDs, isUnknown) {
			return fmt.Errorf("shard %d has the new placement %v, expected %d different nodes of the cluster", shardID, nodeIDs, expectedCount)
		}
		topology.Shards[shardID] = placed
	}
	return nil
}
