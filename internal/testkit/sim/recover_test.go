package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestRecover_InstallsAVoterOnEveryNodeOfThePlacement(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		key := s.getKey(testedShard, "key")
		s.applyOnAny(newPut(key, "old"), s.nodes...)
		time.Sleep(time.Second)
		s.replaceMachines(s.nodes[1:]...)
		result, err := s.recoverWithOptions(recovery.SourceOptions{})
		require.NoError(s.t, err)
		require.Len(s.t, result.Shards, s.options.shardCount+1)
		for _, report := range s.requireAdminClient(s.adminDialer.Dial).TakeSurvey(s.ctx).Shards {
			require.Len(s.t, report.Membership.Members, len(s.nodes))
			require.Len(s.t, report.Replicas, len(s.nodes))
			require.Equal(s.t, result.HistoryNumber, report.Membership.Version, "the controller has changed the members")
		}
		s.requireLinearizableValue(key, "old", s.nodes...)
		s.applyOnAny(newPut(key, "new"), s.nodes...)
	})
}

// The second recovery sees no membership, and takes the shard from a backup that precedes the first.
func TestHistoryNumber_ChangesWithEachRecoveryAndWithNoRebuild(t *testing.T) {
	runIdleCluster(t, newSpareNodeOptions(), func(s *simulation) {
		shard, _ := s.selectReplicaNodes(3, 2)
		options, previous := recovery.SourceOptions{Backup: s.createBackup()}, s.getHistoryNumber(shard)
		require.Zero(s.t, previous)
		for _, lostCount := range []int{2, 3, 1} {
			var lost []*simNode
			for _, nodeID := range s.waitUntilBalanced().topology.Shards[shard].NodeIds[:lostCount] {
				lost = append(lost, s.nodes[nodeID-1])
			}
			for _, machine := range lost {
				machine.restartEmpty()
			}
			s.monitor.allowRecovery(lost...)
			_, err := s.recoverWithOptions(options)
			require.NoError(s.t, err)
			s.waitUntilHealthy()
			actual := s.getHistoryNumber(shard)
			require.Equal(s.t, lostCount > 1, actual > previous, "history number %d follows %d", actual, previous)
			require.GreaterOrEqual(s.t, actual, previous)
			previous = actual
		}
	})
}

// condemnStores damages the stores of machines as a whole, and leaves their nodes running.
func (s *simulation) condemnStores(machines ...*simNode) {
	s.monitor.allowRecovery(machines...)
	s.crashNodes(simdisk.ProcessCrash, machines...)
	for _, machine := range machines {
		require.NoError(s.t, disk.WriteFile(machine.getDisk().Mount(), machine.getDataPath("damaged"), 1, []byte("injected: corrupt data")))
		machine.startProcess()
	}
}

func TestRecover_NeedsThreeVotersAndTakesNoWriteUntilTheQuorumIsThree(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		damaged, key := s.nodes[2:], s.getKey(testedShard, "key")
		s.applyOnAny(newPut(key, "old"), s.nodes...)
		time.Sleep(time.Second)
		s.condemnStores(damaged...)
		admin := s.requireAdminClient(s.adminDialer.Dial)
		require.ErrorContains(s.t, s.recoverShards(admin), "can take a voter, expected at least 3")
		require.Empty(s.t, admin.TakeSurvey(s.ctx).Topology.LostStoreIds)

		damaged[0].restartEmpty()
		result, err := s.recoverWithOptions(recovery.SourceOptions{})
		require.NoError(s.t, err)
		require.True(s.t, result.Shards[testedShard].RefusesWrites)
		s.waitForVoters(s.nodes[0], 3)
		s.createBackup()
		s.waitUntil(recoveryTimeout, "a refusal by the leader", func() error {
			for _, machine := range s.nodes[:3] {
				response := machine.sendRequest(newPut(key, "new"), time.Second)
				require.Equal(s.t, outcomeNotApplied, response.Outcome, "%v", response)
				if response.Error.Reason == request.ReasonNoMajority {
					return nil
				}
			}
			return fmt.Errorf("no node leads shard %d", testedShard)
		})
		s.requireLinearizableValue(key, "old", s.nodes[:3]...)
		damaged[1].restartEmpty()
		s.waitForVoters(s.nodes[0], 4)
		s.applyOnAny(newPut(key, "new"), s.nodes[:4]...)
		damaged[2].restartEmpty()
	})
}

