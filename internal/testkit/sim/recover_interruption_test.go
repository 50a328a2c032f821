package sim

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// runInterruptedInstallations kills a recovery of the metadata group and one data shard. Bit i of installedMasks[shard]
// is set if the shard is installed on node i by then. Only the last survivor has the last write.
func runInterruptedInstallations(t *testing.T, nodeCount int, installedMasks [2]int) {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = nodeCount, nodeCount, 1
	t.Parallel()
	runBubble(t, options, func(s *simulation) {
		s.startNodes()
		require.NoError(s.t, s.initializeCluster())
		s.waitUntilHealthy()
		s.createWorkload()
		lagging, lost, key := s.nodes[:nodeCount/2-1], s.nodes[nodeCount/2:], s.getKey(testedShard, "key")
		s.crashNodes(simdisk.ProcessCrash, lagging...)
		s.applyOnAny(newPut(key, "before"), s.getOtherNodes(lagging...)...)
		time.Sleep(time.Second)
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		s.loseMajority(lost...)
		s.startNodes()
		s.interruptRecovery(func(recipient *simNode, message any) bool {
			chunk, _ := message.(*nodev1.SnapshotChunk)
			return chunk.GetTarget() != nil && installedMasks[chunk.Target.ShardId]>>(recipient.id-1)&1 == 0
		})

		expected, hasMajority := "before", bits.OnesCount(uint(installedMasks[testedShard])) > nodeCount/2
		if hasMajority {
			expected = "between"
			s.applyOnAny(newPut(key, expected), s.nodes...)
		} else {
			s.requireRefusal(key, s.nodes...)
		}
		result, err := s.recoverWithOptions(recovery.SourceOptions{})
		require.NoError(s.t, err)
		isRecovered := slices.ContainsFunc(result.Shards, func(shard recovery.Shard) bool { return shard.ShardID == testedShard })
		require.Equal(s.t, !hasMajority, isRecovered)
		s.waitUntilHealthy()
		s.requireLinearizableValue(key, expected, s.nodes...)
		require.NotZero(s.t, s.getHistoryNumber(testedShard))
		s.startWorkload()
	})
}

func TestRecover_CanBeRepeatedAfterEverySubsetOfItsInstallations(t *testing.T) {
	// The subset with all installations is no interruption.
	for subset := range 1<<6 - 1 {
		t.Run(fmt.Sprintf("three_nodes_%06b", subset), func(t *testing.T) { runInterruptedInstallations(t, 3, [2]int{subset >> 3, subset & 7}) })
	}
	// Each shard has every subset, and exactly one of the two has a majority.
	for subset := range 1 << 5 {
		t.Run(fmt.Sprintf("five_nodes_%05b", subset), func(t *testing.T) { runInterruptedInstallations(t, 5, [2]int{subset ^ 31, subset}) })
	}
}

// listRecoverySteps returns selectors of the messages before the installations, for a loss of the last three of five nodes.
func listRecoverySteps() map[string]func(nodes []*simNode) func(*simNode, any) bool {
	type selector = func(*simNode, any) bool
	return map[string]func([]*simNode) selector{
		"before_it_begins":         func(nodes []*simNode) selector { return selectMessages[nodev1.BeginRecoveryRequest](nodes...) },
		"before_the_fence":         func(nodes []*simNode) selector { return selectMessages[nodev1.SetRecoveryTopologyRequest](nodes...) },
		"during_the_fence":         func(nodes []*simNode) selector { return selectMessages[nodev1.SetRecoveryTopologyRequest](nodes[1]) },
		"before_the_joins":         func(nodes []*simNode) selector { return selectMessages[nodev1.JoinRequest](nodes...) },
		"during_the_joins":         func(nodes []*simNode) selector { return selectMessages[nodev1.JoinRequest](nodes[3]) },
		"after_the_joins":          func(nodes []*simNode) selector { return selectMessages[nodev1.BeginRecoveryRequest](nodes[2:]...) },
		"before_the_copies":        func(nodes []*simNode) selector { return selectMessages[nodev1.ShardRequest](nodes...) },
		"during_the_installations": func(nodes []*simNode) selector { return selectMessages[nodev1.SnapshotChunk](nodes[1:4]...) },
	}
}

// An empty node has another store ID after its restart.
func TestRecover_CanBeRepeatedAfterAnyStepAndARestartOfAllNodes(t *testing.T) {
	for name, selectStep := range listRecoverySteps() {
		t.Run(name, func(t *testing.T) {
			runIdleCluster(t, newOptions(), func(s *simulation) {
				key := s.getKey(testedShard, "key")
				s.applyOnAny(newPut(key, "old"), s.nodes...)
				time.Sleep(time.Second)
				s.replaceMachines(s.nodes[2:]...)
				s.interruptRecovery(selectStep(s.nodes))
				s.crashNodes(simdisk.ProcessCrash, s.nodes...)
				s.startNodes()
				require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial)))
				s.requireLinearizableValue(key, "old", s.nodes...)
			})
		})
	}
}

func TestRecover_ThatAnotherOneOvertakesChangesNothing(t *testing.T) {
	for name, selectStep := range listRecoverySteps() {
		t.Run(name, func(t *testing.T) {
			runIdleCluster(t, newOptions(), func(s *simulation) {
				key := s.getKey(testedShard, "key")
				s.applyOnAny(newPut(key, "old"), s.nodes...)
				time.Sleep(time.Second)
				s.replaceMachines(s.nodes[2:]...)
				finish := s.startDelayedRecovery(s.newAdminContext(), selectStep(s.nodes))
				require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial)))
				s.requireLinearizableValue(key, "old", s.nodes...)
				s.applyOnAny(newPut(key, "new"), s.nodes...)
				s.waitUntilHealthy()
				historyNumber := s.getHistoryNumber(testedShard)

				// A command that has yet to make its last survey may find nothing to do.
				if err := finish(); err != nil {
					require.ErrorContains(s.t, err, "the store has changed since the command planned this step")
				}
				s.requireLinearizableValue(key, "new", s.nodes...)
				require.Equal(s.t, historyNumber, s.getHistoryNumber(testedShard))
			})
		})
	}
}

// If the first recovery could continue, its membership would get a majority beside parts of the second one's.
func TestRecover_ThatAnotherOneHasBegunAfterInstallsNothing(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		s.replaceMachines(s.nodes[2:]...)
		finishFirst := s.startDelayedRecovery(s.newAdminContext(), selectMessages[nodev1.SnapshotChunk](s.nodes[:3]...))
		finishSecond := s.startDelayedRecovery(s.newAdminContext(), selectMessages[nodev1.SetRecoveryTopologyRequest](s.nodes...))
		require.ErrorContains(s.t, finishFirst(), "another recover command has begun")
		require.NoError(s.t, finishSecond())
	})
}

// The fence lists no voter of the metadata group, which therefore keeps its majority.
func TestRecover_ReplacesAMetadataGroupWhosePlanIsSuperseded(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		fence := s.requireAdminClient(s.adminDialer.Dial).GetTopology().CloneVT()
		fence.Version += planner.RecoveryGap
		_, err := s.nodes[0].getService().SetTopology(s.ctx, fence)
		require.NoError(s.t, err)
		s.monitor.allowRecovery()
		result, err := s.recoverWithOptions(recovery.SourceOptions{})
		require.NoError(s.t, err)
		require.Len(s.t, result.Shards, 1)
		require.Equal(s.t, keyspace.MetadataShard, result.Shards[0].ShardID)
	})
}
