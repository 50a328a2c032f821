package node

import (
	"math/rand/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shard"
	"github.com/dorellpay/onelog/internal/wire"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// maxSpareCallCount bounds the servedCalls that a worker keeps for reuse.
const maxSpareCallCount = 1024

// servedCall is a direct call at the worker of its target, from its frame until its response is queued.
type servedCall struct {
	task    shard.Task
	request onelogv1.Request
	step    onelogv1.Step
	worker  *worker
	channel *callChannel
	// response has the ID and the recipient.
	response wire.CallHeader
}

// serveCall adds the task of a direct call to input, or refuses it.
func (w *worker) serveCall(channel *callChannel, header *wire.CallHeader, encoded []byte, input *inbox) {
	c := w.newServedCall()
	c.worker, c.channel, c.response = w, channel, wire.CallHeader{ID: header.ID, Shard: header.SourceShard, IsResponse: true}
	if failure := c.decodeRequest(header, encoded); failure != nil {
		c.Reply(request.NewRefusal(0, failure))
		return
	}
	task := &c.task
	w.store.initializeTask(task, &Call{Shard: header.Shard, Class: request.Class(header.Class), Request: &c.request, Sink: c, TimeoutMs: header.TimeoutMs}, w.now)
	if rand.N(traceInterval) == 0 {
		task.Trace = shard.NewTrace()
	}
	w.mutex.Lock()
	reason := w.admitTask(task)
	w.mutex.Unlock()
	if reason != 0 {
		c.Reply(w.store.newAdmissionRefusal(reason))
		return
	}
	input.tasks = append(input.tasks, task)
}

func (w *worker) newServedCall() (c *servedCall) {
	spare := w.calls.spare
	if len(spare) == 0 {
		return new(servedCall)
	}
	c, w.calls.spare = spare[len(spare)-1], spare[:len(spare)-1]
	*c = servedCall{request: onelogv1.Request{Operations: c.request.Operations}}
	return c
}

func (c *servedCall) decodeRequest(header *wire.CallHeader, encoded []byte) *onelogv1.Error {
	c.request.Step = &c.step
	if err := c.request.UnmarshalVTUnsafe(encoded); err != nil {
		return request.NewInvalidError("decode a call of %d bytes: %v", len(encoded), err)
	}
	slot, failure := request.Validate(&c.request)
	class, expectedShard := request.Class(header.Class), keyspace.GetShard(slot, c.worker.store.shardCount)
	if failure == nil && (header.Shard != expectedShard || class != request.ClassParticipant && class != request.ClassInternal) {
		return request.NewInvalidError("a call has shard %d and class %d, expected shard %d and a class of nodes", header.Shard, header.Class, expectedShard)
	}
	return failure
}

// Reply implements shard.Sink. The worker is done with the task before it handles the next frame, which may reuse c.
func (c *servedCall) Reply(response *onelogv1.Response) {
	w := c.worker
	c.response.Size = response.SizeVT()
	w.appendCall(c.channel, &c.response, response, isLazyStep(&c.step))
	if clear(c.request.Operations); len(w.calls.spare) < maxSpareCallCount {
		c.request.Operations, w.calls.spare = c.request.Operations[:0], append(w.calls.spare, c)
	}
}
