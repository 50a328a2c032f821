package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The write starts at time 0 with a TTL of 1 s, and the read finds the lease.
func TestCheckExpiry_AllowsTheLaterStartOnlyUntilTheReportedExpiry(t *testing.T) {
	const startUnixMilli = 1_000_000
	for name, test := range map[string]struct {
		writeDuration, lifetime, readTime time.Duration
		expectedViolationCount            int
	}{
		"later start":                  {time.Millisecond, 11 * time.Second, 11 * time.Second, 0},
		"after the later start":        {time.Millisecond, 11 * time.Second, 12 * time.Second, 1},
		"start that is too late":       {time.Millisecond, 15 * time.Second, 12 * time.Second, 1},
		"slow write":                   {20 * time.Second, 21 * time.Second, 21 * time.Second, 0},
		"after a slow write":           {20 * time.Second, 21 * time.Second, 22 * time.Second, 1},
		"slow write and a later start": {20 * time.Second, 31 * time.Second, 31 * time.Second, 0},
	} {
		target := &partition{name: "a"}
		get, put := target.newGet(leaseKey), target.newGet(leaseKey)
		put.Type, put.TtlMs = onelogv1.OperationType_OPERATION_TYPE_PUT, 1000
		present := &onelogv1.Response{
			Outcome: onelogv1.Outcome_OUTCOME_APPLIED,
			Results: []*onelogv1.Result{{Version: 1, ExpiresAtMs: uint64(startUnixMilli + test.lifetime.Milliseconds())}},
		}
		var result CheckResult
		(&checker{options: CheckOptions{ClockTolerance: 500 * time.Millisecond}}).checkExpiry(History{
			{Request: &onelogv1.Request{Operations: []*onelogv1.Operation{put}}, Attempts: []Attempt{{0, test.writeDuration, present}}, StartUnixMilli: startUnixMilli},
			{Request: &onelogv1.Request{Operations: []*onelogv1.Operation{get}}, Attempts: []Attempt{{test.readTime, test.readTime + 1, present}}},
		}, &result)
		require.Equal(t, test.expectedViolationCount, result.ViolationCount, name)
	}
}
