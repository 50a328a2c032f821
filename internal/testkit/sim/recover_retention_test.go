package sim

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// requireStoresAreKept requires that the controller leaves the fenced stores of machines on their disks, and that the status says why.
func (s *simulation) requireStoresAreKept(machines ...*simNode) {
	s.waitUntilFenced(rejoinLimit, machines...)
	time.Sleep(unmountedDuration)
	status, err := cluster.CollectStatus(s.ctx, s.adminDialer.Dial, s.getEndpoints())
	require.NoError(s.t, err)
	require.True(s.t, status.AllShardsHaveLeader)
	for _, machine := range machines {
		require.Contains(s.t, status.Nodes[machine.id-1].Problem, "the store is kept")
	}
}

// The recovery has finished, so every shard has a leader when the lost nodes are fenced.
func TestRecover_KeepsFencedStoresWithTheOnlyCopyOfAWrite(t *testing.T) {
	for _, writeTime := range []string{"before_the_recovery", "after_the_recovery", "never"} {
		t.Run(writeTime, func(t *testing.T) {
			runIdleCluster(t, newOptions().keepMarkers(), func(s *simulation) {
				survivors, lost, key := s.nodes[:2], s.nodes[2:], s.getKey(testedShard, "key")
				s.applyOnAny(newPut(key, "old"), s.nodes...)
				time.Sleep(time.Second)
				s.crashNodes(simdisk.ProcessCrash, survivors...)
				if writeTime == "before_the_recovery" {
					s.applyOnAny(newPut(key, "lost side"), lost...)
				}
				s.crashNodes(simdisk.ProcessCrash, lost...)
				for _, machine := range survivors {
					machine.startProcess()
				}
				s.monitor.allowRecovery(lost...)
				require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial), lost...))
				s.requireLinearizableValue(key, "old", survivors...)
				if writeTime != "before_the_recovery" {
					s.crashNodes(simdisk.ProcessCrash, survivors...)
					s.monitor.allowRecovery()
					for _, machine := range lost {
						machine.startProcess()
					}
					// The read needs an election, which extends the logs without a write.
					s.requireLinearizableValue(key, "old", lost...)
				}
				if writeTime == "after_the_recovery" {
					s.applyOnAny(newPut(key, "lost side"), lost...)
				}
				s.startNodes()
				s.waitUntilFenced(rejoinLimit, lost[0])
				if s.monitor.allowRecovery(); writeTime == "never" {
					return
				}
				s.requireStoresAreKept(lost...)
				// The controller of an earlier release sends this request.
				_, err := lost[0].getService().EraseStore(s.ctx, &nodev1.EraseStoreRequest{StoreId: s.listStoreIDs()[lost[0].id-1]})
				require.ErrorContains(s.t, err, "does not compare")
				requireLostSideAfterRecovery(s, key)
			})
		})
	}
}

// The first recovery has rebuilt a shard on one node. The second does not need that node, and continues with the shard's other replicas.
func TestRecover_FencesAnUnnamedNodeOfAnEarlierRecovery(t *testing.T) {
	options := newOptions().keepMarkers()
	options.shardCount, options.replicaCount = 1, 3
	runIdleCluster(t, options, func(s *simulation) {
		topology := s.requireAdminClient(s.adminDialer.Dial).GetTopology()
		key, unnamed := s.getKey(testedShard, "key"), s.nodes[topology.Shards[testedShard].NodeIds[0]-1]
		others := s.getOtherNodes(unnamed)
		s.applyOnAny(newPut(key, "old"), s.nodes...)
		time.Sleep(time.Second)
		s.crashNodes(simdisk.ProcessCrash, others...)
		s.monitor.allowRecovery(s.nodes...)
		require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial), others...))
		laterVersion := unnamed.requireStatus().TopologyVersion + 2*planner.RecoveryGap
		s.crashNodes(simdisk.ProcessCrash, unnamed)
		s.monitor.allowRecovery()
		for _, machine := range others {
			machine.startProcess()
		}
		s.applyOnAny(newPut(key, "new"), others...)
		require.NoError(s.t, s.callAdmin(recoveryTimeout, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
			return admin.FenceStores(ctx, &adminv1.FenceStoresRequest{MinTopologyVersion: laterVersion})
		}))
		time.Sleep(5 * time.Second)
		unnamed.startProcess()
		s.requireStoresAreKept(unnamed)
		s.requireLinearizableValue(key, "new", others...)
		s.loseMajority(unnamed)
		unnamed.startProcess()
	})
}

// A fenced store that cannot be read waits for an operator, so an interrupted erasure must not leave one.
func TestRecover_RebuildsAFencedStoreAfterAnInterruptedErasure(t *testing.T) {
	runIdleCluster(t, newOptions().keepMarkers(), func(s *simulation) {
		lost := s.nodes[2:]
		s.crashNodes(simdisk.ProcessCrash, lost...)
		s.monitor.allowRecovery(lost...)
		require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial), lost...))
		crashed := lost[0].crashAtOperation(1, func(path string) bool { return strings.HasSuffix(path, "discard.tmp") }, simdisk.ProcessCrash)
		s.startNodes()
		s.waitForEvent(crashed, "a crash before the discard marker")
		s.monitor.allowRecovery()
		s.startNodes()
		s.waitUntilHealthy()
	})
}

func TestRecover_CopiesFencedStoresToEmptyNodesIfNoOtherStoreRemains(t *testing.T) {
	for name, interruptedMethod := range map[string]string{
		"uninterrupted":    "",
		"during_the_joins": nodev1.Node_Join_FullMethodName,
		"after_the_joins":  nodev1.Node_BeginRecovery_FullMethodName,
	} {
		t.Run(name, func(t *testing.T) {
			runForkedShard(t, func(*simulation, []byte) {}, func(s *simulation, key []byte) {
				emptied := s.nodes[:2]
				s.loseMajority(emptied...)
				require.ErrorContains(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial), emptied...), "start an empty node")
				s.startNodes()
				if interruptedMethod != "" {
					s.interruptRecovery(interruptedMethod, emptied[1:], nil)
				}
				requireLostSideAfterRecovery(s, key)
			})
		})
	}
}
