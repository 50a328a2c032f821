package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// holdTTL is short, so that about half of the captures race with the expiry and lose.
const holdTTL = 100 * time.Millisecond

// runHolds takes one hold after the other, each with an on_expiry that counts a refund, and tries to capture it
// for a merchant under another partition key.
func (o *observer) runHolds(ctx context.Context, seed uint64) {
	holdKey, counterKey := fmt.Appendf(nil, "{holds-%d}/hold", seed), fmt.Appendf(nil, "{holds-%d}/refunds", seed)
	hold := &onelogv1.Operation{Type: request.Put, Key: holdKey, TtlMs: uint64(holdTTL.Milliseconds())}
	// It fails only for another type than a put.
	_ = request.SetOnExpiry(hold, []*onelogv1.Operation{{Type: request.Increment, Key: counterKey, Delta: 1}})
	capture := &onelogv1.Operation{Type: request.Delete, Key: holdKey, Condition: onelogv1.Condition_CONDITION_PRESENT}
	merchantKey := fmt.Appendf(nil, "{merchant-%d}/captures", seed)
	credit := &onelogv1.Operation{Type: request.Increment, Key: merchantKey, Delta: 1}
	audit := []*onelogv1.Operation{{Type: request.Get, Key: counterKey}, {Type: request.Get, Key: merchantKey}}
	writeCount := 0
	sendWrite := func(operations ...*onelogv1.Operation) *onelogv1.Response {
		writeCount++
		identity := &onelogv1.Idempotency{Key: fmt.Append(nil, writeCount)}
		return sendUntilDefinite(ctx, o.clients[0], &onelogv1.Request{Operations: operations, Idempotency: identity})
	}
	for holdCount, refundCount := 1, 0; ; holdCount++ {
		held := sendWrite(hold)
		if clock.Sleep(ctx, rand.N(2*holdTTL)) != nil {
			return
		}
		// The hold is in the home of every other capture, and otherwise in a participant.
		captured := sendWrite([][]*onelogv1.Operation{{capture, credit}, {credit, capture}}[holdCount%2]...)
		if captured.Outcome == request.ConditionFailed {
			refundCount++
		}
		read := sendUntilDefinite(ctx, o.clients[0], &onelogv1.Request{Operations: audit})
		if ctx.Err() != nil {
			return
		}
		o.results.recordResult(checkHolds, checkHold(held, captured, read, refundCount, holdCount-refundCount))
	}
}

// checkHold requires one refund for each declined capture, and one credit for each applied one.
func checkHold(held, captured, read *onelogv1.Response, refundCount, captureCount int) error {
	if held.Outcome != request.Applied || captured.Error != nil || read.Outcome != request.Applied {
		return fmt.Errorf("a hold returned %v, its capture %v, and the read of the refunds %v", held, captured, read)
	}
	// An absent counter is 0.
	actualRefundCount, _ := strconv.Atoi(string(read.Results[0].Value))
	actualCaptureCount, _ := strconv.Atoi(string(read.Results[1].Value))
	if actualRefundCount != refundCount || actualCaptureCount != captureCount {
		return fmt.Errorf("%d refunds and %d captures are counted, expected %d and %d", actualRefundCount, actualCaptureCount, refundCount, captureCount)
	}
	return nil
}
