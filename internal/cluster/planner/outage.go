package planner

import (
	"cmp"
	"slices"

	"github.com/dorellpay/onelog/internal/cluster/placement"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// trackOutage records the copysets when the first node becomes dead, and starts to restore them when
// one returns. Another dead node suspends that, so that its repair copies as few replicas as possible.
// plan is the successor of the current one, with the nodes in the same order.
func (p *Planner) trackOutage(plan *adminv1.Plan) {
	for index, next := range plan.Topology.Nodes {
		switch previous := p.plan.Topology.Nodes[index]; {
		case isDead(previous) && !isDead(next):
			plan.IsRestoringCopysets = len(plan.OriginalCopysets) > 0
		case !isDead(previous) && isDead(next):
			if plan.IsRestoringCopysets = false; len(plan.OriginalCopysets) == 0 {
				desired := slices.Clone(plan.Topology.Shards)
				for id := range desired {
					desired[id] = cmp.Or(plan.Targets[uint32(id)], desired[id])
				}
				plan.OriginalCopysets = placement.RecordCopysets(desired)
			}
			return
		}
	}
}

// endOutage discards what trackOutage has recorded, once no move and no dead node needs it.
func endOutage(plan *adminv1.Plan) {
	if len(plan.Targets) > 0 {
		return
	}
	if plan.IsRestoringCopysets = false; !slices.ContainsFunc(plan.Topology.Nodes, isDead) {
		plan.OriginalCopysets = nil
	}
}

func isDead(descriptor *nodev1.NodeDescriptor) bool {
	return descriptor.State == nodev1.NodeDescriptor_STATE_DEAD
}
