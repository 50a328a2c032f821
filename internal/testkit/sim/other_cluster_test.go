package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// restartEmpty replaces the disk without a reboot.
func (n *simNode) restartEmpty() {
	n.simulation.monitor.allowDamage(n)
	n.restoreDirectory(simdisk.New(uint64(n.id)))
	n.startProcess()
}

// createOtherCluster makes machine the only node of a cluster with the same name.
func (s *simulation) createOtherCluster(machine *simNode) {
	machine.restartEmpty()
	_, err := cluster.Initialize(s.newAdminContext(), cluster.InitOptions{
		Addresses: []string{machine.getClientAddress()}, ShardCount: 1, ReplicaCount: 1, Dial: s.adminDialer.Dial,
	})
	require.NoError(s.t, err)
}

func (s *simulation) waitForTopology(description string, isExpected func(*nodev1.Topology) bool) (topology *nodev1.Topology) {
	s.waitUntil(rejoinLimit, description, func() (err error) {
		if topology, err = s.nodes[0].getService().GetTopology(s.ctx, &nodev1.Empty{}); err == nil && !isExpected(topology) {
			err = fmt.Errorf("the topology is %v", topology)
		}
		return err
	})
	return topology
}

// The workload starts last, so that the monitor sees nothing of the other cluster.
func TestEmptyNode_OfAnUnseenClusterIsAdoptedOnlyOnRequest(t *testing.T) {
	runBubble(t, newOptions(), func(s *simulation) {
		s.startNodes()
		require.NoError(s.t, s.initializeCluster())
		s.waitUntilHealthy()
		machine := s.nodes[4]
		storeID := machine.requireStatus().Node.StoreId
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		s.createOtherCluster(machine)
		otherDisk := machine.getDisk().Clone()
		machine.restartEmpty()
		s.startNodes()
		time.Sleep(2 * unmountedDuration)
		topology := s.waitForTopology("a reused address", func(topology *nodev1.Topology) bool { return topology.Nodes[4].IsAddressReused })
		require.Equal(s.t, storeID, topology.Nodes[4].StoreId)

		// The controller of an earlier release sends this request.
		topology.Nodes[4].StoreId = machine.requireStatus().Node.StoreId
		_, err := machine.getService().Join(s.ctx, &nodev1.JoinRequest{Topology: topology, NodeId: machine.id})
		require.ErrorContains(s.t, err, "node replace 5")

		require.NoError(s.t, s.runAsOperator(s.ctx, recoveryTimeout, func(ctx context.Context, admin *cluster.Client) error {
			return admin.AcceptReplacement(ctx, machine.id)
		}))
		s.waitUntilHealthy()
		storeID = machine.requireStatus().Node.StoreId
		machine.restartEmpty()
		machine.waitUntilRebuilt(storeID)

		// The acceptance does not cover a later run of the other cluster.
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		ownDisk := machine.getDisk()
		machine.restoreDirectory(otherDisk)
		machine.startProcess()
		time.Sleep(time.Second)
		machine.restartEmpty()
		s.startNodes()
		s.waitForTopology("a reused address again", func(topology *nodev1.Topology) bool { return topology.Nodes[4].IsAddressReused })
		s.swapDisks(mountedDisks{machine: ownDisk})
		s.waitUntilHealthy()
		s.startWorkload()
	})
}

func TestInit_ContinuesAfterACrashOfANodeThatAnotherClusterHasUsed(t *testing.T) {
	runBubble(t, newOptions(), func(s *simulation) {
		machine := s.nodes[4]
		s.createOtherCluster(machine)
		machine.restartEmpty()
		s.startNodes()
		// The identity is written after the log.
		crashed := machine.crashAtOperation(1, func(path string) bool { return strings.HasPrefix(path, dataDirectory+"/identity") }, simdisk.ProcessCrash)
		defer runInBackground(s.ctx, func(ctx context.Context) {
			select {
			case <-crashed:
				time.Sleep(time.Second)
				machine.startProcess()
			case <-ctx.Done():
			}
		})()
		require.NoError(s.t, s.initializeCluster())
		s.waitForEvent(crashed, "a crash during the join")
		s.waitUntilHealthy()
		s.startWorkload()
	})
}
