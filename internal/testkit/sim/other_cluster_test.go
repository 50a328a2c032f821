package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/storage/marker"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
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

// restartUnnamed replaces the disk and reboots, without a cluster-id.
func (n *simNode) restartUnnamed() {
	clusterID := n.simulation.clusterID.Swap(0)
	defer n.simulation.clusterID.Store(clusterID)
	n.crashProcess(simdisk.ProcessCrash)
	n.marker = new(marker.Marker)
	n.restartEmpty()
}

func (s *simulation) requireNoAdoption(machine *simNode, expectedProblem string) {
	time.Sleep(2 * unmountedDuration)
	require.Equal(s.t, nodev1.NodeStatus_STATE_EMPTY, machine.requireStatus().State)
	status := s.requireAdminClient(s.adminDialer.Dial).TakeSurvey(s.newAdminContext()).GetStatus()
	require.Contains(s.t, status.Nodes[machine.id-1].Problem, expectedProblem)
}

func TestEmptyNode_WithoutAClusterIDIsAdoptedOnlyOnRequest(t *testing.T) {
	for name, acceptNode := range map[string]func(context.Context, *cluster.Client, *simNode) error{
		"replace": func(ctx context.Context, admin *cluster.Client, machine *simNode) error {
			return admin.AcceptReplacement(ctx, machine.id)
		},
		"add": addNodeAgain,
	} {
		t.Run(name, func(t *testing.T) {
			runIdleCluster(t, newOptions(), func(s *simulation) {
				machine := s.nodes[4]
				// An acceptance covers one process.
				for range 2 {
					storeID := machine.requireStatus().Node.StoreId
					machine.restartUnnamed()
					s.requireNoAdoption(machine, fmt.Sprintf(`--cluster-id %d, or run "onelog node replace 5"`, s.clusterID.Load()))
					require.NoError(s.t, acceptNode(s.newAdminContext(), s.requireAdminClient(s.adminDialer.Dial), machine))
					machine.waitUntilRebuilt(storeID)
				}
			})
		})
	}
}

func addNodeAgain(ctx context.Context, client *cluster.Client, machine *simNode) error {
	addresses := []string{machine.getClientAddress()}
	if _, err := client.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.AddNodes(ctx, &adminv1.AddNodesRequest{ClientAddresses: addresses})
	}); err != nil {
		return err
	}
	return client.WaitForAdoption(ctx, addresses)
}

func TestEmptyNode_ThatNamesAnotherClusterIsNeverAdopted(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		machine := s.nodes[4]
		storeID, clusterID := machine.requireStatus().Node.StoreId, s.clusterID.Swap(2)
		machine.restartEmpty()
		s.requireNoAdoption(machine, "names cluster 2")
		admin := s.requireAdminClient(s.adminDialer.Dial)
		require.ErrorContains(s.t, admin.AcceptReplacement(s.newAdminContext(), machine.id), "names cluster 2")
		require.ErrorContains(s.t, addNodeAgain(s.newAdminContext(), admin, machine), "names cluster 2")
		_, err := cluster.Initialize(s.newAdminContext(), cluster.InitOptions{
			Addresses: []string{machine.getClientAddress()}, ShardCount: 1, ReplicaCount: 1, Dial: s.adminDialer.Dial,
		})
		require.ErrorContains(s.t, err, "start the node without cluster-id")

		// The commands of the previous release do not know the setting.
		topology := admin.GetTopology().CloneVT()
		topology.Nodes[4].StoreId = machine.requireStatus().Node.StoreId
		_, err = machine.getService().Join(s.ctx, &nodev1.JoinRequest{Topology: topology, NodeId: machine.id, AcceptsLocation: true})
		require.ErrorContains(s.t, err, "this node has cluster-id 2")

		s.clusterID.Store(clusterID)
		machine.restartEmpty()
		machine.waitUntilRebuilt(storeID)
	})
}

func TestRebuild_OfADamagedStoreNeedsNoClusterID(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		machine := s.nodes[4]
		storeID := machine.requireStatus().Node.StoreId
		s.clusterID.Store(0)
		s.monitor.allowDamage(machine)
		machine.crashProcess(simdisk.ProcessCrash)
		require.NoError(s.t, machine.getDisk().Mount().RemoveAll(dataDirectory+"/"+datadir.LogName))
		machine.startProcess()
		machine.waitUntilRebuilt(storeID)

		// Without an identity it needs one command, which covers both the erasure and the join.
		storeID = machine.requireStatus().Node.StoreId
		s.monitor.allowDamage(machine)
		machine.crashProcess(simdisk.ProcessCrash)
		machine.removeRootFiles("identity")
		machine.startProcess()
		time.Sleep(unmountedDuration)
		require.Equal(s.t, nodev1.NodeStatus_STATE_DAMAGED, machine.requireStatus().State)
		require.NoError(s.t, s.requireAdminClient(s.adminDialer.Dial).AcceptReplacement(s.newAdminContext(), machine.id))
		machine.waitUntilRebuilt(storeID)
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
