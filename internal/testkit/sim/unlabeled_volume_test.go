package sim

import (
	"fmt"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/marker"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func isStoreLabel(filePath string) bool { return strings.HasPrefix(path.Base(filePath), "store-") }

// removeLabels makes the files under directory those of an earlier release. The node is stopped.
func (n *simNode) removeLabels(directory string) {
	for _, file := range n.listFiles(isStoreLabel) {
		if strings.HasPrefix(file.Path, directory+"/") {
			require.NoError(n.simulation.t, n.getDisk().Mount().Remove(file.Path))
		}
	}
}

// The volume of the node's previous store, without its label, stands for that of another cluster.
func TestRebuild_KeepsAVolumeOfAnEarlierRelease(t *testing.T) {
	for _, name := range []string{datadir.LogName, datadir.TablesName} {
		t.Run(name, func(t *testing.T) {
			runIdleCluster(t, newOptions(), func(s *simulation) {
				machine, volumePath := s.nodes[0], dataDirectory+"/"+name
				exchangeVolumes := func(unmountedPath, mountedPath string) {
					s.monitor.allowDamage(machine)
					machine.crashProcess(simdisk.ProcessCrash)
					require.NoError(s.t, machine.getDisk().Mount().Rename(volumePath, unmountedPath))
					if mountedPath != "" {
						require.NoError(s.t, machine.getDisk().Mount().Rename(mountedPath, volumePath))
					}
				}
				previousStoreID := machine.requireStatus().Node.StoreId
				exchangeVolumes("/other", "")
				machine.removeLabels("/other")
				machine.startProcess()
				machine.waitUntilRebuilt(previousStoreID)

				storeID := machine.requireStatus().Node.StoreId
				isInVolume := func(filePath string) bool { return strings.HasPrefix(filePath, volumePath+"/") }
				exchangeVolumes("/own", "/other")
				expectedFiles := machine.listFiles(isInVolume)
				machine.startProcess()
				time.Sleep(unmountedDuration)
				require.Equal(s.t, expectedFiles, machine.listFiles(isInVolume))
				require.Contains(s.t, machine.requireStatus().Problem, "belongs to a store without a label")

				exchangeVolumes("/other", "/own")
				machine.startProcess()
				s.waitUntilHealthy()
				require.Equal(s.t, storeID, machine.requireStatus().Node.StoreId)
			})
		})
	}
}

func TestRebuild_KeepsAnUnlabeledVolumeWithoutALabeledDirectory(t *testing.T) {
	for _, name := range []string{"unlabeled_store", "no_identity", "discard_marker"} {
		t.Run(name, func(t *testing.T) {
			runIdleCluster(t, newOptions(), func(s *simulation) {
				machine := s.nodes[0]
				storeID := machine.requireStatus().Node.StoreId
				s.monitor.allowDamage(machine)
				machine.crashProcess(simdisk.ProcessCrash)
				machine.removeLabels(dataDirectory)
				fs := machine.getDisk().Mount()
				require.NoError(s.t, fs.RemoveAll(dataDirectory+"/"+datadir.LogName))
				switch name {
				case "no_identity":
					machine.removeRootFiles("")
				case "discard_marker":
					require.NoError(s.t, disk.WriteFile(fs, dataDirectory+"/discard", 1, nil))
				}
				expectedFiles := machine.listFiles(isInTables)
				machine.startProcess()
				time.Sleep(unmountedDuration)
				require.Equal(s.t, expectedFiles, machine.listFiles(isInTables))
				require.Contains(s.t, machine.requireStatus().Problem, "belongs to a store without a label")

				machine.crashProcess(simdisk.ProcessCrash)
				require.NoError(s.t, machine.getDisk().Mount().RemoveAll(dataDirectory+"/"+datadir.TablesName))
				machine.startProcess()
				machine.waitUntilRebuilt(storeID)
			})
		})
	}
}

// Without its peers, a rebooted node has no evidence that the volumes are its own.
func TestStore_IsLabeledOnlyOnceItsReplicasAreCurrent(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		machine := s.nodes[0]
		for _, stopping := range s.nodes {
			stopping.stopProcess()
		}
		machine.removeLabels(dataDirectory)
		machine.marker = new(marker.Marker)
		machine.startProcess()
		time.Sleep(unmountedDuration)
		require.Equal(s.t, nodev1.NodeStatus_STATE_ACTIVE, machine.requireStatus().State)
		require.Empty(s.t, machine.listFiles(isStoreLabel))
		s.startNodes()
		s.waitUntilHealthy()
		machine.waitForLabels(3)
	})
}

