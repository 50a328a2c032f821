package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/fifo"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	batchInFlight      = 1 << 15
	batchInFlightBytes = 32 << 20
	batchWorkerCount   = 4
	// A batch fails once no request has finished for batchTimeout. A single one may wait for batchRequestTimeout behind the others.
	batchTimeout, batchRequestTimeout = 2 * time.Minute, 30 * time.Minute
	// A round of a retryQueue ends after maxRoundRefusalCount refusals.
	retryRoundDelay, maxRoundRefusalCount = 5 * time.Millisecond, 512
	minRetryDelay                         = 20 * time.Millisecond
	progressInterval                      = 2 * time.Second
)

// batchItem is one request of the preload or of the final check.
type batchItem struct {
	request *onelogv1.Request
	// visit, if set, receives one result per operation. It runs concurrently.
	visit func(results []*onelogv1.Result)
}

// runBatch sends the items with indexes [0, count) as fast as the store answers.
// It skips an item without a request, and fails if a request is not applied.
func (l *Load) runBatch(ctx context.Context, label string, count int, getItem func(index int) batchItem) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var finishedCount atomic.Int64
	// The timeout ends the requests, and the first of them names its key and the reason.
	requestCtx, cancelRequests := context.WithCancel(ctx)
	defer cancelRequests()
	previousCount, progressTime := int64(0), time.Now()
	stopProgress := startTicker(progressInterval, func() {
		if currentCount := finishedCount.Load(); currentCount > previousCount {
			previousCount, progressTime = currentCount, time.Now()
		} else if time.Since(progressTime) >= max(batchTimeout, l.Timeout) {
			cancelRequests()
		}
		fmt.Fprintf(l.Progress, "%s: %d%% of %d\n", label, finishedCount.Load()*100/int64(max(count, 1)), count)
	})
	defer stopProgress()
	var group sync.WaitGroup
	for worker := range batchWorkerCount {
		group.Go(func() {
			slots := make(chan struct{}, max(l.limitInFlight(batchInFlight, batchInFlightBytes)/batchWorkerCount, 1))
			deadlines := deadlineSource{parent: requestCtx, timeout: batchRequestTimeout}
			for index := worker; index < count && ctx.Err() == nil; index += batchWorkerCount {
				item := getItem(index)
				if item.request == nil {
					finishedCount.Add(1)
					continue
				}
				slots <- struct{}{}
				SubmitUntilAdmitted(deadlines.getContext(l.getTime()), l.target.Setup, item.request, func(response *onelogv1.Response) {
					if operations := item.request.Operations; response.Outcome != request.Applied || len(response.Results) != len(operations) {
						cancel(fmt.Errorf("key %s: %s with %d results: %s", operations[0].Key, response.Outcome, len(response.Results), response.Error.GetMessage()))
					} else if item.visit != nil {
						item.visit(response.Results)
					}
					finishedCount.Add(1)
					<-slots
				})
			}
			for range cap(slots) {
				slots <- struct{}{}
			}
		})
	}
	group.Wait()
	if err := context.Cause(ctx); err != nil {
		return fmt.Errorf("%s: %w", label, err)
	}
	return nil
}

// SubmitUntilAdmitted sends request again after each refusal for overload.
func SubmitUntilAdmitted(ctx context.Context, driver Driver, request *onelogv1.Request, done func(*onelogv1.Response)) {
	driver.Submit(ctx, request, func(response *onelogv1.Response) {
		if classifyResponse(response) == resultRefused && ctx.Err() == nil {
			time.AfterFunc(drawRetryDelay(), func() { SubmitUntilAdmitted(ctx, driver, request, done) })
		} else {
			done(response)
		}
	})
}

// retryQueue sends refused calls again, oldest first and from one goroutine. With a goroutine for
// each, thousands would queue on the client's locks and delay the responses. Its rounds are
// shorter than the queue that an overloaded shard admits, so that shard never runs out of requests.
type retryQueue struct {
	mutex sync.Mutex
	calls fifo.Queue[*call]
	// refusalCount counts the refusals since the round began.
	refusalCount int
	isScheduled  bool
}

func (q *retryQueue) addCall(c *call) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.calls.Push(c)
	if q.refusalCount++; !q.isScheduled {
		q.isScheduled = true
		time.AfterFunc(retryRoundDelay, q.submitCalls)
	}
}

func (q *retryQueue) submitCalls() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.refusalCount = 0
	for count := q.calls.GetCount(); count > 0 && q.refusalCount < maxRoundRefusalCount; count-- {
		c := q.calls.Pop()
		q.mutex.Unlock()
		c.retryRequest()
		q.mutex.Lock()
	}
	if q.isScheduled = q.calls.GetCount() > 0; q.isScheduled {
		time.AfterFunc(retryRoundDelay, q.submitCalls)
	}
}

func drawRetryDelay() time.Duration { return minRetryDelay + rand.N(4*minRetryDelay) }

// startTicker calls tick at each interval until stop is called. stop waits for
// a call in progress.
func startTicker(interval time.Duration, tick func()) (stop func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				tick()
			case <-stopping:
				return
			}
		}
	}()
	return func() {
		close(stopping)
		<-stopped
	}
}

func newReadRequest(keys ...[]byte) *onelogv1.Request {
	request := new(onelogv1.Request)
	for _, key := range keys {
		request.Operations = append(request.Operations, &onelogv1.Operation{Type: onelogv1.OperationType_OPERATION_TYPE_GET, Key: key})
	}
	return request
}

// newKeyBuffer returns an empty buffer that fits most keys.
func newKeyBuffer() []byte { return make([]byte, 0, 48) }
