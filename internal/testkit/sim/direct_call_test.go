package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/txn"
)

// transferUntilDirect returns the number of its transfers, of which the last ten have needed no router.
func (p *shardPair) transferUntilDirect() (transferCount int) {
	p.waitUntil(recoveryTimeout, "transfers with only direct calls", func() error {
		previousCount := p.callSource.requireStatus().Counters["routed_calls"]
		for range 10 {
			p.requireOutcome(outcomeApplied, p.startTransfer(1)())
			transferCount++
		}
		if count := p.callSource.requireStatus().Counters["routed_calls"] - previousCount; count > 0 {
			return fmt.Errorf("%d calls were routed", count)
		}
		return nil
	})
	return transferCount
}

func TestTransaction_FindsTheNextLeaderAfterADirectCallBeforeItsTimeout(t *testing.T) {
	for name, failLeader := range map[string]func(p *shardPair, leader *simNode){
		"crash":     func(_ *shardPair, leader *simNode) { leader.crashProcess(simdisk.ProcessCrash) },
		"stop":      func(_ *shardPair, leader *simNode) { leader.stopProcess() },
		"partition": func(p *shardPair, leader *simNode) { p.isolateNodes(leader) },
	} {
		t.Run(name, func(t *testing.T) {
			runShardPair(t, func(p *shardPair) {
				transferCount := p.transferUntilDirect()
				failLeader(p, p.monitor.findLatestLeader(p.remoteShard))
				startTime := time.Now()
				p.requireOutcome(outcomeApplied, p.startTransfer(1)())
				require.Less(p.t, time.Since(startTime), txn.CallTimeout)
				p.requireTransferred(transferCount + 1 + p.transferUntilDirect())
			})
		})
	}
}

func TestTransaction_TakesARelayIfTheLinkOfItsDirectCallsIsCut(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		transferCount := p.transferUntilDirect()
		p.fabric.Partition([]string{p.host}, []string{p.monitor.findLatestLeader(p.remoteShard).host})
		p.requireOutcome(outcomeApplied, p.startTransfer(1)())
		p.healNetwork()
		p.requireTransferred(transferCount + 1 + p.transferUntilDirect())
	})
}
