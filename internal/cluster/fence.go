package cluster

import (
	"context"
	"slices"

	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func (s *adminService) FenceStores(ctx context.Context, request *adminv1.FenceStoresRequest) (*adminv1.Plan, error) {
	inspectNothing := func(*Connections, *nodev1.Topology) error { return nil }
	return s.editPlan(ctx, len(request.StoreIds), inspectNothing, func(plan *adminv1.Plan) error {
		AddLostStores(plan.Topology, request.StoreIds)
		return nil
	})
}

// AddLostStores adds to the topology's set of lost stores.
func AddLostStores(topology *nodev1.Topology, storeIDs []uint64) {
	topology.LostStoreIds = slices.Compact(slices.Sorted(slices.Values(slices.Concat(topology.LostStoreIds, storeIDs))))
}
