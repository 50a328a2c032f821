package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A majority of a shard starts while the volume of one subdirectory is not mounted.
func TestStore_ServesAgainAfterAStartWithoutASubdirectory(t *testing.T) {
	for _, name := range []string{datadir.LogName, datadir.TablesName} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
				key, storeIDs := s.getKey(testedShard, "key"), s.listStoreIDs()
				s.applyRequest(newIncrement(key))
				restartAfterRename := func(oldPath, newPath string) {
					for _, machine := range s.nodes[:3] {
						s.monitor.allowDamage(machine)
						machine.crashProcess(simdisk.ProcessCrash)
						require.NoError(s.t, machine.getDisk().Mount().Rename(oldPath, newPath))
					}
					s.startNodes()
				}
				restartAfterRename(dataDirectory+"/"+name, "/unmounted")
				time.Sleep(unmountedDuration)
				s.requireRefusal(key, s.nodes...)
				restartAfterRename("/unmounted", dataDirectory+"/"+name)
				require.Equal(s.t, "1", s.readValue(key))
				s.waitUntilHealthy()
				require.Equal(s.t, storeIDs, s.listStoreIDs())
			})
		})
	}
}

// Each node is rebuilt on a new volume for one subdirectory. All then start once with the previous volumes.
func TestStore_ServesAgainAfterAStartWithTheSubdirectoryOfAnotherStore(t *testing.T) {
	for _, name := range []string{datadir.LogName, datadir.TablesName} {
		t.Run(name, func(t *testing.T) {
			options := newOptions()
			options.nodeCount, options.replicaCount = 3, 3
			runIdleCluster(t, options, func(s *simulation) {
				key, path := s.getKey(testedShard, "key"), dataDirectory+"/"+name
				for _, machine := range s.nodes {
					storeID := machine.requireStatus().Node.StoreId
					s.monitor.allowDamage(machine)
					machine.crashProcess(simdisk.ProcessCrash)
					require.NoError(s.t, machine.getDisk().Mount().Rename(path, "/previous"))
					machine.startProcess()
					machine.waitUntilRebuilt(storeID)
				}
				s.applyOnAny(newPut(key, "new"), s.nodes...)
				exchangeVolumes := func(unmountedPath, mountedPath string) {
					s.crashNodes(simdisk.ProcessCrash, s.nodes...)
					for _, machine := range s.nodes {
						s.monitor.allowDamage(machine)
						fs := machine.getDisk().Mount()
						require.NoError(s.t, fs.Rename(path, unmountedPath))
						require.NoError(s.t, fs.Rename(mountedPath, path))
					}
					s.startNodes()
				}
				exchangeVolumes("/current", "/previous")
				time.Sleep(unmountedDuration)
				s.requireRefusal(key, s.nodes...)
				exchangeVolumes("/previous", "/current")
				s.requireLinearizableValue(key, "new", s.nodes...)
			})
		})
	}
}

func isInTables(path string) bool {
	return strings.HasPrefix(path, dataDirectory+"/"+datadir.TablesName+"/")
}

// removeRootFiles deletes the files in a stopped node's data directory whose names start with prefix.
func (n *simNode) removeRootFiles(prefix string) {
	fs := n.getDisk().Mount()
	names, err := fs.List(dataDirectory)
	require.NoError(n.simulation.t, err)
	for _, name := range names {
		if strings.HasPrefix(name, prefix) && name != datadir.LogName && name != datadir.TablesName {
			require.NoError(n.simulation.t, fs.RemoveAll(dataDirectory+"/"+name))
		}
	}
}