// Half of the nodes are damaged, so the controller moves nothing.
func TestRecover_PlacesAShardOnOtherNodesIfItsOwnAreDamaged(t *testing.T) {
	for _, metadataCount := range []int{0, 5} {
		t.Run(fmt.Sprint(metadataCount), func(t *testing.T) {
			runIdleCluster(t, newFleetOptions(10), func(s *simulation) {
				shard, damaged := s.selectReplicaNodes(5, metadataCount)
				options := recovery.SourceOptions{Backup: s.createBackup()}
				s.condemnStores(damaged...)
				result, err := s.recoverWithOptions(options)
				require.NoError(s.t, err)
				recovered := result.Shards[slices.IndexFunc(result.Shards, func(other recovery.Shard) bool { return other.ShardID == shard })]
				require.NoError(s.t, s.callAdmin(recoveryTimeout, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
					plan, err := admin.GetPlan(ctx, &adminv1.GetPlanRequest{})
					if err == nil {
						require.Subset(s.t, plan.Topology.Shards[shard].NodeIds, recovered.NodeIDs)
					}
					return plan, err
				}))
				s.applyOnAny(newPut(s.getKey(shard, "key"), "value"), s.getOtherNodes(damaged...)...)
				s.createBackup()
				s.replaceMachines(damaged...)
			})
		})
	}
}

// The metadata group keeps three of five voters, which cannot elect a leader after a reboot.
func TestRecover_NamesTrustDisksIfTheMetadataGroupWaits(t *testing.T) {
	runIdleCluster(t, newSpareNodeOptions(), func(s *simulation) {
		_, lost := s.selectReplicaNodes(2, 2)
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		s.loseMajority(lost...)
		s.startNodes()
		admin := s.requireAdminClient(s.adminDialer.Dial)
		require.ErrorContains(s.t, s.recoverShards(admin), "onelog trust-disks")
		_, err := admin.TrustDisksUntilLed(s.newAdminContext(), admin.TakeSurvey(s.ctx), []uint32{0}, false)
		require.NoError(s.t, err)
		require.NoError(s.t, s.recoverShards(admin))
	})
}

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
				require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial), lost...))
				if restartsAgain {
					survivor.crashProcess(simdisk.PowerLoss)
					survivor.startProcess()
				}
				s.requireLinearizableValue(key, "old", s.nodes...)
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
		require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial), lost...))
		s.requireLinearizableValue(key, "new", s.nodes[1:]...)
		full.restoreDiskSpace()
	})
}

// A restore sends such snapshots, and so does the recover command of an earlier release.
func TestInstallSnapshot_WithoutAConditionReplacesNoReplica(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		machine := s.nodes[0]
		before := machine.requireStatus()
		member := &nodev1.Member{ReplicaId: 100, NodeId: machine.id, StoreId: before.Node.StoreId}
		target := &nodev1.SnapshotTarget{ClusterId: before.ClusterId, StoreId: member.StoreId, ShardId: testedShard, ReplicaId: member.ReplicaId, Bootstrap: true}
		err := snapshot.Install(s.ctx, machine.getService(), target, recoveryTimeout, func(send snapshot.SendFunc) error {
			return snapshot.WriteEmpty(&nodev1.AppliedState{Index: 1, Term: 1, Membership: &nodev1.Membership{Members: []*nodev1.Member{member}}}, send)
		})
		require.Equal(s.t, codes.Aborted, status.Code(err), "%v", err)
		require.Equal(s.t, findReplica(before, testedShard).ReplicaId, findReplica(machine.requireStatus(), testedShard).ReplicaId)
	})
}

func TestVerify_WaitsOnceForAllShardsWithoutALeader(t *testing.T) {
	options := newOptions()
	options.shardCount = 6
	runIdleCluster(t, options, func(s *simulation) {
		const timeout = 10 * time.Second
		admin := s.requireAdminClient(s.adminDialer.Dial)
		s.crashNodes(simdisk.ProcessCrash, s.nodes[:3]...)
		startTime := time.Now()
		results, err := admin.VerifyShards(cluster.WithRetryPolicy(s.ctx, cluster.RetryPolicy{Timeout: timeout}), s.listDataShards(), nil)
		require.NoError(s.t, err)
		require.Less(s.t, time.Since(startTime), 2*timeout)
		for index, result := range results {
			require.Equal(s.t, cluster.VerdictIncomplete, result.Verdict)
			require.Contains(s.t, result.Error, fmt.Sprintf("shard %d has no reachable leader", index+1))
		}
		s.startNodes()
	})
}

// The metadata group keeps its majority, and adopts each empty store until the node's list of former stores is full.
func TestRecover_ServesAfterMoreEmptyStartsThanANodeHasFormerStores(t *testing.T) {
	runIdleCluster(t, newFleetOptions(10), func(s *simulation) {
		shard, lost := s.selectReplicaNodes(3, 0)
		key := s.getKey(shard, "key")
		s.applyOnAny(newPut(key, "old"), s.nodes...)
		time.Sleep(time.Second)
		s.replaceMachines(lost...)
		for range planner.MaxFormerStoreCount + 1 {
			time.Sleep(10 * time.Second)
			lost[0].restartEmpty()
		}
		topology := s.requireAdminClient(s.adminDialer.Dial).TakeSurvey(s.ctx).Topology
		require.Len(s.t, topology.FindNode(lost[0].id).FormerStoreIds, planner.MaxFormerStoreCount)
		_, err := s.recoverWithOptions(recovery.SourceOptions{})
		require.NoError(s.t, err)
		s.waitUntilHealthy()
		s.requireLinearizableValue(key, "old", s.nodes...)
	})
}
