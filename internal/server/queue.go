package server

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/wakeup"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// maxQueuedBytes is the size of unsent responses at which a stream stops
	// receiving, so that it leaves memory to the connection's other calls.
	maxQueuedBytes = 4 << 20
	// A response above urgentResultSize is sent without waiting for others.
	urgentResultSize = 4 << 10
)

// sendTrigger wakes the sender of a queue. See rpc.BatchTrigger.
type sendTrigger interface {
	Update(queuedCount, pendingCount int) (mustFire bool)
	Fire()
	Reset()
}

// responseQueue holds a stream's unsent responses, with their charges.
type responseQueue struct {
	connection *connection
	trigger    sendTrigger
	// emptied wakes a receiver that waits for capacity.
	emptied chan struct{}
	// isDraining asks the client, with each further message, to close its side of the stream.
	isDraining   atomic.Bool
	subscription subscription
	flows        clientFlows

	mutex  sync.Mutex
	queued queuedResponses
	// pendingCount is the number of received requests without a response.
	pendingCount               int
	hasEndedRequests, isClosed bool
}

// queuedResponses is the work of the stream's sender.
type queuedResponses struct {
	responses []*onelogv1.Response
	size      int
	// messageBytes is the charge of the batches that these responses complete.
	messageBytes int64
	// needsPong asks for a message even without responses. isLast ends the stream.
	needsPong, isLast bool
}

func newResponseQueue(c *connection, trigger sendTrigger) *responseQueue {
	return &responseQueue{connection: c, trigger: trigger, emptied: make(chan struct{}, 1)}
}

func estimateSize(response *onelogv1.Response, resultSize int) int {
	return responseOverhead + len(response.Error.GetMessage()) + resultSize
}

// addResponse takes over the response's charge from the reservation that covered it.
func (q *responseQueue) addResponse(batch *requestBatch, response *onelogv1.Response) {
	resultSize, messageBytes := request.GetResultSize(response), int64(0)
	q.mutex.Lock()
	if batch.pendingCount--; batch.pendingCount == 0 {
		messageBytes = batch.messageBytes
	}
	if q.pendingCount--; q.pendingCount == 0 {
		q.connection.endRequest()
	}
	if q.isClosed {
		q.mutex.Unlock()
		q.connection.memory.Requests.Release(messageBytes + smallResponseCharge)
		return
	}
	if charge := request.GetResultCharge(resultSize); charge > 0 {
		q.connection.memory.Results.Charge(charge)
	}
	q.queued.responses = append(q.queued.responses, response)
	q.queued.size += estimateSize(response, resultSize)
	q.queued.messageBytes += messageBytes
	mustFire := q.trigger.Update(len(q.queued.responses), q.pendingCount) || resultSize > urgentResultSize
	q.mutex.Unlock()
	// The sender takes the mutex as soon as it wakes.
	if mustFire {
		q.trigger.Fire()
	}
}

// addPending returns the new number of requests without a response.
func (q *responseQueue) addPending(count int) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.pendingCount == 0 {
		q.connection.beginRequest()
	}
	q.pendingCount += count
	return q.pendingCount
}

func (q *responseQueue) requestPong() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queued.needsPong = true
	q.trigger.Fire()
}

// endRequests records that the client has closed its side.
func (q *responseQueue) endRequests() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.hasEndedRequests = true
	q.trigger.Fire()
}

// takeResponses empties the queue, whose buffer becomes spare. The caller must
// release the result's charges.
func (q *responseQueue) takeResponses(spare []*onelogv1.Response) queuedResponses {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := q.queued
	taken.isLast = q.hasEndedRequests && q.pendingCount == 0
	q.queued = queuedResponses{responses: spare}
	q.trigger.Reset()
	if taken.size >= maxQueuedBytes {
		wakeup.Signal(q.emptied)
	}
	return taken
}

func (q *responseQueue) isFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.queued.size >= maxQueuedBytes
}

// waitForCapacity blocks while the client does not read its responses.
func (q *responseQueue) waitForCapacity(ctx context.Context) error {
	for q.isFull() {
		select {
		case <-q.emptied:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// closeQueue discards the queued and all later responses.
func (q *responseQueue) closeQueue() {
	q.mutex.Lock()
	discarded := q.queued
	q.queued, q.isClosed = queuedResponses{}, true
	q.trigger.Reset()
	q.mutex.Unlock()
	q.discardResponses(discarded)
}

func (q *responseQueue) discardResponses(discarded queuedResponses) {
	for len(discarded.responses) > 0 {
		_, requestBytes, resultBytes := discarded.takeMessage()
		q.connection.memory.Requests.Release(requestBytes)
		q.connection.memory.Results.Release(resultBytes)
	}
}

// takeMessage removes the responses that fill one message, and returns their charges.
func (r *queuedResponses) takeMessage() (responses []*onelogv1.Response, requestBytes, resultBytes int64) {
	count := 0
	for size := 0; count < len(r.responses) && size < rpc.MaxBatchSize; count++ {
		resultSize := request.GetResultSize(r.responses[count])
		size += estimateSize(r.responses[count], resultSize)
		resultBytes += request.GetResultCharge(resultSize)
	}
	responses, r.responses = r.responses[:count], r.responses[count:]
	requestBytes, r.messageBytes = r.messageBytes+int64(count)*smallResponseCharge, 0
	return responses, requestBytes, resultBytes
}
