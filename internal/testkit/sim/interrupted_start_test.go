package sim

import (
	"testing"
	"time"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func TestCrashDuringStart_KeepsABareMajorityServing(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		live, target := s.nodes[:3], s.nodes[0]
		s.crashNodes(simdisk.ProcessCrash, s.nodes[3:]...)
		for operationNumber := 1; operationNumber <= 16; operationNumber++ {
			target.crashProcess(simdisk.ProcessCrash)
			for range 1 + operationNumber%2 {
				crashed := target.crashAtOperation(operationNumber, isLogFile, simdisk.ProcessCrash)
				target.startProcess()
				s.waitForEvent(crashed, "a crash")
			}
			target.startProcess()
			time.Sleep(pollInterval)
			s.applyOnAny(newPut(s.getKey(testedShard, "key"), "value"), live...)
		}
	})
}
