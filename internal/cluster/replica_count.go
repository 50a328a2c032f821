package cluster

import (
	"cmp"
	"context"

	"github.com/dorellpay/onelog/internal/cluster/placement"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func (s *adminService) SetReplicaCount(ctx context.Context, request *adminv1.SetReplicaCountRequest) (*adminv1.Plan, error) {
	return s.editPlan(ctx, 1, inspectNothing, func(plan *adminv1.Plan) error {
		if plan.Topology.ReplicaCount == request.ReplicaCount && plansReplicaCount(plan) {
			return nil
		}
		nodeCount := 0
		for _, descriptor := range plan.Topology.Nodes {
			if descriptor.State != nodev1.NodeDescriptor_STATE_DRAINING {
				nodeCount++
			}
		}
		options := placement.Options{ShardCount: len(plan.Topology.Shards) - 1, ReplicaCount: int(request.ReplicaCount)}
		if err := options.Validate(nodeCount); err != nil {
			return err
		}
		plan.Topology.ReplicaCount = request.ReplicaCount
		planner.Retarget(plan)
		return nil
	})
}

// plansReplicaCount reports whether every data shard has the replica count, or a move that gives it that count.
// A recovery by an earlier release has dropped such moves.
func plansReplicaCount(plan *adminv1.Plan) bool {
	for index, placed := range plan.Topology.Shards[1:] {
		if len(cmp.Or(plan.Targets[uint32(index+1)], placed).NodeIds) != int(plan.Topology.ReplicaCount) {
			return false
		}
	}
	return true
}
