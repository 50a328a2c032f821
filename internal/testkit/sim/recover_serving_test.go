package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
)

// No peer can confirm the survivor's address.
func TestRecover_ServesOnASoleSurvivorThatHasRestarted(t *testing.T) {
	for _, restartsAgain := range []bool{false, true} {
		t.Run(fmt.Sprint(restartsAgain), func(t *testing.T) {
			runIdleCluster(t, newOptions(), func(s *simulation) {
				survivor, lost, key := s.nodes[0], s.nodes[1:], s.getKey(testedShard, "key")
				s.applyOnAny(newPut(key, "old"), s.nodes...)
				time.Sleep(time.Second)
				s.loseMajority(lost...)
				survivor.crashProcess(simdisk.PowerLoss)
				survivor.startProcess()
				_, err := s.recoverWithOptions(newRecoveryOptions(lost...))
				require.NoError(s.t, err)
				if restartsAgain {
					survivor.crashProcess(simdisk.PowerLoss)
					survivor.startProcess()
				}
				s.requireLinearizableValue(key, "old", survivor)
				s.startNodes()
			})
		})
	}
}

// Half of the nodes are down, so the controller moves nothing.
func TestRecover_PlacesAShardOnItsNewVoters(t *testing.T) {
	for _, metadataCount := range []int{0, 5} {
		t.Run(fmt.Sprint(metadataCount), func(t *testing.T) {
			runIdleCluster(t, newFleetOptions(10), func(s *simulation) {
				shard, lost := s.selectReplicaNodes(5, metadataCount)
				options := newRecoveryOptions(lost...)
				options.Backup = s.createBackup()
				s.loseMajority(lost...)
				recovery, err := s.recoverWithOptions(options)
				require.NoError(s.t, err)
				recovered := recovery.Shards[slices.IndexFunc(recovery.Shards, func(other backup.ShardRecovery) bool { return other.ShardID == shard })]
				require.NoError(s.t, s.callAdmin(recoveryTimeout, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
					plan, err := admin.GetPlan(ctx, &adminv1.GetPlanRequest{})
					if err == nil {
						require.ElementsMatch(s.t, recovered.NodeIDs, plan.Topology.Shards[shard].NodeIds)
					}
					return plan, err
				}))
				s.createBackup()
				s.startNodes()
			})
		})
	}
}

func TestRecover_InstallsNothingOnAFullSurvivor(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		full, lost, key := s.nodes[0], s.nodes[2:], s.getKey(testedShard, "key")
		full.fillDisk(32 << 10)
		time.Sleep(5 * time.Second)
		status := full.requireStatus()
		require.Less(s.t, status.FreeBytes, status.ReserveBytes)
		s.applyOnAny(newPut(key, "new"), s.nodes...)
		time.Sleep(time.Second)
		s.loseMajority(lost...)
		_, err := s.recoverWithOptions(newRecoveryOptions(lost...))
		require.NoError(s.t, err)
		s.requireLinearizableValue(key, "new", s.nodes[1])
		full.restoreDiskSpace()
		s.startNodes()
	})
}

// The third recovery sees no membership, and takes the shard from the backup.
func TestRecover_RaisesTheMembershipVersionInThreeSuccessiveRecoveries(t *testing.T) {
	options := newOptions()
	options.replicaCount, options.shardCount = 2, 1
	runIdleCluster(t, options, func(s *simulation) {
		admin, directory := s.requireAdminClient(s.adminDialer.Dial), s.createBackup()
		var previousVersion uint64
		for _, lostCount := range []int{1, 1, 2} {
			var lost []*simNode
			for _, nodeID := range admin.TakeSurvey(s.ctx).Topology.Shards[testedShard].NodeIds[:lostCount] {
				lost = append(lost, s.nodes[nodeID-1])
			}
			s.loseMajority(lost...)
			s.startNodes()
			_, err := s.recoverWithOptions(backup.RecoveryOptions{Backup: directory})
			require.NoError(s.t, err)
			version := admin.TakeSurvey(s.ctx).Shards[testedShard].Membership.GetVersion()
			require.Greater(s.t, version, previousVersion)
			previousVersion = version
			s.waitUntilHealthy()
		}
	})
}
