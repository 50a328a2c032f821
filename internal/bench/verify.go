package bench

import (
	"context"
	"fmt"
	"sort"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// expiryMargin is the tolerated difference between the store's clock and the
	// generator's. Closer than that to its expiry, a token may be present or absent.
	expiryMargin = 2 * time.Second
	// missingClockMargin is added to a TTL by a leader that lacks most clocks. The token's expiry time shows that.
	missingClockMargin = clock.MaxDeviationMs * time.Millisecond
	// maxRepeatCount bounds the authorizations that are sent a second time.
	maxRepeatCount = 1000
)

// Verification counts the keys of the final check.
type Verification struct {
	BalanceCount      uint64 `json:"balance_count"`
	HoldCount         uint64 `json:"hold_count"`
	LiveTokenCount    uint64 `json:"live_token_count"`
	ExpiredTokenCount uint64 `json:"expired_token_count"`
	DeletedHoldCount  uint64 `json:"deleted_hold_count,omitempty"`
	// RepeatCount counts authorizations and transfers that were sent again with their idempotency key.
	RepeatCount uint64 `json:"repeat_count"`
	// IsConserved is set if the workload conserves money, and the balances have their initial sum.
	IsConserved bool `json:"money_conserved,omitempty"`
	// RefundDelay lasts from the expiry of a hold until the leader evaluates its on_expiry, for ReceiptCount holds of any phase.
	RefundDelay  Latency `json:"refund_delay_ms,omitzero"`
	ReceiptCount uint64  `json:"refund_sample_count,omitempty"`
	// Problem is why the check could not finish.
	Problem string `json:"problem,omitempty"`
}

// verifyState reads back what the load wrote. No request is in flight, so it
// reads the model without locks.
func (l *Load) verifyState(ctx context.Context) Verification {
	var result Verification
	// Tokens come first because they expire; balances last, so that they reveal a
	// repeat that was executed again.
	for _, verify := range []func(context.Context, *Verification) error{
		l.verifyTokens, l.verifyRepeats, l.verifyTransferRepeats, l.verifyHolds, l.verifyConservation, l.verifyReceipts, l.verifyBalances,
	} {
		if err := verify(ctx, &result); err != nil {
			result.Problem = err.Error()
			break
		}
	}
	return result
}

func (l *Load) newCheckedRead(key []byte, check func(*onelogv1.Result) error) batchItem {
	return batchItem{newReadRequest(key), func(results []*onelogv1.Result) {
		if err := check(results[0]); err != nil {
			l.model.addViolation(key, fmt.Errorf("final check: %w", err))
		}
	}}
}

func (l *Load) verifyBalances(ctx context.Context, result *Verification) error {
	ranks := l.model.listTouchedRanks()
	result.BalanceCount = uint64(len(ranks))
	return l.runBatch(ctx, "verify balances", len(ranks), func(index int) batchItem {
		a := &l.model.accounts[ranks[index]]
		return l.newCheckedRead(l.dataset.appendBalanceKey(newKeyBuffer(), ranks[index]), func(actual *onelogv1.Result) error {
			if actual.Version < a.version {
				return fmt.Errorf("version is %d, expected at least %d", actual.Version, a.version)
			}
			lower, upper := a.getBounds(a.getFloor())
			return checkBalanceText(actual.Value, lower, upper)
		})
	})
}

func (l *Load) verifyHolds(ctx context.Context, result *Verification) error {
	var ends [stripeCount]int
	count := 0
	for index := range l.model.stripes {
		count += len(l.model.stripes[index].holds)
		ends[index] = count
	}
	result.HoldCount = uint64(count)
	return l.runBatch(ctx, "verify holds", count, func(index int) batchItem {
		stripeIndex := sort.SearchInts(ends[:], index+1)
		h := &l.model.stripes[stripeIndex].holds[ends[stripeIndex]-1-index]
		return l.newCheckedRead(l.dataset.appendHoldKey(newKeyBuffer(), h.rank, h.number), func(actual *onelogv1.Result) error {
			return h.checkResult(actual, l.holdSize)
		})
	})
}

