package sim

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func (n *simNode) transferLeadership(shard uint32, successor *simNode) error {
	ctx, cancel := context.WithTimeout(n.simulation.ctx, 200*time.Millisecond)
	defer cancel()
	_, err := n.getService().TransferLeadership(ctx, &nodev1.TransferLeadershipRequest{ShardId: shard, NodeId: successor.id})
	return err
}

// removeReplica asks this node once to remove the replica on another node.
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

// requireRemoval removes the replica that a node has now, through whichever node leads the shard.
func (s *simulation) requireRemoval(shard uint32, removed *simNode) {
	s.t.Helper()
	replicaID := findReplica(removed.requireStatus(), shard).ReplicaId
	s.waitUntil(rejoinLimit, fmt.Sprintf("the removal of %s from shard %d", removed.host, shard), func() error {
		for _, machine := range s.getOtherNodes(removed) {
			status, _ := machine.getStatus()
			replica := findReplica(status, shard)
			if !replica.GetIsLeader() || replica.IsChangingMembership {
				continue
			}
			// An attempt whose answer was lost may have removed it.
			if planner.FindMember(replica.Membership, removed.id).GetReplicaId() != replicaID {
				return nil
			}
			return machine.removeReplica(shard, removed)
		}
		return errors.New("no other node is a leader that can change the membership")
	})
}

// runAsOperator passes the production admin client to action. Connecting and action share timeout.
func (s *simulation) runAsOperator(ctx context.Context, timeout time.Duration, action func(context.Context, *cluster.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	admin, err := cluster.Connect(ctx, s.adminDialer.Dial, s.getEndpoints())
	if err != nil {
		return err
	}
	defer admin.Close()
	return action(ctx, admin)
}

func (s *simulation) callAdmin(timeout time.Duration, call func(context.Context, adminv1.AdminClient) (*adminv1.Plan, error)) error {
	return s.runAsOperator(s.ctx, timeout, func(ctx context.Context, admin *cluster.Client) error {
		_, err := admin.CallAdmin(ctx, call)
		return err
	})
}

func (s *simulation) drainNode(timeout time.Duration, machine *simNode) error {
	s.mayHaveDrains.Store(true)
	return s.callAdmin(timeout, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.DrainNodes(ctx, &adminv1.NodeSelection{NodeIds: []uint32{machine.id}})
	})
}

func (s *simulation) addNodes(timeout time.Duration, addresses ...string) error {
	return s.callAdmin(timeout, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.AddNodes(ctx, &adminv1.AddNodesRequest{ClientAddresses: addresses})
	})
}

func (s *simulation) cancelDrains() error {
	if !s.mayHaveDrains.Load() {
		return nil
	}
	return s.addNodes(recoveryTimeout, s.getEndpoints()...)
}
