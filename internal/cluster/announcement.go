package cluster

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A change of address needs the metadata group, which cannot form while most of its nodes are at new
// addresses. So a command first tells the running nodes, and the controller that results commits their changes.

// AnnounceAddress tells the endpoints that the store of nodeID runs at address, unless that is not so or a leader of the metadata group
// is confirmed. isExpected selects the cluster. It returns only a refusal, because SetNodeAddress follows and reports every other failure.
func AnnounceAddress(ctx context.Context, dial DialFunc, endpoints []string, nodeID uint32, address string, isExpected func(*nodev1.NodeStatus) bool) error {
	connections := NewConnections(dial)
	defer connections.Close()
	moved, _ := getStartedStatus(ctx, connections, address)
	if moved.GetState() != nodev1.NodeStatus_STATE_ACTIVE || moved.Node.Id != nodeID || !isExpected(moved) {
		return nil
	}
	addresses := slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(endpoints), address))))
	statuses := make([]*nodev1.NodeStatus, len(addresses))
	_ = RunAll(len(addresses), func(index int) error {
		statuses[index], _ = connections.GetStatus(ctx, addresses[index], false)
		return nil
	})
	if slices.ContainsFunc(statuses, func(other *nodev1.NodeStatus) bool {
		return knowsMetadataLeader(other) || other.GetClusterId() != 0 && other.ClusterId != moved.ClusterId
	}) {
		return nil
	}
	return RunAll(len(addresses), func(index int) error {
		if statuses[index].GetState() != nodev1.NodeStatus_STATE_ACTIVE {
			return nil
		}
		ctx, cancel := withChangeTimeout(ctx)
		defer cancel()
		_, err := connections.GetNode(addresses[index]).AnnounceAddress(ctx, &nodev1.AnnounceAddressRequest{ClusterId: moved.ClusterId, Node: moved.Node})
		if status.Code(err) == codes.FailedPrecondition {
			return fmt.Errorf("%s: %s", addresses[index], status.Convert(err).Message())
		}
		return nil
	})
}

// knowsMetadataLeader is false for a cluster's only node that is not at its address, because that runs no controller.
func knowsMetadataLeader(nodeStatus *nodev1.NodeStatus) bool {
	return slices.ContainsFunc(nodeStatus.GetReplicas(), func(replica *nodev1.ReplicaStatus) bool {
		return replica.ShardId == keyspace.MetadataShard && replica.LeaderNodeId != 0 && (len(replica.Membership.GetMembers()) > 1 || nodeStatus.Problem == "")
	})
}

// proposeAnnouncedAddresses returns the next version of plan with the addresses that were announced to the node with the
// topology local, or nil if there are none. It must precede every other change, whose version would replace them.
func proposeAnnouncedAddresses(plan *adminv1.Plan, local *nodev1.Topology) *adminv1.Plan {
	if local.GetVersion() != plan.Topology.Version {
		return nil
	}
	var proposed *adminv1.Plan
	for index, known := range plan.Topology.Nodes {
		if announced := planner.FindNode(local, known.Id); announced != nil && (announced.ClientAddress != known.ClientAddress || announced.PeerAddress != known.PeerAddress) {
			if proposed == nil {
				proposed = plan.CloneVT()
				proposed.Topology.Version++
			}
			proposed.Topology.SetAddresses(proposed.Topology.Nodes[index], announced)
		}
	}
	return proposed
}
