package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/transport"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// outage is the loss of three of a shard's five nodes, in a cluster whose other five nodes do not host that shard.
type outage struct {
	*simulation
	key      []byte
	storeIDs []uint64
	// peers are the shard's other two nodes.
	lost, survivors, peers []*simNode
}

// runOutage takes the lost nodes from the metadata group if metadataCount is 3, and from outside it if that is 0.
func runOutage(t *testing.T, metadataCount int, scenario func(o *outage)) {
	runIdleCluster(t, newFleetOptions(10), func(s *simulation) {
		shard, machines := s.selectReplicaNodes(5, metadataCount/3*5)
		o := &outage{s, s.getKey(shard, "key"), s.listStoreIDs(), machines[:3], s.getOtherNodes(machines[:3]...), machines[3:]}
		s.applyOnAny(newPut(o.key, "old"), s.nodes...)
		time.Sleep(time.Second)
		scenario(o)
	})
}

func (o *outage) requireValue(expected string) {
	require.Equal(o.t, expected, string(o.applyOnAny(newGet(o.key, linearizable), o.nodes...).Results[0].Value))
}

// requireNoFence requires that the cluster is as before the outage, also after a rolling restart of the lost nodes.
func (o *outage) requireNoFence() {
	for _, machine := range o.lost {
		machine.crashProcess(simdisk.ProcessCrash)
		o.startNodes()
		o.waitUntilHealthy()
	}
	require.Empty(o.t, o.requireAdminClient(o.adminDialer.Dial).GetTopology().LostStoreIds)
	require.Equal(o.t, o.storeIDs, o.listStoreIDs())
}

// repeatRecovery requires that the lost stores stay on their disks until a second command has completed.
func (o *outage) repeatRecovery(expectedValue string) {
	time.Sleep(unmountedDuration)
	require.Equal(o.t, o.storeIDs, o.listStoreIDs())
	o.monitor.allowRecovery(o.lost...)
	require.NoError(o.t, o.recoverShards(o.requireAdminClient(o.adminDialer.Dial)))
	o.requireValue(expectedValue)
	o.waitUntilHealthy()
}

func TestRecover_ChangesNothingIfLostNodesReturnBeforeTheFence(t *testing.T) {
	for metadataCount, method := range map[int]string{3: nodev1.Node_SetRecoveryTopology_FullMethodName, 0: adminv1.Admin_FenceStores_FullMethodName} {
		for _, fault := range []string{"restart", "partition", "second_crash", "partial_partition"} {
			if metadataCount == 0 && fault == "partial_partition" {
				continue // The metadata leader cannot know of nodes that it does not reach.
			}
			t.Run(fmt.Sprint(metadataCount, "_", fault), func(t *testing.T) {
				runOutage(t, metadataCount, func(o *outage) {
					if fault == "partition" {
						o.fabric.Partition(getHosts(o.lost...), append(getHosts(o.survivors...), "admin"))
					} else {
						o.crashNodes(simdisk.ProcessCrash, o.lost...)
					}
					finish := o.startDelayedRecovery(method, o.survivors, o.lost)
					if o.healNetwork(); fault == "partial_partition" {
						o.fabric.Partition(getHosts(o.lost...), getHosts(o.getOtherNodes(slices.Concat(o.lost, o.peers)...)...))
					}
					o.startNodes()
					o.applyOnAny(newPut(o.key, "new"), slices.Concat(o.lost, o.peers)...)
					if fault == "second_crash" {
						o.crashNodes(simdisk.ProcessCrash, o.lost...)
					}
					err := finish()
					require.ErrorContains(o.t, err, "the store has changed since the command planned this step")
					if fault == "second_crash" && metadataCount == 3 {
						require.ErrorContains(o.t, err, "expected replica")
					}
					o.healNetwork()
					o.startNodes()
					o.requireNoFence()
					o.requireValue("new")
				})
			})
		}
	}
}

