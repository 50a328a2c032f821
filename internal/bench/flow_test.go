package bench

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func classifyStep(message *onelogv1.Request) callKind {
	switch last := message.Operations[len(message.Operations)-1]; {
	case last.Type == request.Get:
		return readBalance
	case last.Type == request.Delete:
		return voidHold
	case last.Type == request.Increment:
		return creditMerchant
	case len(message.Operations) == 2:
		return placeHold
	default:
		return captureHold
	}
}

func TestServices_FollowsItsDefinition(t *testing.T) {
	const requestCount = 38000
	var stepCounts [callKindCount]float64
	var valueCount, valueBytes float64
	idempotencyKeys := map[string]bool{}
	report := runRequests(t, newMemoryStore(t), Config{Workload: "services", KeyCount: 1000, MaxInFlight: 64}, requestCount, func(_ *memoryStore, r *onelogv1.Request) *onelogv1.Response {
		stepCounts[classifyStep(r)]++
		if r.Idempotency != nil {
			idempotencyKeys[string(r.Idempotency.Key)] = true
		}
		if size := len(r.Operations[len(r.Operations)-1].Value); size > 0 {
			valueCount, valueBytes = valueCount+1, valueBytes+float64(size)
		}
		return nil
	})
	require.NoError(t, report.CheckVerified())
	for kind, expectedCount := range map[callKind]float64{readBalance: 10000, placeHold: 10000, captureHold: 8000, creditMerchant: 8000, voidHold: 2000} {
		require.InEpsilon(t, expectedCount, stepCounts[kind], 0.12, "kind %d", kind)
	}
	require.Equal(t, requestCount-int(stepCounts[readBalance]), len(idempotencyKeys))
	require.InEpsilon(t, meanMixedSize, valueBytes/valueCount, 0.12)
	require.Positive(t, report.Verification.LiveTokenCount)
	require.Positive(t, report.Verification.DeletedHoldCount)
	require.Positive(t, report.Verification.RepeatCount)

	services := workloads["services"]
	require.InDelta(t, 10000, services.getArrivalRate(28000), 1e-6)
}

func TestServices_FailsVerificationAfterWrongAnswers(t *testing.T) {
	loseLastOperation := func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
		defer func(key string, before storedRecord) { s.records[key] = before }(getLastKey(r), s.records[getLastKey(r)])
		return s.executeRequest(r)
	}
	for name, test := range map[string]struct {
		kind  callKind
		fault storeFault
	}{
		"lost debit":   {placeHold, loseWrite},
		"lost hold":    {placeHold, loseLastOperation},
		"lost capture": {captureHold, loseWrite},
		"lost refund":  {voidHold, loseWrite},
		"lost delete":  {voidHold, loseLastOperation},
		"lost credit":  {creditMerchant, loseWrite},
		"lost idempotency record": {placeHold, func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
			defer clear(s.responses)
			return s.executeRequest(r)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			report := runRequests(t, newMemoryStore(t), Config{Workload: "services", KeyCount: 100, MaxInFlight: 1}, 500, func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
				if classifyStep(r) != test.kind {
					return nil
				}
				return test.fault(s, r)
			})
			require.Error(t, report.CheckVerified())
		})
	}
}

func getLastKey(message *onelogv1.Request) string {
	return string(message.Operations[len(message.Operations)-1].Key)
}

func TestServices_CountsEachStepFromThePreviousAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readDelay = 100 * time.Millisecond
		// One flow at a time, so that no write waits for the read of another flow.
		report := runRequests(t, newMemoryStore(t), Config{Workload: "services", KeyCount: 10, MaxInFlight: 1, isTimeSimulated: true}, 9, func(_ *memoryStore, r *onelogv1.Request) *onelogv1.Response {
			if isRead(r) {
				time.Sleep(readDelay)
			}
			return nil
		})
		require.NoError(t, report.CheckVerified())
		require.Less(t, report.WriteLatency.P50, report.ReadLatency.P50)
		require.GreaterOrEqual(t, report.FlowLatency.Max, report.ReadLatency.P50)
	})
}
