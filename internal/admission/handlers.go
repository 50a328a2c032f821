package admission

import (
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// handlerQueueDelay is the allowed mean of the wait for a goroutine, plus the time in the handler while the node is busy.
	handlerQueueDelay = 15 * time.Millisecond
	// That much of the time in the handler is a commit, and is allowed in addition.
	handlerCommitTime = 10 * time.Millisecond
	// Refusals begin only above lateHandlerDelay, which is half of the target for the p99. A pool whose callers wait for less needs none.
	lateHandlerDelay = 50 * time.Millisecond
	// A delay counts only with minHandlerQueueLength requests, so that a starved process is no overload.
	// It must recur in lastingRoundCount rounds of updateInterval, so that a burst is none.
	minHandlerQueueLength, lastingRoundCount = 64, 4
	// A delay that falls by 1/drainDivisor below that of the first such round belongs to a queue that drains, and restarts their count.
	drainDivisor = 8
	// Below busyUtilization, a handler waits for a disk or a peer, and no refusal would shorten that.
	busyUtilization = 0.85
	// maxHoldTime bounds the hold. For that long after a refusal, one late round suffices, because the held callers return.
	maxHoldTime = 750 * time.Millisecond
	// probeInterval separates the end of a probe from the next.
	probeInterval = 5 * time.Millisecond
)

// HandlerQueue bounds the latency of HTTP and unary gRPC requests whose callers have a pool of connections. See journal/credits.md.
//
// The pool bounds their backlog, so a Controller sees none that grows. They also wait in the runtime's network poller, where no handler sees them. So a probe, a byte in a pipe, waits
// in the same queue, and counts the requests that start before it. Their callers do not shed, and a refusal costs most
// of what a request costs. The excess is therefore refused after a hold, during which its connections send nothing.
//
// Invariant: at most one probe is in the pipe, and only requests send one, so an idle node has none.
type HandlerQueue struct {
	reader, writer *os.File
	startTime      time.Time
	stopped        sync.WaitGroup
	getUtilization func() float64

	startedCount atomic.Int64
	// finishedCount and handlerTime are sums over the round.
	finishedCount, handlerTime atomic.Int64
	// excessCount is the number of the next requests to refuse.
	excessCount atomic.Int64
	// busyUntil is maxHoldTime after the latest probe that has found a queue. It is an offset from startTime.
	busyUntil atomic.Int64
	// nextProbeAt is an offset from startTime, or isProbing.
	nextProbeAt atomic.Int64
	// probeSentAt and probeStartedCount describe the probe in the pipe.
	probeSentAt, probeStartedCount atomic.Int64

	// These belong to the goroutine that reads the pipe.
	lateRoundCount          int
	roundStartAt, refusedAt time.Duration
	// firstLateDelay is the delay of the first of the late rounds.
	firstLateDelay time.Duration
	// These are sums over the round's probes. Each delay is weighted by the length of its queue.
	queuedCount   int64
	weightedDelay time.Duration
}

const isProbing = -1

// NewHandlerQueue returns a queue that the caller must close. It needs real time and real descriptors.
func NewHandlerQueue(getUtilization func() float64) (*HandlerQueue, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	q := &HandlerQueue{reader: reader, writer: writer, startTime: time.Now(), getUtilization: getUtilization}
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

// FinishRequest takes the time since the admission. It does nothing for a nil queue.
func (q *HandlerQueue) FinishRequest(latency time.Duration) {
	if q != nil {
		q.finishedCount.Add(1)
		// A few long waits for a lock or a stalled shard must not decide a round.
		q.handlerTime.Add(int64(min(latency, 2*maxLatencyFactor*(handlerQueueDelay+handlerCommitTime))))
	}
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

func (q *HandlerQueue) recordProbe(delay time.Duration, queueLength int64, now time.Duration) {
	if queueLength >= minHandlerQueueLength {
		q.busyUntil.Store(int64(now + maxHoldTime))
	}
	q.queuedCount, q.weightedDelay = q.queuedCount+queueLength, q.weightedDelay+delay*time.Duration(queueLength)
	if now-q.roundStartAt >= updateInterval {
		q.finishRound(now)
	}
}

// finishRound refuses half of the requests by which the queue is too long. The next round finds the rest.
func (q *HandlerQueue) finishRound(now time.Duration) {
	finishedCount, handlerTime := q.finishedCount.Swap(0), time.Duration(q.handlerTime.Swap(0))
	delay := q.weightedDelay / time.Duration(max(q.queuedCount, 1))
	queuedTime := delay
	if q.getUtilization() >= busyUtilization {
		meanHandlerTime := handlerTime / time.Duration(max(finishedCount, 1))
		delay, queuedTime = delay+meanHandlerTime, delay+max(meanHandlerTime-handlerCommitTime, 0)
	}
	// This is Little's law.
	queueLength := finishedCount * int64(delay) / int64(now-q.roundStartAt)
	q.roundStartAt, q.queuedCount, q.weightedDelay = now, 0, 0
	isRefusing := q.refusedAt != 0 && now-q.refusedAt < maxHoldTime
	if queuedTime <= handlerQueueDelay || !isRefusing && queuedTime <= lateHandlerDelay || queueLength < minHandlerQueueLength {
		q.lateRoundCount = 0
		q.excessCount.Store(0)
		return
	}
	if q.lateRoundCount == 0 || queuedTime < q.firstLateDelay-q.firstLateDelay/drainDivisor {
		q.lateRoundCount, q.firstLateDelay = 0, queuedTime
	}
	if q.lateRoundCount++; q.lateRoundCount >= lastingRoundCount || isRefusing {
		q.refusedAt = now
		q.excessCount.Store(queueLength * int64(queuedTime-handlerQueueDelay) / int64(2*delay))
	}
}
