package planner

import (
	"github.com/dorellpay/onelog/internal/format"
)

// proposeFormatVersions returns the topology's next format version and reserved
// format version: see package format. Neither rises while a node is not active.
func (p *Planner) proposeFormatVersions() (version, reserved uint32) {
	topology := p.plan.Topology
	supported, isStored := format.CurrentVersion, true
	for _, node := range p.nodes {
		if !node.isActive() {
			return topology.FormatVersion, topology.ReservedFormatVersion
		}
		supported = min(supported, format.GetSupportedVersion(node.status))
		isStored = isStored && node.status.TopologyVersion == topology.Version
	}
	switch reserved := format.GetReservedVersion(topology); {
	case supported > reserved:
		return topology.FormatVersion, supported
	case supported == reserved && reserved > topology.FormatVersion && isStored:
		return reserved, reserved
	}
	return topology.FormatVersion, topology.ReservedFormatVersion
}
