// Package format defines the format version of a cluster, which decides what
// its nodes may write to their disks and send to each other.
//
// The version rises in two steps, because a node can receive a leader's entries
// before it receives the leader's topology. The controller first raises
// Topology.reserved_format_version, which makes each node mark its data directory
// so that older releases refuse it. Once every node has stored that topology, it
// raises Topology.format_version.
package format

import (
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// CurrentVersion is the highest format version that this release supports.
const CurrentVersion uint32 = 5

// GetVersion returns the format version that the cluster's nodes may write. A
// node must read every version up to CurrentVersion, whatever its topology says.
func GetVersion(topology *nodev1.Topology) uint32 { return max(1, topology.GetFormatVersion()) }

// GetReservedVersion returns the highest format version that a data directory
// with this topology may hold.
func GetReservedVersion(topology *nodev1.Topology) uint32 {
	return max(GetVersion(topology), topology.GetReservedFormatVersion())
}

// GetSupportedVersion returns the highest format version that a node supports.
func GetSupportedVersion(status *nodev1.NodeStatus) uint32 {
	return max(1, status.GetMaxFormatVersion())
}
