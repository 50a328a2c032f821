package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Every node gets an empty volume in turn, which cannot be told from the replacement of its disk.
func TestExchangedVolumes_LoseNoWriteWhileAllAreKept(t *testing.T) {
	runScenario(t, newFleetOptions(5), func(s *simulation, _ *simNode, _ []*simNode) {
		key, originals := s.getKey(testedShard, "key"), mountedDisks{}
		for _, machine := range s.nodes {
			storeID := machine.requireStatus().Node.StoreId
			originals[machine] = s.swapDisks(createEmptyDisks(machine))[machine]
			machine.waitUntilRebuilt(storeID)
			s.applyRequest(newPut(key, machine.host))
		}
		replacements := s.swapDisks(originals)
		time.Sleep(unmountedDuration)
		s.requireRefusal(key, s.nodes...)
		s.swapDisks(replacements)
		require.Equal(s.t, s.nodes[4].host, s.readValue(key))
		s.waitUntilHealthy()
	})
}
