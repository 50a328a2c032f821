package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func newRecoveryOptions(lost ...*simNode) (options backup.RecoveryOptions) {
	for _, machine := range lost {
		options.LostNodeIDs = append(options.LostNodeIDs, machine.id)
	}
	return options
}

func (s *simulation) createBackup() *backup.Directory {
	directory := backup.Directory{FS: simdisk.New(1).Mount(), Path: "/backup"}
	_, err := backup.Create(s.newAdminContext(), s.requireAdminClient(s.adminDialer.Dial), directory, nil)
	require.NoError(s.t, err)
	return &directory
}

func TestRecover_UsesTheMoreRecentOfBackupAndSurvivors(t *testing.T) {
	for name, isBackupNewer := range map[string]bool{"backup": true, "survivors": false} {
		t.Run(name, func(t *testing.T) {
			runIdleCluster(t, newOptions(), func(s *simulation) {
				survivors, lost, key := s.nodes[:2], s.nodes[2:], s.getKey(testedShard, "key")
				options := newRecoveryOptions(lost...)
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
				for _, machine := range survivors {
					machine.startProcess()
				}
				_, err := s.recoverWithOptions(options)
				require.NoError(s.t, err)
				s.requireLinearizableValue(key, "new", survivors...)
				s.startNodes()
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
					if isCalledFrom("(*repair).") {
						return failInstallations(operation)
					}
					return nil
				})
				for _, machine := range s.getOtherNodes(lost...) {
					machine.startProcess()
				}
				time.Sleep(5 * time.Second)

				options := newRecoveryOptions(lost...)
				recovery, err := s.recoverWithOptions(options)
				require.ErrorContains(s.t, err, "--discard-damaged")
				require.Equal(s.t, []backup.BlockedShard{{ShardID: testedShard, NodeID: damaged.id}}, recovery.BlockedShards)
				require.NotEmpty(s.t, findReplica(damaged.requireStatus(), testedShard).Damage)
				for _, shard := range s.listDataShards()[1:] {
					s.applyOnAny(newGet(s.getKey(shard, "key"), linearizable), s.nodes[:3]...)
				}

				options.DiscardsDamaged = true
				recovery, err = s.recoverWithOptions(options)
				require.NoError(s.t, err)
				require.Len(s.t, recovery.Shards, 1)
				s.startNodes()
				s.requireRecords(records)
			})
		})
	}
}
