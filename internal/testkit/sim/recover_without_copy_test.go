package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func TestRecover_SkipsAShardWithoutACopyOnlyOnRequestAndRecoversItLater(t *testing.T) {
	options := newOptions().keepMarkers()
	options.nodeCount, options.replicaCount, options.shardCount = 6, 3, 2
	runIdleCluster(t, options, func(s *simulation) {
		shards := s.waitUntilBalanced().topology.Shards
		index := slices.IndexFunc(shards[2].NodeIds, func(id uint32) bool { return !slices.Contains(shards[1].NodeIds, id) })
		survivor, lostKey, keptKey := s.nodes[shards[2].NodeIds[index]-1], s.getKey(1, "key"), s.getKey(2, "key")
		s.applyOnAny(newPut(lostKey, "lost"), s.nodes...)
		s.applyOnAny(newPut(keptKey, "kept"), s.nodes...)
		time.Sleep(time.Second)
		lost := s.getOtherNodes(survivor)
		s.crashNodes(simdisk.ProcessCrash, lost...)
		s.monitor.allowRecovery(lost...)
		var recoveryOptions backup.RecoveryOptions
		for _, machine := range lost {
			recoveryOptions.LostNodeIDs = append(recoveryOptions.LostNodeIDs, machine.id)
		}
		_, err := s.recoverWithOptions(recoveryOptions)
		require.ErrorContains(s.t, err, "shard 1 has no surviving replica")
		recoveryOptions.DiscardsDamaged = true
		_, err = s.recoverWithOptions(recoveryOptions)
		require.ErrorContains(s.t, err, "shards [1] are left without a leader")
		s.requireLinearizableValue(keptKey, "kept", survivor)

		s.startNodes()
		s.waitUntilFenced(rejoinLimit, lost...)
		time.Sleep(unmountedDuration)
		s.monitor.allowRecovery()
		require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial)))
		s.requireLinearizableValue(lostKey, "lost", survivor)
	})
}
