package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// These tests assert the present behavior of entries in docs/reference/known-issues.md, so a fix makes them fail.
// The case with the clock offset 0 has the behavior that is required for every offset.

func TestExpectedFailure_TTLOutlastsAStartOfAllNodesWithClocksAhead(t *testing.T) {
	for offset, expectedValue := range map[time.Duration]string{0: "token", 12 * time.Minute: ""} {
		t.Run(offset.String(), func(t *testing.T) {
			runIdleCluster(t, newOptions(), func(s *simulation) {
				s.createWorkload()
				key := s.putToken(10 * time.Minute)
				s.crashNodes(simdisk.PowerLoss, s.nodes...)
				setClocks(offset, s.nodes...)
				s.startNodes()
				s.waitUntilHealthy()
				require.Equal(s.t, expectedValue, s.readValue(key))
			})
		})
	}
}
