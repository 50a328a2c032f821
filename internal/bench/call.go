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

// call determines one request, or the current step of a flow, and holds what its check needs. Calls are
// reused, so a request allocates nothing.
type call struct {
	load *Load
	done func(*onelogv1.Response)
	callState
	// nextFree links the calls of a generator that are not in use.
	nextFree *call
}

type callState struct {
	generator *generator
	ctx       context.Context
	driver    Driver
	kind      callKind
	// isProbe marks a write whose condition must fail.
	isProbe bool
	rank    uint32
	// shard is that of the first operation, and lastShard that of the last.
	shard, lastShard uint32
	// stamp is unique, and determines the request's value and random choices.
	stamp           uint64
	scheduled, sent time.Duration
	// delta is the amount that is pending on the account.
	delta     int64
	floor     accountFloor
	holdIndex uint32
	// hold is the state of the hold when it was acquired.
	hold hold
	flow flow
	// retryBuffer holds the request from its first retry on.
	retryBuffer *requestBuffer
}

func newCall(load *Load) *call {
	c := &call{load: load}
	c.done = c.finishRequest
	return c
}

// reserveState registers the request in the model.
func (c *call) reserveState() {
	isProbe := c.stamp>>32%probeInterval == 0
	switch c.kind {
	case captureHold:
		c.isProbe = isProbe
		return
	case createToken, readRecord, scanRecords:
		return
	case captureExpiring, voidExpiring:
		c.load.model.reserveCredit(c.flow.merchantRank, getAmount(c.stamp))
		return
	case transferMoney, authorizeExpiring:
		c.reserveLaterCredit(isProbe)
	}
	s, a := c.load.model.lockAccount(c.rank)
	defer s.Unlock()
	switch c.kind {
	case replaceHold, readHold:
		c.isProbe = isProbe && c.kind == replaceHold
		c.holdIndex = s.acquireHold(a, c.rank)
		c.hold = s.holds[c.holdIndex]
		return
	case authorizePayment:
		c.delta = -getAmount(c.stamp)
	case placeHold:
		// The other half of the probes is left to captureHold.
		if c.isProbe = isProbe && c.stamp>>63 == 0; !c.isProbe {
			c.delta = -getAmount(c.stamp)
		}
	case transferMoney, authorizeExpiring:
		if c.isProbe = isProbe; !isProbe {
			c.delta = -getAmount(c.stamp)
		}
	case voidHold, creditMerchant:
		c.delta = getAmount(c.stamp)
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

func (p *plan) getTokenSize(stamp uint64) int {
	if p.weights[placeHold] > 0 && p.ValueSize == 0 {
		return getMixedSize(stamp)
	}
	if p.weights[authorizePayment] > 0 && p.ValueSize == 0 {
		return minResponseSize + int(stamp>>16%(maxResponseSize-minResponseSize+1))
	}
	return p.tokenSize
}

// submitRequest builds the request in buffer, which is free again afterwards.
func (c *call) submitRequest(buffer *requestBuffer) {
	buffer.buildRequest(c)
	c.shard = keyspace.GetShard(keyspace.GetSlot(buffer.getKey()), c.load.target.ShardCount)
	if c.lastShard = c.shard; len(buffer.request.Operations) > 1 {
		c.lastShard = keyspace.GetShard(keyspace.GetSlot(buffer.request.Operations[len(buffer.request.Operations)-1].Key), c.load.target.ShardCount)
	}
	c.driver.Submit(c.ctx, &buffer.request, c.done)
}

// retryRequest builds the request only once, however often it is refused.
func (c *call) retryRequest() {
	if c.retryBuffer != nil {
		c.driver.Submit(c.ctx, &c.retryBuffer.request, c.done)
		return
	}
	c.retryBuffer = new(requestBuffer)
	c.submitRequest(c.retryBuffer)
}

// finishRequest is the Driver's callback.
func (c *call) finishRequest(response *onelogv1.Response) {
	load, now, result := c.load, c.load.getTime(), classifyResponse(response)
	// At saturation a refusal is back pressure: the request keeps its slot.
	if result == resultRefused && load.getRate() == 0 && c.ctx.Err() == nil {
		load.recorder.addSample(sample{scheduled: now, finished: now, result: resultRetried}, nil)
		load.retries.addCall(c)
		return
	}
	err := c.settleAnswer(response, now)
	if err != nil {
		buffer := new(requestBuffer)
		buffer.buildRequest(c)
		load.model.addViolation(buffer.getKey(), err)
	}
	finished := sample{
		scheduled: c.scheduled,
		finished:  now,
		sendDelay: c.sent - c.scheduled,
		shard:     c.shard,
		lastShard: c.lastShard,
		isWrite:   c.kind.isWrite(),
		result:    result,
	}
	hasNextStep := load.hasFlows && result == resultApplied && err == nil && c.advanceFlow(now)
	if !hasNextStep {
		finished.flowStart = c.flow.start
	}
	load.recorder.addSample(finished, response.Error)
	if hasNextStep {
		c.submitStep()
	} else {
		c.generator.releaseCall(c)
	}
}
