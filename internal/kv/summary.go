package kv

import (
	"encoding/binary"

	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// pendingSummary is the RequestSummary of the request that is being evaluated.
//
// Invariant: the first record of each request follows a summary, a decision or a resolution, and a request without a record
// logs no summary. So the records up to the next of those, the idempotency record included, are those of one request.
type pendingSummary struct {
	isPending bool
	isExpiry  bool
	// erasureKey is the idempotency key of the erasure whose step the request is.
	erasureKey []byte
}

// expirySummary is the RequestSummary of every expiry. Marshaling cannot fail.
var expirySummary, _ = (&nodev1.RequestSummary{IsExpiry: true}).MarshalVT()

// beginRequest makes the next record the first of a request.
func (e *Evaluator) beginRequest() {
	e.summary = pendingSummary{isPending: true}
}

// beginPart logs tagDecision or tagResolution, which replaces the summary of the transaction's records in this shard.
func (e *Evaluator) beginPart(tag byte, attemptID uint64) {
	e.entry, e.summary = appendAttemptEffect(e.entry, tag, attemptID), pendingSummary{}
}

func (e *Evaluator) logSummary() {
	if !e.summary.isPending {
		return
	}
	e.summary.isPending = false
	var encoded []byte
	if e.summary.isExpiry {
		encoded = expirySummary
	} else if e.summary.erasureKey != nil {
		encoded, _ = (&nodev1.RequestSummary{ErasureIdempotencyKey: e.summary.erasureKey}).MarshalVT()
	}
	e.entry = wire.AppendBytes(append(e.entry, tagRequest), encoded)
}

// logIncrement is logRecord for the result of adding delta.
func (e *Evaluator) logIncrement(delta int64, scratch *Scratch) {
	e.logSummary()
	e.entry = binary.AppendVarint(append(e.entry, tagIncrement), delta)
	e.logRecordFields(scratch)
}
