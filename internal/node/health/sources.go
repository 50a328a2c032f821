package health

import (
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
	// LedDataShardCount must be current while Monitor.CannotCallPeers.
	LedDataShardCount atomic.Uint32

	isLightlyLoaded atomic.Bool
	queueDelay      durationSum
	// loopDelay is the wait of an action that each sample posts.
	loopDelay movingMean
}

// ObserveQueueDelay takes the time that a traced request has waited for the worker.
func (w *Worker) ObserveQueueDelay(delay time.Duration) { w.queueDelay.addDuration(delay) }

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
