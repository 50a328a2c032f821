package transport

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/eventloop"
)

func TestCheckLoops_TellsABlockedLoopFromAnIdleOrOverloadedOne(t *testing.T) {
	for name, test := range map[string]struct {
		pollTimeout, cycleTime time.Duration
		isBlocked              bool
	}{
		"idle":       {pollTimeout: 5 * time.Second},
		"overloaded": {cycleTime: 850 * time.Millisecond},
		"blocked":    {cycleTime: 1250 * time.Millisecond, isBlocked: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				loop, stopped := eventloop.New(), make(chan struct{})
				go func() {
					defer close(stopped)
					defer loop.Close()
					for t.Context().Err() == nil {
						loop.Poll(test.pollTimeout)
						time.Sleep(test.cycleTime)
					}
				}()
				t.Cleanup(func() { <-stopped })
				transport, err := New(t.Context(), Config{Logger: slog.New(slog.DiscardHandler), Log: idleLog{}, Loops: []*eventloop.Loop{loop}})
				require.NoError(t, err)
				changeCount := 0
				for range 100 {
					time.Sleep(TickInterval)
					wasBlocked := transport.isBlocked.Load()
					if transport.checkLoops(); transport.isBlocked.Load() != wasBlocked {
						changeCount++
					}
				}
				require.Equal(t, test.isBlocked, changeCount > 0)
				require.Equal(t, test.isBlocked, changeCount > 2, "the node reconnects when the loop runs again")
			})
		})
	}
}
