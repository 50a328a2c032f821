// Package priority keeps background work from delaying requests.
package priority

import "sync/atomic"

var isDisabled atomic.Bool

// Disable makes LowerPermanently do nothing in this process. It is for simulations, whose
// time advances only once the background work has blocked too. See journal/simulation-seeds.md.
func Disable() { isDisabled.Store(true) }

// LowerPermanently lets other threads take the core from the calling goroutine. An
// unprivileged thread cannot undo that, so the goroutine keeps its thread until both end.
func LowerPermanently() {
	if !isDisabled.Load() {
		lowerThread()
	}
}
