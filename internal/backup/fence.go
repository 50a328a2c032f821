package backup

import (
	"context"
	"slices"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// listLostStores returns the stores of the lost nodes, and those that were found
// damaged or replaced, because a copy of them may exist.
func listLostStores(survey *cluster.Survey, lostNodeIDs []uint32) (storeIDs []uint64) {
	for _, descriptor := range survey.Topology.Nodes {
		status, isLost := survey.Statuses[descriptor.Id], slices.Contains(lostNodeIDs, descriptor.Id)
		if status != nil && status.State != nodev1.NodeStatus_STATE_STARTING {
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

// fenceLostStores gives every running node a topology that lists the lost stores.
// A lost store that returns asks the nodes for their topology, and stops.
func (r *Recovery) fenceLostStores(ctx context.Context, client *cluster.Client) error {
	topology := r.survey.Topology
	if r.Shards[0].ShardID == keyspace.MetadataShard {
		// The new metadata group takes its plan from the topology of whichever node leads it.
		topology = topology.CloneVT()
		topology.Version += membershipGap
		cluster.AddLostStores(topology, r.lostStoreIDs)
	} else if len(r.lostStoreIDs) > 0 {
		plan, err := client.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
			return admin.FenceStores(ctx, &adminv1.FenceStoresRequest{StoreIds: r.lostStoreIDs})
		})
		if err != nil {
			return err
		}
		topology = plan.Topology
	}
	return changeNodes(ctx, client, r.listServingNodes(), func(ctx context.Context, node nodev1.NodeClient, descriptor *nodev1.NodeDescriptor) (*nodev1.Empty, error) {
		return node.SetRecoveryTopology(ctx, &nodev1.SetRecoveryTopologyRequest{Condition: r.newCondition(descriptor.Id, r.Shards...), Topology: topology})
	})
}
