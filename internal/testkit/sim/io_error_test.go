package sim

import (
	"syscall"
	"testing"
	"time"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// The monitor reports a store that is damaged, or replaced, without injected damage.
func TestIOError_AtAnyReadOfRecoveryAndCatchUpDamagesNoStore(t *testing.T) {
	runAtEveryCrashPoint(t, func(c *crashPoint) {
		leader, target := c.createLoadedCluster()
		target.crashProcess(c.mode)
		// After a process crash the leader sends its log, and otherwise a snapshot.
		for index := 0; index < 8 && c.mode != simdisk.ProcessCrash; index++ {
			c.applyRequest(newPut(c.getKey(testedShard, "large"), string(make([]byte, c.options.retentionBudget/4))))
		}
		c.runWorkloadFor(100 * time.Millisecond)
		for _, machine := range []*simNode{leader, target} {
			machine.interceptNth(c.operationNumber,
				func(operation simdisk.Operation) bool {
					// Every status request reads the disk usage, so those calls never end.
					return !operation.Kind.IsMutation() && (operation.Kind != simdisk.KindStat || isTableFile(operation.Path))
				},
				func(operation simdisk.Operation) error {
					c.logEvent("EIO on %s: %s %s", machine.host, operation.Kind, operation.Path)
					c.isReached.Store(true)
					return syscall.EIO
				})
		}
		target.startProcess()
		c.waitUntilHealthy()
		leader.setInterceptor(nil)
		c.verifyRecovery(target)
	})
}
