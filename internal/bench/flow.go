package bench

import (
	"fmt"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// A flow is one payment of the services workload. One call sends its steps through
// one driver, each when the previous one has been applied:
//
//	readBalance → placeHold → captureHold → creditMerchant
//	                        → voidHold
//
// The hold has the key of the flow's token. A capture replaces it with that token,
// and a void deletes it. Any other outcome than applied ends the flow.
type flow struct {
	merchantRank uint32
	// start is the scheduled time of the first step.
	start time.Duration
	// authorization is the answer to placeHold.
	authorization authorization
}

// authorization is the answer to a debit with a put.
type authorization struct {
	balance int64
	version uint64
}

// voidInterval: one in this many flows is voided.
const voidInterval = 5

// flowWeights counts the steps of voidInterval flows.
var flowWeights = [callKindCount]uint32{
	readBalance: voidInterval, placeHold: voidInterval, captureHold: voidInterval - 1, creditMerchant: voidInterval - 1, voidHold: 1,
}

// meanMixedSize is the mean of getMixedSize.
const meanMixedSize = 450

// getMixedSize derives a value size from a stamp, uniformly within one of three ranges.
func getMixedSize(stamp uint64) int {
	bits, minSize, maxSize := mixBits(stamp), 50, 300
	if percentile := bits % 100; percentile == 99 {
		minSize, maxSize = 2000, 16000
	} else if percentile >= 80 {
		minSize, maxSize = 300, 2000
	}
	return minSize + int(bits>>33)%(maxSize-minSize+1)
}

// stepBuffers serves the callbacks, which cannot use their generator's buffer.
var stepBuffers = sync.Pool{New: func() any { return new(requestBuffer) }}

// advanceFlow makes c the next step, which is due at now. It reports whether there is one.
func (c *call) advanceFlow(now time.Duration) bool {
	switch {
	case c.kind == readBalance:
		c.kind = placeHold
	case c.kind == placeHold && c.stamp>>48%voidInterval == 0:
		c.kind = voidHold
	case c.kind == placeHold:
		c.kind = captureHold
	case c.kind == captureHold:
		c.kind, c.rank = creditMerchant, c.flow.merchantRank
	case c.kind == authorizeExpiring && c.isVoided():
		c.kind, c.flow.merchantRank = voidExpiring, c.rank
	case c.kind == authorizeExpiring && !c.isAbandoned():
		c.kind = captureExpiring
	default:
		return false
	}
	c.scheduled, c.sent, c.delta, c.retryBuffer = now, now, 0, nil
	return true
}

func (c *call) submitStep() {
	buffer := stepBuffers.Get().(*requestBuffer)
	c.reserveState()
	c.submitRequest(buffer)
	stepBuffers.Put(buffer)
}

// getHoldStamp determines the value of the flow's hold, which differs from that of its token.
func (c *call) getHoldStamp() uint64 { return ^c.stamp }

// buildFlowWrite builds a step after the first.
func (b *requestBuffer) buildFlowWrite(c *call) {
	first, second := &b.operations[0], &b.operations[1]
	switch c.kind {
	case placeHold:
		b.buildIncrement(c)
		b.buildTokenPut(c, 1, c.getHoldStamp())
		// The hold must outlive any delay of the next step.
		second.TtlMs, b.request.Operations = 0, b.operationPointers[:2]
	case captureHold:
		b.buildTokenPut(c, 0, c.stamp)
		first.Condition, first.ExpectedVersion = onelogv1.Condition_CONDITION_VERSION, c.flow.authorization.version
		if c.isProbe {
			first.ExpectedVersion++
		}
	case voidHold:
		b.buildIncrement(c)
		*second = onelogv1.Operation{
			Type: request.Delete, Key: c.load.dataset.appendTokenKey(b.keys[1][:0], c.rank, c.stamp),
			Condition: onelogv1.Condition_CONDITION_VERSION, ExpectedVersion: c.flow.authorization.version,
		}
		b.request.Operations = b.operationPointers[:2]
	case creditMerchant:
		b.buildIncrement(c)
	}
	b.setIdentity(c, appendHex(appendHex(b.idempotencyKey[:0], c.stamp, 8), mixBits(c.stamp+uint64(c.kind)), 8))
}

func (b *requestBuffer) setIdentity(c *call, key []byte) {
	b.idempotency = onelogv1.Idempotency{Key: key, RetentionMs: uint64(max(c.load.TokenTTL, c.load.Retention, c.load.Timeout+retentionMargin).Milliseconds())}
	b.request.Idempotency = &b.idempotency
}

// settleFlowHold checks the part of an answer that concerns the flow's hold.
func (c *call) settleFlowHold(outcome onelogv1.Outcome, results []*onelogv1.Result, now time.Duration) error {
	placed := &c.flow.authorization
	if outcome == request.ConditionFailed && c.kind == captureHold {
		return checkRecord(results[0], placed.version, c.getHoldStamp(), c.load.getTokenSize(c.getHoldStamp()))
	}
	if outcome != request.Applied {
		return nil
	}
	version := results[len(results)-1].Version
	switch {
	case c.kind == voidHold && version != 0:
		return fmt.Errorf("version of a deleted hold is %d, expected 0", version)
	case c.kind != voidHold && version <= placed.version:
		return fmt.Errorf("version of the hold is %d, expected more than %d", version, placed.version)
	case c.kind == placeHold:
		*placed = authorization{results[0].Counter, version}
		return nil
	}
	s, _ := c.load.model.lockAccount(c.rank)
	defer s.Unlock()
	s.sampleToken(token{stamp: c.stamp, version: version, sent: c.flow.start, acknowledged: now, authorization: *placed, rank: c.rank})
	return nil
}
