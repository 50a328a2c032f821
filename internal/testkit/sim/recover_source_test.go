package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestRecover_UsesTheMoreRecentOfBackupAndSurvivors(t *testing.T) {
	for name, isBackupNewer := range map[string]bool{"backup": true, "survivors": false} {
		t.Run(name, func(t *testing.T) {
			runIdleCluster(t, newOptions(), func(s *simulation) {
				survivors, lost, key := s.nodes[:2], s.nodes[2:], s.getKey(testedShard, "key")
				var options recovery.SourceOptions
				s.applyOnAny(newPut(key, "old"), s.nodes...)
				time.Sleep(time.Second)
				if isBackupNewer {
					s.crashNodes(simdisk.ProcessCrash, survivors...)
					s.applyOnAny(newPut(key, "new"), lost...)
					options.Backup = s.createBackup()
				} else {
					options.Backup = s.createBackup()
					s.applyOnAny(newPut(key, "new"), s.nodes...)
					time.Sleep(time.Second)
				}
				s.loseMajority(lost...)
				s.startNodes()
				_, err := s.recoverWithOptions(options)
				require.NoError(s.t, err)
				s.requireLinearizableValue(key, "new", survivors...)
			})
		})
	}
}

// Only the third survivor has the last write, and its replica is damaged.
func TestRecover_LeavesOnlyTheShardWhoseMostRecentLogIsDamaged(t *testing.T) {
	for name, isLoaded := range map[string]bool{"loaded": true, "unloaded": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newDamageOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
				records, key := s.storeRecords(testedShard), s.getKey(testedShard, "key")
				s.stopWorkload()
				s.crashNodes(simdisk.ProcessCrash, s.nodes[:2]...)
				s.applyOnAny(newPut(key, "new"), s.nodes[2:]...)
				damaged, lost := s.nodes[2], s.nodes[3:]
				s.crashNodes(simdisk.ProcessCrash, s.nodes[2:]...)
				if isLoaded {
					damaged.flipBitInValue(isTableFile, records[storedKeyCount/2].value)
					lost = append([]*simNode{s.nodes[1]}, lost...)
				} else {
					damaged.flipBitInStates(s.listDataShards()[0])
				}
				s.loseMajority(lost...)
				damaged.setInterceptor(func(operation simdisk.Operation) error {
					if isCalledFrom("node/repair.") {
						return failInstallations(operation)
					}
					return nil
				})
				s.startNodes()
				time.Sleep(5 * time.Second)

				result, err := s.recoverWithOptions(recovery.SourceOptions{})
				require.ErrorContains(s.t, err, "--discard-damaged")
				require.Len(s.t, result.SkippedShards, 1)
				require.ErrorContains(s.t, err, fmt.Sprintf("shard %d: its most recent copy is damaged, the replica on node %d", testedShard, damaged.id))
				require.NotEmpty(s.t, findReplica(damaged.requireStatus(), testedShard).Damage)
				for _, shard := range s.listDataShards()[1:] {
					s.applyOnAny(newGet(s.getKey(shard, "key"), linearizable), s.nodes...)
				}

				result, err = s.recoverWithOptions(recovery.SourceOptions{DiscardsDamaged: true})
				require.NoError(s.t, err)
				require.Len(s.t, result.Shards, 1)
				s.requireRecords(records)
			})
		})
	}
}

func TestRecover_UsesTheBackupForADamagedSurvivor(t *testing.T) {
	runScenario(t, newDamageOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		records, survivor := s.storeRecords(testedShard), s.nodes[0]
		s.stopWorkload()
		options := recovery.SourceOptions{Backup: s.createBackup()}
		survivor.restartWithFlippedBits(records[storedKeyCount/2])
		s.waitUntilBalanced()
		s.replaceMachines(s.nodes[1:]...)
		time.Sleep(5 * time.Second)
		_, err := s.recoverWithOptions(recovery.SourceOptions{})
		require.ErrorContains(s.t, err, "with --backup")
		survivor.waitUntilDamaged()

		result, err := s.recoverWithOptions(options)
		require.NoError(s.t, err)
		for _, shard := range result.Shards {
			require.Equal(s.t, shard.ShardID == testedShard, shard.Source == recovery.SourceBackup)
			require.Equal(s.t, shard.ShardID == testedShard, slices.Equal(shard.DamagedNodeIDs, []uint32{survivor.id}))
		}
		s.requireRecords(records)
	})
}

