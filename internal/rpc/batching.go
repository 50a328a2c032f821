package rpc

import "time"

// The batching policy of request streams, in both directions. A message
// costs as much CPU as several requests, so messages must be shared under load.
//
// A batch is sent when it holds 1/batchDivisor of the stream's unanswered
// requests. By Little's law it fills in 1/batchDivisor of the request latency,
// whatever the rate, and a stream with fewer than 2*batchDivisor unanswered
// requests never waits. See journal/client-batching.md.
const (
	batchDivisor = 8
	// fullBatchCount is the size beyond which a larger batch saves little.
	fullBatchCount = 64
	maxBatchDelay  = time.Millisecond

	// MaxBatchSize is the encoded size in bytes at which a batch is closed.
	MaxBatchSize = 256 << 10
)

// ClusterIDHeader is the stream metadata that names the client's cluster.
const ClusterIDHeader = "onelog-cluster-id"

// BatchTrigger tells a stream's sender when to send what is queued. The mutex
// of the queue must be held for Update and Reset.
type BatchTrigger struct {
	wakeSender func()

	timer             *time.Timer
	isArmed, hasFired bool
}

// NewBatchTrigger returns a trigger for an empty queue. wakeSender must not block.
func NewBatchTrigger(wakeSender func()) *BatchTrigger {
	return &BatchTrigger{wakeSender: wakeSender}
}

// Update applies the policy after a change of the queue's length or of the
// number of the stream's other unanswered requests. If it returns true, the
// caller must call Fire, which is best done after unlocking: it can wake a thread.
func (t *BatchTrigger) Update(queuedCount, pendingCount int) (mustFire bool) {
	return t.UpdateWithLimits(queuedCount, pendingCount/batchDivisor, maxBatchDelay)
}

// UpdateWithLimits is Update for a batch that is sent with fullCount requests, or maxDelay after its first.
func (t *BatchTrigger) UpdateWithLimits(queuedCount, fullCount int, maxDelay time.Duration) (mustFire bool) {
	switch {
	case t.hasFired || queuedCount == 0:
	case queuedCount >= min(fullCount, fullBatchCount):
		t.hasFired = true
		return true
	case t.timer == nil:
		t.isArmed, t.timer = true, time.AfterFunc(maxDelay, t.Fire)
	case !t.isArmed:
		t.isArmed = true
		t.timer.Reset(maxDelay)
	}
	return false
}

// Fire wakes the sender now.
func (t *BatchTrigger) Fire() {
	t.wakeSender()
}

// Reset records that the sender has taken the queue.
func (t *BatchTrigger) Reset() {
	if t.isArmed {
		t.timer.Stop()
	}
	t.isArmed, t.hasFired = false, false
}
