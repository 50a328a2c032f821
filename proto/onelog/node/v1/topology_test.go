package nodev1

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFencesStore_CoversLostStoresAndNodesOfTheLostMetadataGroup(t *testing.T) {
	topology := &Topology{NextNodeId: 3, Nodes: []*NodeDescriptor{{Id: 1, StoreId: 10}}, LostStoreIds: []uint64{11}}
	require.False(t, topology.FencesStore(1, 10))
	require.True(t, topology.FencesStore(1, 11))
	require.False(t, topology.FencesStore(2, 20), "a node that was removed")
	require.True(t, topology.FencesStore(3, 30), "a node that only the lost metadata group has added")
	require.False(t, (*Topology)(nil).FencesStore(3, 30))
}
