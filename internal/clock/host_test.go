package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeasureStalls_CountsOnlyTicksFromTheThreshold(t *testing.T) {
	for name, test := range map[string]struct{ syncTime, expected time.Duration }{
		"fast disk":                      {},
		"slow disk":                      {syncTime: 800 * time.Millisecond},
		"two stalls":                     {syncTime: 1900 * time.Millisecond, expected: 4 * time.Second},
		"stall that outlasts the action": {syncTime: time.Minute, expected: time.Minute + hostTickInterval},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				host := Host{SyncDisk: func() { time.Sleep(test.syncTime) }}
				require.Equal(t, test.expected, host.MeasureStalls(func() { time.Sleep(3050 * time.Millisecond) }))
			})
		})
	}
}
