package health

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/eventloop"
)

// Worker is what one of the store's workers and the monitor know of each other.
type Worker struct {
	Loop *eventloop.Loop
	// Post runs action on the worker's goroutine.
	Post func(action func())

	// ServedCount counts the replies without an error.
	ServedCount atomic.Uint64
	// CallCount counts the replies to calls of other shards.
	CallCount atomic.Uint64
	// HasShards is set if the topology places a shard on the worker, and KnowsLeader if any replica has a leader.
	HasShards, KnowsLeader atomic.Bool
	// IsThrottled is set while a limit that all its replicas share stops proposals. FollowsMostShards is set unless over half of them lead.
	IsThrottled, FollowsMostShards atomic.Bool
	// HasCompactionDebt is set while the node's compactions are behind.
	HasCompactionDebt atomic.Bool
	// LedDataShardCount omits the metadata group.
	LedDataShardCount atomic.Uint32

	isLightlyLoaded atomic.Bool
	queueDelay      durationSum
	// These are the worker's parts of Load.trace_count and log_latency_sum.
	traceCount, logLatencySum atomic.Uint64
	// loopDelay is the wait of an action that each sample posts.
	loopDelay movingMean
}

// ObserveTrace takes the latency of a traced request, and the part of it in which the request has waited for the worker.
func (w *Worker) ObserveTrace(latency, queueDelay time.Duration) {
	w.queueDelay.addDuration(queueDelay)
	w.logLatencySum.Add(uint64(1000 * math.Log1p(float64(latency.Microseconds()))))
	w.traceCount.Add(1)
}

// IsLightlyLoaded reports whether the worker and the machine have CPU time to spare.
func (w *Worker) IsLightlyLoaded() bool { return w.isLightlyLoaded.Load() }

// Readers measures the goroutines that read tables. The first indexes are those of readers, which
// serve lookups, and the others those of scanners.
type Readers struct {
	readerCount int
	// getQueueLengths returns the numbers of jobs that wait for a reader and for a scanner.
	getQueueLengths func() (lookupCount, scanCount int)
	// tickCount is the clock of startTicks.
	tickCount atomic.Int64
	// startTicks has, for each goroutine, 1 more than the tick at which its read began, or 0.
	startTicks []atomic.Int64
	// The busy times are sums of a time.Duration over the goroutines. fetchCount counts the readers' tasks.
	readerBusyTime, scannerBusyTime, fetchCount atomic.Int64
}

// NewReaders returns the measurements of idle goroutines. getQueueLengths must not block.
func NewReaders(readerCount, scannerCount int, getQueueLengths func() (lookupCount, scanCount int)) *Readers {
	return &Readers{readerCount: readerCount, getQueueLengths: getQueueLengths, startTicks: make([]atomic.Int64, readerCount+scannerCount)}
}

// BeginRead precedes each read of the goroutine with that index.
func (r *Readers) BeginRead(index int) { r.startTicks[index].Store(r.tickCount.Load() + 1) }

// EndLookups follows a reader's batch of taskCount tasks.
func (r *Readers) EndLookups(index, taskCount int, duration time.Duration) {
	r.startTicks[index].Store(0)
	r.readerBusyTime.Add(int64(duration))
	r.fetchCount.Add(int64(taskCount))
}

// EndScan follows a step of a scan.
func (r *Readers) EndScan(index int, duration time.Duration) {
	r.startTicks[index].Store(0)
	r.scannerBusyTime.Add(int64(duration))
}

// getBusyTime returns Load.reader_busy_ns.
func (r *Readers) getBusyTime() uint64 {
	return uint64(r.readerBusyTime.Load()/int64(r.readerCount) + r.scannerBusyTime.Load()/int64(len(r.startTicks)-r.readerCount))
}

func (r *Readers) hasHungRead() bool {
	for index := range r.startTicks {
		if startTick := r.startTicks[index].Load(); startTick != 0 && r.tickCount.Load()-startTick >= faultTicks {
			return true
		}
	}
	return false
}
