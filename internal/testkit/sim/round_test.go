package sim

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// The machines are half busy and the round trip is over 4 ms, so a round lasts 2 ms.
func TestRounds_BoundTheSyncsOfABusyNodeAndSurviveAPowerLoss(t *testing.T) {
	const roundInterval, duration, writerCount = 2 * time.Millisecond, 400 * time.Millisecond, 24
	options := newOptions()
	options.loadedTime, options.maxLogLatency, options.shardCount = loadPeriod, 200*time.Microsecond, 10
	options.segmentSize, options.replayBudget, options.retentionBudget, options.memtableBudget = 8<<20, 64<<20, 64<<20, 16<<20
	runScenario(t, options, func(s *simulation, leader *simNode, _ []*simNode) {
		s.fabric.SetLatency(2*time.Millisecond, 2200*time.Microsecond)
		s.setSaturated(true)
		s.waitUntilArranged(false)
		s.setSaturated(false)
		stopProbes := s.startProbes(s.listDataShards()...)
		defer runInBackground(s.ctx, func(ctx context.Context) {
			var writers sync.WaitGroup
			for range writerCount {
				writers.Go(func() {
					for clock.Sleep(ctx, rand.N(time.Millisecond)) == nil {
						s.sendThroughClient(newPut(s.getKey(1+rand.Uint32N(uint32(options.shardCount)), "round"), "value"), time.Second)
					}
				})
			}
			writers.Wait()
		})()
		time.Sleep(time.Second)

		startTime, initialCount := time.Now(), leader.requireStatus().Counters["log_syncs"]
		time.Sleep(duration)
		syncCount := leader.requireStatus().Counters["log_syncs"] - initialCount
		require.LessOrEqual(t, syncCount, uint64(time.Since(startTime)/roundInterval*11/10))

		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		s.startNodes()
		stopProbes()
	})
}
