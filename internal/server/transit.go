package server

import "time"

// maxDriftDivisor allows the clocks of a client and a node to differ in rate by 0.1%.
const maxDriftDivisor = 1000

// transitClock estimates how long a stream's batches have waited in front of the node: in the
// network, in socket buffers and during a pause. The fastest batch counts as not delayed.
type transitClock struct {
	// offset is the lowest difference of the two clocks, as of updatedAt, which is 0 before the first batch.
	offset, updatedAt time.Duration
}

// measureDelay takes the sender's clock and the server's uptime. It errs only toward a shorter delay,
// unless the sender's clock has stopped. A sender that notices that sets its clock ahead.
func (c *transitClock) measureDelay(sentAtMs uint64, now time.Duration) time.Duration {
	if sentAtMs == 0 {
		return 0
	}
	// Only differences matter, so an overflow does no harm.
	offset := now - time.Duration(sentAtMs)*time.Millisecond
	delay := offset - c.offset - (now-c.updatedAt)/maxDriftDivisor
	if c.updatedAt == 0 || delay < 0 {
		delay = 0
	}
	c.offset, c.updatedAt = offset-delay, now
	return delay
}
