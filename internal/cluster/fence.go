package cluster

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/retry"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func (s *adminService) FenceStores(ctx context.Context, request *adminv1.FenceStoresRequest) (*adminv1.Plan, error) {
	if _, err := s.loadPlan(ctx); err != nil {
		return nil, err
	}
	err := s.metadata.node.FenceStores(ctx, request.RecoveryId, func(ctx context.Context) (*nodev1.Topology, error) {
		plan, err := s.editPlan(ctx, max(len(request.StoreIds), 1), inspectNothing, func(plan *adminv1.Plan) error {
			err := ApplyFence(plan.Topology, request)
			if err == nil && len(request.Placements) > 0 {
				planner.Retarget(plan)
			}
			return err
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

// MarkFinalRefusal marks a node's refusal of a step of a recovery as permanent if only a new plan can succeed.
func MarkFinalRefusal(err error) error {
	if status.Code(err) == codes.Aborted {
		return retry.MarkPermanent(fmt.Errorf("%w; repeat the command once no other one is running", err))
	}
	return err
}

// ApplyFence changes topology as request says. Each placement must keep its size, which decides the quorum of the shard's writes.
func ApplyFence(topology *nodev1.Topology, request *adminv1.FenceStoresRequest) error {
	addStores := func(storeIDs []uint64) []uint64 {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(storeIDs, request.StoreIds))))
	}
	topology.LostStoreIds, topology.AnsweredStoreIds = addStores(topology.LostStoreIds), addStores(topology.AnsweredStoreIds)
	topology.Version = max(topology.Version, request.MinTopologyVersion)
	for shardID, placed := range request.Placements {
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
