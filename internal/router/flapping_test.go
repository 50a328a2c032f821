package router_test

import (
	"testing"
	"time"

	"github.com/dorellpay/onelog/internal/testkit/servertest"
)

// Two nodes that pause and resume answer their pings late, but nothing is saturated.
func TestDo_FailsOverWithinASecondAfterTwoNodesPausedRepeatedly(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		for range 6 {
			f.SetHandler(func(a servertest.Attempt) { servertest.NewLeaderHandler(a.Shard)(a) })
			requireAppliedBy(t, 1, f.sendWrite(1, time.Second))
			requireAppliedBy(t, 2, f.sendWrite(2, time.Second))

			f.Nodes[1].Process.SetPaused(true)
			f.Nodes[2].Process.SetPaused(true)
			f.ElectLeader(3)
			first, second := f.submitWrites(1, 1, time.Second), f.submitWrites(2, 1, time.Second)
			time.Sleep(1800 * time.Millisecond)
			requireAppliedBy(t, 3, <-first)
			requireAppliedBy(t, 3, <-second)
			f.Nodes[1].Process.SetPaused(false)
			f.Nodes[2].Process.SetPaused(false)
			time.Sleep(500 * time.Millisecond)
		}
	})
}
