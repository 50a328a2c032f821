package backup

import (
	"context"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// listLostStores returns the stores of the lost nodes, and those that were found
// damaged or replaced, because a copy of them may exist. A volume that may only be unmounted is not replaced.
func listLostStores(survey *cluster.Survey, lostNodeIDs []uint32) (storeIDs []uint64) {
	for _, descriptor := range survey.Topology.Nodes {
		status, isLost := survey.Statuses[descriptor.Id], slices.Contains(lostNodeIDs, descriptor.Id)
		if status != nil && status.State != nodev1.NodeStatus_STATE_STARTING && planner.CheckReplacement(descriptor, status) == nil {
			// An empty node with the descriptor's store ID is about to create that store.
			isLost = status.State == nodev1.NodeStatus_STATE_DAMAGED || status.Node.GetStoreId() != descriptor.StoreId
		}
		if isLost {
			storeIDs = append(storeIDs, descriptor.StoreId)
		}
		storeIDs = append(storeIDs, descriptor.FormerStoreIds...)
	}
	return storeIDs
}

// listDiscardedStores returns the lost stores that are running as damaged. It omits those of
// an earlier recovery, so that a repeated command does not erase a store that has been kept.
func (r *Recovery) listDiscardedStores() (storeIDs []uint64) {
	for _, descriptor := range r.survey.Topology.Nodes {
		status := r.survey.Statuses[descriptor.Id]
		if status.GetState() == nodev1.NodeStatus_STATE_DAMAGED && planner.CheckReplacement(descriptor, status) == nil &&
			!slices.Contains(r.survey.Topology.LostStoreIds, descriptor.StoreId) {
			storeIDs = append(storeIDs, descriptor.StoreId)
		}
	}
	return storeIDs
}

// listUnsurveyedStores returns nil if every node serves or has one of lostStoreIDs.
func (r *Recovery) listUnsurveyedStores(lostStoreIDs []uint64, topologyVersion uint64) *nodev1.UnsurveyedStores {
	unsurveyed := &nodev1.UnsurveyedStores{MembershipVersions: make([]uint64, len(r.survey.Shards)), TopologyVersion: topologyVersion}
	for _, descriptor := range r.survey.Topology.Nodes {
		if !planner.IsServing(descriptor, r.survey.Statuses[descriptor.Id]) && !slices.Contains(lostStoreIDs, descriptor.StoreId) {
			unsurveyed.StoreIds = append(unsurveyed.StoreIds, descriptor.StoreId)
		}
	}
	if len(unsurveyed.StoreIds) == 0 {
		return nil
	}
	for index, report := range r.survey.Shards {
		unsurveyed.MembershipVersions[index] = report.Membership.GetVersion()
	}
	for _, shard := range r.Shards {
		unsurveyed.MembershipVersions[shard.ShardID] = 0
	}
	for _, shard := range r.BlockedShards {
		unsurveyed.MembershipVersions[shard.ShardID] = 0
	}
	return unsurveyed
}

// detectSupersededPlan reports whether the metadata group has regained its majority beside the
// fence of an interrupted recovery. Its controller does nothing until the group is replaced.
func detectSupersededPlan(ctx context.Context, client *cluster.Client, survey *cluster.Survey) (bool, error) {
	if survey.Topology.Version < planner.RecoveryGap || !hasRunningMajority(survey, keyspace.MetadataShard) {
		return false, nil
	}
	plan, err := client.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.GetPlan(ctx, &adminv1.GetPlanRequest{})
	})
	return err == nil && planner.IsSuperseded(plan.Topology.Version, survey.Topology.Version), err
}

// listNewPlacements returns a placement for each shard whose new voters are outside its
// own, because requests go only to the placed nodes. The previous nodes fill the rest of it.
func (r *Recovery) listNewPlacements() map[uint32]*nodev1.Placement {
	placements := make(map[uint32]*nodev1.Placement)
	for _, shard := range r.Shards {
		if placed := r.survey.Topology.Shards[shard.ShardID].NodeIds; !slices.Contains(placed, shard.NodeIDs[0]) {
			placements[shard.ShardID] = &nodev1.Placement{NodeIds: slices.Concat(shard.NodeIDs, placed[len(shard.NodeIDs):])}
		}
	}
	return placements
}

// fenceLostStores gives every running node a topology that lists the lost stores.
// A lost store that returns asks the nodes for their topology, and stops.
func (r *Recovery) fenceLostStores(ctx context.Context, client *cluster.Client) error {
	topology := r.survey.Topology.CloneVT()
	discardedIDs := r.listDiscardedStores()
	planner.AddLostStores(topology, r.lostStoreIDs)
	planner.AddDiscardedStores(topology, discardedIDs)
	newRequest := func(descriptor *nodev1.NodeDescriptor) *nodev1.SetRecoveryTopologyRequest {
		return &nodev1.SetRecoveryTopologyRequest{Condition: r.newCondition(descriptor.Id, r.Shards...), Topology: topology}
	}
	// A fence that only some nodes have makes the lost stores unusable until the command is repeated. So all nodes agree first.
	if err := changeNodes(ctx, client, r.listServingNodes(), func(ctx context.Context, node nodev1.NodeClient, descriptor *nodev1.NodeDescriptor) (*nodev1.Empty, error) {
		return node.CheckRecoveryTopology(ctx, newRequest(descriptor))
	}); err != nil {
		return err
	}
	// The lost nodes may hold an earlier recovery of which no survivor knows. The time makes this one supersede it.
	// The version rises also without a lost store, because an import detects a recovery by it.
	version := raiseVersion(topology.Version, time.Now(), r.survey.getVersionSlot())
	unsurveyed := r.listUnsurveyedStores(topology.LostStoreIds, version)
	if placements := r.listNewPlacements(); r.Shards[0].ShardID == keyspace.MetadataShard {
		// The new metadata group takes its plan from the topology of whichever node leads it.
		topology.Version, topology.Unsurveyed = version, unsurveyed
		if err := cluster.SetPlacements(topology, placements); err != nil {
			return err
		}
	} else {
		plan, err := client.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
			return admin.FenceStores(ctx, &adminv1.FenceStoresRequest{
				StoreIds: r.lostStoreIDs, DiscardedStoreIds: discardedIDs, RecoveryId: r.recoveryID, Placements: placements, MinTopologyVersion: version, Unsurveyed: unsurveyed,
			})
		})
		if err != nil {
			return err
		}
		topology = plan.Topology
	}
	// The metadata replicas go first: they notice that their group has revived, even if the other nodes cannot reach the lost ones.
	var metadataNodes, otherNodes []*nodev1.NodeDescriptor
	for _, descriptor := range r.listServingNodes() {
		if slices.ContainsFunc(r.survey.Shards[keyspace.MetadataShard].Replicas, func(replica planner.Replica) bool { return replica.NodeID == descriptor.Id }) {
			metadataNodes = append(metadataNodes, descriptor)
		} else {
			otherNodes = append(otherNodes, descriptor)
		}
	}
	setTopology := func(ctx context.Context, node nodev1.NodeClient, descriptor *nodev1.NodeDescriptor) (*nodev1.Empty, error) {
		return node.SetRecoveryTopology(ctx, newRequest(descriptor))
	}
	if err := changeNodes(ctx, client, metadataNodes, setTopology); err != nil {
		return err
	}
	return changeNodes(ctx, client, otherNodes, setTopology)
}
