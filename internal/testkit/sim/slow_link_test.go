package sim

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
)

// slowLinkLoad is an open loop of one put per interval, beside a leader whose connections carry bytesPerSecond.
type slowLinkLoad struct {
	valueSize, bytesPerSecond int
	interval, timeout         time.Duration
}

// runWithSlowLink passes the longest time without an applied put to checkOutage.
func runWithSlowLink(t *testing.T, load slowLinkLoad, checkOutage func(t require.TestingT, outage time.Duration)) {
	options := newOptions()
	options.shardCount = 1
	options.memtableBudget, options.segmentSize, options.replayBudget, options.retentionBudget = 16<<20, 1<<20, 32<<20, 64<<20
	runScenario(t, options, func(s *simulation, leader *simNode, _ []*simNode) {
		s.stopWorkload()
		ctx, cancel := context.WithCancel(s.ctx)
		var writers sync.WaitGroup
		var mutex sync.Mutex
		var outage time.Duration
		appliedTime := time.Now()
		recordResult := func(isApplied bool) {
			mutex.Lock()
			defer mutex.Unlock()
			if outage = max(outage, time.Since(appliedTime)); isApplied {
				appliedTime = time.Now()
			}
		}
		writers.Go(func() {
			for index := 0; clock.Sleep(ctx, load.interval) == nil; index++ {
				request := newPut(s.getKey(testedShard, fmt.Sprint("load", index%16)), strings.Repeat("v", load.valueSize))
				writers.Go(func() { recordResult(s.sendThroughClient(request, load.timeout).Outcome == outcomeApplied) })
			}
		})
		time.Sleep(2 * time.Second)
		s.fabric.SetHostFaults(leader.host, simnet.HostFaults{BytesPerSecond: load.bytesPerSecond})
		time.Sleep(30 * time.Second)
		s.fabric.SetHostFaults(leader.host, simnet.HostFaults{})
		cancel()
		writers.Wait()
		checkOutage(s.t, outage)
	})
}

// The load is five times the rate of the leader's connections.
func TestSlowLink_OfTheLeaderStopsWritesOnlyBriefly(t *testing.T) {
	load := slowLinkLoad{valueSize: 4000, bytesPerSecond: 20_000, interval: 40 * time.Millisecond, timeout: 5 * time.Second}
	runWithSlowLink(t, load, func(t require.TestingT, outage time.Duration) { require.LessOrEqual(t, outage, writeOutageLimit) })
}

// The load is 13 times the rate of the leader's connections. See docs/reference/known-issues.md.
func TestExpectedFailure_SlowLinkOfTheLeaderStopsWritesWithAShortTimeoutOnlyBriefly(t *testing.T) {
	load := slowLinkLoad{valueSize: 200, bytesPerSecond: 1500, interval: 10 * time.Millisecond, timeout: time.Second}
	runWithSlowLink(t, load, func(t require.TestingT, outage time.Duration) { require.Greater(t, outage, writeOutageLimit) })
}
