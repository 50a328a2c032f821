package nodev1

import "slices"

// HasStore reports whether storeID is the node's current store or a former one.
func (x *NodeDescriptor) HasStore(storeID uint64) bool {
	return x.GetStoreId() == storeID || slices.Contains(x.GetFormerStoreIds(), storeID)
}
