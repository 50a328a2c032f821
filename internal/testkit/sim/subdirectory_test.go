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
