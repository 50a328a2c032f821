package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/retry"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// listLostStores returns every known store of the recovered shards' nodes, except the one with which a node runs or joins.
func (r *Recovery) listLostStores() (storeIDs []uint64) {
	for _, shard := range r.Shards {
		for _, nodeID := range listShardNodes(r.survey, shard.ShardID) {
			descriptor, status := planner.FindNode(r.survey.Topology, nodeID), r.survey.Statuses[nodeID]
			member := planner.FindMember(r.survey.Shards[shard.ShardID].Membership, nodeID)
			for _, storeID := range append([]uint64{descriptor.StoreId, member.GetStoreId()}, descriptor.FormerStoreIds...) {
				isInUse := storeID == status.GetNode().GetStoreId() && status.GetState() != nodev1.NodeStatus_STATE_DAMAGED
				if storeID != 0 && !isInUse && !slices.Contains(storeIDs, storeID) {
					storeIDs = append(storeIDs, storeID)
				}
			}
		}
	}
	return storeIDs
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

// listNewPlacements returns a placement for each shard with a new voter outside its
// own, because requests go only to the placed nodes. The previous nodes fill the rest of it.
func (r *Recovery) listNewPlacements() map[uint32]*nodev1.Placement {
	placements := make(map[uint32]*nodev1.Placement)
	for _, shard := range r.Shards {
		placed := r.survey.Topology.Shards[shard.ShardID].NodeIds
		others := slices.DeleteFunc(slices.Clone(placed), func(nodeID uint32) bool { return slices.Contains(shard.NodeIDs, nodeID) })
		if nodeIDs := slices.Concat(shard.NodeIDs, others); len(nodeIDs) > len(placed) {
			placements[shard.ShardID] = &nodev1.Placement{NodeIds: nodeIDs[:len(placed)]}
		}
	}
	return placements
}

// fenceLostStores gives every running node a topology that lists the lost stores, and has at least version. A lost
// store that starts again asks the nodes for their topology, and stops. If the metadata group is replaced, that
// topology is the changed argument. Otherwise it comes from the plan.
func (r *Recovery) fenceLostStores(ctx context.Context, client *cluster.Client, topology *nodev1.Topology, version uint64) (err error) {
	request := &adminv1.FenceStoresRequest{
		StoreIds: r.listLostStores(), RecoveryId: r.recoveryID, Placements: r.listNewPlacements(), MinTopologyVersion: version,
	}
	if r.replacesMetadataGroup() {
		// The new metadata group takes its plan from the topology of whichever node leads it.
		err = cluster.ApplyFence(topology, request)
	} else {
		var plan *adminv1.Plan
		plan, err = client.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
			return admin.FenceStores(ctx, request)
		})
		topology = plan.GetTopology()
	}
	// The metadata group's nodes go first: a repeated command needs their answers, and so finds this topology.
	metadataIDs := listShardNodes(r.survey, keyspace.MetadataShard)
	for _, isMetadataNode := range []bool{true, false} {
		if err != nil {
			break
		}
		descriptors := slices.DeleteFunc(r.listServingNodes(), func(descriptor *nodev1.NodeDescriptor) bool {
			return slices.Contains(metadataIDs, descriptor.Id) != isMetadataNode
		})
		err = changeNodes(ctx, client, descriptors, func(ctx context.Context, node nodev1.NodeClient, descriptor *nodev1.NodeDescriptor) (*nodev1.Empty, error) {
			return node.SetRecoveryTopology(ctx, &nodev1.SetRecoveryTopologyRequest{Condition: r.newCondition(descriptor.Id, r.Shards...), Topology: topology})
		})
	}
	if err != nil {
		return fmt.Errorf("fence the lost stores: %w", err)
	}
	return nil
}

// joinEmptyNodes gives a store to each empty node that gets a voter. It returns nil only if there
// are none, because otherwise the plan needs a new survey.
func (r *Recovery) joinEmptyNodes(ctx context.Context, client *cluster.Client) error {
	topology := r.survey.Topology.CloneVT()
	emptyNodes := slices.DeleteFunc(slices.Clone(topology.Nodes), func(descriptor *nodev1.NodeDescriptor) bool {
		return !r.isEmpty(descriptor.Id) || !slices.ContainsFunc(r.Shards, func(shard Shard) bool { return slices.Contains(shard.NodeIDs, descriptor.Id) })
	})
	if len(emptyNodes) == 0 {
		return nil
	}
	if !r.replacesMetadataGroup() {
		// Only the fence makes room in a full list while a shard has no leader.
		if slices.ContainsFunc(emptyNodes, func(descriptor *nodev1.NodeDescriptor) bool {
			return len(descriptor.FormerStoreIds) >= planner.MaxFormerStoreCount
		}) {
			if err := r.fenceLostStores(ctx, client, topology, topology.Version); err != nil {
				return retry.MarkPermanent(err)
			}
		}
		for _, descriptor := range emptyNodes {
			if planner.CheckAdoption(topology, descriptor, r.survey.Statuses[descriptor.Id]) == nil {
				continue
			}
			if err := client.AcceptReplacement(ctx, descriptor.Id); err != nil {
				return retry.MarkPermanent(err)
			}
		}
		if _, err := client.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
			return admin.Reconcile(ctx, &adminv1.ReconcileRequest{})
		}); err != nil {
			return retry.MarkPermanent(fmt.Errorf("add the empty nodes: %w", err))
		}
		return fmt.Errorf("the controller has yet to add %d empty nodes", len(emptyNodes))
	}
	for _, descriptor := range emptyNodes {
		reported := r.survey.Statuses[descriptor.Id].Node
		descriptor.StoreId, descriptor.Location, descriptor.Zone = reported.StoreId, reported.Location, reported.Zone
		descriptor.PeerAddress, descriptor.HttpAddress = reported.PeerAddress, reported.HttpAddress
	}
	// A node that has joined passes its topology on, so the survivors accept that first.
	if err := r.fenceLostStores(ctx, client, topology, raiseVersion(topology.Version, time.Now())); err != nil {
		return retry.MarkPermanent(err)
	}
	if err := changeNodes(ctx, client, emptyNodes, func(ctx context.Context, node nodev1.NodeClient, descriptor *nodev1.NodeDescriptor) (*nodev1.Empty, error) {
		return node.Join(ctx, &nodev1.JoinRequest{Topology: topology, NodeId: descriptor.Id})
	}); err != nil {
		return retry.MarkPermanent(fmt.Errorf("add the empty nodes: %w", err))
	}
	return cluster.MarkProgress(fmt.Errorf("%d added nodes have not reported their stores yet", len(emptyNodes)))
}