func (m *model) collectTokens() []token {
	var tokens []token
	for index := range m.stripes {
		tokens = append(tokens, m.stripes[index].tokens...)
	}
	return tokens
}

func (l *Load) verifyTokens(ctx context.Context, result *Verification) error {
	tokens := l.model.collectTokens()
	lateMargin := expiryMargin
	if len(tokens) > 0 && l.target.GetExpiryDelay != nil {
		lateMargin += l.target.GetExpiryDelay(ctx)
	}
	var liveCount, expiredCount, deletedCount atomic.Uint64
	err := l.runBatch(ctx, "verify tokens", len(tokens), func(index int) batchItem {
		t := &tokens[index]
		overdueTime := l.getTime() - (t.acknowledged + l.TokenTTL + lateMargin)
		return l.newCheckedRead(l.dataset.appendTokenKey(newKeyBuffer(), t.rank, t.stamp), func(actual *onelogv1.Result) error {
			if t.version == 0 {
				deletedCount.Add(1)
				return checkRecord(actual, 0, 0, 0)
			}
			if mayBeAbsent := l.getTime() > t.sent+l.TokenTTL-expiryMargin; actual.Version == 0 && mayBeAbsent {
				expiredCount.Add(1)
				return nil
			}
			var allowedTime time.Duration
			if int64(actual.ExpiresAtMs) >= l.origin.Add(t.sent+l.TokenTTL+missingClockMargin-expiryMargin).UnixMilli() {
				allowedTime = missingClockMargin
			}
			if overdueTime > allowedTime {
				return fmt.Errorf("present %s after its write, expected expiry after %s", (l.getTime() - t.acknowledged).Round(time.Millisecond), l.TokenTTL)
			}
			liveCount.Add(1)
			return checkRecord(actual, t.version, t.stamp, l.getTokenSize(t.stamp))
		})
	})
	result.LiveTokenCount, result.ExpiredTokenCount, result.DeletedHoldCount = liveCount.Load(), expiredCount.Load(), deletedCount.Load()
	return err
}

// isRepeatable reports whether a write is in the first half of its retention. A repeat after the
// retention would correctly execute again, so runRepeats ends within the second half.
func (l *Load) isRepeatable(sent time.Duration) bool {
	return l.TokenTTL > 10*expiryMargin && l.getTime() < sent+l.TokenTTL/2
}

func (l *Load) runRepeats(ctx context.Context, label string, count int, getItem func(index int) batchItem) error {
	if count == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, l.TokenTTL/2-expiryMargin)
	defer cancel()
	return l.runBatch(ctx, label, count, getItem)
}

// verifyRepeats sends recent authorizations again, and expects their first results.
func (l *Load) verifyRepeats(ctx context.Context, result *Verification) error {
	kind := authorizePayment
	if l.hasFlows {
		kind = placeHold
	}
	if l.weights[kind] == 0 {
		return nil
	}
	var recent []token
	for _, t := range l.model.collectTokens() {
		if len(recent) < maxRepeatCount && l.isRepeatable(t.sent) {
			recent = append(recent, t)
		}
	}
	result.RepeatCount = uint64(len(recent))
	return l.runRepeats(ctx, "repeat authorizations", len(recent), func(index int) batchItem {
		t, buffer := &recent[index], new(requestBuffer)
		buffer.buildRequest(&call{load: l, callState: callState{kind: kind, rank: t.rank, stamp: t.stamp, delta: -getAmount(t.stamp)}})
		return batchItem{&buffer.request, func(results []*onelogv1.Result) {
			if (authorization{results[0].Counter, results[1].Version}) != t.authorization {
				l.model.addViolation(buffer.getKey(), fmt.Errorf("repeat returned balance %d and version %d, expected %d and %d",
					results[0].Counter, results[1].Version, t.authorization.balance, t.authorization.version))
			}
		}}
	})
}
