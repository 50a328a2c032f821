package eventloop

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoop_CountsAllTimeOutsideItsWaitsAsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := New()
		defer loop.Close()
		for _, timeout := range []time.Duration{time.Minute, 0, time.Minute} {
			time.Sleep(time.Second)
			loop.Poll(timeout)
		}
		require.Equal(t, 3*time.Second, loop.GetBusyTime())
	})
}
