package cluster

import (
	"context"
	"fmt"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/retry"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// hasUnrecordedLocation reports whether a node's store has moved, so that a start at its previous location would still be adopted.
func (s *Survey) hasUnrecordedLocation(descriptor *nodev1.NodeDescriptor) bool {
	reported := s.Statuses[descriptor.Id]
	return planner.IsServing(descriptor, reported) && reported.Node.Location != descriptor.Location
}

func (s *Survey) checkReplacement(descriptor *nodev1.NodeDescriptor) error {
	return planner.CheckAdoption(s.Topology, descriptor, s.Statuses[descriptor.GetId()])
}

// checkRebuild returns an error unless a node runs with the store that descriptor names.
func checkRebuild(descriptor *nodev1.NodeDescriptor, reported *nodev1.NodeStatus) error {
	if reported.GetState() == nodev1.NodeStatus_STATE_ACTIVE && planner.IsServing(descriptor, reported) {
		return nil
	}
	state := formatState(reported.GetState().String())
	if problem := reported.GetProblem(); problem != "" {
		state += " (" + problem + ")"
	}
	return fmt.Errorf("the replacement is accepted, but node %d is still %s. The rebuild continues once every shard has a leader, and the node "+
		"has started with log/ and tables/ volumes that are its own or empty; the controller logs the node's refusals", descriptor.GetId(), state)
}

// AcceptReplacement lets the controller rebuild a node in the empty or damaged
// directory that it runs with: see planner.CheckAdoption. It has no effect on an intact store.
// It returns once the node runs with a store of the cluster, which may still lack its replicas.
func (c *Client) AcceptReplacement(ctx context.Context, nodeID uint32) error {
	descriptor := planner.FindNode(c.TakeSurvey(ctx).Topology, nodeID)
	if descriptor == nil {
		return fmt.Errorf("node %d is not in the cluster", nodeID)
	}
	address := descriptor.ClientAddress
	if _, err := c.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.SetNodeAddress(ctx, &adminv1.SetNodeAddressRequest{NodeId: nodeID, ClientAddress: address, AcceptsLocation: true})
	}); err != nil {
		return err
	}
	return Retry(ctx, func() error {
		survey := c.TakeSurvey(ctx)
		if err := survey.Failures[nodeID]; err != nil {
			return fmt.Errorf("node %d: %w", nodeID, err)
		}
		accepted := planner.FindNode(survey.Topology, nodeID)
		if err := planner.CheckErasure(survey.Topology, accepted, survey.Statuses[nodeID]); err != nil {
			return retry.MarkPermanent(fmt.Errorf("node %d: %w", nodeID, err))
		}
		if err := survey.checkReplacement(accepted); err != nil {
			return fmt.Errorf("node %d: %w", nodeID, err)
		}
		return checkRebuild(accepted, survey.Statuses[nodeID])
	})
}
