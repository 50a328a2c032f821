package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// stallFlushes blocks the writes of new tables for duration. It must not delay a
// start: a node that is not running cannot witness a peer's rollback.
func (n *simNode) stallFlushes(duration time.Duration) {
	n.simulation.logEvent("stall the flushes of %s for %v", n.host, duration)
	endTime := time.Now().Add(duration)
	n.setInterceptor(func(operation simdisk.Operation) error {
		if operation.Kind == simdisk.KindWrite && isStagedFile(operation.Path) {
			time.Sleep(time.Until(endTime))
		}
		return nil
	})
}

// The log reports a flush lag only if more than eight shards hold its oldest
// segment, which is more than drawOptions ever creates.
func TestFlushLag_EndsAndKeepsPromisesUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("-short runs only the random schedules and the crash points")
	}
	t.Parallel()
	seed := max(*seedFlag, 1)
	random := rand.New(rand.NewPCG(seed, 1))
	options := drawOptions(seed, random)
	// The memtable budget would otherwise throttle before the log does.
	options.shardCount, options.memtableBudget, options.snapshotRate = 16, 4<<20, 0
	outcome := runSimulation(t, options, func(s *simulation) {
		defer runInBackground(s.ctx, func(ctx context.Context) {
			for index := 0; clock.Sleep(ctx, 10*time.Millisecond) == nil; index++ {
				key := fmt.Appendf(nil, "filler-%d", index%256)
				s.goroutines.Go(func() { s.sendThroughClient(newPut(key, string(make([]byte, 2<<10))), time.Second) })
			}
		})()
		stallRandom := rand.New(rand.NewPCG(seed, 2))
		defer runInBackground(s.ctx, func(ctx context.Context) {
			for clock.Sleep(ctx, 2*time.Second) == nil {
				pickOne(stallRandom, s.nodes...).stallFlushes(4 * time.Second)
			}
		})()
		s.runFaultSchedule(random)
	})
	require.Positive(t, outcome.report.AcknowledgedWriteCount)
}
