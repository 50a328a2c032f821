package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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

func TestZeroedMetadata_OfAllNodesCondemnsNoStore(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.waitUntilHealthy()
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		for _, machine := range s.nodes {
			for _, name := range []string{"/identity", "/topology", "/tables/FORMAT"} {
				file, err := machine.getDisk().Mount().Create(dataDirectory+name, vfs.WriteCategoryUnspecified)
				require.NoError(s.t, err)
				_, err = file.Write(make([]byte, 64))
				require.NoError(s.t, errors.Join(err, file.Close()))
			}
		}
		s.startNodes()
		s.waitUntilHealthy()
	})
}

func TestStart_RepeatsTheCheckForWhichAnEarlierReleaseCondemnsASalvagedStore(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		for _, machine := range s.nodes {
			reason := []byte("shard 1: the log has replica 1, but the tables have replica 0: corrupt data")
			require.NoError(s.t, disk.WriteFile(machine.getDisk().Mount(), dataDirectory+"/damaged", 1, reason))
		}
		s.startNodes()
		s.waitUntilHealthy()
	})
}
