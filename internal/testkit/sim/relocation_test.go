package sim

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The moved nodes of these tests are copies, so that the workload can finish on the originals.

func (s *simulation) startCopies(originals ...*simNode) (copies []*simNode) {
	for _, original := range originals {
		copies = append(copies, s.startCopy(original, false))
	}
	return copies
}

func listClientAddresses(machines []*simNode) (addresses []string) {
	for _, machine := range machines {
		addresses = append(addresses, machine.getClientAddress())
	}
	return addresses
}

// relocateNodes returns the new cluster ID.
func (s *simulation) relocateNodes(machines []*simNode, lostNodeIDs ...uint32) (uint64, error) {
	ctx, cancel := context.WithTimeout(s.ctx, rejoinLimit)
	defer cancel()
	admin, err := cluster.Relocate(ctx, cluster.RelocationOptions{
		Addresses: listClientAddresses(machines), LostNodeIDs: lostNodeIDs, AcceptsNewClusterID: true, Dial: s.adminDialer.Dial,
	})
	if err != nil {
		return 0, err
	}
	defer admin.Close()
	return admin.GetTopology().ClusterId, nil
}

func (s *simulation) requireRelocatedValue(key []byte, expected string, clusterID uint64, machines []*simNode) {
	for _, machine := range machines {
		s.waitUntil(rejoinLimit, machine.host+" to be ready in the cluster", func() error {
			// getStatus would show the monitor a second history.
			status, err := machine.getService().GetStatus(s.ctx, &nodev1.GetStatusRequest{OmitReplicas: true})
			if err == nil && (!status.Ready || status.ClusterId != clusterID) {
				err = fmt.Errorf("ready is %v and the cluster ID is %d, expected %d", status.Ready, status.ClusterId, clusterID)
			}
			return err
		})
	}
	require.Equal(s.t, expected, string(s.applyOnAny(newGet(key, linearizable), machines...).Results[0].Value))
}

func runRelocationScenario(t *testing.T, nodeCount int, scenario func(s *simulation, key []byte)) {
	options := newOptions()
	options.nodeCount, options.replicaCount = nodeCount, nodeCount
	runSimulation(t, options, func(s *simulation) {
		s.stopWorkload()
		key := s.getKey(testedShard, "key")
		s.applyRequest(newPut(key, "old"))
		scenario(s, key)
	})
}

func TestRelocation_SeparatesCopiesFromOriginalsThatWereUnreachable(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runRelocationScenario(t, nodeCount, func(s *simulation, key []byte) {
				originalID, copies := s.nodes[0].requireStatus().ClusterId, s.startCopies(s.nodes...)
				_, err := s.relocateNodes(copies)
				require.ErrorContains(s.t, err, "still runs at")

				s.crashNodes(simdisk.ProcessCrash, s.nodes...)
				clusterID, err := s.relocateNodes(copies)
				require.NoError(s.t, err)
				require.NotEqual(s.t, originalID, clusterID)
				s.requireRelocatedValue(key, "old", clusterID, copies)
				repeatedID, err := s.relocateNodes(copies)
				require.NoError(s.t, err)
				require.Equal(s.t, clusterID, repeatedID)

				s.startNodes()
				s.applyOnAny(newPut(key, "relocated"), copies...)
				s.waitUntilHealthy()
				require.Equal(s.t, "old", s.readValue(key))
				s.requireRelocatedValue(key, "relocated", clusterID, copies)
				_, err = client.New(s.ctx, client.Config{Endpoints: listClientAddresses(copies), ClusterID: originalID, DialContext: s.adminDialer.Network.Dial})
				require.ErrorContains(s.t, err, "expected ID")
			})
		})
	}
}

func TestRelocation_ActivatesNoOldCopiesOfAMajority(t *testing.T) {
	runRelocationScenario(t, 5, func(s *simulation, key []byte) {
		old := s.startCopies(s.nodes[:4]...)
		s.applyRequest(newPut(key, "new"))
		time.Sleep(time.Second)
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		_, err := s.relocateNodes(old)
		require.ErrorContains(s.t, err, "node 5 is at none of the addresses")

		copies := append(s.startCopies(s.nodes[4]), old...)
		stop := s.watchReads(key, "new", copies...)
		_, err = s.relocateNodes(copies)
		require.ErrorContains(s.t, err, "the metadata group does not answer")
		require.Zero(s.t, stop())
	})
}

func TestRelocation_ContinuesWithoutALostNode(t *testing.T) {
	runRelocationScenario(t, 5, func(s *simulation, key []byte) {
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		copies := s.startCopies(s.nodes[:4]...)
		clusterID, err := s.relocateNodes(copies, 5)
		require.NoError(s.t, err)
		s.requireRelocatedValue(key, "old", clusterID, copies)
	})
}

func TestRelocation_IsRefusedWhileTheMetadataGroupHasALeader(t *testing.T) {
	runRelocationScenario(t, 5, func(s *simulation, _ []byte) {
		s.nodes[4].crashProcess(simdisk.ProcessCrash)
		time.Sleep(unmountedDuration)
		_, err := s.relocateNodes(append(s.startCopies(s.nodes[4]), s.nodes[:4]...))
		require.ErrorContains(s.t, err, "set-address")
	})
}

// A relocation syncs three files, and the data directory after each of them and after its removal of the request.
func TestRelocation_CanBeRepeatedAfterAPowerLossAtEachStep(t *testing.T) {
	for step := range int32(7) {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			runRelocationScenario(t, 3, func(s *simulation, key []byte) {
				s.crashNodes(simdisk.ProcessCrash, s.nodes...)
				copies := s.startCopies(s.nodes...)
				time.Sleep(time.Second)
				var syncCount atomic.Int32
				copies[0].setInterceptor(func(operation simdisk.Operation) error {
					isSync := operation.Kind == simdisk.KindSync || operation.Kind == simdisk.KindSyncDirectory
					if isSync && !isLogFile(operation.Path+"/") && !isTableFile(operation.Path) && syncCount.Add(1) == step+1 {
						copies[0].crashProcess(simdisk.PowerLoss)
						time.AfterFunc(time.Second, copies[0].startProcess)
					}
					return nil
				})
				clusterID, err := s.relocateNodes(copies)
				require.NoError(s.t, err)
				require.Greater(s.t, syncCount.Load(), step)
				s.requireRelocatedValue(key, "old", clusterID, copies)
			})
		})
	}
}
