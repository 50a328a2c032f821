package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A controller that adopts an empty node keeps the replaced store as a former one, also if a recovery has fenced it.
func TestListErasableStores_OmitsFencedFormerStores(t *testing.T) {
	descriptor := &nodev1.NodeDescriptor{StoreId: 3, FormerStoreIds: []uint64{1, 2}}
	require.Equal(t, []uint64{3, 1}, ListErasableStores(&nodev1.Topology{LostStoreIds: []uint64{2}}, descriptor))
}
