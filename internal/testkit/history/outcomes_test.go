package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestCheck_RequiresThatADeclineReportsOneInstant(t *testing.T) {
	newCall := func(callTime, returnTime time.Duration, response *onelogv1.Response, deltas ...int64) *Call {
		call := &Call{IsInLedger: true, Request: &onelogv1.Request{}, Attempts: []Attempt{{callTime, returnTime, response}}}
		for account, delta := range deltas {
			increment := ledger{}.newOperation(onelogv1.OperationType_OPERATION_TYPE_INCREMENT, account, "balance")
			increment.Delta, increment.Min = delta, new(int64)
			call.Request.Operations = append(call.Request.Operations, increment)
		}
		return call
	}
	applied := &onelogv1.Response{Outcome: onelogv1.Outcome_OUTCOME_APPLIED, Results: []*onelogv1.Result{{}, {}}}
	for name, test := range map[string]struct {
		startTime   time.Duration
		amounts     []int64
		failedIndex uint32
		reported    *onelogv1.Result
		isValid     bool
	}{
		"before the deposit":       {2, []int64{-5, -5}, 0, &onelogv1.Result{}, true},
		"after the deposit":        {2, []int64{-5, -6}, 1, &onelogv1.Result{Version: 1, Counter: 5}, true},
		"half of the deposit":      {2, []int64{-5, -5}, 1, &onelogv1.Result{}, false},
		"before an ended deposit":  {5, []int64{-5, -5}, 0, &onelogv1.Result{}, false},
		"after the first failure":  {5, []int64{-6, -6}, 1, &onelogv1.Result{}, false},
		"with another state":       {2, []int64{-5, -6}, 1, &onelogv1.Result{Version: 1, Counter: 4}, false},
		"with a sufficient amount": {5, []int64{-5, -5}, 1, &onelogv1.Result{Version: 1, Counter: 5}, false},
	} {
		decline := &onelogv1.Response{Outcome: onelogv1.Outcome_OUTCOME_CONDITION_FAILED, FailedIndex: test.failedIndex, Results: []*onelogv1.Result{test.reported}}
		report, err := Check(History{newCall(1, 4, applied, 5, 5), newCall(test.startTime, 6, decline, test.amounts...)}, CheckOptions{})
		require.NoError(t, err)
		require.Equal(t, test.isValid, report.ViolationCount == 0, "%s: %v", name, report)
	}
}