// No repair can write its tables, so three replicas stay unloaded.
func TestRecover_CountsNoUnloadedReplicaTowardTheMajority(t *testing.T) {
	runScenario(t, newDamageOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		records := s.storeRecords(testedShard)
		s.stopWorkload()
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		for _, machine := range s.nodes[:3] {
			machine.flipBitInStates(testedShard)
			machine.setInterceptor(func(operation simdisk.Operation) error {
				if isInstallation(operation) && isCalledFrom("node/repair.") {
					return io.ErrShortWrite
				}
				return nil
			})
		}
		s.startNodes()
		time.Sleep(5 * time.Second)
		s.monitor.allowRecovery()
		result, err := s.recoverWithOptions(recovery.SourceOptions{})
		require.NoError(s.t, err)
		require.Len(s.t, result.Shards, 1)
		require.ElementsMatch(s.t, []uint32{s.nodes[0].id, s.nodes[1].id, s.nodes[2].id}, result.Shards[0].DamagedNodeIDs)
		s.requireRecords(records)
	})
}

// The first command has installed the survivors' copy on two nodes.
func TestRecover_PrefersAMoreRecentBackupToTheCopiesOfAnInterruptedCommand(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		survivors, lost, key := s.nodes[:2], s.nodes[2:], s.getKey(testedShard, "key")
		s.crashNodes(simdisk.ProcessCrash, survivors...)
		s.applyOnAny(newPut(key, "backup"), lost...)
		options := recovery.SourceOptions{Backup: s.createBackup()}
		s.loseMajority(lost...)
		s.startNodes()
		s.interruptRecovery(selectMessages[nodev1.SnapshotChunk](lost...))
		_, err := s.recoverWithOptions(options)
		require.NoError(s.t, err)
		s.requireLinearizableValue(key, "backup", s.nodes...)
	})
}

// Shards on the same five nodes have no replica left.
func TestRecover_SkipsOrRecreatesOnlyTheShardWithoutASource(t *testing.T) {
	options := newFleetOptions(10)
	options.shardCount = 6
	runIdleCluster(t, options, func(s *simulation) {
		for _, shard := range s.listDataShards() {
			s.applyOnAny(newPut(s.getKey(shard, "key"), "value"), s.nodes...)
		}
		shard, lost := s.selectReplicaNodes(5, 0)
		key, directory := s.getKey(shard, "key"), s.createBackup()
		lostVersion := s.applyOnAny(newPut(key, "lost"), s.nodes...).Results[0].Version
		_, point, err := directory.FindPoint(s.ctx, time.Time{})
		require.NoError(s.t, err)
		require.NoError(s.t, disk.ReplaceFile(directory.FS, directory.FS.PathJoin(directory.Path, point.Shards[shard-1].GetName()), []byte("damaged")))
		s.replaceMachines(lost...)
		result, err := s.recoverWithOptions(recovery.SourceOptions{})
		require.ErrorContains(s.t, err, "--recreate-empty")
		lostCount := len(result.SkippedShards)
		require.Greater(s.t, lostCount, 1)

		result, err = s.recoverWithOptions(recovery.SourceOptions{Backup: directory, RecreatesEmpty: true})
		require.ErrorContains(s.t, err, fmt.Sprintf("shard %d: its most recent copy is damaged, the file of the backup", shard))
		require.Len(s.t, result.Shards, lostCount-1)
		for _, recovered := range result.Shards {
			s.requireLinearizableValue(s.getKey(recovered.ShardID, "key"), "value", s.nodes...)
		}
		s.requireRefusal(key, s.nodes...)

		result, err = s.recoverWithOptions(recovery.SourceOptions{RecreatesEmpty: true})
		require.NoError(s.t, err)
		require.Len(s.t, result.Shards, 1)
		s.requireLinearizableValue(key, "", s.nodes...)
		require.Greater(s.t, s.applyOnAny(newPut(key, "new"), s.nodes...).Results[0].Version, lostVersion)
	})
}

