package server

import (
	"context"
	"sync"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/wakeup"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// maxQueuedBytes is the size of unsent responses at which a stream stops
	// receiving. Requests that were received before can exceed it.
	maxQueuedBytes = 4 << 20
	// A response above largeResponseSize also counts against Config.BufferBudget,
	// of which one stream may take half.
	largeResponseSize = 4 << 10
	// responseOverhead and resultOverhead estimate the memory of the structs.
	responseOverhead = 128
	resultOverhead   = 128
)

// responseQueue holds a stream's unsent responses. It is the node.Sink of the
// stream's requests.
type responseQueue struct {
	server  *Server
	trigger *rpc.BatchTrigger
	// emptied wakes a receiver that waits for capacity.
	emptied chan struct{}

	mutex  sync.Mutex
	queued queuedResponses
	// pendingCount is the number of received requests without a response.
	pendingCount               int
	hasEndedRequests, isClosed bool
}

// queuedResponses is the work of the stream's sender.
type queuedResponses struct {
	responses        []*onelogv1.Response
	size, largeBytes int64
	// needsPong asks for a message even without responses. isLast ends the stream.
	needsPong, isLast bool
}

func newResponseQueue(server *Server) *responseQueue {
	return &responseQueue{server: server, trigger: rpc.NewBatchTrigger(), emptied: make(chan struct{}, 1)}
}

func estimateSize(response *onelogv1.Response) int {
	size := responseOverhead + len(response.Error.GetMessage())
	for _, result := range response.Results {
		size += resultOverhead + len(result.Key) + len(result.Value)
	}
	return size
}

// Reply implements node.Sink. It cannot block, so it drops a large response that
// exceeds the budget. The client repeats the request, which reads again or gets
// the stored result.
func (q *responseQueue) Reply(response *onelogv1.Response) {
	size, budget := int64(estimateSize(response)), q.server.config.BufferBudget
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return
	}
	if size > largeResponseSize {
		// A stream's first large response always fits, so slow readers block no other.
		if q.queued.largeBytes > 0 && (q.queued.largeBytes+size > budget/2 || q.server.largeResponseBytes.Load()+size > budget) {
			response, size = newDroppedResponse(response.Id, size), responseOverhead
		} else {
			q.queued.largeBytes += size
			q.server.largeResponseBytes.Add(size)
		}
	}
	q.queued.responses = append(q.queued.responses, response)
	q.queued.size += size
	q.pendingCount--
	if q.trigger.Update(len(q.queued.responses), q.pendingCount) || size > largeResponseSize {
		q.trigger.Fire()
	}
}

func newDroppedResponse(id uint64, size int64) *onelogv1.Response {
	return &onelogv1.Response{Id: id, Outcome: request.Unknown, Error: request.NewError(onelogv1.ErrorCode_ERROR_CODE_OVERLOADED,
		"response of %d bytes was dropped, because earlier responses have not been read", size)}
}

func (q *responseQueue) addPending(count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pendingCount += count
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
// subtract the result's largeBytes from the server's count.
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

// waitForCapacity blocks while the client does not read its responses.
func (q *responseQueue) waitForCapacity(ctx context.Context) error {
	for {
		q.mutex.Lock()
		isFull := q.queued.size >= maxQueuedBytes
		q.mutex.Unlock()
		if !isFull {
			return nil
		}
		select {
		case <-q.emptied:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// closeQueue discards the queued and all later responses.
func (q *responseQueue) closeQueue() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.server.largeResponseBytes.Add(-q.queued.largeBytes)
	q.queued, q.isClosed = queuedResponses{}, true
	q.trigger.Reset()
}
