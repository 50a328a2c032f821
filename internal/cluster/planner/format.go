package planner

import (
	"github.com/dorellpay/onelog/internal/format"
)

// proposeFormatVersions returns the topology's next format version and reserved
// format version: see package format. Neither rises while a node is not active.
func (p *Planner) proposeFormatVersions() (version, reserved uint32) {
	topology := p.plan.Topology
	version, reserved = format.GetVersion(topology), format.GetReservedVersion(topology)
	supported, isStored := format.CurrentVersion, true
	for _, node := range p.nodes {
		if !node.isActive() {
			return version, reserved
		}
		supported = min(supported, format.GetSupportedVersion(node.status))
		isStored = isStored && node.status.TopologyVersion == topology.Version
	}
	if supported > reserved {
		return version, supported
	}
	if supported == reserved && isStored {
		return reserved, reserved
	}
	return version, reserved
}
