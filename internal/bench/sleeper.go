package bench

import "time"

// sleeper paces one generator.
type sleeper interface {
	sleepFor(time.Duration)
	closeTimer()
}

// runtimeSleeper uses Go's timers, which testing/synctest simulates.
type runtimeSleeper struct{}

func (runtimeSleeper) sleepFor(duration time.Duration) { time.Sleep(duration) }

func (runtimeSleeper) closeTimer() {}

func (c *Config) newSleeper() (sleeper, error) {
	if c.isTimeSimulated {
		return runtimeSleeper{}, nil
	}
	return newPreciseSleeper()
}
