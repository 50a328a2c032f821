package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A fenced store never becomes a voter again. If only such stores remain, no controller runs
// that could add an empty node, so the recovery adds them, and then continues as on any survivors.

// adoptEmptyNodes changes the survey as joinEmptyNodes will change the cluster, if a store is fenced and no other one runs.
func (s *recoverySurvey) adoptEmptyNodes(lostNodeIDs []uint32) {
	isFenced := func(descriptor *nodev1.NodeDescriptor) bool { return s.Statuses[descriptor.Id].GetIsFenced() }
	isServing := func(descriptor *nodev1.NodeDescriptor) bool {
		return planner.IsServing(descriptor, s.Statuses[descriptor.Id])
	}
	if len(s.unfencedNodes) > 0 || !slices.ContainsFunc(s.Topology.Nodes, isFenced) || slices.ContainsFunc(s.Topology.Nodes, isServing) {
		return
	}
	topology := s.Topology.CloneVT()
	for _, descriptor := range topology.Nodes {
		status := s.Statuses[descriptor.Id]
		if status == nil || status.State != nodev1.NodeStatus_STATE_EMPTY || slices.Contains(lostNodeIDs, descriptor.Id) ||
			planner.CheckAdoption(topology, descriptor, status) != nil {
			continue
		}
		if descriptor.StoreId != status.Node.StoreId {
			planner.AddLostStores(topology, []uint64{descriptor.StoreId})
		}
		descriptor.StoreId, descriptor.Zone = status.Node.StoreId, status.Node.Zone
		descriptor.PeerAddress, descriptor.HttpAddress = status.Node.PeerAddress, status.Node.HttpAddress
		status.State, s.emptyNodes = nodev1.NodeStatus_STATE_ACTIVE, append(s.emptyNodes, descriptor)
	}
	if len(s.emptyNodes) > 0 {
		s.Topology = topology
		topology.Version = raiseVersion(topology.Version, time.Now(), s.getVersionSlot())
	}
}

// joinEmptyNodes returns nil only if there are none, because otherwise the plan needs a new survey.
func (s *recoverySurvey) joinEmptyNodes(ctx context.Context, client *cluster.Client) error {
	if len(s.emptyNodes) == 0 {
		return nil
	}
	if err := changeNodes(ctx, client, s.emptyNodes, func(ctx context.Context, node nodev1.NodeClient, descriptor *nodev1.NodeDescriptor) (*nodev1.Empty, error) {
		return node.Join(ctx, &nodev1.JoinRequest{Topology: s.Topology, NodeId: descriptor.Id})
	}); err != nil {
		return fmt.Errorf("add the empty nodes: %w", err)
	}
	return cluster.MarkProgress(fmt.Errorf("%d added nodes have not reported their stores yet", len(s.emptyNodes)))
}