// Only the slow survivor has the write.
func TestBackUpSurvivors_WaitsForANodeThatIsStarting(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		lagging, slow := s.nodes[0], s.nodes[1]
		s.crashNodes(simdisk.ProcessCrash, lagging)
		s.applyOnAny(newPut(s.getKey(testedShard, "key"), "value"), s.nodes[1:]...)
		time.Sleep(time.Second)
		s.crashNodes(simdisk.ProcessCrash, s.nodes[1:]...)
		slow.stallDisk(20*time.Second, isLogFile)
		lagging.startProcess()
		slow.startProcess()
		manifest, err := recovery.BackUpSurvivors(s.newAdminContext(), s.requireAdminClient(s.adminDialer.Dial), recovery.SourceOptions{}, newMemoryDirectory(), nil)
		require.NoError(s.t, err)
		require.Equal(s.t, s.listDataShards(), manifest.IncompleteShards)
		require.EqualValues(s.t, 1, manifest.Shards[testedShard-1].RecordCount)
		s.startNodes()
	})
}

func TestBackUpSurvivors_ReadsASurvivorAtANewAddress(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		lagging, recent := s.nodes[0], s.nodes[1]
		s.crashNodes(simdisk.ProcessCrash, lagging)
		s.applyOnAny(newPut(s.getKey(testedShard, "key"), "value"), s.nodes[1:]...)
		time.Sleep(time.Second)
		s.crashNodes(simdisk.ProcessCrash, s.nodes[1:]...)
		lagging.startProcess()
		moved := s.startCopy(recent, false)
		time.Sleep(3 * time.Second)
		admin, err := cluster.Connect(s.newAdminContext(), s.adminDialer.Dial, []string{lagging.getClientAddress(), moved.getClientAddress()})
		require.NoError(s.t, err)
		defer admin.Close()
		manifest, err := recovery.BackUpSurvivors(s.newAdminContext(), admin, recovery.SourceOptions{}, newMemoryDirectory(), nil)
		require.NoError(s.t, err)
		require.EqualValues(s.t, 1, manifest.Shards[testedShard-1].RecordCount)
		s.startNodes()
	})
}

// Simulated time has no stalls, so no shard with a majority is without a leader.
func TestBackUpSurvivors_ListsExactlyTheShardsWithoutAMajority(t *testing.T) {
	runIdleCluster(t, newSpareNodeOptions(), func(s *simulation) {
		_, stopped := s.selectReplicaNodes(2, 2)
		placements := s.waitUntilBalanced().topology.Shards
		expected := slices.DeleteFunc(s.listDataShards(), func(shard uint32) bool {
			return !slices.Contains(placements[shard].NodeIds, stopped[0].id) || !slices.Contains(placements[shard].NodeIds, stopped[1].id)
		})
		require.Less(s.t, len(expected), s.options.shardCount)
		s.crashNodes(simdisk.ProcessCrash, stopped...)
		time.Sleep(5 * time.Second)
		manifest, err := recovery.BackUpSurvivors(s.newAdminContext(), s.requireAdminClient(s.adminDialer.Dial), recovery.SourceOptions{}, newMemoryDirectory(), nil)
		require.NoError(s.t, err)
		require.Equal(s.t, expected, manifest.IncompleteShards)
		s.startNodes()
	})
}
