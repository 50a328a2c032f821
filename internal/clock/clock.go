// Package clock abstracts the wall clock, which can jump, and provides cancelable waits.
//
// Timeouts and tickers use package time directly: they are monotonic, and
// testing/synctest simulates them.
package clock

import "time"

// Clock reads a node's wall clock.
type Clock interface {
	// GetUnixMilli returns the time in milliseconds since the Unix epoch.
	GetUnixMilli() int64
}

// System is the operating system's wall clock.
type System struct{}

// GetUnixMilli implements Clock.
func (System) GetUnixMilli() int64 { return time.Now().UnixMilli() }
