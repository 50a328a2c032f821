package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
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