func TestRebuild_KeepsTheSubdirectoryOfAnotherCluster(t *testing.T) {
	for _, name := range []string{"own_identity", "no_identity", "discard_marker", "mount_before_join"} {
		t.Run(name, func(t *testing.T) {
			runIdleCluster(t, newOptions(), func(s *simulation) {
				machine, path := s.nodes[0], dataDirectory+"/"+datadir.TablesName
				storeID := machine.requireStatus().Node.StoreId
				s.monitor.allowDamage(machine)
				machine.crashProcess(simdisk.ProcessCrash)
				fs := machine.getDisk().Mount()
				require.NoError(s.t, fs.RemoveAll(path))
				switch name {
				case "no_identity":
					machine.removeRootFiles("")
				case "discard_marker":
					require.NoError(s.t, disk.ReplaceFile(fs, dataDirectory+"/discard", nil))
				case "mount_before_join":
					s.crashNodes(simdisk.ProcessCrash, s.nodes[1:]...)
					require.NoError(s.t, fs.RemoveAll(dataDirectory))
					machine.startProcess()
					s.waitUntil(recoveryTimeout, "an empty node", func() error {
						status, err := machine.getStatus()
						if err == nil && status.State != nodev1.NodeStatus_STATE_EMPTY {
							return fmt.Errorf("the state is %s", status.State)
						}
						return err
					})
				}
				require.NoError(s.t, disk.MakeDirectory(fs, path))
				for _, fileName := range []string{"store-0123456789abcdef", "000001.sst"} {
					require.NoError(s.t, disk.ReplaceFile(fs, path+"/"+fileName, nil))
				}
				s.startNodes()
				time.Sleep(unmountedDuration)
				require.Len(s.t, machine.listFiles(isInTables), 2)
				if name == "own_identity" {
					require.Equal(s.t, storeID, machine.requireStatus().Node.StoreId)
				}

				machine.crashProcess(simdisk.ProcessCrash)
				require.NoError(s.t, machine.getDisk().Mount().RemoveAll(path))
				require.NoError(s.t, machine.getDisk().Mount().RemoveAll(dataDirectory+"/"+datadir.LogName))
				machine.startProcess()
				machine.waitUntilRebuilt(storeID)
			})
		})
	}
}

func TestRebuild_ErasesItsOwnSubdirectoriesWithoutAnIdentity(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		machine := s.nodes[0]
		storeID := machine.requireStatus().Node.StoreId
		s.monitor.allowDamage(machine)
		machine.crashProcess(simdisk.ProcessCrash)
		machine.removeRootFiles("identity")
		crashed := machine.crashAtOperation(4, isInTables, simdisk.ProcessCrash)
		machine.startProcess()
		s.waitForEvent(crashed, "a crash during the erasure")
		time.Sleep(time.Second)
		machine.startProcess()
		machine.waitUntilRebuilt(storeID)
	})
}

func TestRebuild_ErasesTheSubdirectoriesOfTheNodesOwnStores(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		machine := s.nodes[0]
		firstStoreID := machine.requireStatus().Node.StoreId
		s.monitor.allowDamage(machine)
		machine.crashProcess(simdisk.ProcessCrash)
		require.NoError(s.t, machine.getDisk().Mount().RemoveAll(dataDirectory+"/"+datadir.LogName))
		machine.startProcess()
		machine.waitUntilRebuilt(firstStoreID)

		secondStoreID := machine.requireStatus().Node.StoreId
		s.monitor.allowDamage(machine)
		machine.crashProcess(simdisk.ProcessCrash)
		formerLabel := fmt.Sprintf("%s/%s/store-%016x", dataDirectory, datadir.LogName, firstStoreID)
		require.NoError(s.t, disk.ReplaceFile(machine.getDisk().Mount(), formerLabel, nil))
		machine.startProcess()
		machine.waitUntilRebuilt(secondStoreID)

		thirdStoreID := machine.requireStatus().Node.StoreId
		s.monitor.allowDamage(machine)
		machine.crashProcess(simdisk.ProcessCrash)
		machine.removeRootFiles("")
		machine.startProcess()
		machine.waitUntilRebuilt(thirdStoreID)
	})
}

func TestFullVolume_OfEitherSubdirectoryIsReportedAndRefusesWrites(t *testing.T) {
	for _, name := range []string{datadir.LogName, datadir.TablesName} {
		t.Run(name, func(t *testing.T) {
			runIdleCluster(t, newOptions(), func(s *simulation) {
				const volumeSize = 64 << 20
				setFreeBytes := func(freeBytes uint64) {
					for _, machine := range s.nodes {
						machine.getDisk().SetVolumeUsages(map[string]vfs.DiskUsage{dataDirectory + "/" + name: {TotalBytes: volumeSize, AvailBytes: freeBytes}})
					}
					time.Sleep(2 * time.Second)
					require.Equal(s.t, freeBytes, s.nodes[0].requireStatus().FreeBytes)
				}
				s.createWorkload()
				put := newPut(s.getKey(testedShard, "key"), "value")
				setFreeBytes(volumeSize / 20)
				require.False(s.t, s.requireClusterStatus().Healthy)
				require.Equal(s.t, request.ReasonDiskFull, s.sendThroughClient(put, time.Second).Error.GetReason())
				setFreeBytes(volumeSize / 2)
				s.applyRequest(put)
			})
		})
	}
}
