package nodev1

// Relocate gives the topology clusterID, and those of its nodes that are in nodes their addresses. A repeat changes nothing.
func (x *Topology) Relocate(clusterID uint64, nodes []*NodeDescriptor) {
	x.ClusterId = clusterID
	for _, reported := range nodes {
		for _, node := range x.Nodes {
			if node.Id == reported.Id {
				x.SetAddresses(node, reported)
			}
		}
	}
}
