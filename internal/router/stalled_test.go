package router_test

import (
	"testing"
	"time"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
)

// The old leader answers pings but no request, as when it cannot receive from its peers.
func TestSubmit_ResumesSoonWhenLeaderIsStalledAndCandidateHoldsProbes(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		setFollowerHandler := func(handler servertest.Handler) {
			f.SetHandler(func(a servertest.Attempt) {
				if a.NodeID != 1 {
					handler(a)
				}
			})
		}
		setFollowerHandler(func(a servertest.Attempt) {
			time.AfterFunc(200*time.Millisecond, func() { a.Fail(request.NotApplied, notLeader, 0) })
		})
		responses := f.submitWrites(1, 1, time.Second)
		time.Sleep(720 * time.Millisecond)
		setFollowerHandler(servertest.NewLeaderHandler(3))
		requireAppliedBy(t, 3, <-responses)
	})
}
