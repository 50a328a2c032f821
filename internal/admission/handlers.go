package admission

import (
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// handlerQueueDelay is the allowed wait for a goroutine. A forwarded request waits three times.
	handlerQueueDelay = 15 * time.Millisecond
	// A wait counts only if minHandlerQueueLength requests have started meanwhile, so that a starved process
	// is no overload. It must recur in lastingProbeCount probes in a row, so that a burst is none.
	minHandlerQueueLength, lastingProbeCount = 64, 4
	// maxHoldTime bounds the hold. For that long after a refusal, one late probe suffices, because the held callers return.
	maxHoldTime = 900 * time.Millisecond
	// probeInterval separates the end of a probe from the next.
	probeInterval = 5 * time.Millisecond
)

// HandlerQueue bounds the wait of HTTP and unary gRPC requests for their goroutines. See journal/node-admission.md.
//
// Those requests wait in the runtime's network poller, where no handler sees them. So a probe, a byte in a pipe, waits
// in the same queue, and counts the requests that start before it. Their callers do not shed, and a refusal costs most
// of what a request costs. The excess is therefore refused after a hold, during which its connections send nothing.
//
// Invariant: at most one probe is in the pipe, and only requests send one, so an idle node has none.
type HandlerQueue struct {
	reader, writer *os.File
	startTime      time.Time
	stopped        sync.WaitGroup

	startedCount atomic.Int64
	// excessCount is the number of the next requests to refuse.
	excessCount atomic.Int64
	// busyUntil is maxHoldTime after the latest probe that has found a queue. It is an offset from startTime.
	busyUntil atomic.Int64
	// nextProbeAt is an offset from startTime, or isProbing.
	nextProbeAt atomic.Int64
	// probeSentAt and probeStartedCount describe the probe in the pipe.
	probeSentAt, probeStartedCount atomic.Int64

	// These belong to the goroutine that reads the pipe.
	lateProbeCount int
	refusedAt      time.Duration
}

const isProbing = -1

// NewHandlerQueue returns a queue that the caller must close. It needs real time and real descriptors.
func NewHandlerQueue() (*HandlerQueue, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	q := &HandlerQueue{reader: reader, writer: writer, startTime: time.Now()}
	q.stopped.Go(q.readProbes)
	return q, nil
}

// Close ends the probes.
func (q *HandlerQueue) Close() {
	_ = q.writer.Close()
	q.stopped.Wait()
	_ = q.reader.Close()
}

// AdmitRequest returns 0, or the time after which the request must be refused. A nil queue admits all.
func (q *HandlerQueue) AdmitRequest() (holdTime time.Duration) {
	if q == nil {
		return 0
	}
	startedCount, now := q.startedCount.Add(1), time.Since(q.startTime)
	if dueAt := q.nextProbeAt.Load(); dueAt != isProbing && now >= time.Duration(dueAt) && q.nextProbeAt.CompareAndSwap(dueAt, isProbing) {
		q.probeSentAt.Store(int64(now))
		q.probeStartedCount.Store(startedCount)
		_, _ = q.writer.Write([]byte{0}) // It fails only after Close.
	}
	if q.excessCount.Load() <= 0 || q.excessCount.Add(-1) < 0 {
		return 0
	}
	return drawHoldTime()
}

// GetHoldTime returns the time for which any other refusal for overload must be held. It is 0 for a nil queue.
func (q *HandlerQueue) GetHoldTime() time.Duration {
	if q == nil || time.Since(q.startTime) >= time.Duration(q.busyUntil.Load()) {
		return 0
	}
	return drawHoldTime()
}

func drawHoldTime() time.Duration {
	// The jitter keeps the callers from returning together.
	return maxHoldTime - rand.N(maxHoldTime/3)
}

func (q *HandlerQueue) readProbes() {
	for buffer := make([]byte, 1); ; {
		if _, err := q.reader.Read(buffer); err != nil {
			return
		}
		now := time.Since(q.startTime)
		q.recordProbe(now-time.Duration(q.probeSentAt.Load()), q.startedCount.Load()-q.probeStartedCount.Load(), now)
		q.nextProbeAt.Store(int64(now + probeInterval))
	}
}

// recordProbe refuses half of the requests by which the queue is too long. The next probe finds the rest.
func (q *HandlerQueue) recordProbe(delay time.Duration, queueLength int64, now time.Duration) {
	if queueLength >= minHandlerQueueLength {
		q.busyUntil.Store(int64(now + maxHoldTime))
	}
	if delay <= handlerQueueDelay || queueLength < minHandlerQueueLength {
		q.lateProbeCount = 0
		q.excessCount.Store(0)
		return
	}
	if q.lateProbeCount++; q.lateProbeCount >= lastingProbeCount || q.refusedAt != 0 && now-q.refusedAt < maxHoldTime {
		q.refusedAt = now
		q.excessCount.Store(queueLength * int64(delay-handlerQueueDelay) / int64(2*delay))
	}
}
