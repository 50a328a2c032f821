package sim

import (
	"testing"
	"time"
)

// A write with an unknown outcome cannot renew its session, so this holds only without a concurrent fault.
func TestAcceptClock_FailsNoConcurrentSessionWrite(t *testing.T) {
	runScenario(t, newFailoverOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		// The workload's model has no steps, so its short TTLs end first, and the step spares its long ones.
		const step = 2 * time.Hour
		s.stopWorkload()
		time.Sleep(4 * time.Second)
		stopProbes := s.startProbes(s.listDataShards()...)
		for _, offset := range []time.Duration{step, 0} {
			s.measureWrites(func() {
				s.acceptClocks(offset)
				time.Sleep(3 * time.Second)
			})
		}
		stopProbes()
	})
}
