package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestCheckFencedWrites_PassesOnlyIfTheShardHasEveryWrite(t *testing.T) {
	const sourceVersion, recoveredVersion = 2 * RecoveryGap, 3 * RecoveryGap
	// The source's log ends at index 20 of term 5, and has its last write at index 10 of term 3.
	recovered := &nodev1.Membership{Version: recoveredVersion, Origin: &nodev1.RecoveryOrigin{
		MembershipVersion: sourceVersion, HistoryTerm: 5, HistoryIndex: 20, LastWriteTerm: 3, LastWriteIndex: 10,
	}}
	for name, test := range map[string]struct {
		position HistoryPosition
		isKept   bool
	}{
		"at the fork":                  {HistoryPosition{sourceVersion, 5, 20, 0, 0}, false},
		"longer log of an older term":  {HistoryPosition{sourceVersion, 4, 30, 4, 30}, false},
		"elections":                    {HistoryPosition{sourceVersion, 7, 22, 3, 10}, false},
		"elections after an upgrade":   {HistoryPosition{sourceVersion, 7, 22, 5, 19}, false},
		"later write":                  {HistoryPosition{sourceVersion, 5, 21, 5, 21}, true},
		"write that the source undid":  {HistoryPosition{sourceVersion, 7, 16, 4, 15}, true},
		"earlier release":              {HistoryPosition{sourceVersion, 7, 22, 0, 0}, true},
		"before an earlier recovery":   {HistoryPosition{1, 3, 10, 3, 10}, true},
		"history of the shard":         {HistoryPosition{recoveredVersion + 1, 9, 40, 9, 40}, false},
		"history of a later recovery":  {HistoryPosition{recoveredVersion + RecoveryGap, 3, 10, 3, 10}, true},
		"learner without any snapshot": {HistoryPosition{1, 0, 0, 0, 0}, false},
	} {
		position := test.position
		status := &nodev1.NodeStatus{IsFenced: true, Replicas: []*nodev1.ReplicaStatus{{
			ShardId: 1, Membership: &nodev1.Membership{Version: position.membershipVersion}, LastTerm: position.term, LastIndex: position.index,
			LastWriteTerm: position.lastWriteTerm, LastWriteIndex: position.lastWriteIndex,
		}}}
		require.Equal(t, test.isKept, CheckFencedWrites(nil, nil, status, func(uint32) ShardReport { return ShardReport{Membership: recovered} }) != nil, name)
	}
}

func TestCheckFencedWrites_KeepsALostStoreThatCannotBeRead(t *testing.T) {
	status := &nodev1.NodeStatus{State: nodev1.NodeStatus_STATE_DAMAGED, Problem: "checksum mismatch"}
	require.NoError(t, CheckFencedWrites(nil, nil, status, nil))
	status.Problem = (&nodev1.Topology{LostStoreIds: []uint64{1}}).CheckStoreIsCurrent(1, 1).Error()
	require.ErrorContains(t, CheckFencedWrites(nil, nil, status, nil), "cannot be read")
}

func TestCheckFencedWrites_KeepsALostStoreThatHasNotLearnedOfTheFenceUnlessItIsDiscarded(t *testing.T) {
	const keptID, discardedID, otherID = 1, 2, 3
	topology := &nodev1.Topology{LostStoreIds: []uint64{keptID, discardedID}, DiscardedStoreIds: []uint64{discardedID}}
	for _, test := range []struct {
		registeredID, reportedID uint64
		isKept                   bool
	}{
		{keptID, keptID, true}, {keptID, otherID, true}, {otherID, keptID, true},
		{discardedID, discardedID, false}, {discardedID, otherID, false}, {otherID, otherID, false},
	} {
		status := &nodev1.NodeStatus{State: nodev1.NodeStatus_STATE_DAMAGED, Node: &nodev1.NodeDescriptor{StoreId: test.reportedID}}
		require.Equal(t, test.isKept, CheckFencedWrites(topology, &nodev1.NodeDescriptor{StoreId: test.registeredID}, status, nil) != nil, "%+v", test)
	}
}

func TestCheckFencedWrites_KeepsTheLastIntactReplicaAndAStoreOfAnEarlierRelease(t *testing.T) {
	membership := &nodev1.Membership{Version: 1, Members: []*nodev1.Member{{ReplicaId: 1, NodeId: 1}, {ReplicaId: 2, NodeId: 2}, {ReplicaId: 3, NodeId: 3, Learner: true}}}
	report := ShardReport{Membership: membership, Replicas: []Replica{
		{1, &nodev1.ReplicaStatus{ReplicaId: 1, Damage: "table"}}, {2, &nodev1.ReplicaStatus{ReplicaId: 2}}, {3, &nodev1.ReplicaStatus{ReplicaId: 3}},
	}}
	fenced := &nodev1.ReplicaStatus{ShardId: 1, Membership: membership, LastIndex: 5, AppliedIndex: 5}
	status := &nodev1.NodeStatus{State: nodev1.NodeStatus_STATE_DAMAGED, IsFenced: true, Replicas: []*nodev1.ReplicaStatus{fenced}}
	getReport := func(uint32) ShardReport { return report }
	require.ErrorContains(t, CheckFencedWrites(nil, nil, status, getReport), "until the node is upgraded")
	fenced.LastWriteIndex = 5
	require.NoError(t, CheckFencedWrites(nil, nil, status, getReport))
	report.Replicas[1].Status.Damage = "table"
	require.ErrorContains(t, CheckFencedWrites(nil, nil, status, getReport), "every running voter of shard 1 is damaged")
}
