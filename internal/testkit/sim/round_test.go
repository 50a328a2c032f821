package sim

import (
	"context"
	"fmt"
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

// The default network is too fast for rounds. Here they last 2 ms throughout the faults, and the batches of calls are paced.
func TestRounds_KeepPromisesUnderAFaultSchedule(t *testing.T) {
	const seedCount = 4
	t.Parallel()
	for index := range uint64(seedCount) {
		// startLoadSchedule keeps the cores saturated for the remainders 10 and 11.
		seed := 12*(seedCount**seedFlag+index) + 10 + index%2
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			options := drawOptions(seed, random)
			options.loadedTime, options.minLatency, options.maxLatency = loadPeriod, time.Millisecond, 2*time.Millisecond
			options.shardCount = max(options.shardCount, 3)
			runRandomFaults(t, options, random)
		})
	}
}
