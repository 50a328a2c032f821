package kv

import (
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/txn/lock"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// keepReadClaims takes a part that has failed. It reduces scratch.claims to those
// under which the earlier operations keep passing, and the failed one keeps its result.
func (t *Task) keepReadClaims(failure *onelogv1.Response, scratch *Scratch) {
	var kept []lock.Claim
	for index := range int(failure.FailedIndex) + 1 {
		claim, hasFailed := scratch.claims[scratch.claimIndexes[index]], index == int(failure.FailedIndex)
		switch {
		case t.lookups[index].isBlind && !hasFailed:
			continue
		case claim.Mode == lock.Escrow && !hasFailed:
		case claim.Mode == lock.Escrow && failure.Outcome == request.ConditionFailed:
			claim.Increment = claim.Increment.NegateBounds()
		case !t.excludesReads(scratch.records[index]):
			// The key has no other claim, or only shared ones. An overflow is admitted only while no increment is pending.
			claim.Mode = lock.Shared
		}
		kept, _ = mergeClaim(kept, claim)
	}
	scratch.claims = append(scratch.claims[:0], kept...)
}

// appendReadClaims encodes the result of keepReadClaims as writes without an operation, which no commit can apply.
func appendReadClaims(scratch *Scratch) {
	for index := range scratch.claims {
		claim := &scratch.claims[index]
		write := nodev1.Intent_Write{Key: claim.Key, Mode: nodev1.Intent_MODE_SHARED}
		switch claim.Mode {
		case lock.Exclusive:
			write.Mode = nodev1.Intent_MODE_EXCLUSIVE_READ
		case lock.Escrow:
			write.Mode, write.Delta, write.Min, write.Max = nodev1.Intent_MODE_ESCROW, claim.Increment.Delta, &claim.Increment.Min, &claim.Increment.Max
		}
		scratch.response = appendIntentWrite(scratch.response, &write)
	}
}
