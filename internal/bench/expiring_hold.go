package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// A flow of the hold workload starts with a debit, and the put of a hold whose on_expiry refunds it:
//
//	authorizeExpiring → captureExpiring, which deletes the hold and credits a merchant
//	                  → voidExpiring, which deletes the hold and refunds it
//	                  → nothing
//
// The model has the refund pending from the start. It is due once the flow has ended with the hold in place.
//
// No request reads a hold, because that would run its refund. Instead a sample of the abandoned holds also put a
// receipt in their on_expiry. The expiry time of a receipt, less its lifetime, is the store's time of the refund.
const (
	// Of holdCycleCount holds, one is abandoned and one is voided.
	holdCycleCount = 10
	// One in receiptInterval abandoned holds has a receipt, and the final check reads up to maxReceiptCount.
	receiptInterval = 16
	maxReceiptCount = 100_000
	receiptTTL      = 24 * time.Hour
)

var expiringHoldWeights = [callKindCount]uint32{authorizeExpiring: holdCycleCount, captureExpiring: holdCycleCount - 2, voidExpiring: 1}

// sampledHold is an abandoned hold with a receipt.
type sampledHold struct {
	rank               uint32
	stamp, expiresAtMs uint64
}

func (c *call) isAbandoned() bool { return c.stamp>>40%holdCycleCount == 0 }

func (c *call) isVoided() bool { return c.stamp>>40%holdCycleCount == 1 }

func (c *call) hasReceipt() bool { return c.isAbandoned() && c.stamp%receiptInterval == 0 }

// getHoldExpiry returns when a hold expires that is sent and authorized at sent.
func (p *plan) getHoldExpiry(sent time.Duration) time.Duration {
	if p.ExpiryInterval == 0 {
		return sent + p.HoldTTL
	}
	return (sent + p.HoldTTL + p.ExpiryInterval - 1).Truncate(p.ExpiryInterval)
}

func (b *requestBuffer) buildExpiringAuthorization(c *call) {
	data, put := &c.load.dataset, &b.operations[1]
	b.buildIncrement(c)
	b.buildTokenPut(c, 1, c.stamp)
	put.Type, put.TtlMs = request.PutWithOnExpiry, uint64((c.load.getHoldExpiry(c.flow.start) - c.flow.start).Milliseconds())
	b.request.Operations = b.operationPointers[:2]
	refund := onelogv1.Operation{Type: request.Increment, Key: b.getKey(), Delta: getAmount(c.stamp)}
	list := onelogv1.OperationList{Operations: []*onelogv1.Operation{&refund}}
	if c.hasReceipt() {
		receiptKey := data.appendReceiptKey(newKeyBuffer(), c.rank, c.stamp)
		list.Operations = append(list.Operations, &onelogv1.Operation{Type: request.Put, Key: receiptKey, TtlMs: uint64(receiptTTL.Milliseconds())})
		b.request.Operations = append(b.request.Operations, &onelogv1.Operation{Type: request.Get, Key: put.Key})
	}
	// Marshaling cannot fail.
	put.OnExpiry, _ = list.MarshalVT()
	b.setRandomIdentity(c)
}

// buildExpiringRelease builds a capture or a void.
func (b *requestBuffer) buildExpiringRelease(c *call) {
	b.operations[0] = onelogv1.Operation{
		Type: request.Delete, Key: c.load.dataset.appendTokenKey(b.keys[0][:0], c.rank, c.stamp),
		Condition: onelogv1.Condition_CONDITION_VERSION, ExpectedVersion: c.flow.authorization.version,
	}
	b.buildCredit(c)
	b.setRandomIdentity(c)
}

// settleExpiringAuthorization updates the refund. It follows settleBalance.
func (c *call) settleExpiringAuthorization(outcome onelogv1.Outcome, results []*onelogv1.Result) {
	m := &c.load.model
	switch {
	case c.isProbe:
	case outcome != request.Applied:
		m.settleCredit(c.rank, getAmount(c.stamp), outcome)
	case !c.isAbandoned():
		c.flow.authorization.version = results[1].Version
	default:
		m.addDueRefund(c.rank, getAmount(c.stamp))
		if c.hasReceipt() {
			m.abandonedHolds.addSample(sampledHold{c.rank, c.stamp, results[2].ExpiresAtMs}, c.stamp, maxReceiptCount)
		}
	}
}

// settleExpiringRelease takes the answer to a capture or a void, which may lose against the expiry.
func (c *call) settleExpiringRelease(outcome onelogv1.Outcome, results []*onelogv1.Result, now time.Duration) error {
	m, amount := &c.load.model, getAmount(c.stamp)
	m.settleCredit(c.flow.merchantRank, amount, outcome)
	switch outcome {
	case request.Applied:
		m.settleCredit(c.rank, amount, request.NotApplied)
	case request.NotApplied, request.ConditionFailed:
		m.addDueRefund(c.rank, amount)
	}
	if outcome != request.ConditionFailed {
		return nil
	}
	remaining := c.load.getHoldExpiry(c.flow.start) - now
	if results[0].Version != 0 || remaining > expiryMargin {
		return fmt.Errorf("version of the hold is %d at %s before its expiry, expected %d", results[0].Version, remaining, c.flow.authorization.version)
	}
	return nil
}

func (m *model) addDueRefund(rank uint32, amount int64) { atomic.AddInt64(&m.dueRefunds[rank], amount) }

// settleRefunds makes the model expect every refund that is due. No request is in flight.
func (m *model) settleRefunds() {
	for rank, amount := range m.dueRefunds {
		m.settleCredit(uint32(rank), amount, request.Applied)
	}
}

// getLifetime adds to ttl the margin that a store with equal clocks gives it.
func getLifetime(ttl time.Duration) time.Duration {
	return ttl + time.Duration(new(clock.Bounds).GetTTLMargin(uint64(ttl.Milliseconds())))*time.Millisecond
}

// verifyReceipts measures the delay of the sampled refunds, all of which have run.
func (l *Load) verifyReceipts(ctx context.Context, result *Verification) error {
	holds := l.model.abandonedHolds.elements
	var mutex sync.Mutex
	var delays latencyHistogram
	err := l.runBatch(ctx, "verify receipts", len(holds), func(index int) batchItem {
		h := &holds[index]
		return l.newCheckedRead(l.dataset.appendReceiptKey(newKeyBuffer(), h.rank, h.stamp), func(actual *onelogv1.Result) error {
			delay := time.Duration(int64(actual.ExpiresAtMs-h.expiresAtMs))*time.Millisecond - getLifetime(receiptTTL)
			if actual.Version == 0 {
				return fmt.Errorf("absent, expected it from the on_expiry of a hold with expires_at_ms %d", h.expiresAtMs)
			} else if delay < 0 {
				return fmt.Errorf("on_expiry ran %s before the expiry of its hold", -delay)
			}
			mutex.Lock()
			defer mutex.Unlock()
			delays.addLatency(delay)
			return nil
		})
	})
	result.ReceiptCount, result.RefundDelay = uint64(len(holds)), delays.getSummary()
	return err
}
