package planner

import (
	"fmt"
	"slices"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// RecoveryGap exceeds the changes of a membership, or of the topology, that a lost majority can
// have committed without a survivor. A recovery raises their versions by at least that.
const RecoveryGap = nodev1.RecoveryGap

// IsSuperseded reports whether topologyVersion comes from a recovery that was to replace the
// metadata group whose plan has planVersion. That plan may have advanced since.
func IsSuperseded(planVersion, topologyVersion uint64) bool {
	return topologyVersion > planVersion+RecoveryGap/2
}

// hasMissedRecovery reports whether status, which may be nil, has a topology from before a recovery that topology includes.
// An earlier release raises the version only if it replaces the metadata group.
func hasMissedRecovery(topology *nodev1.Topology, status *nodev1.NodeStatus) bool {
	version := status.GetTopologyVersion()
	return IsSuperseded(version, topology.Version) || version < topology.Version && slices.Contains(topology.LostStoreIds, status.GetNode().GetStoreId())
}

// CheckPlanIsCurrent returns an error if a node has a topology that supersedes the plan. The caller must
// then start no action: that topology fences intact stores, and every store that would replace them.
func (p *Planner) CheckPlanIsCurrent() error {
	for _, descriptor := range p.plan.Topology.Nodes {
		if version := p.nodes[descriptor.Id].topologyVersion; IsSuperseded(p.plan.Topology.Version, version) {
			return fmt.Errorf("node %d has topology version %d from a recovery, but the plan has version %d; repeat the recover command",
				descriptor.Id, version, p.plan.Topology.Version)
		}
	}
	return nil
}
