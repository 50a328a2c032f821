package node

import (
	"cmp"
	"errors"
	"runtime"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shard"
	"github.com/dorellpay/onelog/internal/storage/engine"
)

const (
	// readerCount is the number of concurrent engine reads.
	readerCount = 16
	// scannerCount is the number of concurrent scans. They have their own queue,
	// so no point lookup waits behind one.
	scannerCount = 4
	// fetchBatchSize trades the cost of a handoff against waiting behind a cold read.
	fetchBatchSize = 16
)

type readItem struct {
	replica *shard.Shard
	task    *shard.Task
	// err is the error of this task's own lookups.
	err error
}

// readJob is a batch of point lookups, or one scan with its view.
type readJob struct {
	worker *worker
	items  []readItem
	view   *engine.View
	// holdsScan is set if the job counts in store.scanCount.
	holdsScan bool
	// err is the error of a scan, or the reason why no lookup of the batch has run.
	err error
}

func (j *readJob) closeView() {
	if j.view != nil {
		j.err = errors.Join(j.err, j.view.Close())
	}
}

func (w *worker) FetchRecords(r *shard.Shard, task *shard.Task) {
	w.fetches = append(w.fetches, readItem{replica: r, task: task})
}

func (w *worker) ScanRecords(r *shard.Shard, task *shard.Task) {
	lower, upper := task.GetScanBounds()
	job := readJob{worker: w, items: []readItem{{replica: r, task: task}}}
	if job.holdsScan = w.store.admitScan(); !job.holdsScan {
		job.err = shard.ErrScanLimit
		w.finishReadJob(job)
		return
	}
	if job.view, job.err = w.store.engine.NewView(lower, upper, r.GetState().GetMemtables()...); job.err != nil {
		w.finishReadJob(job)
		return
	}
	if task.Request.Scan.Reverse {
		job.view.Reverse()
	}
	w.store.scanJobs <- job
}

func (w *worker) dispatchFetches() {
	for items := range slices.Chunk(w.fetches, fetchBatchSize) {
		w.store.readJobs <- readJob{worker: w, items: slices.Clone(items)}
	}
	clear(w.fetches)
	w.fetches = w.fetches[:0]
}

func (w *worker) finishReadJob(job readJob) {
	w.mutex.Lock()
	w.inbox.reads = append(w.inbox.reads, job)
	w.mutex.Unlock()
	w.signal()
}

func (w *worker) resumeTasks(job readJob) {
	if job.holdsScan {
		w.store.scanCount.Add(-1)
	}
	for _, item := range job.items {
		item.replica.ResumeTask(item.task, cmp.Or(item.err, job.err))
		w.markShardDirty(item.task.Shard)
	}
}

func (s *store) runReader(index int) {
	keyBuffer := make([]byte, 0, keyspace.PrefixSize+request.MaxKeySize)
	for done := s.ctx.Done(); ; {
		select {
		case <-done:
			return
		case job := <-s.readJobs:
			startTime := time.Now()
			for items := job.items; len(items) > 0; {
				items = s.fetchRecords(index, items, keyBuffer)
			}
			s.readers.EndLookups(index, len(job.items), time.Since(startTime))
			job.worker.finishReadJob(job)
		}
	}
}

func (s *store) runScanner(index int) {
	for done := s.ctx.Done(); ; {
		select {
		case <-done:
			return
		case job := <-s.scanJobs:
			var needsStep bool
			startTime := time.Now()
			s.readers.BeginRead(index)
			needsStep, job.err = job.items[0].task.RunScan(job.view)
			s.readers.EndScan(index, time.Since(startTime))
			if needsStep {
				// Other scans go first. The queue has room for every admitted scan.
				s.scanJobs <- job
			} else {
				job.closeView()
				job.err = s.checkReadError(job.err)
				job.worker.finishReadJob(job)
			}
			// With a full queue, this goroutine would keep its core until it is preempted.
			runtime.Gosched()
		}
	}
}

// abortScans runs after the workers and the scanners have ended.
func (s *store) abortScans() {
	for len(s.scanJobs) > 0 {
		job := <-s.scanJobs
		job.err = errStoreClosed
		job.closeView()
		job.worker.finishReadJob(job)
	}
}

// fetchRecords runs the lookups of items on one engine reader, until a task fails. It returns the items after
// that task, which need a new reader because this one may keep the error.
func (s *store) fetchRecords(readerIndex int, items []readItem, keyBuffer []byte) (remaining []readItem) {
	reader, err := s.engine.NewReader()
	if err != nil {
		items[0].err = s.checkReadError(err)
		return items[1:]
	}
	// Close can only repeat the error of a lookup.
	defer func() { _ = s.checkReadError(reader.Close()) }()
	now := s.transport.GetElapsedMilli()
	for index, item := range items {
		if item.task.IsAbandoned(now) {
			continue
		}
		s.readers.BeginRead(readerIndex)
		items[index].err = s.checkReadError(item.task.FetchRecords(reader, keyBuffer))
		if items[index].err != nil {
			return items[index+1:]
		}
	}
	return nil
}
