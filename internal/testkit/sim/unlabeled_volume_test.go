package sim

import (
	"fmt"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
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
	for _, name := range []string{node.LogName, node.TablesName} {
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
				require.Contains(s.t, machine.requireStatus().Problem, "belongs to a store of an earlier release")

				exchangeVolumes("/other", "/own")
				machine.startProcess()
				s.waitUntilHealthy()
				require.Equal(s.t, storeID, machine.requireStatus().Node.StoreId)
			})
		})
	}
}

// The first start after an upgrade finds no room for one label, so the next must accept that volume.
func TestStore_OpensAVolumeThatHadNoRoomForItsLabel(t *testing.T) {
	for _, name := range []string{node.LogName, node.TablesName} {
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
				require.Len(s.t, machine.listFiles(isStoreLabel), 3)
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
		require.NoError(s.t, fs.Remove(fmt.Sprintf("%s/%s/store-%016x", dataDirectory, node.LogName, storeID)))
		machine.stopProcess()
		require.NoError(s.t, machine.getDisk().Mount().RemoveAll(dataDirectory+"/"+node.TablesName))
		machine.startProcess()
		machine.waitUntilRebuilt(storeID)
	})
}
