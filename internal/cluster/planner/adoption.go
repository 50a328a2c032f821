package planner

import (
	"cmp"
	"fmt"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A shard moves to a node's new store within seconds, and the previous one is outdated from then on.
// So an empty or damaged directory replaces a store by itself only if it is at the store's location, and belongs to
// this cluster or names it. An address proves nothing, because several clusters can list it.

// NeedsRebuild reports whether status, which may be nil, comes from an empty or damaged directory.
func NeedsRebuild(status *nodev1.NodeStatus) bool {
	return status != nil && (status.State == nodev1.NodeStatus_STATE_EMPTY || status.State == nodev1.NodeStatus_STATE_DAMAGED)
}

// CheckReplacement returns an error if status comes from an empty or damaged directory at a location that only an operator may accept.
func CheckReplacement(descriptor *nodev1.NodeDescriptor, status *nodev1.NodeStatus) error {
	var cause string
	switch location := status.GetNode().GetLocation(); {
	case !NeedsRebuild(status):
		return nil
	case location == descriptor.Location:
		return nil
	case location == "" || descriptor.Location == "":
		cause = "a volume may not be mounted, and an earlier release has not reported the location of the data directory"
	default:
		cause = fmt.Sprintf("a volume may not be mounted: the data directory is %s, but the store was in %s", location, descriptor.Location)
	}
	return fmt.Errorf(`%s. Restart the node with its store, or run "onelog node replace %d" to rebuild it in this directory`, cause, descriptor.Id)
}

// CheckAdoption extends CheckReplacement by a node without an identity that neither names the cluster nor was accepted by an operator.
func CheckAdoption(topology *nodev1.Topology, descriptor *nodev1.NodeDescriptor, status *nodev1.NodeStatus) error {
	if err := CheckReplacement(descriptor, status); err != nil || !NeedsRebuild(status) || status.ClusterId != 0 {
		return err
	}
	token := getAdoptionToken(status)
	if token.ClusterId == topology.ClusterId || token.EqualVT(descriptor.AdoptionToken) || status.Node.StoreId == descriptor.StoreId {
		return nil
	}
	return fmt.Errorf(`the node has no identity, and its configuration does not name this cluster. Restart it with --cluster-id %d, or run "onelog node replace %d"`,
		topology.ClusterId, descriptor.Id)
}

// AcceptProcess records an operator's consent to the adoption of the process that has reported status.
func AcceptProcess(descriptor *nodev1.NodeDescriptor, status *nodev1.NodeStatus) {
	if status.ClusterId == 0 {
		descriptor.AdoptionToken = getAdoptionToken(status)
	}
}

// getAdoptionToken substitutes the store ID for a node of 9b471f3, which has no token after a reboot.
func getAdoptionToken(status *nodev1.NodeStatus) *nodev1.AdoptionToken {
	return cmp.Or(status.Node.AdoptionToken, &nodev1.AdoptionToken{ProcessId: status.Node.StoreId})
}

// recordEvidence updates in next, a copy of the node's descriptor, what CheckReplacement and a returned store read.
func (n *nodeState) recordEvidence(next *nodev1.NodeDescriptor) {
	// An old copy is active until a peer rejects it, but never ready.
	if n.isCurrent && n.isActive() && n.status.Ready {
		next.HasReturnedStore = false
		delete(next.FormerPositions, next.StoreId)
		next.Location = cmp.Or(n.status.Node.Location, next.Location)
	}
}
