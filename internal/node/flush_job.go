package node

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/recordcache"
)

// A flush job runs outside the worker. It writes one table after the other, and ingests them in batches.
// A shard whose table fails or is overdue leaves its batch, so that the worker's other shards go on flushing.
// A replica has one flush at a time, which bounds the overdue ones.

const (
	// maxParallelFlushCount bounds the concurrent batches of a worker whose flushes have fallen behind.
	maxParallelFlushCount = 3
	// tableTimeout is the time for which a batch waits for one shard's table.
	tableTimeout = 500 * time.Millisecond
	// maxIngestDelay ends an ingestion's share of a batch. Only an ingestion frees memtables, so on a slow disk
	// a whole batch would throttle the worker for longer than writes wait. See journal/slow-shared-disk.md.
	maxIngestDelay = 250 * time.Millisecond
)

// shardFlush is one replica's part of a flush job. Only the worker's goroutine uses hosted.
type shardFlush struct {
	hosted  *hostedReplica
	request engine.FlushRequest
	owner   recordcache.Owner
	staged  *engine.StagedFlush
	done    chan struct{}
}

// writeTables returns once each flush has ended or is overdue.
func (w *worker) writeTables(ticket uint64, flushes []*shardFlush, isBehind bool) {
	if err := w.store.log.WaitDurable(w.store.ctx, ticket); err != nil {
		w.reportFlushes(err, flushes...)
		return
	}
	var group errgroup.Group
	group.SetLimit(maxParallelFlushCount)
	batchSize := maxFlushCount
	if isBehind {
		// One table at a time is bound by the latency of its syncs, and gets little of a disk that the log keeps busy.
		batchSize = min(batchSize, (len(flushes)+maxParallelFlushCount-1)/maxParallelFlushCount)
	}
	for batch := range slices.Chunk(flushes, batchSize) {
		group.Go(func() error {
			w.writeBatch(batch)
			return nil
		})
	}
	_ = group.Wait() // Each batch reports its own errors.
}

func (w *worker) writeBatch(batch []*shardFlush) {
	requests := make([]engine.FlushRequest, len(batch))
	for index, flush := range batch {
		requests[index] = flush.request
	}
	if err := w.store.engine.WaitForCapacity(w.store.ctx, requests); err != nil {
		w.reportFlushes(err, batch...)
		return
	}
	var written []*shardFlush
	ingestTime := time.Now().Add(maxIngestDelay)
	for index, flush := range batch {
		if w.stageTable(flush) {
			written = append(written, flush)
		}
		if len(written) > 0 && (index == len(batch)-1 || time.Now().After(ingestTime)) {
			// A goroutine cannot raise its priority again.
			var ingestion sync.WaitGroup
			ingestion.Go(func() {
				w.setFlushPriority(written[0])
				w.ingestTables(written...)
			})
			ingestion.Wait()
			written, ingestTime = nil, time.Now().Add(maxIngestDelay)
		}
	}
}

// stageTable reports whether the caller must ingest the table. Otherwise the flush has failed, or will end by itself.
func (w *worker) stageTable(flush *shardFlush) (isStaged bool) {
	s := w.store
	result, overdue := make(chan bool), make(chan struct{})
	if !s.startJob(func() {
		w.setFlushPriority(flush)
		var err error
		if flush.staged, err = s.engine.StageFlush(s.ctx, flush.request); err != nil {
			w.reportFlushes(err, flush)
		}
		select {
		case result <- err == nil:
		case <-overdue:
			if err == nil {
				w.ingestTables(flush)
			}
		}
	}) {
		w.reportFlushes(errStoreClosed, flush)
		return false
	}
	select {
	case isStaged = <-result:
		if isStaged {
			s.timelyTableCount.Add(1)
		}
	case <-time.After(tableTimeout):
		close(overdue)
	}
	return isStaged
}

func (w *worker) ingestTables(flushes ...*shardFlush) {
	s, staged := w.store, make([]*engine.StagedFlush, len(flushes))
	for index, flush := range flushes {
		staged[index] = flush.staged
	}
	err := s.engine.IngestFlushes(s.ctx, staged)
	for index := 0; err == nil && index < len(flushes); index++ {
		s.records.AddTable(flushes[index].owner, flushes[index].request.Table)
	}
	w.reportFlushes(err, flushes...)
}

// reportFlushes ends the flushes. The worker sees the result before any action of a goroutine that waits for done.
func (w *worker) reportFlushes(err error, flushes ...*shardFlush) {
	err = w.store.checkReadError(err)
	w.post(func() { w.finishFlushes(flushes, err) })
	for _, flush := range flushes {
		close(flush.done)
	}
}
