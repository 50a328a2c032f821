package planner

import (
	"fmt"
	"time"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A shard moves to a node's new store within seconds, and the previous one is outdated from then on.
// So an empty or damaged directory replaces a store by itself only if nothing suggests that the store
// is intact on a volume that is not mounted, or that the directory is meant for another cluster.

// reclaimDelay is how long a cluster that has given up a node leaves an empty directory at its address
// to a cluster that still uses that address. It exceeds two of that controller's idle poll intervals.
const reclaimDelay = 7 * time.Second

// NeedsRebuild reports whether status, which may be nil, comes from an empty or damaged directory.
func NeedsRebuild(status *nodev1.NodeStatus) bool {
	return status != nil && (status.State == nodev1.NodeStatus_STATE_EMPTY || status.State == nodev1.NodeStatus_STATE_DAMAGED)
}

// CheckReplacement returns an error if status comes from an empty or damaged directory that only an operator may accept.
func CheckReplacement(descriptor *nodev1.NodeDescriptor, status *nodev1.NodeStatus) error {
	var cause string
	switch location := status.GetNode().GetLocation(); {
	case !NeedsRebuild(status):
		return nil
	case descriptor.IsAddressReused && status.ClusterId == 0:
		cause = "a node of another cluster has run at this address"
	case location == descriptor.Location:
		return nil
	case location == "" || descriptor.Location == "":
		cause = "a volume may not be mounted, and an earlier release has not reported the location of the data directory"
	default:
		cause = fmt.Sprintf("a volume may not be mounted: the data directory is %s, but the store was in %s", location, descriptor.Location)
	}
	return fmt.Errorf(`%s. Restart the node with its store, or run "onelog node replace %d" to rebuild it in this directory`, cause, descriptor.Id)
}

// hasMetOtherCluster reports whether the node's status comes from another cluster's store, or from a directory that has replaced one.
func (n *nodeState) hasMetOtherCluster(topology *nodev1.Topology) bool {
	return n.hasForeignStatus || topology.CheckPreviousCluster(n.descriptor, n.status.GetNode().GetPreviousStore()) != nil
}

// mayRebuild reports whether the node's directory is empty or damaged, and may replace its store now.
func (n *nodeState) mayRebuild(topology *nodev1.Topology, now time.Time) bool {
	isGivenUp := n.descriptor.State != nodev1.NodeDescriptor_STATE_ACTIVE && n.status.GetClusterId() == 0
	return NeedsRebuild(n.status) && CheckReplacement(n.descriptor, n.status) == nil && !n.hasMetOtherCluster(topology) &&
		(!isGivenUp || now.Sub(n.reachableSince) >= reclaimDelay)
}

// recordEvidence updates in next, a copy of the node's descriptor, what CheckReplacement and a returned store read.
func (n *nodeState) recordEvidence(topology *nodev1.Topology, next *nodev1.NodeDescriptor) {
	switch {
	case n.hasMetOtherCluster(topology):
		next.IsAddressReused = true
	// An old copy is active until a peer rejects it, but never ready.
	case n.isCurrent && n.isActive() && n.status.Ready:
		next.IsAddressReused, next.HasReturnedStore = false, false
		delete(next.FormerPositions, next.StoreId)
		if location := n.status.Node.Location; location != "" {
			next.Location = location
		}
	}
}
