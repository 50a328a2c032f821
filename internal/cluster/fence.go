package cluster

import (
	"context"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// FenceStores surveys the nodes itself, because a lost store may have returned since the caller's survey.
func (s *adminService) FenceStores(ctx context.Context, request *adminv1.FenceStoresRequest) (*adminv1.Plan, error) {
	var survey *Survey
	return s.editPlan(ctx, len(request.StoreIds), surveyInto(ctx, &survey), func(plan *adminv1.Plan) error {
		for _, descriptor := range survey.Topology.Nodes {
			if slices.Contains(request.StoreIds, descriptor.StoreId) && planner.IsServing(descriptor, survey.Statuses[descriptor.Id]) {
				return fmt.Errorf("node %d is named as lost, but is running", descriptor.Id)
			}
		}
		AddLostStores(plan.Topology, request.StoreIds)
		return nil
	})
}

// AddLostStores adds to the topology's set of lost stores.
func AddLostStores(topology *nodev1.Topology, storeIDs []uint64) {
	topology.LostStoreIds = slices.Compact(slices.Sorted(slices.Values(slices.Concat(topology.LostStoreIds, storeIDs))))
}
