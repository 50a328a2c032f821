package kv

import (
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// newCancellation returns the result that a resolve stores for an idempotency key that has none.
//
// Invariant: a resolve and a write compete for one idempotency record, and the first in the log sets it. A
// cancellation is an ordinary record, so retention, snapshots, backups and exports cover it.
func newCancellation() *onelogv1.Response {
	return NewRefusal(onelogv1.ErrorCode_ERROR_CODE_CANCELLED, "a resolve has cancelled the idempotency key")
}

// newResolution returns the response to resolve, whose idempotency key has the result stored.
func newResolution(stored *onelogv1.Response, resolve *onelogv1.Operation) *onelogv1.Response {
	response := &onelogv1.Response{
		Outcome: onelogv1.Outcome_OUTCOME_APPLIED, Results: stored.Results, FailedIndex: stored.FailedIndex,
		Resolution: &onelogv1.Resolution{Outcome: stored.Outcome, Error: stored.Error},
	}
	if resolve.OmitsResults {
		response.Results = nil
		if stored.Outcome == request.ConditionFailed {
			response.Results = []*onelogv1.Result{{IsOmitted: true}}
		} else if stored.Error != nil {
			// A message can name a delta or the size of a value.
			response.Resolution.Error = &onelogv1.Error{Code: stored.Error.Code}
		}
	}
	if stored.Error.GetCode() == onelogv1.ErrorCode_ERROR_CODE_CANCELLED {
		// The stored message names no partition key, so that an erasure has none to remove.
		response.Resolution.Error = request.NewError(stored.Error.Code,
			"the idempotency key is cancelled for partition key %q, which covers only a write whose first operation is in it", keyspace.GetPartitionKey(resolve.Key))
	}
	return response
}
