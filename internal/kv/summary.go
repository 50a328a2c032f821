package kv

import (
	"encoding/binary"

	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// summaryFormatVersion is the first format version with tagRequest and tagIncrement.
const summaryFormatVersion = 5

// pendingSummary is the RequestSummary of the request that is being evaluated.
//
// Invariant: the first record of each request follows a summary, and a request without a record logs none. So the
// records up to the next summary, the idempotency record included, are those of one request.
type pendingSummary struct {
	isPending bool
	isExpiry  bool
	attemptID uint64
}

// beginRequest makes the next record the first of a request. attemptID is 0 unless the request has parts in other shards.
func (e *Evaluator) beginRequest(attemptID uint64) {
	e.summary = pendingSummary{isPending: e.host.GetFormatVersion() >= summaryFormatVersion, attemptID: attemptID}
}

func (e *Evaluator) logSummary() {
	if !e.summary.isPending {
		return
	}
	e.summary.isPending = false
	var encoded []byte
	if e.summary.isExpiry || e.summary.attemptID != 0 {
		// Marshaling cannot fail.
		encoded, _ = (&nodev1.RequestSummary{AttemptId: e.summary.attemptID, IsExpiry: e.summary.isExpiry}).MarshalVT()
	}
	e.entry = wire.AppendBytes(append(e.entry, tagRequest), encoded)
}

// logIncrement is logRecord for the result of adding delta.
func (e *Evaluator) logIncrement(delta int64, scratch *Scratch) {
	if e.host.GetFormatVersion() < summaryFormatVersion {
		e.logRecord(scratch)
		return
	}
	e.logSummary()
	e.entry = binary.AppendVarint(append(e.entry, tagIncrement), delta)
	e.logRecordFields(scratch)
}
