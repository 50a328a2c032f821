package sim

import (
	"context"
	"time"

	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func (n *simNode) transferLeadership(shard uint32, successor *simNode) error {
	ctx, cancel := context.WithTimeout(n.simulation.ctx, 200*time.Millisecond)
	defer cancel()
	_, err := n.getService().TransferLeadership(ctx, &nodev1.TransferLeadershipRequest{ShardId: shard, NodeId: successor.id})
	return err
}

// removeReplica asks this node to remove the replica on another node.
func (n *simNode) removeReplica(shard uint32, removed *simNode) error {
	status, err := n.getStatus()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(n.simulation.ctx, 2*time.Second)
	defer cancel()
	_, err = n.getService().ChangeMembership(ctx, &nodev1.ChangeMembershipRequest{
		ShardId: shard, ExpectedVersion: findReplica(status, shard).GetMembership().GetVersion(),
		Action: nodev1.ChangeMembershipRequest_ACTION_REMOVE, NodeId: removed.id,
	})
	n.simulation.logEvent("ask %s to remove %s from shard %d: error %v", n.host, removed.host, shard, err)
	return err
}

// callAdmin sends an Admin request to each node until the metadata leader accepts it.
func (s *simulation) callAdmin(call func(context.Context, adminv1.AdminClient) (*adminv1.Plan, error)) (err error) {
	for _, machine := range s.nodes {
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		_, err = call(ctx, adminv1.NewAdminClient(machine.connection))
		if cancel(); err == nil {
			break
		}
	}
	return err
}

func (s *simulation) drainNode(machine *simNode) error {
	s.mayHaveDrains.Store(true)
	return s.callAdmin(func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.DrainNodes(ctx, &adminv1.NodeSelection{NodeIds: []uint32{machine.id}})
	})
}

func (s *simulation) addNodes(addresses ...string) error {
	return s.callAdmin(func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.AddNodes(ctx, &adminv1.AddNodesRequest{ClientAddresses: addresses})
	})
}

func (s *simulation) cancelDrains() error {
	if !s.mayHaveDrains.Load() {
		return nil
	}
	return s.addNodes(s.getEndpoints()...)
}
