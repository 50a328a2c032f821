// Package admission bounds a shard's requests in progress by its own speed.
// Leaders use it, and so do clients, because an overloaded node also reads its
// streams late. See journal/overload.md.
package admission

import "math"

const (
	// minLimit requests are admitted at any speed.
	minLimit = 32
	// windowMs is the time that a shard may need for its backlog.
	windowMs = 200
	// A backlog starts to count at backlogFactor times that, so a node that is
	// merely slow for a few seconds, as during compactions, refuses nothing.
	backlogFactor = 3
	// overloadWindowCount consecutive windows with such a backlog are overload.
	// One stall of any length extends over at most two.
	overloadWindowCount = 3
)

// Limiter admits any burst. Under lasting overload its limit is what finished
// in the last window, which by Little's law holds the latency near windowMs.
// The zero value is usable. It is not concurrent.
type Limiter struct {
	windowStart int64
	// The counts are of the current window.
	finishedCount, refusedCount int
	// backlogCount is the number of consecutive windows with too long a backlog.
	backlogCount int
	limit        int
}

// AdmitRequest decides on a request that would make requestCount in progress.
func (l *Limiter) AdmitRequest(requestCount int) bool {
	if requestCount <= l.GetLimit() {
		return true
	}
	l.RecordRefusal()
	return false
}

// GetLimit returns the most requests that may be in progress.
func (l *Limiter) GetLimit() int {
	if l.IsOverloaded() {
		return l.limit
	}
	return math.MaxInt
}

// RecordRefusal notes that a request was refused because of GetLimit.
func (l *Limiter) RecordRefusal() { l.refusedCount++ }

// IsOverloaded reports whether the limit applies.
func (l *Limiter) IsOverloaded() bool { return l.backlogCount >= overloadWindowCount }

// RecordResult counts a request that was served.
func (l *Limiter) RecordResult() { l.finishedCount++ }

// UpdateLimit ends the window if it is long enough. A stall extends it. The
// owner calls it several times per window, with monotonic milliseconds.
func (l *Limiter) UpdateLimit(nowMs int64, requestCount int) {
	elapsed := nowMs - l.windowStart
	if requestCount == 0 && l.finishedCount == 0 {
		*l = Limiter{windowStart: nowMs}
	} else if elapsed >= windowMs && l.finishedCount > 0 {
		next := Limiter{windowStart: nowMs, limit: max(int(int64(l.finishedCount)*windowMs/elapsed), minLimit)}
		if l.refusedCount > 0 || requestCount > backlogFactor*next.limit {
			next.backlogCount = l.backlogCount + 1
		}
		*l = next
	}
}

// HasBacklog reports whether UpdateLimit must run again, even if no request arrives.
func (l *Limiter) HasBacklog() bool { return l.backlogCount > 0 }
