package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// newHistoryReplica returns a replica of shard 1 after recoveryCount recoveries, each of which forked at index 10 of term 2.
func newHistoryReplica(nodeID uint32, recoveryCount, term, index uint64, voterIDs ...uint32) *nodev1.ReplicaStatus {
	version := 1 + recoveryCount*planner.RecoveryGap
	membership := &nodev1.Membership{Version: version, NextReplicaId: version + 10}
	for _, voterID := range voterIDs {
		membership.Members = append(membership.Members, &nodev1.Member{ReplicaId: version + uint64(voterID), NodeId: voterID, StoreId: uint64(voterID)})
	}
	if recoveryCount > 0 {
		membership.Origin = &nodev1.RecoveryOrigin{MembershipVersion: version - planner.RecoveryGap, HistoryTerm: 2, HistoryIndex: 10}
	}
	return &nodev1.ReplicaStatus{ShardId: 1, ReplicaId: version + uint64(nodeID), LastTerm: term, LastIndex: index, AppliedIndex: index, Membership: membership}
}

// Nodes 1 to 4 run, and node 5 is fenced.
func TestPlanFromSurvey_KeepsTheWritesOfEachHistory(t *testing.T) {
	type replicas = map[uint32]*nodev1.ReplicaStatus
	newCopy := func(nodeID uint32, recoveryCount uint64, voterIDs ...uint32) *nodev1.ReplicaStatus {
		replica := newHistoryReplica(nodeID, recoveryCount, 9, 30, voterIDs...)
		replica.IsUnmodifiedCopy = true
		return replica
	}
	unloadReplica := func(replica *nodev1.ReplicaStatus) *nodev1.ReplicaStatus {
		return &nodev1.ReplicaStatus{ShardId: 1, ReplicaId: replica.ReplicaId, LastTerm: replica.LastTerm, LastIndex: replica.LastIndex, Damage: "state"}
	}
	atFork, afterFork, modified := newHistoryReplica(5, 0, 2, 10, 5), newHistoryReplica(5, 0, 2, 11, 5), newHistoryReplica(1, 1, 3, 12, 1)
	unapplied := newCopy(1, 1, 1, 2)
	unapplied.LastIndex++
	longLived := newHistoryReplica(1, 1, 3, 12, 1)
	longLived.Membership.NextReplicaId += planner.RecoveryGap
	for name, test := range map[string]struct {
		replicas        replicas
		discardsDamaged bool
		// sourceNodeID is 0 if the shard stays as it is.
		sourceNodeID  uint32
		expectedError string
	}{
		"no writes":                {replicas: replicas{1: newCopy(1, 1, 1), 5: atFork}},
		"fenced writes":            {replicas: replicas{1: newCopy(1, 1, 1, 2), 2: newCopy(2, 1, 1, 2), 5: afterFork}, sourceNodeID: 5},
		"recovered writes":         {replicas: replicas{1: modified, 5: atFork}},
		"long-lived voter":         {replicas: replicas{1: longLived}},
		"both":                     {replicas: replicas{1: modified, 5: afterFork}, expectedError: "two histories"},
		"both, one voter behind":   {replicas: replicas{1: newCopy(1, 1, 1, 2, 3), 2: newHistoryReplica(2, 1, 9, 31, 1, 2, 3), 5: afterFork}, expectedError: "two histories"},
		"both, without a majority": {replicas: replicas{1: newHistoryReplica(1, 1, 3, 12, 1, 2), 5: afterFork}, expectedError: "two histories"},
		"both, the later fenced":   {replicas: replicas{1: newHistoryReplica(1, 0, 2, 11, 1), 5: newHistoryReplica(5, 1, 3, 12, 5)}, expectedError: "nodes [1] may"},
		"fenced after two forks":   {replicas: replicas{1: newHistoryReplica(1, 0, 2, 11, 1), 5: newHistoryReplica(5, 2, 3, 12, 5)}, expectedError: "nodes [1] may"},
		"two forks ago":            {replicas: replicas{1: newCopy(1, 2, 1), 5: atFork}, expectedError: "two histories"},
		"disjoint majorities":      {replicas: replicas{1: newCopy(1, 1, 1), 5: afterFork}, expectedError: "voters are changing"},
		"unapplied entry":          {replicas: replicas{1: unapplied, 2: newCopy(2, 1, 1, 2), 5: afterFork}, expectedError: "voters are changing"},
		"unloaded fenced writes":   {replicas: replicas{1: newCopy(1, 1, 1, 2), 2: newCopy(2, 1, 1, 2), 5: unloadReplica(afterFork)}, expectedError: "--discard-damaged"},
		"unloaded copy":            {replicas: replicas{1: unloadReplica(newCopy(1, 1, 1, 2)), 2: newCopy(2, 1, 1, 2)}, discardsDamaged: true, sourceNodeID: 2},
	} {
		t.Run(name, func(t *testing.T) {
			topology := &nodev1.Topology{ReplicaCount: 5, Shards: []*nodev1.Placement{{NodeIds: []uint32{1}}, {NodeIds: []uint32{1, 2, 3, 4, 5}}}}
			statuses := make(map[uint32]*nodev1.NodeStatus)
			for _, nodeID := range topology.Shards[1].NodeIds {
				status := &nodev1.NodeStatus{State: nodev1.NodeStatus_STATE_ACTIVE, Node: &nodev1.NodeDescriptor{Id: nodeID, StoreId: uint64(nodeID)}}
				if replica := test.replicas[nodeID]; replica != nil {
					status.Replicas = append(status.Replicas, replica)
				}
				topology.Nodes, statuses[nodeID] = append(topology.Nodes, status.Node), status
			}
			statuses[5].State, statuses[5].IsFenced = nodev1.NodeStatus_STATE_DAMAGED, true
			survey := newRecoverySurvey(&cluster.Survey{Topology: topology, Statuses: statuses, Shards: planner.MergeReports(topology, statuses)})
			recovery, err := planFromSurvey(t.Context(), survey, RecoveryOptions{DiscardsDamaged: test.discardsDamaged}, false, nil)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			// The metadata group, which has no source node, precedes shard 1.
			require.Equal(t, test.sourceNodeID, recovery.Shards[len(recovery.Shards)-1].SourceNodeID)
		})
	}
}

