package cluster

import (
	"context"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/retry"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A plan without moves does not prove that a change of the fleet has had its effect.

// CheckDrained fails if one of nodeIDs has replicas or is no longer draining. It follows WaitForMoves.
func (c *Client) CheckDrained(ctx context.Context, nodeIDs []uint32) error {
	plan, err := c.getPlan(ctx)
	if err != nil {
		return err
	}
	survey := pollTopology(ctx, plan.Topology, c.GetStatus)
	for _, descriptor := range plan.Topology.Nodes {
		if !slices.Contains(nodeIDs, descriptor.Id) {
			continue
		}
		if descriptor.State != nodev1.NodeDescriptor_STATE_DRAINING {
			return fmt.Errorf("another command has canceled the drain of node %d", descriptor.Id)
		}
		if count := countShardsOnNode(plan, survey, descriptor.Id); count > 0 {
			return fmt.Errorf("node %d still has replicas of %d shards; its drain needs %d other active nodes, so start or add nodes and repeat the command",
				descriptor.Id, count, plan.Topology.ReplicaCount)
		}
	}
	return nil
}

// WaitForAdoption waits until none of the nodes at addresses is dead or has an unadopted store, so that the plan has their moves.
// It fails for a directory that only AcceptReplacement accepts.
func (c *Client) WaitForAdoption(ctx context.Context, addresses []string) error {
	// The topology has the addresses that the nodes advertise. One that does not answer is assumed to advertise the given one.
	addresses = slices.Clone(addresses)
	_ = RunAll(len(addresses), func(index int) error {
		if nodeStatus, err := c.GetStatus(ctx, addresses[index], true); err == nil {
			addresses[index] = nodeStatus.Node.GetClientAddress()
		}
		return nil
	})
	return Retry(ctx, func() error {
		plan, err := c.getPlan(ctx)
		if err != nil {
			return retry.MarkPermanent(err)
		}
		survey := pollTopology(ctx, plan.Topology, c.GetStatus)
		for _, descriptor := range plan.Topology.Nodes {
			if !slices.Contains(addresses, descriptor.ClientAddress) {
				continue
			}
			if err := survey.checkReplacement(descriptor); err != nil {
				return retry.MarkPermanent(fmt.Errorf("add node %d at %s: %w", descriptor.Id, descriptor.ClientAddress, err))
			}
			if descriptor.State == nodev1.NodeDescriptor_STATE_DEAD {
				return fmt.Errorf("node %d at %s is still dead for the controller", descriptor.Id, descriptor.ClientAddress)
			}
			// The controller may yet mark such a node dead, which cancels its moves.
			if nodeStatus := survey.Statuses[descriptor.Id]; nodeStatus != nil && nodeStatus.Node.GetStoreId() != descriptor.StoreId {
				return fmt.Errorf("the controller has not adopted the store of node %d at %s", descriptor.Id, descriptor.ClientAddress)
			}
		}
		return nil
	})
}

func (c *Client) getPlan(ctx context.Context) (*adminv1.Plan, error) {
	return c.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.GetPlan(ctx, &adminv1.GetPlanRequest{})
	})
}
