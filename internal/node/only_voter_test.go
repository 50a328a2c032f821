package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Node 1 has the only voter, and the status is that of node 2.
func TestVoterReport_NeedsEveryNodeThatMayHaveAVoter(t *testing.T) {
	newStatus := func(topologyVersion uint64, replicas ...*nodev1.ReplicaStatus) *nodev1.NodeStatus {
		return &nodev1.NodeStatus{State: nodev1.NodeStatus_STATE_ACTIVE, ClusterId: 7, Node: &nodev1.NodeDescriptor{Id: 2}, TopologyVersion: topologyVersion, Replicas: replicas}
	}
	move := &adminv1.Plan{Targets: map[uint32]*nodev1.Placement{1: {NodeIds: []uint32{2}}}}
	for name, test := range map[string]struct {
		shard          uint32
		plan           *adminv1.Plan
		status         *nodev1.NodeStatus
		lostStoreIDs   []uint64
		isWaitExpected bool
	}{
		"silent without a plan":       {shard: 1, isWaitExpected: true},
		"silent and lost":             {shard: 1, lostStoreIDs: []uint64{20}},
		"silent outside the plan":     {shard: 1, plan: &adminv1.Plan{}},
		"silent target":               {shard: 1, plan: move, isWaitExpected: true},
		"silent in the placement":     {shard: 0, plan: &adminv1.Plan{}, isWaitExpected: true},
		"no replica":                  {shard: 1, status: newStatus(5, &nodev1.ReplicaStatus{ShardId: 0})},
		"later replica":               {shard: 1, status: newStatus(5, &nodev1.ReplicaStatus{ShardId: 1}), isWaitExpected: true},
		"newer topology":              {shard: 1, status: newStatus(6), isWaitExpected: true},
		"other cluster":               {shard: 1, status: &nodev1.NodeStatus{ClusterId: 8, Node: &nodev1.NodeDescriptor{Id: 2}, TopologyVersion: 5}, isWaitExpected: true},
		"starting target":             {shard: 1, plan: move, status: &nodev1.NodeStatus{State: nodev1.NodeStatus_STATE_STARTING}, isWaitExpected: true},
		"empty target":                {shard: 1, plan: move, status: &nodev1.NodeStatus{}},
		"empty without a plan":        {shard: 1, status: &nodev1.NodeStatus{}, isWaitExpected: true},
		"empty in the metadata group": {shard: 0, status: &nodev1.NodeStatus{}},
	} {
		report := &voterReport{plan: test.plan, statuses: make([]*nodev1.NodeStatus, 2), topology: &nodev1.Topology{
			ClusterId: 7, Version: 5, LostStoreIds: test.lostStoreIDs,
			Nodes:  []*nodev1.NodeDescriptor{{Id: 1, StoreId: 10}, {Id: 2, StoreId: 20}},
			Shards: []*nodev1.Placement{{NodeIds: []uint32{1, 2}}, {NodeIds: []uint32{1}}},
		}}
		if test.status != nil && isValidVoterStatus(report.topology, 2, test.status) {
			report.statuses[1] = test.status
		}
		reason := report.describeWait(1, test.shard, func(*nodev1.ReplicaStatus) bool { return true })
		require.Equal(t, test.isWaitExpected, reason != "", "%s: %q", name, reason)
	}
}