func TestCheckReleases_RefusesASurvivorOfAnEarlierRelease(t *testing.T) {
	replica := newHistoryReplica(1, 0, 2, 10, 1)
	recovery := &Recovery{survey: &recoverySurvey{Survey: &cluster.Survey{
		Topology: &nodev1.Topology{Nodes: []*nodev1.NodeDescriptor{{Id: 1}}},
		Statuses: map[uint32]*nodev1.NodeStatus{1: {State: nodev1.NodeStatus_STATE_ACTIVE, Replicas: []*nodev1.ReplicaStatus{replica}}},
	}}}
	require.ErrorIs(t, recovery.checkReleases(), errEarlierRelease)
	replica.LastWriteIndex = 1
	require.ErrorIs(t, recovery.checkReleases(), errEarlierRelease)
	recovery.survey.Statuses[1].ProtectsLostStores = true
	require.NoError(t, recovery.checkReleases())
}

func TestPlanFromSurvey_AcceptsARemovedNodeAsLost(t *testing.T) {
	descriptor := &nodev1.NodeDescriptor{Id: 1, StoreId: 1}
	topology := &nodev1.Topology{FormatVersion: fenceFormatVersion, NextNodeId: 3, Nodes: []*nodev1.NodeDescriptor{descriptor}, Shards: []*nodev1.Placement{{NodeIds: []uint32{1}}}}
	statuses := map[uint32]*nodev1.NodeStatus{1: {State: nodev1.NodeStatus_STATE_ACTIVE, Node: descriptor}}
	for nodeID, isAccepted := range map[uint32]bool{0: false, 2: true, 3: false} {
		survey := newRecoverySurvey(&cluster.Survey{Topology: topology, Statuses: statuses, Shards: planner.MergeReports(topology, statuses)})
		_, err := planFromSurvey(t.Context(), survey, RecoveryOptions{LostNodeIDs: []uint32{nodeID}}, false, nil)
		require.Equal(t, isAccepted, err == nil, "node %d: %v", nodeID, err)
	}
}

func TestPlanFromSurvey_RefusesARunningNodeOfAnotherRecovery(t *testing.T) {
	descriptor := &nodev1.NodeDescriptor{Id: 1, StoreId: 1}
	topology := &nodev1.Topology{Nodes: []*nodev1.NodeDescriptor{descriptor}, Shards: []*nodev1.Placement{{NodeIds: []uint32{1}}, {NodeIds: []uint32{1}}}}
	topology.Unsurveyed = &nodev1.UnsurveyedStores{StoreIds: []uint64{1}, MembershipVersions: []uint64{0, 1}}
	statuses := map[uint32]*nodev1.NodeStatus{1: {State: nodev1.NodeStatus_STATE_ACTIVE, Node: descriptor, Replicas: []*nodev1.ReplicaStatus{newHistoryReplica(1, 1, 3, 12, 1)}}}
	survey := newRecoverySurvey(&cluster.Survey{Topology: topology, Statuses: statuses, Shards: planner.MergeReports(topology, statuses)})
	_, err := planFromSurvey(t.Context(), survey, RecoveryOptions{}, false, nil)
	require.ErrorContains(t, err, "node 1 has replicas of another recovery")
}
