package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestCheckStaleAge_AcceptsEachStateUntilTenSecondsAfterItsReplacement(t *testing.T) {
	key := (&partition{name: "a"}).getKey(firstHoldKey)
	newCall := func(operationType onelogv1.OperationType, callTime time.Duration, version uint64) *Call {
		response := &onelogv1.Response{Outcome: request.Applied, Results: []*onelogv1.Result{{Key: key, Version: version}}}
		return &Call{
			Request:  &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: operationType, Key: key}}},
			Attempts: []Attempt{{callTime, callTime + 1, response}},
		}
	}
	writes := History{newCall(request.Put, time.Second, 1), newCall(request.Put, 20*time.Second, 2), newCall(request.Delete, 40*time.Second, 0)}
	for version, replacement := range writes {
		for age, expectedCount := range map[time.Duration]int{9 * time.Second: 0, 11 * time.Second: 1} {
			get := newCall(request.Get, replacement.Attempts[0].CallTime+age, uint64(version))
			get.Request.Consistency = onelogv1.Consistency_CONSISTENCY_STALE
			report, err := Check(append(History{get}, writes...), CheckOptions{})
			require.NoError(t, err)
			require.Equal(t, expectedCount, report.ViolationCount, "version %d, age %v: %v", version, age, report)
		}
	}
}
