package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// A majority of a shard starts while the volume of one subdirectory is not mounted.
func TestStore_ServesAgainAfterAStartWithoutASubdirectory(t *testing.T) {
	for _, name := range []string{node.LogName, node.TablesName} {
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
	for _, name := range []string{node.LogName, node.TablesName} {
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
