package cluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/cluster/placement"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// maxReplicasPerNode is the highest count that was measured to serve. With 20,000, two workers are saturated without load.
const maxReplicasPerNode = 5000

// checkReplicasPerNode needs options that are valid for nodeCount.
func checkReplicasPerNode(options placement.Options, nodeCount int) error {
	if count := (options.ShardCount*options.ReplicaCount + nodeCount - 1) / nodeCount; count > maxReplicasPerNode {
		return fmt.Errorf("shard count %d, replica count %d and node count %d give %d replicas per node, expected at most %d; use more nodes or lower counts",
			options.ShardCount, options.ReplicaCount, nodeCount, count, maxReplicasPerNode)
	}
	return nil
}

// checkMembersMayChange refuses every change of the members of a cluster that has fixed ones.
func checkMembersMayChange(topology *nodev1.Topology) error {
	if !topology.HasFixedMembers() {
		return nil
	}
	return fmt.Errorf(`the replica count is %d, and a cluster with fewer than %d replicas never changes its members; `+
		`run "onelog backup", and "onelog restore" on the empty nodes of a new cluster`, topology.ReplicaCount, nodev1.MinReplicaCount)
}

// countActiveNodes omits the dead and the draining nodes, which get no replicas.
func countActiveNodes(topology *nodev1.Topology) (count int) {
	for _, descriptor := range topology.Nodes {
		if descriptor.State == nodev1.NodeDescriptor_STATE_ACTIVE {
			count++
		}
	}
	return count
}

// checkReplicasAfterDrain accepts every drain of nodes that do not serve, because a repair must not be refused.
func checkReplicasAfterDrain(topology *nodev1.Topology, survey *Survey, nodeIDs []uint32) error {
	if !slices.ContainsFunc(topology.Nodes, func(descriptor *nodev1.NodeDescriptor) bool {
		return slices.Contains(nodeIDs, descriptor.Id) && planner.IsServing(descriptor, survey.Statuses[descriptor.Id])
	}) {
		return nil
	}
	if err := checkReplicasPerNode(placement.Options{ShardCount: len(topology.Shards) - 1, ReplicaCount: int(topology.ReplicaCount)}, countActiveNodes(topology)); err != nil {
		return fmt.Errorf("drain nodes %v: %w", nodeIDs, err)
	}
	return nil
}

func (s *adminService) SetReplicaCount(ctx context.Context, request *adminv1.SetReplicaCountRequest) (*adminv1.Plan, error) {
	return s.editPlan(ctx, 1, inspectNothing, func(plan *adminv1.Plan) error {
		if plan.Topology.ReplicaCount == request.ReplicaCount && plansReplicaCount(plan) {
			return nil
		}
		if err := checkMembersMayChange(plan.Topology); err != nil {
			return err
		}
		if request.ReplicaCount < nodev1.MinReplicaCount {
			return fmt.Errorf(`replica count %d is less than %d; to get fewer replicas, run "onelog backup", and "onelog restore" on the empty nodes of a new cluster`,
				request.ReplicaCount, nodev1.MinReplicaCount)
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
		if err := checkReplicasPerNode(options, max(countActiveNodes(plan.Topology), options.ReplicaCount)); err != nil && request.ReplicaCount > plan.Topology.ReplicaCount {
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
