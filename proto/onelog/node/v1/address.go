package nodev1

// SetAddresses gives a node of the topology the addresses of reported. Another node that has one of them gets the
// node's previous addresses, so that each stays unique while nodes exchange theirs.
func (x *Topology) SetAddresses(node, reported *NodeDescriptor) {
	for _, other := range x.Nodes {
		if other == node {
			continue
		}
		if other.ClientAddress == reported.ClientAddress {
			other.ClientAddress, other.HttpAddress = node.ClientAddress, node.HttpAddress
		}
		if other.PeerAddress == reported.PeerAddress {
			other.PeerAddress = node.PeerAddress
		}
	}
	node.ClientAddress, node.PeerAddress, node.HttpAddress = reported.ClientAddress, reported.PeerAddress, reported.HttpAddress
}

// FindNode returns the descriptor of a node, or nil. x may be nil.
func (x *Topology) FindNode(nodeID uint32) *NodeDescriptor {
	for _, descriptor := range x.GetNodes() {
		if descriptor.Id == nodeID {
			return descriptor
		}
	}
	return nil
}
