package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
)

// No node can install a snapshot, so the moves are pending when the metadata group loses its majority.
func TestRecover_KeepsAPendingReplicaCount(t *testing.T) {
	options := newOptions()
	options.shardCount, options.replicaCount = 1, 3
	runIdleCluster(t, options, func(s *simulation) {
		admin := s.requireAdminClient(s.adminDialer.Dial)
		placed := admin.GetTopology().Shards[testedShard].NodeIds
		survivors := []*simNode{s.nodes[placed[0]-1], s.nodes[placed[1]-1]}
		lost := s.getOtherNodes(survivors...)
		for _, machine := range lost {
			machine.setInterceptor(failInstallations)
		}
		s.loweredReplicaCount.Store(3)
		s.setReplicaCount(5)
		time.Sleep(2 * time.Second)
		require.Len(s.t, admin.TakeSurvey(s.ctx).Topology.Shards[testedShard].NodeIds, 3)
		status := admin.TakeSurvey(s.ctx).GetStatus()
		require.Contains(s.t, status.UnderReplicatedShards, testedShard)
		require.NotContains(s.t, status.UnderReplicatedShards, keyspace.MetadataShard)

		s.loseMajority(lost...)
		for _, machine := range lost {
			machine.setInterceptor(nil)
		}
		s.startNodes()
		require.NoError(s.t, s.recoverShards(admin))
		s.waitForVoters(survivors[0], 5)
	})
}
