package nodev1

import "fmt"

// CheckPreviousCluster returns an error if previousID, which a node without an identity has
// reported, is that of another cluster, and no operator has accepted it for the node of descriptor.
func (x *Topology) CheckPreviousCluster(descriptor *NodeDescriptor, previousID uint64) error {
	if previousID == 0 || previousID == x.ClusterId || previousID == descriptor.GetPreviousClusterId() {
		return nil
	}
	return fmt.Errorf(`the last store at this address belonged to the cluster with ID %d; run "onelog node replace %d" to use the node in this cluster`,
		previousID, descriptor.GetId())
}
