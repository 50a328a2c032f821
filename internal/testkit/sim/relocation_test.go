package sim

import (
	"context"
	"fmt"
	"strings"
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
		require.ErrorContains(s.t, err, "so this is an old copy")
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

func TestRelocation_LeavesNoMajorityWithThePreviousID(t *testing.T) {
	runRelocationScenario(t, 5, func(s *simulation, _ []byte) {
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		_, err := s.relocateNodes(s.startCopies(s.nodes[:2]...), 3, 4, 5)
		require.ErrorContains(s.t, err, "no majority")
	})
}

func TestRelocation_MergesNoStoreThatItHasNotPrepared(t *testing.T) {
	for name, lostNodeIDs := range map[string][]uint32{"omitted node": {5}, "original of a copy": nil} {
		t.Run(name, func(t *testing.T) {
			runRelocationScenario(t, 5, func(s *simulation, key []byte) {
				s.crashNodes(simdisk.ProcessCrash, s.nodes...)
				copies := s.startCopies(s.nodes[:5-len(lostNodeIDs)]...)
				clusterID, err := s.relocateNodes(copies, lostNodeIDs...)
				require.NoError(s.t, err)
				s.applyOnAny(newPut(key, "relocated"), copies...)
				s.crashNodes(simdisk.ProcessCrash, copies[4:]...)

				s.startNodes()
				s.applyRequest(newPut(key, "original"))
				s.crashNodes(simdisk.ProcessCrash, s.nodes[:4]...)
				_, err = s.relocateNodes(append(copies[:4:4], s.nodes[4]))
				require.ErrorContains(s.t, err, "no interrupted relocation has separated them")
				s.requireRelocatedValue(key, "relocated", clusterID, copies[:4])
			})
		})
	}
}

// relocateAfterRecovery recovers on the first two nodes, and moves them. The other three are down.
func (s *simulation) relocateAfterRecovery(key []byte) (copies, lost []*simNode) {
	survivors, lost := s.nodes[:2], s.nodes[2:]
	s.crashNodes(simdisk.ProcessCrash, lost...)
	s.monitor.allowRecovery(lost...)
	time.Sleep(unmountedDuration)
	_, err := s.recoverWithOptions(newRecoveryOptions(lost...))
	require.NoError(s.t, err)
	s.waitUntil(rejoinLimit, "both survivors to vote", func() error {
		for _, replica := range survivors[0].requireStatus().Replicas {
			if members := replica.Membership.GetMembers(); len(members) != 2 || members[0].Learner || members[1].Learner {
				return fmt.Errorf("shard %d has the members %v", replica.ShardId, members)
			}
		}
		return nil
	})
	s.requireLinearizableValue(key, "old", survivors...)
	s.crashNodes(simdisk.ProcessCrash, survivors...)
	time.Sleep(unmountedDuration)
	copies = s.startCopies(survivors...)
	_, err = s.relocateNodes(copies, 3, 4, 5)
	require.NoError(s.t, err)
	return copies, lost
}

func TestRelocation_KeepsTheFenceOfAnEarlierRecovery(t *testing.T) {
	runRelocationScenario(t, 5, func(s *simulation, key []byte) {
		copies, lost := s.relocateAfterRecovery(key)
		for _, machine := range lost {
			machine.startProcess()
			s.waitUntilFenced(rejoinLimit, machine)
		}
		s.crashNodes(simdisk.ProcessCrash, copies...)
	})
}

func TestRelocation_FencesLostStoresThatReachARelocatedNodeBeforeTheyServe(t *testing.T) {
	runRelocationScenario(t, 5, func(s *simulation, key []byte) {
		copies, lost := s.relocateAfterRecovery(key)
		s.fabric.ResolveName(getHosts(lost...), s.nodes[0].host, copies[0].host)
		stop := s.watchReads(key, "old", lost...)
		for _, machine := range lost {
			machine.startProcess()
		}
		s.waitUntilFenced(rejoinLimit, lost...)
		require.Zero(s.t, stop())
		s.crashNodes(simdisk.ProcessCrash, copies...)
		s.fabric.ResolveName(getHosts(lost...), s.nodes[0].host, s.nodes[0].host)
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

// A relocation syncs five files, and the data directory after each of them and after its removal of the request.
func TestRelocation_CanBeRepeatedAfterAPowerLossAtEachStep(t *testing.T) {
	for step := range int32(11) {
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

// The node that has not moved gets the new ID first, so an outage of it leaves the copies passive.
func TestRelocation_ActivatesNoCopyBeforeTheUnmovedNodes(t *testing.T) {
	runRelocationScenario(t, 3, func(s *simulation, _ []byte) {
		unmoved := s.nodes[2]
		originalID := unmoved.requireStatus().ClusterId
		s.crashNodes(simdisk.ProcessCrash, s.nodes[:2]...)
		copies := s.startCopies(s.nodes[:2]...)
		time.Sleep(unmountedDuration)
		crashed := unmoved.crashAtOperation(1, func(path string) bool { return strings.HasPrefix(path, dataDirectory+"/relocation") }, simdisk.ProcessCrash)
		_, err := s.relocateNodes(append(copies, unmoved))
		require.Error(s.t, err)
		s.waitForEvent(crashed, "the crash of the unmoved node")
		for _, machine := range copies {
			status, err := machine.getService().GetStatus(s.ctx, &nodev1.GetStatusRequest{OmitReplicas: true})
			require.NoError(s.t, err)
			require.Equal(s.t, originalID, status.ClusterId)
		}
	})
}
