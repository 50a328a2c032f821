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

// The load is an open loop of five times the rate of the leader's connections.
func TestSlowLink_OfTheLeaderStopsWritesOnlyBriefly(t *testing.T) {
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
			for index := 0; clock.Sleep(ctx, 40*time.Millisecond) == nil; index++ {
				request := newPut(s.getKey(testedShard, fmt.Sprint("load", index%16)), strings.Repeat("v", 4000))
				writers.Go(func() { recordResult(s.sendThroughClient(request, 5*time.Second).Outcome == outcomeApplied) })
			}
		})
		time.Sleep(2 * time.Second)
		s.fabric.SetHostFaults(leader.host, simnet.HostFaults{BytesPerSecond: 20_000})
		time.Sleep(30 * time.Second)
		s.fabric.SetHostFaults(leader.host, simnet.HostFaults{})
		cancel()
		writers.Wait()
		require.LessOrEqual(s.t, outage, writeOutageLimit)
	})
}
