package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/format"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// planEditedCluster plans for five running nodes, each with a voter of shards 0 and 1, after edit has changed their statuses.
func planEditedCluster(t *testing.T, edit func(topology *nodev1.Topology, statuses map[uint32]*nodev1.NodeStatus)) *Recovery {
	nodeIDs, statuses := []uint32{1, 2, 3, 4, 5}, make(map[uint32]*nodev1.NodeStatus)
	topology := &nodev1.Topology{ReplicaCount: 5, Shards: []*nodev1.Placement{{NodeIds: nodeIDs}, {NodeIds: nodeIDs}}}
	membership := &nodev1.Membership{Version: 1, NextReplicaId: 6}
	for _, nodeID := range nodeIDs {
		topology.Nodes = append(topology.Nodes, &nodev1.NodeDescriptor{Id: nodeID, StoreId: uint64(nodeID)})
		membership.Members = append(membership.Members, &nodev1.Member{ReplicaId: uint64(nodeID), NodeId: nodeID, StoreId: uint64(nodeID)})
	}
	for _, descriptor := range topology.Nodes {
		statuses[descriptor.Id] = &nodev1.NodeStatus{State: nodev1.NodeStatus_STATE_ACTIVE, Node: descriptor.CloneVT()}
		for shardID := range uint32(2) {
			replica := &nodev1.ReplicaStatus{ShardId: shardID, ReplicaId: uint64(descriptor.Id), Membership: membership.CloneVT()}
			statuses[descriptor.Id].Replicas = append(statuses[descriptor.Id].Replicas, replica)
		}
	}
	edit(topology, statuses)
	survey := &cluster.Survey{Topology: topology, Statuses: statuses, Shards: planner.MergeReports(topology, statuses)}
	recovery := planFromSurvey(t.Context(), survey, Options{}, &sourceSelector{}, false)
	require.Empty(t, recovery.SkippedShards)
	require.Len(t, recovery.Shards, 1)
	require.EqualValues(t, 1, recovery.Shards[0].ShardID)
	return recovery
}

func TestPlanFromSurvey_CountsOnlyVotersInTheStoreOfTheirMembership(t *testing.T) {
	recovery := planEditedCluster(t, func(_ *nodev1.Topology, statuses map[uint32]*nodev1.NodeStatus) {
		for _, status := range statuses {
			for _, member := range status.Replicas[1].Membership.Members[2:] {
				member.StoreId += 10
			}
		}
	})
	require.Equal(t, SourceReplica, recovery.Shards[0].Source)
	require.ElementsMatch(t, []uint64{13, 14, 15}, recovery.listLostStores())
}

// With nodes 3 to 5 as the voters, a repair could let nodes 1, 2 and 3 elect a leader beside nodes 4 and 5.
func TestPlanFromSurvey_OmitsFullNodesUnlessARepairCouldReviveTheFormerMajority(t *testing.T) {
	for isUnloaded, expected := range map[bool][]uint32{true: {1, 2, 3, 4, 5}, false: {3, 4, 5}} {
		recovery := planEditedCluster(t, func(_ *nodev1.Topology, statuses map[uint32]*nodev1.NodeStatus) {
			statuses[1].ReserveBytes, statuses[2].ReserveBytes = 1, 1
			for nodeID := range uint32(3) {
				if status := statuses[nodeID+1]; isUnloaded {
					status.Replicas[1].Membership, status.Replicas[1].Damage = nil, "state"
				} else {
					status.Replicas = status.Replicas[:1]
				}
			}
		})
		require.Equal(t, expected, recovery.Shards[0].NodeIDs)
	}
}

// No running replica knows of the earlier recovery, whose command had a later clock.
func TestChooseHistoryNumber_ExceedsThatOfAnEarlierRecovery(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	earlier := raiseVersion(1, now.Add(time.Hour))
	recovery := planEditedCluster(t, func(topology *nodev1.Topology, statuses map[uint32]*nodev1.NodeStatus) {
		topology.Version = earlier
		for nodeID := range uint32(3) {
			statuses[nodeID+1].Replicas = statuses[nodeID+1].Replicas[:1]
		}
	})
	require.True(t, planner.IsSuperseded(earlier, recovery.chooseHistoryNumber(now)))
}

// The replica that is not loaded was added in an epoch, so its ID is far above every membership version.
func TestSelectSource_DistinguishesTheReplicaIDsOfEpochsAndRecoveries(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	term, laterVersion := format.ChooseNextEpoch(0, now), raiseVersion(1, now.Add(time.Minute))
	for _, version := range []uint64{1, planner.RecoveryGap + 1, raiseVersion(1, now.AddDate(-1, 0, 0))} {
		epochReplicaID := format.GetEpochReplicaID(version, term)
		for _, testCase := range []struct {
			name                                     string
			loadedVersion, unloadedID, unloadedIndex uint64
			expectedError                            error
		}{
			{"equal logs", version, epochReplicaID, 10, nil},
			{"longer unloaded log", version, epochReplicaID, 11, errSourceDamaged},
			{"loaded replica of a later recovery", laterVersion, epochReplicaID, 11, nil},
			{"unloaded replica of a later recovery", version, laterVersion, 9, errSourceDamaged},
		} {
			survey := &cluster.Survey{
				Topology: &nodev1.Topology{Nodes: []*nodev1.NodeDescriptor{{Id: 1}, {Id: 2}}},
				Statuses: map[uint32]*nodev1.NodeStatus{1: {}, 2: {}},
				Shards: []planner.ShardReport{{Replicas: []planner.Replica{
					{NodeID: 1, Status: &nodev1.ReplicaStatus{LastTerm: term, LastIndex: 10, Membership: &nodev1.Membership{Version: testCase.loadedVersion}}},
					{NodeID: 2, Status: &nodev1.ReplicaStatus{LastTerm: term, LastIndex: testCase.unloadedIndex, ReplicaId: testCase.unloadedID, Damage: "state"}},
				}}},
			}
			_, err := (&sourceSelector{}).selectSource(t.Context(), survey, 0)
			require.ErrorIs(t, err, testCase.expectedError, "%s, version %d", testCase.name, version)
		}
	}
}

func TestListKnownHistories_CoversTheReplicasThatARecoveryReplaces(t *testing.T) {
	recovery := planEditedCluster(t, func(_ *nodev1.Topology, statuses map[uint32]*nodev1.NodeStatus) {
		for nodeID, status := range statuses {
			membership := status.Replicas[1].Membership
			membership.HistoryNumber, membership.EarlierHistoryNumbers = 10*uint64(nodeID), []uint64{0, 7}
			membership.Origin = &nodev1.RecoveryOrigin{KnownHistoryNumbers: []uint64{5}}
			if nodeID > 2 {
				status.Replicas = status.Replicas[:1]
			}
		}
	})
	recovered := &nodev1.Membership{
		Version: 2 * nodev1.RecoveryGap, Origin: &nodev1.RecoveryOrigin{KnownHistoryNumbers: recovery.listKnownHistories(recovery.Shards[0])},
	}
	for historyNumber, isOmitted := range map[uint64]bool{5: false, 7: false, 10: false, 20: false, 30: true} {
		trusted := &nodev1.Membership{Version: 1, HistoryNumber: historyNumber, EarlierHistoryNumbers: []uint64{0}}
		require.Equal(t, isOmitted, recovered.OmitsTrustedHistory(trusted), "history %d", historyNumber)
	}
}
