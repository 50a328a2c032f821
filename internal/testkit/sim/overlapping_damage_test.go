package sim

import (
	"fmt"
	"testing"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func TestBitFlips_InOverlappingBlocksOfAllReplicasAreRepaired(t *testing.T) {
	for _, runningCount := range []int{3, 5} {
		t.Run(fmt.Sprint(runningCount), func(t *testing.T) {
			options := newDamageOptions()
			// Each flush has one block, and none is compacted.
			options.engineTuning.BlockSize, options.engineTuning.Level0Depth = 1<<20, 1000
			runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
				var records []storedRecord
				// The last flush has the applied state, and stays intact.
				for flush := range runningCount + 1 {
					for index := range storedKeyCount {
						records = append(records, s.putRecord(testedShard, flush*storedKeyCount+index))
					}
					s.waitUntilFlushed(testedShard)
				}
				s.stopWorkload()
				s.crashNodes(simdisk.ProcessCrash, s.nodes...)
				running := s.nodes[:runningCount]
				for index, machine := range running {
					machine.flipBitInValue(isTableFile, records[index*storedKeyCount+storedKeyCount/2].value)
					// No repair ends before each replica knows of its damage.
					machine.setInterceptor(failInstallations)
					machine.startProcess()
				}
				s.scrubTestedShard()
				for _, machine := range running {
					machine.waitUntilDamaged()
				}
				for _, machine := range running {
					machine.setInterceptor(nil)
				}
				s.waitUntil(recoveryTimeout, "the repair of every running replica", func() error {
					for _, machine := range running {
						if replica := findReplica(machine.requireStatus(), testedShard); replica.GetDamage() != "" {
							return fmt.Errorf("%s has %v", machine.host, replica)
						}
					}
					return nil
				})
				s.requireRecords(records)
			})
		})
	}
}
