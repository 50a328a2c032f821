package nodev1

import "fmt"

// CheckPreviousCluster returns an error if previous, which a node without an identity has reported and
// which may be nil, belongs to another cluster, and no operator has accepted it for the node of descriptor.
func (x *Topology) CheckPreviousCluster(descriptor *NodeDescriptor, previous *PreviousStore) error {
	if previous == nil || previous.ClusterId == x.ClusterId || previous.EqualVT(descriptor.GetPreviousStore()) {
		return nil
	}
	return fmt.Errorf(`the last store at this address belonged to the cluster with ID %d; run "onelog node replace %d" to use the node in this cluster`,
		previous.ClusterId, descriptor.GetId())
}
