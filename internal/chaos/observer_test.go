package chaos

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/testkit/history"
)

func TestWaitUntil_RecordsAViolationAfterItsTimeoutExcludingHostStalls(t *testing.T) {
	for name, test := range map[string]struct{ syncTime, stallTime time.Duration }{
		"fast disk": {},
		"slow disk": {syncTime: 400 * time.Millisecond},
		"stall":     {stallTime: 2 * rejoinTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime, pendingStall := time.Now(), test.stallTime
				o := &observer{results: &resultSet{checks: map[string]history.CheckResult{}}, host: clock.Host{SyncDisk: func() {
					time.Sleep(test.syncTime + pendingStall)
					pendingStall = 0
				}}}
				err := o.waitUntil(t.Context(), checkRejoin, rejoinTimeout, func(context.Context) error { return errors.New("not ready") })
				require.ErrorIs(t, err, errViolation)
				require.Equal(t, rejoinTimeout+test.stallTime, time.Since(startTime))
				require.Equal(t, 1, o.results.checks[checkRejoin].ViolationCount)
			})
		})
	}
}