// The command is killed when its call to one of the shard's nodes is outstanding, or to one of the other nodes.
func TestRecover_CanBeRepeatedIfLostNodesReturnAfterItWasKilled(t *testing.T) {
	for name, point := range map[string]struct {
		method                     string
		isOtherNode, hasNotStarted bool
	}{
		"begin":           {method: nodev1.Node_BeginRecovery_FullMethodName, hasNotStarted: true},
		"fence_of_a_peer": {method: nodev1.Node_SetRecoveryTopology_FullMethodName},
		"fence_of_others": {method: nodev1.Node_SetRecoveryTopology_FullMethodName, isOtherNode: true},
		"copy":            {method: nodev1.Node_ReadShard_FullMethodName},
		"installation":    {method: nodev1.Node_InstallSnapshot_FullMethodName},
	} {
		for _, metadataCount := range []int{0, 3} {
			t.Run(fmt.Sprint(metadataCount, "_", name), func(t *testing.T) {
				runOutage(t, metadataCount, func(o *outage) {
					recipients := o.peers[:1]
					if point.isOtherNode {
						recipients = o.getOtherNodes(slices.Concat(o.lost, o.peers)...)[:1]
					} else if point.method == nodev1.Node_ReadShard_FullMethodName {
						recipients = o.peers
					}
					o.crashNodes(simdisk.ProcessCrash, o.lost...)
					if !point.hasNotStarted {
						o.monitor.allowRecovery(o.lost...)
					}
					ctx, kill := context.WithCancel(o.newAdminContext())
					finish := o.startCancelableRecovery(ctx, point.method, recipients, o.lost)
					kill()
					require.Error(o.t, finish())
					stopReads := o.watchReads(o.key, "old", o.nodes...)
					defer stopReads()
					if o.startNodes(); point.hasNotStarted {
						o.requireNoFence()
						return
					}
					for _, machine := range o.lost {
						o.waitUntil(rejoinLimit, machine.host+" to be fenced", func() error {
							status := machine.requireStatus()
							require.False(o.t, slices.ContainsFunc(status.Replicas, (*nodev1.ReplicaStatus).GetCaughtUp), "%s serves", machine.host)
							if status.State != nodev1.NodeStatus_STATE_DAMAGED {
								return fmt.Errorf("state is %v", status.State)
							}
							return nil
						})
					}
					o.repeatRecovery("old")
				})
			})
		}
	}
}

// A node was unreachable while it alone had the fence, so the lost nodes have returned and taken a write.
func TestRecover_CompletesAFenceThatReturnsToARunningMetadataGroup(t *testing.T) {
	runOutage(t, 3, func(o *outage) {
		fence := o.requireAdminClient(o.adminDialer.Dial).GetTopology().CloneVT()
		fence.Version += planner.RecoveryGap
		for _, machine := range o.lost {
			planner.AddLostStores(fence, o.storeIDs[machine.id-1:machine.id])
		}
		o.applyOnAny(newPut(o.key, "new"), o.nodes...)
		o.monitor.allowRecovery(o.lost...)
		holder := o.nodes[slices.IndexFunc(o.nodes, func(machine *simNode) bool {
			return findReplica(machine.requireStatus(), keyspace.MetadataShard) == nil
		})]
		_, err := holder.getService().SetTopology(o.ctx, fence)
		require.NoError(o.t, err)
		o.lost[0].crashProcess(simdisk.ProcessCrash)
		o.startNodes()
		time.Sleep(transport.ResponseTimeout)
		o.repeatRecovery("new")
	})
}

// The fence lists no voter of the metadata group, which therefore keeps its majority.
func TestRecover_ReplacesAMetadataGroupWhosePlanIsSuperseded(t *testing.T) {
	runOutage(t, 3, func(o *outage) {
		fence := o.requireAdminClient(o.adminDialer.Dial).GetTopology().CloneVT()
		fence.Version += planner.RecoveryGap
		_, err := o.peers[0].getService().SetTopology(o.ctx, fence)
		require.NoError(o.t, err)
		o.repeatRecovery("old")
	})
}
