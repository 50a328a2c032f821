package node

import (
	"cmp"
	"math/rand/v2"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shard"
	"github.com/dorellpay/onelog/internal/wire"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// maxSpareCallCount bounds the servedCalls that a worker keeps for reuse.
	maxSpareCallCount = 1024
	// operationTag begins an element of Request.operations.
	operationTag = 2<<3 | byte(protowire.BytesType)
)

// servedCall is a direct call at the worker of its target, from its frame until its response is queued.
type servedCall struct {
	servedRequest
	// These are cleared when they are used, because a commit needs neither an operation nor a result.
	firstOperation onelogv1.Operation
	responseMemory kv.ResponseMemory
}

// servedRequest is the part of a servedCall that every call uses.
type servedRequest struct {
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
	task.SetResponseMemory(&c.responseMemory)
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
	c.servedRequest = servedRequest{request: onelogv1.Request{Operations: c.request.Operations}}
	return c
}

func (c *servedCall) decodeRequest(header *wire.CallHeader, encoded []byte) *onelogv1.Error {
	if err := c.unmarshalRequest(encoded); err != nil {
		return request.NewInvalidError("decode a call of %d bytes: %v", len(encoded), err)
	}
	slot, failure := request.Validate(&c.request)
	class, expectedShard := request.Class(header.Class), keyspace.GetShard(slot, c.worker.store.shardCount)
	if failure == nil && (header.Shard != expectedShard || class != request.ClassParticipant && class != request.ClassInternal) {
		return request.NewInvalidError("a call has shard %d and class %d, expected shard %d and a class of nodes", header.Shard, header.Class, expectedShard)
	}
	return failure
}

// unmarshalRequest allocates nothing for a step with up to one operation, which its sender encodes first.
func (c *servedCall) unmarshalRequest(encoded []byte) error {
	c.request.Step = &c.step
	if len(encoded) > 0 && encoded[0] == operationTag {
		decoder := wire.NewDecoder(encoded[1:])
		c.firstOperation, c.request.Operations = onelogv1.Operation{}, append(c.request.Operations, &c.firstOperation)
		if err := cmp.Or(c.firstOperation.UnmarshalVTUnsafe(decoder.ReadBytes()), decoder.Err()); err != nil {
			return err
		}
		encoded = encoded[len(encoded)-decoder.Len():]
	}
	return c.request.UnmarshalVTUnsafe(encoded)
}

// Reply implements shard.Sink. The worker is done with the task before it handles the next frame, which may reuse c.
func (c *servedCall) Reply(response *onelogv1.Response) {
	w := c.worker
	c.response.Size = response.SizeVT()
	_, urgency := getUrgencies(c.step.Type)
	w.appendCall(c.channel, &c.response, response, urgency)
	if clear(c.request.Operations); len(w.calls.spare) < maxSpareCallCount {
		c.request.Operations, w.calls.spare = c.request.Operations[:0], append(w.calls.spare, c)
	}
}