func (n *simNode) waitForLabels(expectedCount int) {
	n.simulation.waitUntil(recoveryTimeout, "the labels", func() error {
		if count := len(n.listFiles(isStoreLabel)); count != expectedCount {
			return fmt.Errorf("%d labels, expected %d", count, expectedCount)
		}
		return nil
	})
}

// No crash during the erasure or the creation may leave a log or tables without a label, which would stop the rebuild.
func TestRebuild_ContinuesAfterACrashAtEachStep(t *testing.T) {
	for _, name := range []string{"control", "FORMAT"} {
		for operationCount := 1; operationCount <= 3; operationCount++ {
			t.Run(fmt.Sprintf("%s_%d", name, operationCount), func(t *testing.T) {
				runIdleCluster(t, newOptions(), func(s *simulation) {
					machine := s.nodes[0]
					storeID := machine.requireStatus().Node.StoreId
					s.monitor.allowDamage(machine)
					machine.crashProcess(simdisk.ProcessCrash)
					machine.removeRootFiles("identity")
					isStep := func(filePath string) bool { return strings.HasPrefix(path.Base(filePath), name) }
					crashed := machine.crashAtOperation(operationCount, isStep, simdisk.ProcessCrash)
					machine.startProcess()
					s.waitForEvent(crashed, "a crash during the rebuild")
					time.Sleep(time.Second)
					machine.startProcess()
					machine.waitUntilRebuilt(storeID)
				})
			})
		}
	}
}

// The first start after an upgrade finds no room for one label, so the next must accept that volume.
func TestStore_OpensAVolumeThatHadNoRoomForItsLabel(t *testing.T) {
	for _, name := range []string{datadir.LogName, datadir.TablesName} {
		t.Run(name, func(t *testing.T) {
			runIdleCluster(t, newOptions(), func(s *simulation) {
				machine := s.nodes[0]
				labelPath := fmt.Sprintf("%s/%s/store-%016x", dataDirectory, name, machine.requireStatus().Node.StoreId)
				machine.stopProcess()
				machine.removeLabels(dataDirectory)
				failed := machine.interceptNth(1,
					func(operation simdisk.Operation) bool {
						return operation.Kind.IsMutation() && operation.Path == labelPath
					},
					func(simdisk.Operation) error { return syscall.ENOSPC })
				machine.startProcess()
				s.waitForEvent(failed, "the creation of the label")
				s.waitUntilHealthy()
				require.Len(s.t, machine.listFiles(isStoreLabel), 1)
				machine.stopProcess()
				machine.startProcess()
				s.waitUntilHealthy()
				machine.waitForLabels(3)
			})
		})
	}
}

// The running store may replace the file by which a start recognizes a log.
func TestRebuild_ErasesAVolumeThatLostItsLabelWhileTheStoreRan(t *testing.T) {
	runIdleCluster(t, newOptions(), func(s *simulation) {
		machine := s.nodes[0]
		storeID, fs := machine.requireStatus().Node.StoreId, machine.getDisk().Mount()
		s.monitor.allowDamage(machine)
		require.NoError(s.t, fs.Remove(fmt.Sprintf("%s/%s/store-%016x", dataDirectory, datadir.LogName, storeID)))
		machine.stopProcess()
		require.NoError(s.t, machine.getDisk().Mount().RemoveAll(dataDirectory+"/"+datadir.TablesName))
		machine.startProcess()
		machine.waitUntilRebuilt(storeID)
	})
}
