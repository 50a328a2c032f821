package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// runSlowTransfer passes a follower that is down and needs a snapshot to scenario, which ends in a
// healthy cluster. A transfer takes about 12 s, and the log retains less than 3 s of the load.
func runSlowTransfer(t *testing.T, scenario func(s *simulation, target *simNode)) {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 3, 3, 1
	options.snapshotRate, options.retentionBudget, options.workload.GroupCount = 256<<10, 512<<10, 1
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		target, keyCount := followers[0], 20
		for index := range keyCount {
			s.applyRequest(newPut(s.getKey(testedShard, fmt.Sprint("large", index)), strings.Repeat("x", 200<<10)))
			// The log retains two such values. If the other follower needed a snapshot too, no write would commit.
			lastIndex := findReplica(leader.requireStatus(), testedShard).LastIndex
			s.waitUntil(recoveryTimeout, "the value on both followers", func() error {
				for _, follower := range followers {
					if replica := findReplica(follower.requireStatus(), testedShard); replica.AppliedIndex < lastIndex {
						return fmt.Errorf("%s has %v", follower.host, replica)
					}
				}
				return nil
			})
		}
		stopLoad := runInBackground(s.ctx, func(ctx context.Context) {
			for index := 0; clock.Sleep(ctx, 40*time.Millisecond) == nil; index++ {
				s.sendThroughClient(newPut(s.getKey(testedShard, fmt.Sprint("hot", index%keyCount)), strings.Repeat(fmt.Sprint(index%10), 8<<10)), time.Second)
			}
		})
		target.fallBehind()
		scenario(s, target)
		stopLoad()
		s.stopWorkload()
		s.waitUntilNothingIsStaged(target)
	})
}

func TestSnapshot_ThatOutlastsTheRetentionCatchesUpUnderLoad(t *testing.T) {
	for name, isWiped := range map[string]bool{"lagging_voter": false, "new_learner": true} {
		t.Run(name, func(t *testing.T) {
			runSlowTransfer(t, func(s *simulation, target *simNode) {
				if target.startProcess(); isWiped {
					target.reserveDamage()
					target.replaceDisk(simdisk.New(1))
					target.startProcess()
				}
				for range 2 {
					time.Sleep(3 * time.Second)
					s.requireBoundedLog(s.getOtherNodes(target)...)
				}
				require.False(s.t, target.requireStatus().Ready, "the transfer ended within 6 s")
				s.waitUntilHealthy()
				// The metadata group needs at most one snapshot too.
				require.LessOrEqual(s.t, target.requireStatus().Counters[snapshotCounter], uint64(2))
			})
		})
	}
}

// The tables then have the snapshot and a part of the tail, and the log still has the old replica.
func TestSnapshot_SurvivesAPowerLossBetweenFlushesOfTheLogTail(t *testing.T) {
	runSlowTransfer(t, func(s *simulation, target *simNode) {
		crashed := target.interceptNth(5, func(operation simdisk.Operation) bool {
			return operation.Kind == simdisk.KindCreate && isStagedFile(operation.Path) && isCalledFrom("(*logTail).applyEntries")
		}, func(simdisk.Operation) error {
			target.crashProcess(simdisk.PowerLoss)
			return nil
		})
		target.startProcess()
		s.waitForEvent(crashed, "five flushes of the log tail")
		target.startProcess()
		s.waitUntilHealthy()
	})
}

// Until the reset of its log is durable, a source that has installed a snapshot still stores the entries that it replaced.
func TestLogTail_HasNoUncommittedEntryOfASourceThatInstallsASnapshot(t *testing.T) {
	const uncommittedValue = "uncommitted value"
	options := newOptions()
	options.shardCount = 1
	runScenario(t, options, func(s *simulation, source *simNode, others []*simNode) {
		s.stopWorkload()
		s.isolateNodes(source)
		source.sendRequest(newPut(s.getKey(testedShard, "key"), uncommittedValue), time.Second)
		status := source.requireStatus()
		replica := findReplica(status, testedShard)
		require.Greater(s.t, replica.LastIndex, replica.AppliedIndex)
		for range 24 {
			s.applyOnAny(newPut(s.getKey(testedShard, "large"), string(make([]byte, options.retentionBudget/8))), others...)
		}

		ctx, cancel := context.WithTimeout(s.ctx, recoveryTimeout)
		defer cancel()
		tail, err := source.getService().ReadLogTail(ctx, &nodev1.ReplicaRequest{
			ClusterId: status.ClusterId, ShardId: testedShard, ReplicaId: replica.ReplicaId, Index: replica.AppliedIndex,
		})
		require.NoError(s.t, err)
		source.setInterceptor(func(operation simdisk.Operation) error {
			if isLogSync(operation) {
				time.Sleep(time.Second)
			}
			return nil
		})
		s.healNetwork()
		for err == nil {
			var batch *nodev1.EntryBatch
			batch, err = tail.Recv()
			require.NotContains(s.t, string(batch.GetEntries()), uncommittedValue)
		}
		require.ErrorContains(s.t, err, "truncated")
		source.requireCounterAtLeast(snapshotCounter, 1)
		source.setInterceptor(nil)
	})
}

// The leader sends one heartbeat after a snapshot, and the next only at its check of the quorum.
func TestSnapshot_IsFollowedByTheLogWithoutAnotherComparison(t *testing.T) {
	const maxDelay = 2 * consensus.TickInterval
	runSlowTransfer(t, func(s *simulation, target *simNode) {
		target.startProcess()
		getReplica := func() *nodev1.ReplicaStatus { return findReplica(target.requireStatus(), testedShard) }
		time.Sleep(time.Second)
		oldIndex := getReplica().LastIndex
		for getReplica().LastIndex == oldIndex {
			time.Sleep(time.Millisecond)
		}
		leaderIndex := findReplica(s.monitor.findLatestLeader(testedShard).requireStatus(), testedShard).LastIndex
		time.Sleep(maxDelay)
		require.Greater(s.t, getReplica().LastIndex, leaderIndex)
		s.waitUntilHealthy()
	})
}
