package bench

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestTransferHot_FollowsItsDefinition(t *testing.T) {
	const requestCount = 20000
	debitCounts, creditCounts, idempotencyKeys := map[string]int{}, map[string]int{}, map[string]bool{}
	malformedCount := 0
	config := Config{Workload: "transfer-hot", KeyCount: 1000, MaxInFlight: 64}
	report := runRequests(t, newMemoryStore(t), config, requestCount, func(_ *memoryStore, r *onelogv1.Request) *onelogv1.Response {
		debit, credit := r.Operations[0], r.Operations[1]
		debitCounts[string(debit.Key)]++
		creditCounts[string(credit.Key)]++
		idempotencyKeys[string(r.Idempotency.Key)] = true
		if debit.Min == nil || string(debit.Key) == string(credit.Key) || debit.Delta != -credit.Delta && debit.Delta != -overdraft {
			malformedCount++
		}
		return nil
	})
	require.NoError(t, report.CheckVerified())
	require.Zero(t, malformedCount)
	require.Len(t, idempotencyKeys, requestCount)
	require.InEpsilon(t, requestCount/4, slices.Max(slices.Collect(maps.Values(debitCounts))), 0.07)
	require.InEpsilon(t, requestCount/4, slices.Max(slices.Collect(maps.Values(creditCounts))), 0.07)
	require.True(t, report.Verification.IsConserved)
	require.Positive(t, report.Verification.RepeatCount)
	require.Zero(t, *report.AbortedShare)
	require.ErrorContains(t, Config{Workload: "transfer-hot", KeyCount: 2}.Validate(), "at least 3")
}

// runSimulated runs a load in simulated time, so that the final check waits for its timeout at no cost.
func runSimulated(t *testing.T, config Config, requestCount int, fault storeFault) (report *Report) {
	config.isTimeSimulated, config.KeyCount, config.MaxInFlight = true, 10, 16
	synctest.Test(t, func(t *testing.T) {
		load := startRequests(t, newMemoryStore(t), config, requestCount, fault)
		load.generators.Wait()
		load.Close()
		load.Timeout = 3 * time.Second
		report = load.Finish(t.Context())
	})
	return report
}

func TestTransfer_RequiresConservationAfterUnknownOutcomes(t *testing.T) {
	for appliedCount, isConserved := range []bool{true, false, true} {
		count := 0
		report := runSimulated(t, Config{Workload: "transfer"}, 500, func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
			if count++; count%10 != 0 {
				return nil
			}
			s.executeRequest(&onelogv1.Request{Operations: r.Operations[:appliedCount]})
			return &onelogv1.Response{Outcome: request.Unknown}
		})
		require.Equal(t, isConserved, report.Verification.IsConserved, "%d operations applied", appliedCount)
		require.Equal(t, isConserved, report.Verified, "%d operations applied: %v", appliedCount, report.Violations)
		require.InDelta(t, 0.1, *report.AbortedShare, 0.02)
	}
}

func TestTransfer_FailsVerificationAfterALostIdempotencyRecord(t *testing.T) {
	for returnsBalance, expected := range map[bool]string{true: "repeat returned", false: "final check: balance is"} {
		config := Config{Workload: "transfer", ReturnsBalance: returnsBalance}
		report := runSimulated(t, config, 5000, func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
			defer clear(s.responses)
			return s.executeRequest(r)
		})
		require.ErrorContains(t, report.CheckVerified(), expected)
	}
}

func TestHold_FollowsItsDefinitionAndMeasuresRefunds(t *testing.T) {
	var authorizationCount, releaseCount, voidCount float64
	deadlines := map[time.Time]bool{}
	report := runSimulated(t, Config{Workload: "hold", ExpiryInterval: time.Minute}, 19000, func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
		s.refundDelay = 700 * time.Millisecond
		if r.Operations[0].Type == request.Increment {
			authorizationCount++
			deadlines[time.Now().Add(time.Duration(r.Operations[1].TtlMs)*time.Millisecond).Round(time.Second)] = true
		} else if releaseCount++; getLastKey(r)[:9] == string(r.Operations[0].Key[:9]) {
			voidCount++
		}
		return nil
	})
	require.NoError(t, report.CheckVerified())
	require.InEpsilon(t, 10000, authorizationCount, 0.02)
	require.InEpsilon(t, 9000, releaseCount, 0.02)
	// Of the captures, 18% draw the payer as the merchant.
	require.InEpsilon(t, 1000+8000*0.18, voidCount, 0.15)
	require.Len(t, deadlines, 1)
	require.True(t, report.Verification.IsConserved)
	require.InDelta(t, 700, report.Verification.RefundDelay.Max, 1)
}

func TestHold_FailsVerificationAfterWrongRefunds(t *testing.T) {
	for name, fault := range map[string]storeFault{
		"lost refund": func(s *memoryStore, _ *onelogv1.Request) *onelogv1.Response {
			s.timers = nil
			return nil
		},
		"early refund": func(s *memoryStore, _ *onelogv1.Request) *onelogv1.Response {
			s.refundDelay = -time.Second
			return nil
		},
		"refund of a captured hold": func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
			if r.Operations[0].Type != request.Delete {
				return nil
			}
			return loseWrite(s, r)
		},
	} {
		require.Error(t, runSimulated(t, Config{Workload: "hold"}, 8000, fault).CheckVerified(), name)
	}
}
