package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// No damage is reserved, so the monitor reports any store that is replaced.
func TestBitFlips_InTheFramesAndMetadataOfAllNodesCondemnNoStore(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		key := s.getKey(testedShard, "key")
		s.stopWorkload()
		// The second round needs the files that the first has restored.
		for round := range 2 {
			value := newRandomValue(testedShard, round)[:100]
			s.waitUntilHealthy()
			s.applyRequest(newPut(key, value))
			time.Sleep(100 * time.Millisecond)
			s.applyRequest(newPut(s.getKey(testedShard, "later"), "later"))
			s.crashNodes(simdisk.PowerLoss, s.nodes...)
			for _, machine := range s.nodes {
				if machine.hasUnsealedRecord(value) {
					machine.flipBitInValue(isLogFile, value)
				}
				for _, name := range []string{"/identity", "/topology", "/FORMAT", "/MANIFEST"} {
					flipBitInFiles(func(path string) bool {
						return strings.Contains(path, name) && !strings.HasSuffix(path, disk.CopySuffix)
					})(s.t, machine, "")
				}
			}
			s.startNodes()
			require.Equal(s.t, value, s.readValue(key))
		}
	})
}
