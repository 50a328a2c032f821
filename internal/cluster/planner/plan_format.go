package planner

import (
	"slices"

	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The values of Plan.FormatVersion. The controller of every release does nothing with a plan that it does not support.
const (
	BasePlanFormatVersion = 1
	// LostStorePlanFormatVersion has the same encoding. It stops the controllers
	// of earlier releases, which can erase a lost store with the last copy of a write.
	LostStorePlanFormatVersion = 2
)

func hasLostStore(topology *nodev1.Topology) bool {
	return slices.ContainsFunc(topology.Nodes, func(descriptor *nodev1.NodeDescriptor) bool {
		return slices.Contains(topology.LostStoreIds, descriptor.StoreId)
	})
}

// RaisePlanFormat precedes each write of a plan, so that a fence and its format version commit together.
func RaisePlanFormat(plan *adminv1.Plan) {
	if hasLostStore(plan.Topology) {
		plan.FormatVersion = LostStorePlanFormatVersion
	}
}

// proposePlanFormat lowers the version only once every node that had a lost store serves, because
// LostStoreIds lacks a fenced store that the lost metadata group has adopted.
func (p *Planner) proposePlanFormat() uint32 {
	if hasLostStore(p.plan.Topology) {
		return LostStorePlanFormatVersion
	}
	isLost := func(storeID uint64) bool { return slices.Contains(p.plan.Topology.LostStoreIds, storeID) }
	for _, node := range p.nodes {
		if node.status.IsStoppedByFence() || node.status.GetIsFenced() || !node.isServing() && slices.ContainsFunc(node.descriptor.FormerStoreIds, isLost) {
			return p.plan.FormatVersion
		}
	}
	return min(p.plan.FormatVersion, BasePlanFormatVersion)
}
