package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// requireRecoveryTimeout requires that a recovery waits for a node until its timeout, and changes no topology.
func (s *simulation) requireRecoveryTimeout(admin *cluster.Client, expectedError string) {
	_, err := runRecovery(cluster.WithRetryPolicy(s.ctx, cluster.RetryPolicy{Timeout: 10 * time.Second}), admin, recovery.SourceOptions{RecreatesEmpty: true})
	require.ErrorContains(s.t, err, expectedError)
	require.Less(s.t, admin.TakeSurvey(s.ctx).Topology.Version, uint64(planner.RecoveryGap))
}

// The command and two nodes are cut off from the majority, which keeps serving. The monitor reports a store that is fenced.
func TestRecover_RefusesOnTheSmallSideOfAPartition(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		small, large, key := s.nodes[:2], s.nodes[2:], s.getKey(testedShard, "balance")
		s.applyOnAny(newPut(key, "100"), s.nodes...)
		admin := s.requireAdminClient(s.adminDialer.Dial)
		s.fabric.Partition(getHosts(large...), append(getHosts(small...), "admin"))
		s.requireRecoveryTimeout(admin, "start an empty node at its address")
		s.healNetwork()
		s.fabric.Partition(getHosts(large...), getHosts(small...))
		s.applyOnAny(newPut(key, "0"), large...)
		s.requireRefusal(key, small...)
		s.healNetwork()
		s.requireLinearizableValue(key, "0", s.nodes...)
	})
}

// The silent node may have the only copy of a write, although it is no majority.
func TestRecover_RefusesWhileOneVoterIsSilent(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		admin := s.requireAdminClient(s.adminDialer.Dial)
		s.crashNodes(simdisk.ProcessCrash, s.nodes[1])
		s.replaceMachines(s.nodes[2:]...)
		s.requireRecoveryTimeout(admin, "node 2 does not answer")
		require.NoError(s.t, s.recoverShards(admin, s.nodes[1]))
	})
}

// The survivors cannot know whether the shards have moved to the silent nodes.
func TestRecover_RebuildsTheMetadataGroupOnlyIfTheSilentNodesAreNoMajorityOfAShard(t *testing.T) {
	runIdleCluster(t, newFleetOptions(10), func(s *simulation) {
		_, placed := s.selectReplicaNodes(5, 5)
		admin, silent := s.requireAdminClient(s.adminDialer.Dial), s.getOtherNodes(placed...)[:3]
		s.crashNodes(simdisk.ProcessCrash, silent...)
		s.replaceMachines(placed[:3]...)
		s.requireRecoveryTimeout(admin, "may be a majority under a newer topology")
		require.NoError(s.t, s.recoverShards(admin, silent[0]))
		s.startNodes()
	})
}

// Shards on two disjoint sets of nodes have no majority, and a third set has the metadata group.
func TestRecover_SkipsOnlyTheShardsOfASilentNode(t *testing.T) {
	options := newFleetOptions(15)
	options.shardCount = 6
	runIdleCluster(t, options, func(s *simulation) {
		lostShard, placed := s.selectReplicaNodes(5, 0)
		admin := s.requireAdminClient(s.adminDialer.Dial)
		placements := admin.TakeSurvey(s.ctx).Topology.Shards
		silentShard := slices.IndexFunc(placements, func(other *nodev1.Placement) bool {
			return !slices.Contains(placements[keyspace.MetadataShard].NodeIds, other.NodeIds[0]) && !slices.Contains(placements[lostShard].NodeIds, other.NodeIds[0])
		})
		for _, nodeID := range placements[silentShard].NodeIds[:3] {
			s.crashNodes(simdisk.ProcessCrash, s.nodes[nodeID-1])
		}
		s.replaceMachines(placed[:3]...)
		result, err := runRecovery(s.newAdminContext(), admin, recovery.SourceOptions{})
		require.ErrorContains(s.t, err, fmt.Sprintf("shard %d: node", silentShard))
		require.True(s.t, slices.ContainsFunc(result.Shards, func(shard recovery.Shard) bool { return shard.ShardID == lostShard }))
		s.applyOnAny(newPut(s.getKey(lostShard, "key"), "value"), placed...)
		s.startNodes()
		s.waitUntilHealthy()
		require.Zero(s.t, s.getHistoryNumber(uint32(silentShard)))
	})
}

// The survivors lack the record, and the backup lacks the entry of its expiry.
func TestRecover_ReplacesNoServingShardByAMoreRecentBackup(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		s.createWorkload()
		s.crashNodes(simdisk.ProcessCrash, s.nodes[:2]...)
		key := s.putToken(8 * time.Second)
		options := recovery.SourceOptions{Backup: s.createBackup()}
		time.Sleep(20 * time.Second)
		require.Empty(s.t, s.readValue(key))
		s.loseMajority(s.nodes[2:]...)
		s.startNodes()
		require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial)))
		result, err := s.recoverWithOptions(options)
		require.NoError(s.t, err)
		require.Empty(s.t, result.Shards)
		require.Empty(s.t, s.readValue(key))
	})
}

func TestRecover_FencesNothingIfAShardExceedsTheScratchDirectory(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		s.applyOnAny(newPut(s.getKey(testedShard, "key"), string(make([]byte, 16<<10))), s.nodes...)
		time.Sleep(time.Second)
		s.replaceMachines(s.nodes[2:]...)
		admin, scratch := s.requireAdminClient(s.adminDialer.Dial), simdisk.New(1)
		scratch.SetCapacity(8 << 10)
		_, err := recovery.Run(s.newAdminContext(), admin, recovery.Options{}, backup.Directory{FS: scratch.Mount(), Path: "/"}, nil)
		require.ErrorContains(s.t, err, "set TMPDIR")
		require.Empty(s.t, admin.TakeSurvey(s.ctx).Topology.LostStoreIds)
		require.NoError(s.t, s.recoverShards(admin))
	})
}
