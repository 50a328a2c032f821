package bench

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// conservationInterval separates the attempts of verifyConservation.
const conservationInterval = 200 * time.Millisecond

// sumBalances adds the acknowledged balances of the accounts that include selects, modulo 2^64.
func (m *model) sumBalances(include func(*account) bool) (sum int64) {
	for rank := range m.accounts {
		if a := &m.accounts[rank]; include(a) {
			sum += a.credited - a.debited
		}
	}
	return sum
}

// verifyConservation expects the balances to have their initial sum, whatever the outcomes of the requests were. The
// last refunds, and transactions with an unknown outcome, may still take effect, so it tries for up to Timeout.
func (l *Load) verifyConservation(ctx context.Context, result *Verification) error {
	if !l.conservesMoney {
		return nil
	}
	if l.model.dueRefunds != nil {
		l.model.settleRefunds()
		err := clock.Sleep(ctx, l.getHoldExpiry(l.getTime())-l.getTime())
		if err != nil {
			return err
		}
	}
	ranks := l.model.listTouchedRanks()
	expected := l.model.initialSum - l.model.sumBalances(func(a *account) bool { return !a.isTouched })
	for deadline := l.getTime() + l.Timeout; ; {
		isLastAttempt := l.getTime() >= deadline
		sum, err := l.readSum(ctx, ranks)
		if result.IsConserved = err == nil && sum == expected; result.IsConserved || err != nil {
			return err
		}
		if isLastAttempt {
			l.model.addViolation([]byte(KeyPrefix), fmt.Errorf("final check: the sum of all balances has changed by %+d, expected 0", sum-expected))
			return nil
		}
		err = clock.Sleep(ctx, conservationInterval)
		if err != nil {
			return err
		}
	}
}

func (l *Load) readSum(ctx context.Context, ranks []uint32) (int64, error) {
	var sum atomic.Int64
	err := l.runBatch(ctx, "sum balances", len(ranks), func(index int) batchItem {
		return batchItem{newReadRequest(l.dataset.appendBalanceKey(newKeyBuffer(), ranks[index])), func(results []*onelogv1.Result) {
			balance, _ := strconv.ParseInt(string(results[0].Value), 10, 64) // verifyBalances reports a malformed one
			sum.Add(balance)
		}}
	})
	return sum.Load(), err
}
