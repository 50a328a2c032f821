package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPoller_ReportsEventsWhileIdleAndLeavesThatModeUnderLoad(t *testing.T) {
	p, err := newPoller()
	require.NoError(t, err)
	defer p.close()
	for _, timeout := range []time.Duration{0, time.Hour} {
		for range 100 {
			p.idle.recordWait(p.epollFD, time.Second)
		}
		require.Zero(t, p.waitForEvents(time.Millisecond))
		require.NotNil(t, p.idle.file)
		if timeout == 0 {
			p.interrupt()
		} else {
			time.AfterFunc(10*time.Millisecond, p.interrupt)
		}
		count, hasWaited := p.idle.waitForEvents(p.events[:], timeout)
		require.True(t, hasWaited)
		require.Equal(t, 1, count)
	}
	for range 50 {
		p.idle.recordWait(p.epollFD, 0)
	}
	require.Nil(t, p.idle.file)
}
