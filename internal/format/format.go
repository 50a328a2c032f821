// Package format defines the format version of a cluster, which decides what
// its nodes may write to their disks and send to each other.
//
// The version rises in two steps, because a node can receive a leader's entries
// before it receives the leader's topology. The controller first raises
// Topology.reserved_format_version, which makes each node mark its data directory
// so that older releases refuse it. Once every node has stored that topology, it
// raises Topology.format_version. Only trust-disks raises both at once, without the nodes that are down.
package format

import (
	"errors"
	"fmt"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// CurrentVersion is the highest format version that this release supports.
const CurrentVersion uint32 = 6

// PreviousVersion is the format version of the previous release, 992f56b7, which is the only other one that a node runs beside.
const PreviousVersion uint32 = 5

// FirstBootVersion is the first format version with Member.first_boot.
const FirstBootVersion uint32 = 6

// GetVersion returns the format version that the cluster's nodes may write. A
// node must read every version up to CurrentVersion, whatever its topology says.
// A topology below PreviousVersion needs no reservation, because the peer protocol then excludes every other release.
func GetVersion(topology *nodev1.Topology) uint32 {
	return max(PreviousVersion, topology.GetFormatVersion())
}

// GetReservedVersion returns the highest format version that a data directory
// with this topology may hold.
func GetReservedVersion(topology *nodev1.Topology) uint32 {
	return max(GetVersion(topology), topology.GetReservedFormatVersion())
}

// MergeTopologies returns the newer of two topologies of a cluster with the higher format versions and trust number, or own itself if other adds nothing.
// After trust-disks, a topology with a higher Topology.version can precede the rise of the format.
func MergeTopologies(own, other *nodev1.Topology) *nodev1.Topology {
	newer, older := own, other
	if other.Version > own.Version {
		newer, older = other, own
	}
	if newer.FormatVersion >= older.FormatVersion && GetReservedVersion(newer) >= GetReservedVersion(older) && newer.TrustNumber >= older.TrustNumber {
		return newer
	}
	merged := newer.CloneVT()
	merged.FormatVersion = max(newer.FormatVersion, older.FormatVersion)
	merged.ReservedFormatVersion = max(newer.ReservedFormatVersion, older.ReservedFormatVersion)
	merged.TrustNumber = max(newer.TrustNumber, older.TrustNumber)
	return merged
}

// GetSupportedVersion returns the highest format version that a node supports.
func GetSupportedVersion(status *nodev1.NodeStatus) uint32 {
	return max(1, status.GetMaxFormatVersion())
}

// ErrOlderRelease names the step that upgrades a cluster of any release.
var ErrOlderRelease = errors.New("a cluster upgrades one node at a time only from release 992f56b7 at format version 5; " +
	"stop all nodes, and then start all of them with this release")

// CheckRelease returns an error unless this release may run beside the node that has reported status.
// clusterVersion is Topology.format_version.
func CheckRelease(status *nodev1.NodeStatus, clusterVersion uint32) error {
	switch {
	case status.GetMaxFormatVersion() >= CurrentVersion:
		return nil
	case status.GetMaxFormatVersion() < PreviousVersion:
		return fmt.Errorf("the node runs a release before 992f56b7, which supports format version %d: %w", GetSupportedVersion(status), ErrOlderRelease)
	case clusterVersion < PreviousVersion:
		return fmt.Errorf("the node runs release 992f56b7 at format version %d: %w", max(1, clusterVersion), ErrOlderRelease)
	}
	return nil
}
