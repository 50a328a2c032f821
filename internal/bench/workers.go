package bench

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Execute runs one request and blocks until it has a response.
type Execute func(ctx context.Context, message *onelogv1.Request) *onelogv1.Response

type workerTask struct {
	ctx     context.Context
	message *onelogv1.Request
	done    func(*onelogv1.Response)
}

// WorkerDriver is a Driver for an interface that blocks. The wait for a free
// worker counts as latency.
type WorkerDriver struct {
	tasks   chan workerTask
	workers sync.WaitGroup
	// maxPendingCount, unless 0, bounds pendingCount, which counts the requests that wait or run.
	maxPendingCount int64
	pendingCount    atomic.Int64
}

// NewWorkerDriver starts workerCount goroutines that call execute.
func NewWorkerDriver(workerCount int, execute Execute) *WorkerDriver {
	d := &WorkerDriver{tasks: make(chan workerTask, openLoopInFlight)}
	for range workerCount {
		d.workers.Go(func() {
			for task := range d.tasks {
				var response *onelogv1.Response
				if err := task.ctx.Err(); err != nil {
					response = NewFailure(request.NotApplied, onelogv1.ErrorCode_ERROR_CODE_TIMEOUT, err)
				} else {
					response = execute(task.ctx, task.message)
				}
				d.pendingCount.Add(-1)
				task.done(response)
			}
		})
	}
	return d
}

// Submit implements Driver.
func (d *WorkerDriver) Submit(ctx context.Context, message *onelogv1.Request, done func(*onelogv1.Response)) {
	if d.pendingCount.Add(1) > cmp.Or(d.maxPendingCount, int64(cap(d.tasks))) {
		d.pendingCount.Add(-1)
		done(request.NewRefusal(0, request.NewRefusalError(request.ReasonClientBacklog, "too many requests wait for a worker")))
		return
	}
	d.tasks <- workerTask{ctx, message.CloneVT(), done}
}

// Close stops the workers. No request may be in flight.
func (d *WorkerDriver) Close() {
	close(d.tasks)
	d.workers.Wait()
}

// NewFailure returns the response for an error in a driver.
func NewFailure(outcome onelogv1.Outcome, code onelogv1.ErrorCode, err error) *onelogv1.Response {
	return &onelogv1.Response{Outcome: outcome, Error: request.NewError(code, "%v", err)}
}
