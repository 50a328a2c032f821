package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestPlanFromSurvey_CountsOnlyVotersInTheStoreOfTheirMembership(t *testing.T) {
	const storeID = 7
	descriptor := &nodev1.NodeDescriptor{Id: 1, StoreId: storeID}
	topology := &nodev1.Topology{Nodes: []*nodev1.NodeDescriptor{descriptor}}
	status := &nodev1.NodeStatus{State: nodev1.NodeStatus_STATE_ACTIVE, Node: descriptor}
	for shardID, memberStoreID := range []uint64{storeID, storeID, storeID + 2} {
		membership := &nodev1.Membership{Version: 1, Members: []*nodev1.Member{{ReplicaId: 1, NodeId: 1, StoreId: memberStoreID}}}
		topology.Shards = append(topology.Shards, &nodev1.Placement{NodeIds: []uint32{1}})
		status.Replicas = append(status.Replicas, &nodev1.ReplicaStatus{ShardId: uint32(shardID), ReplicaId: 1, Membership: membership})
	}
	statuses := map[uint32]*nodev1.NodeStatus{1: status}
	survey := &cluster.Survey{Topology: topology, Statuses: statuses, Shards: planner.MergeReports(topology, statuses)}
	recovery, err := planFromSurvey(t.Context(), newRecoverySurvey(survey), RecoveryOptions{}, false, nil)
	require.NoError(t, err)
	require.Len(t, recovery.Shards, 1)
	require.EqualValues(t, 2, recovery.Shards[0].ShardID)
	require.Equal(t, SourceReplica, recovery.Shards[0].Source)
}

func TestPlanFromSurvey_RefusesLostNodesOfFormatVersion1UnlessConfirmed(t *testing.T) {
	survivor := &nodev1.NodeDescriptor{Id: 1, StoreId: 7}
	topology := &nodev1.Topology{Nodes: []*nodev1.NodeDescriptor{survivor, {Id: 2, StoreId: 9}}, Shards: []*nodev1.Placement{{NodeIds: []uint32{1, 2}}}}
	statuses := map[uint32]*nodev1.NodeStatus{1: {State: nodev1.NodeStatus_STATE_ACTIVE, Node: survivor}}
	planRecovery := func(formatVersion uint32, isConfirmed bool) error {
		topology.FormatVersion = formatVersion
		survey := newRecoverySurvey(&cluster.Survey{Topology: topology, Statuses: statuses, Shards: planner.MergeReports(topology, statuses)})
		_, err := planFromSurvey(t.Context(), survey, RecoveryOptions{LostNodeIDs: []uint32{2}, AcceptsUnfencedNodes: isConfirmed}, false, nil)
		return err
	}
	require.ErrorContains(t, planRecovery(1, false), "--accept-unfenced-nodes")
	require.NoError(t, planRecovery(1, true))
	require.NoError(t, planRecovery(2, false))
}

// The third recovery sees no membership, but a controller may still have that of the second.
func TestPlanFromSurvey_ChoosesHigherReplicaIDsThanAllEarlierRecoveries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		survivor := &nodev1.NodeDescriptor{Id: 1, StoreId: 7}
		topology := &nodev1.Topology{Nodes: []*nodev1.NodeDescriptor{survivor}, Shards: []*nodev1.Placement{{NodeIds: []uint32{1}}}}
		statuses := map[uint32]*nodev1.NodeStatus{1: {State: nodev1.NodeStatus_STATE_ACTIVE, Node: survivor}}
		planMembership := func(reported *nodev1.Membership) *nodev1.Membership {
			time.Sleep(time.Second)
			survey := newRecoverySurvey(&cluster.Survey{Topology: topology, Statuses: statuses, Shards: []planner.ShardReport{{Membership: reported}}})
			recovery, err := planFromSurvey(t.Context(), survey, RecoveryOptions{}, false, nil)
			require.NoError(t, err)
			return recovery.Shards[0].membership
		}
		second := planMembership(planMembership(nil))
		require.Greater(t, planMembership(nil).Members[0].ReplicaId, second.NextReplicaId)
	})
}

func TestListDiscardedStores_OmitsUnseenStoresAndThoseOfAnEarlierRecovery(t *testing.T) {
	topology := &nodev1.Topology{
		Nodes:        []*nodev1.NodeDescriptor{{Id: 1, StoreId: 1}, {Id: 2, StoreId: 2}, {Id: 3, StoreId: 3, Location: "volume"}, {Id: 4, StoreId: 4}},
		LostStoreIds: []uint64{2},
	}
	damaged := &nodev1.NodeStatus{State: nodev1.NodeStatus_STATE_DAMAGED}
	survey := &cluster.Survey{Topology: topology, Statuses: map[uint32]*nodev1.NodeStatus{1: damaged, 2: damaged, 3: damaged}}
	require.Equal(t, []uint64{1}, (&Recovery{survey: &recoverySurvey{Survey: survey}}).listDiscardedStores())
}

func TestPlanFromSurvey_RefusesToFenceTheLastIntactVoterOfAServingShard(t *testing.T) {
	topology := &nodev1.Topology{FormatVersion: fenceFormatVersion, Shards: []*nodev1.Placement{{NodeIds: []uint32{1}}, {NodeIds: []uint32{1, 2, 3}}}}
	statuses := make(map[uint32]*nodev1.NodeStatus)
	for _, nodeID := range topology.Shards[1].NodeIds {
		descriptor, replica := &nodev1.NodeDescriptor{Id: nodeID, StoreId: uint64(nodeID)}, newHistoryReplica(nodeID, 0, 2, 10, 1, 2, 3)
		topology.Nodes, replica.Damage = append(topology.Nodes, descriptor), "table"
		statuses[nodeID] = &nodev1.NodeStatus{State: nodev1.NodeStatus_STATE_ACTIVE, Node: descriptor, Replicas: []*nodev1.ReplicaStatus{replica}}
	}
	delete(statuses, 3)
	planRecovery := func(discardsDamaged bool) error {
		survey := newRecoverySurvey(&cluster.Survey{Topology: topology, Statuses: statuses, Shards: planner.MergeReports(topology, statuses)})
		_, err := planFromSurvey(t.Context(), survey, RecoveryOptions{LostNodeIDs: []uint32{3}, DiscardsDamaged: discardsDamaged}, false, nil)
		return err
	}
	require.ErrorContains(t, planRecovery(false), "node 3 cannot repair")
	require.NoError(t, planRecovery(true))
	statuses[2].Replicas[0].Damage = ""
	require.NoError(t, planRecovery(false))
	statuses[1].Replicas[0].FlushedIndex = statuses[2].Replicas[0].AppliedIndex
	require.NoError(t, planRecovery(false))
	statuses[1].Replicas[0].FlushedIndex++
	require.ErrorContains(t, planRecovery(false), "node 3 cannot repair", "the intact voter may need a snapshot")
}
