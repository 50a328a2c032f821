package cluster

import (
	"context"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// TakeSurveyWithMovedStores is TakeCompleteSurvey, except that a store which does not answer at its registered address
// has that of an endpoint at which it does. Such a process may be a copy, so the caller may only read from it.
func (c *Client) TakeSurveyWithMovedStores(ctx context.Context) *Survey {
	survey := c.TakeCompleteSurvey(ctx)
	statuses := make([]*nodev1.NodeStatus, len(c.endpoints))
	_ = RunAll(len(c.endpoints), func(index int) (err error) {
		statuses[index], err = c.GetStatus(ctx, c.endpoints[index], true)
		return err
	})
	topology, hasMovedStore := survey.Topology.CloneVT(), false
	for index, status := range statuses {
		descriptor := planner.FindNode(topology, status.GetNode().GetId())
		if descriptor != nil && status.ClusterId == topology.ClusterId && status.Node.StoreId == descriptor.StoreId &&
			survey.Statuses[descriptor.Id].GetNode().GetStoreId() != descriptor.StoreId {
			descriptor.ClientAddress, hasMovedStore = c.endpoints[index], true
		}
	}
	if !hasMovedStore {
		return survey
	}
	return pollTopology(ctx, topology, c.waitForStatus)
}
