package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func TestStepBack_RevivesNoRecordOfAnIdleShard(t *testing.T) {
	for name, scenario := range map[string]struct {
		stepBack func(*simulation, time.Duration)
		// expiredTime is the time from the last expiry until the step.
		expiredTime time.Duration
	}{
		"accepted":          {(*simulation).acceptClocks, 10 * time.Millisecond},
		"stop of all nodes": {(*simulation).restartAll, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
				s.stopWorkload()
				time.Sleep(4 * time.Second)
				// The second record expires too soon after the first for an entry of its own.
				const ttl = time.Minute
				keys, longKey := [][]byte{s.putToken(ttl), s.putToken(ttl + 500*time.Millisecond)}, s.putToken(time.Hour)
				expiryTime := time.Now().Add(ttl + 500*time.Millisecond)
				s.crashNodes(simdisk.PowerLoss, s.nodes...)
				s.startNodes()
				s.waitUntilHealthy()
				time.Sleep(time.Until(expiryTime) + scenario.expiredTime)
				scenario.stepBack(s, -time.Hour)
				time.Sleep(2 * time.Second)
				for _, key := range keys {
					require.Empty(s.t, s.readValue(key))
				}
				require.Equal(s.t, "token", s.readValue(longKey))
				s.requireExactTTL()
			})
		})
	}
}

// No client or node knows the shard's epoch before its first attempt has an unknown outcome.
func TestFirstWrite_AfterShardTimeWasSetBackSurvivesAStall(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.rewindShardTime()
		time.Sleep(100 * time.Millisecond)
		for _, machine := range s.nodes {
			machine.stallDisk(4*time.Second, isLogFile)
		}
		require.Zero(s.t, s.incrementThroughEveryInterface(time.Hour))
	})
}
