//go:build !linux

package bench

import "time"

// sleeper uses Go's timers, which kqueue does not round to milliseconds.
type sleeper struct{}

func newSleeper() (*sleeper, error) { return &sleeper{}, nil }

func (*sleeper) sleepFor(duration time.Duration) { time.Sleep(duration) }

func (*sleeper) closeTimer() {}
