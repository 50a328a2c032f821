package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The operator may change the fleet and the replica count between the record and its use.
func TestRestoreCopysets_GivesAValidPlacementForAnOutdatedRecord(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneSizes := rapid.SliceOfN(rapid.IntRange(3, 5), 3, 5).Draw(t, "zone sizes")
		replicaCounts := rapid.SampledFrom([]int{1, 3, 5})
		topology := createTopology(t, Options{ShardCount: 40, ReplicaCount: replicaCounts.Draw(t, "replica count")}, zoneSizes...)
		recorded := RecordCopysets(topology.Shards)
		setStates := func(state nodev1.NodeDescriptor_State) {
			for _, index := range rapid.SliceOfN(rapid.IntRange(0, len(topology.Nodes)-1), 0, 2).Draw(t, "node indexes") {
				topology.Nodes[index].State = state
			}
		}
		setStates(nodev1.NodeDescriptor_STATE_DEAD)
		setStates(nodev1.NodeDescriptor_STATE_DRAINING)
		addNodes(topology, rapid.SliceOfN(rapid.IntRange(0, 2), 0, 6).Draw(t, "added zone sizes")...)
		topology.ReplicaCount = uint32(replicaCounts.Draw(t, "new replica count"))
		applyRebalance(topology)
		topology.Nodes = slices.DeleteFunc(topology.Nodes, func(node *nodev1.NodeDescriptor) bool { return node.State == nodev1.NodeDescriptor_STATE_DRAINING })
		setStates(nodev1.NodeDescriptor_STATE_ACTIVE)
		topology.Shards = RestoreCopysets(topology, recorded)
		requireValid(t, topology, 2)
	})
}

func TestRestoreCopysets_EqualsRebalanceWithTooFewActiveNodes(t *testing.T) {
	for activeCount := range 3 {
		topology := createTopology(t, Options{ShardCount: 4, ReplicaCount: 3}, 6)
		recorded := RecordCopysets(topology.Shards)
		// All nodes of one recorded copyset are drained and removed.
		isRemoved := func(node *nodev1.NodeDescriptor) bool { return slices.Contains(recorded[0].NodeIds, node.Id) }
		topology.Nodes = slices.DeleteFunc(topology.Nodes, isRemoved)
		applyRebalance(topology)
		for _, node := range topology.Nodes[activeCount:] {
			node.State = nodev1.NodeDescriptor_STATE_DEAD
		}
		require.Equal(t, Rebalance(topology), RestoreCopysets(topology, recorded), "%d active nodes", activeCount)
	}
}
