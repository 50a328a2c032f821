package bench

import (
	"context"
	"time"

	"github.com/dorellpay/onelog/internal/keyspace"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// probeInterval: one in this many debits overdraws, and one in this many
// compare-and-sets expects a wrong version. The store must decline them.
const probeInterval = 1024

// call is one request with what its check needs. Calls are reused, so a request
// allocates nothing.
type call struct {
	load *Load
	done func(*onelogv1.Response)
	callState

	operations        [2]onelogv1.Operation
	operationPointers [2]*onelogv1.Operation
	request           onelogv1.Request
	scan              onelogv1.ScanRequest
	idempotency       onelogv1.Idempotency
	keys              [2][56]byte
	value             []byte
	minBalance        int64
}

type callState struct {
	generator *generator
	ctx       context.Context
	driver    Driver
	kind      callKind
	// isProbe marks a write whose condition must fail.
	isProbe bool
	rank    uint32
	// stamp is unique, and determines the request's value and random choices.
	stamp           uint64
	scheduled, sent time.Duration
	// key is the first key or the scan prefix.
	key []byte
	// delta is the amount that is pending on the account.
	delta     int64
	floor     accountFloor
	holdIndex uint32
	// hold is the state of the hold when it was acquired.
	hold hold
}

func newCall(load *Load) *call {
	c := &call{load: load}
	c.done = c.finishRequest
	c.operationPointers = [2]*onelogv1.Operation{&c.operations[0], &c.operations[1]}
	return c
}

// reserveState registers the request in the model.
func (c *call) reserveState() {
	if c.kind == createToken || c.kind == readRecord || c.kind == scanRecords {
		return
	}
	s, a := c.load.model.lockAccount(c.rank)
	defer s.Unlock()
	isProbe := c.stamp>>32%probeInterval == 0
	switch c.kind {
	case replaceHold, readHold:
		c.isProbe = isProbe && c.kind == replaceHold
		c.holdIndex = s.acquireHold(a, c.rank)
		c.hold = s.holds[c.holdIndex]
		return
	case authorizePayment:
		c.delta = -getAmount(c.stamp)
	case changeBalance:
		if c.stamp>>63 == 0 {
			c.delta = getAmount(c.stamp)
		} else if c.isProbe = isProbe; !isProbe {
			c.delta = -getAmount(c.stamp)
		}
	}
	c.floor = a.getFloor()
	a.addPending(c.delta, 1)
	a.isTouched = a.isTouched || c.kind.isWrite()
}

// buildRequest fills c.request from c.callState.
func (c *call) buildRequest() {
	data, first := &c.load.dataset, &c.operations[0]
	c.request = onelogv1.Request{Operations: c.operationPointers[:1]}
	*first = onelogv1.Operation{Type: onelogv1.OperationType_OPERATION_TYPE_GET}
	switch c.kind {
	case changeBalance:
		c.buildIncrement()
	case replaceHold:
		c.value = fillValue(c.value, c.stamp, c.load.holdSize)
		first.Type, first.Value = onelogv1.OperationType_OPERATION_TYPE_PUT, c.value
		first.Condition, first.ExpectedVersion = onelogv1.Condition_CONDITION_VERSION, c.hold.version
		if c.isProbe {
			first.ExpectedVersion++
		}
		fallthrough
	case readHold:
		first.Key = data.appendHoldKey(c.keys[0][:0], c.rank, c.hold.number)
	case createToken:
		c.buildTokenPut(0)
	case authorizePayment:
		c.buildIncrement()
		c.buildTokenPut(1)
		tokenKey := c.operations[1].Key
		c.idempotency = onelogv1.Idempotency{Key: tokenKey[len(tokenKey)-16:], RetentionMs: c.operations[1].TtlMs}
		c.request.Operations, c.request.Idempotency = c.operationPointers[:2], &c.idempotency
	case readBalance:
		first.Key = data.appendBalanceKey(c.keys[0][:0], c.rank)
	case readRecord:
		first.Key = data.appendRecordKey(c.keys[0][:0], c.rank, 0)
	case scanRecords:
		first.Key = data.appendRecordPrefix(c.keys[0][:0], c.rank)
		c.scan = onelogv1.ScanRequest{Prefix: first.Key, Limit: uint32(c.load.RecordCount)}
		c.request.Operations, c.request.Scan = nil, &c.scan
	}
	c.key = first.Key
}

func (c *call) buildIncrement() {
	operation := &c.operations[0]
	operation.Type, operation.Delta = onelogv1.OperationType_OPERATION_TYPE_INCREMENT, c.delta
	operation.Key = c.load.dataset.appendBalanceKey(c.keys[0][:0], c.rank)
	if c.isProbe {
		operation.Delta = -overdraft
	}
	if operation.Delta < 0 {
		operation.Min = &c.minBalance
	}
}

func (c *call) buildTokenPut(index int) {
	c.value = fillValue(c.value, c.stamp, c.load.getTokenSize(c.stamp))
	c.operations[index] = onelogv1.Operation{
		Type:      onelogv1.OperationType_OPERATION_TYPE_PUT,
		Key:       c.load.dataset.appendTokenKey(c.keys[index][:0], c.rank, c.stamp),
		Value:     c.value,
		TtlMs:     uint64(c.load.TokenTTL.Milliseconds()),
		Condition: onelogv1.Condition_CONDITION_ABSENT,
	}
}

func (p *plan) getTokenSize(stamp uint64) int {
	if p.weights[authorizePayment] > 0 && p.ValueSize == 0 {
		return minResponseSize + int(stamp>>16%(maxResponseSize-minResponseSize+1))
	}
	return p.tokenSize
}

func (c *call) submitRequest() { c.driver.Submit(c.ctx, &c.request, c.done) }

// finishRequest is the Driver's callback.
func (c *call) finishRequest(response *onelogv1.Response) {
	load, now, result := c.load, c.load.getTime(), classifyResponse(response)
	// At saturation a refusal is back pressure: the request keeps its slot.
	if result == resultRefused && load.getRate() == 0 && c.ctx.Err() == nil {
		load.recorder.addSample(sample{scheduled: now, finished: now, result: resultRetried}, nil)
		load.retries.addCall(c)
		return
	}
	if err := c.settleAnswer(response, now); err != nil {
		load.model.addViolation(c.key, err)
	}
	load.recorder.addSample(sample{
		scheduled: c.scheduled,
		finished:  now,
		sendDelay: c.sent - c.scheduled,
		shard:     keyspace.GetShard(keyspace.GetSlot(c.key), load.target.ShardCount),
		isWrite:   c.kind.isWrite(),
		result:    result,
	}, response.Error)
	generator := c.generator
	load.calls.Put(c)
	generator.inFlight.Add(-1)
}
