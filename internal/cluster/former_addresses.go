package cluster

import (
	"context"
	"slices"

	"github.com/dorellpay/onelog/internal/clock"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A caller's endpoints may still list addresses that nodes have left. Their silence is no
// evidence of another cluster, unless one has answered there. See journal/stray-endpoints.md.

const maxFormerAddressCount = 64

// recordFormerAddresses adds to next the client addresses that only the nodes of previous have.
func recordFormerAddresses(previous, next *nodev1.Topology) {
	addresses := next.FormerAddresses
	for _, descriptor := range previous.Nodes {
		if !descriptor.IsAddressReused {
			addresses = append(addresses, descriptor.ClientAddress)
		}
	}
	addresses = slices.DeleteFunc(addresses, func(address string) bool {
		return slices.ContainsFunc(next.Nodes, func(descriptor *nodev1.NodeDescriptor) bool { return descriptor.ClientAddress == address })
	})
	next.FormerAddresses = addresses[max(len(addresses)-maxFormerAddressCount, 0):]
}

// pollFormerAddresses reports each former address at which another cluster answers, until ctx ends.
func (r *reconciler) pollFormerAddresses(ctx context.Context) {
	for clock.Sleep(ctx, idlePollInterval) == nil {
		topology := r.config.Node.LoadTopology()
		addresses := topology.GetFormerAddresses()
		_ = RunAll(len(addresses), func(index int) error {
			if status, _ := r.connections.GetStatus(ctx, addresses[index], true); status.GetClusterId() != 0 && status.ClusterId != topology.ClusterId {
				select {
				case r.reuseReports <- addresses[index]:
				case <-ctx.Done():
				}
			}
			return nil
		})
	}
}

// dropReusedAddresses returns proposed, which may be nil, without the former addresses that were reported since the last call.
func (r *reconciler) dropReusedAddresses(proposed *adminv1.Plan) *adminv1.Plan {
	defer clear(r.reusedAddresses)
	isReused := func(address string) bool { return r.reusedAddresses[address] }
	if !slices.ContainsFunc(r.stored.plan.Topology.FormerAddresses, isReused) {
		return proposed
	}
	if proposed == nil {
		proposed = r.stored.plan.CloneVT()
	}
	proposed.Topology.FormerAddresses = slices.DeleteFunc(proposed.Topology.FormerAddresses, isReused)
	proposed.Topology.Version = r.stored.plan.Topology.Version + 1
	return proposed
}
