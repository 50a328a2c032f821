//go:build !linux

package bench

// newPreciseSleeper uses Go's timers, which kqueue does not round to milliseconds.
func newPreciseSleeper() (sleeper, error) { return runtimeSleeper{}, nil }
