package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// With these values, no request times out and no token expires in a test, whatever its real duration.
const maxTimeout, longTokenTTL = 30 * time.Minute, 24 * time.Hour

// runRequests saturates store until it has seen requestCount requests under fault.
// The fault does not apply to the preload and to the final check.
func runRequests(t *testing.T, store *memoryStore, config Config, requestCount int, fault storeFault) *Report {
	t.Helper()
	return startRequests(t, store, config, requestCount, fault).Finish(t.Context())
}

func startRequests(t *testing.T, store *memoryStore, config Config, requestCount int, fault storeFault) *Load {
	t.Helper()
	config.MaxInFlight, config.TokenTTL, config.Timeout = cmp.Or(config.MaxInFlight, 512), cmp.Or(config.TokenTTL, longTokenTTL), maxTimeout
	if !config.isTimeSimulated {
		// With one request in flight, the default would be a sleep of 100 µs for each.
		config.SendInterval = time.Nanosecond
	}
	load, err := Prepare(t.Context(), config, store.getTarget())
	require.NoError(t, err)
	t.Cleanup(load.Close)
	finished := make(chan struct{})
	store.setFault(func(store *memoryStore, request *onelogv1.Request) *onelogv1.Response {
		if requestCount--; requestCount == 0 {
			load.endLoad()
			close(finished)
		}
		if requestCount < 0 || fault == nil {
			return nil
		}
		return fault(store, request)
	})
	require.NoError(t, load.Start(t.Context(), "measure"))
	<-finished
	return load
}

func TestLoad_VerifiesEveryWorkloadOnCorrectStore(t *testing.T) {
	for _, name := range GetWorkloadNames() {
		for _, valueSize := range []int{0, 37} {
			report := runRequests(t, newMemoryStore(t), Config{Workload: name, KeyCount: 20, ValueSize: valueSize, MaxInFlight: 64, HoldTTL: 20 * time.Millisecond}, 1000, nil)
			require.NoError(t, report.CheckVerified(), name)
			require.Zero(t, report.ErrorCount, name)
			require.Positive(t, report.WriteCount+report.ReadCount, name)
		}
	}
}

func TestLoad_FollowsPaymentsDefinition(t *testing.T) {
	const requestCount = 50000
	var creditCount, debitCount, holdCount, tokenCount, readCount float64
	report := runRequests(t, newMemoryStore(t), Config{KeyCount: 1000, MaxInFlight: 4096}, requestCount, func(_ *memoryStore, request *onelogv1.Request) *onelogv1.Response {
		switch operation := request.Operations[0]; {
		case operation.Delta > 0:
			creditCount++
		case operation.Delta < 0 && operation.Min != nil:
			debitCount++
		case operation.Condition == onelogv1.Condition_CONDITION_VERSION && len(operation.Value) == 200:
			holdCount++
		case operation.Condition == onelogv1.Condition_CONDITION_ABSENT && len(operation.Value) == 100 && operation.TtlMs > 0:
			tokenCount++
		case operation.Type == onelogv1.OperationType_OPERATION_TYPE_GET:
			readCount++
		}
		return nil
	})
	require.NoError(t, report.CheckVerified())
	for _, count := range []float64{creditCount, debitCount, holdCount, tokenCount, readCount} {
		require.InEpsilon(t, requestCount/5, count, 0.06)
	}
	require.Less(t, report.ConditionFailedCount, uint64(requestCount/200))
	require.Positive(t, report.Verification.BalanceCount)
	require.Positive(t, report.Verification.HoldCount)
	require.Positive(t, report.Verification.LiveTokenCount)
}

func TestLoad_VerifiesRepeatedRunsWithoutSecondPreload(t *testing.T) {
	store, config := newMemoryStore(t), Config{KeyCount: 50, Seed: 1}
	require.NoError(t, runRequests(t, store, config, 3000, nil).CheckVerified())
	// A user replaces one balance between the runs.
	store.records[KeyPrefix+"7}/balance"] = storedRecord{value: []byte("text"), version: store.lastVersion}
	versionBefore := store.lastVersion
	_, err := Prepare(t.Context(), config, store.getTarget())
	require.NoError(t, err)
	require.Equal(t, versionBefore+1, store.lastVersion)
	require.NoError(t, runRequests(t, store, config, 3000, nil).CheckVerified())
}

func hasKeyPart(request *onelogv1.Request, part string) bool {
	return bytes.Contains(request.Operations[0].Key, []byte(part))
}

func isRead(request *onelogv1.Request) bool {
	return request.Operations[0].Type == onelogv1.OperationType_OPERATION_TYPE_GET
}

// loseWrite acknowledges a write and then undoes it.
func loseWrite(store *memoryStore, message *onelogv1.Request) *onelogv1.Response {
	response, key := store.executeRequest(message), string(message.Operations[0].Key)
	if response.Outcome == request.Applied {
		store.records[key] = store.previous[key]
	}
	return response
}

func TestLoad_FailsVerificationAfterOneWrongAnswer(t *testing.T) {
	isOrdinaryIncrement := func(r *onelogv1.Request) bool { return r.Operations[0].Delta > 0 }
	for name, test := range map[string]struct {
		matches func(*memoryStore, *onelogv1.Request) bool
		fault   storeFault
	}{
		"lost increment": {func(_ *memoryStore, r *onelogv1.Request) bool { return isOrdinaryIncrement(r) }, loseWrite},
		"lost token":     {func(_ *memoryStore, r *onelogv1.Request) bool { return hasKeyPart(r, "token") }, loseWrite},
		"lost hold": {func(_ *memoryStore, r *onelogv1.Request) bool {
			return hasKeyPart(r, "hold") && r.Operations[0].ExpectedVersion == 0
		}, loseWrite},
		"duplicated increment": {
			func(_ *memoryStore, r *onelogv1.Request) bool { return isOrdinaryIncrement(r) },
			func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
				defer s.executeRequest(r)
				return s.executeRequest(r)
			},
		},
		"duplicated token": {
			func(_ *memoryStore, r *onelogv1.Request) bool { return hasKeyPart(r, "token") },
			func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
				s.executeRequest(r)
				return s.executeRequest(r)
			},
		},
		"stale read": {
			func(s *memoryStore, r *onelogv1.Request) bool {
				return isRead(r) && s.previous[string(r.Operations[0].Key)].version != 0
			},
			func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
				stale := s.previous[string(r.Operations[0].Key)]
				return &onelogv1.Response{Outcome: request.Applied, Results: []*onelogv1.Result{{Value: stale.value, Version: stale.version}}}
			},
		},
		"applied but reported as not applied": {
			func(_ *memoryStore, r *onelogv1.Request) bool { return isOrdinaryIncrement(r) },
			func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
				s.executeRequest(r)
				return &onelogv1.Response{Outcome: request.NotApplied}
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			isInjected := false
			// One request at a time makes the stale read precede no write in flight.
			report := runRequests(t, newMemoryStore(t), Config{KeyCount: 10, MaxInFlight: 1}, 200, func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
				if isInjected || !test.matches(s, r) {
					return nil
				}
				isInjected = true
				return test.fault(s, r)
			})
			require.True(t, isInjected)
			require.False(t, report.Verified)
			require.ErrorContains(t, report.CheckVerified(), "wrong answers")
		})
	}
}

func TestLoad_FailsVerificationWhenStoreIgnoresConditions(t *testing.T) {
	t.Parallel()
	for name, removeCondition := range map[string]func(*onelogv1.Operation){
		"bound":   func(operation *onelogv1.Operation) { operation.Min = nil },
		"version": func(operation *onelogv1.Operation) { operation.Condition = onelogv1.Condition_CONDITION_NONE },
	} {
		// With one request in flight, the ignored condition is the first wrong answer.
		// With 512, one of its effects may be recorded before it.
		for maxInFlight, expectedError := range map[int]string{1: "expected OUTCOME_CONDITION_FAILED", 512: "wrong answers"} {
			report := runRequests(t, newMemoryStore(t), Config{KeyCount: 100, MaxInFlight: maxInFlight}, 100*probeInterval, func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
				r = r.CloneVT()
				removeCondition(r.Operations[0])
				return s.executeRequest(r)
			})
			require.ErrorContains(t, report.CheckVerified(), expectedError, "%s, MaxInFlight %d", name, maxInFlight)
		}
	}
}

func TestLoad_FailsVerificationWhenRepeatExecutesAgain(t *testing.T) {
	store := newMemoryStore(t)
	report := runRequests(t, store, Config{Workload: "authorize", KeyCount: 10}, 100, func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
		defer clear(s.responses)
		return s.executeRequest(r)
	})
	require.ErrorContains(t, report.CheckVerified(), "repeat authorizations")
}

func TestLoad_ChecksExpiryOfTokens(t *testing.T) {
	for _, ignoresTTL := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := newMemoryStore(t)
			load := startRequests(t, store, Config{KeyCount: 10, TokenTTL: time.Millisecond, isTimeSimulated: true}, 1000, func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
				if r = r.CloneVT(); ignoresTTL {
					r.Operations[0].TtlMs = 0
				}
				return s.executeRequest(r)
			})
			time.Sleep(expiryMargin + 500*time.Millisecond)
			if report := load.Finish(t.Context()); ignoresTTL {
				require.ErrorContains(t, report.CheckVerified(), "expected expiry")
			} else {
				require.NoError(t, report.CheckVerified())
				require.Positive(t, report.Verification.ExpiredTokenCount)
			}
		})
	}
}

func TestLoad_ToleratesOnlyTheLaterStartOfATTLWithoutMostClocks(t *testing.T) {
	for margin, isTolerated := range map[time.Duration]bool{missingClockMargin: true, missingClockMargin / 2: false, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			store, config := newMemoryStore(t), Config{KeyCount: 10, TokenTTL: time.Millisecond, isTimeSimulated: true}
			store.reportsExpiry = true
			load := startRequests(t, store, config, 1000, func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
				if r = r.CloneVT(); r.Operations[0].TtlMs != 0 {
					r.Operations[0].TtlMs += uint64(margin.Milliseconds())
				}
				return s.executeRequest(r)
			})
			time.Sleep(margin - time.Second)
			err := load.Finish(t.Context()).CheckVerified()
			require.Equal(t, isTolerated, err == nil, "margin %v: %v", margin, err)
		})
	}
}

func TestLoad_ToleratesOnlyTheExpiryDelayThatTheStoreReports(t *testing.T) {
	const delay = 10 * time.Second
	for reportedDelay, isVerified := range map[time.Duration]bool{0: false, delay / 2: false, delay: true} {
		synctest.Test(t, func(t *testing.T) {
			load := startRequests(t, newMemoryStore(t), Config{KeyCount: 10, TokenTTL: time.Millisecond, isTimeSimulated: true}, 1000, func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
				if r = r.CloneVT(); r.Operations[0].TtlMs != 0 {
					r.Operations[0].TtlMs += uint64(delay.Milliseconds())
				}
				return s.executeRequest(r)
			})
			load.target.GetExpiryDelay = func(context.Context) time.Duration { return reportedDelay }
			time.Sleep(delay - time.Second)
			require.Equal(t, isVerified, load.Finish(t.Context()).CheckVerified() == nil, "reported delay %s", reportedDelay)
		})
	}
}

func TestFindExpiryDelay_OmitsDelaysThatHaveEnded(t *testing.T) {
	membership := &nodev1.Membership{ExpiryDelays: []*nodev1.ExpiryDelay{{DelayMs: 10_000, EndTimeMs: 50_000}}}
	for clusterTimeMs, expected := range map[uint64]time.Duration{59_999: 10 * time.Second, 60_000: 0} {
		require.Equal(t, expected, findExpiryDelay(&nodev1.NodeStatus{ClusterTimeMs: clusterTimeMs, Replicas: []*nodev1.ReplicaStatus{{Membership: membership}}}))
	}
}

func TestLoad_AccountsForUnknownAndRefusedRequests(t *testing.T) {
	for _, workload := range []string{"payments", "services"} {
		t.Run(workload, func(t *testing.T) { checkErrorAccounting(t, workload) })
	}
}

func checkErrorAccounting(t *testing.T, workload string) {
	var index int
	var unknownCount, notAppliedCount uint64
	report := runRequests(t, newMemoryStore(t), Config{Workload: workload, KeyCount: 100}, 20000, func(s *memoryStore, r *onelogv1.Request) *onelogv1.Response {
		switch index++; index % 50 {
		case 0:
			s.executeRequest(r)
			fallthrough
		case 1:
			unknownCount++
			return &onelogv1.Response{Outcome: request.Unknown}
		case 2:
			notAppliedCount++
			return &onelogv1.Response{Outcome: request.NotApplied}
		case 3:
			return &onelogv1.Response{Outcome: request.NotApplied, Error: &onelogv1.Error{Code: onelogv1.ErrorCode_ERROR_CODE_OVERLOADED}}
		}
		return nil
	})
	require.NoError(t, report.CheckVerified())
	require.Equal(t, unknownCount, report.UnknownCount)
	require.Equal(t, unknownCount+notAppliedCount, report.ErrorCount)
	require.Positive(t, report.RetriedRefusalCount)
}

func TestRun_KeepsScheduleAndReportsDelayWhileStoreStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, stall = 2000, 300 * time.Millisecond
		store := newMemoryStore(t)
		var hasStalled bool
		store.setFault(func(_ *memoryStore, r *onelogv1.Request) *onelogv1.Response {
			if !hasStalled && hasKeyPart(r, "token") {
				hasStalled = true
				time.Sleep(stall)
			}
			return nil
		})
		report, err := Run(t.Context(), Config{KeyCount: 100, Rate: rate, Duration: time.Second, SubsetShards: []uint32{2}, isTimeSimulated: true}, store.getTarget())
		require.NoError(t, err)
		require.NoError(t, report.CheckVerified())
		// A closed loop would have one slow request. Here all arrivals in the stall are slow.
		require.Greater(t, report.WriteLatency.P99, toMilliseconds(stall/2))
		require.Positive(t, report.SubsetWriteLatency.Max)
		require.GreaterOrEqual(t, report.LongestWriteGap.Milliseconds, toMilliseconds(stall/2))

		encoded, err := json.Marshal(report)
		require.NoError(t, err)
		var fields map[string]json.RawMessage
		require.NoError(t, json.Unmarshal(encoded, &fields))
		for _, name := range []string{"writes_per_second", "reads_per_second", "write_latency_ms", "error_count", "condition_failed_count", "verified"} {
			require.Contains(t, fields, name)
		}
	})
}

// stallingDriver blocks the generator in its first request.
type stallingDriver struct {
	Driver
	stall time.Duration
}

func (d *stallingDriver) Submit(ctx context.Context, message *onelogv1.Request, done func(*onelogv1.Response)) {
	time.Sleep(d.stall)
	d.stall = 0
	d.Driver.Submit(ctx, message, done)
}

func TestRun_DropsLateArrivalsOnlyBeyondTheCatchUpLimit(t *testing.T) {
	for rate, isDropExpected := range map[float64]bool{2000: false, 2 * maxCatchUpCount: true} {
		synctest.Test(t, func(t *testing.T) {
			target := newMemoryStore(t).getTarget()
			target.Drivers[0] = &stallingDriver{target.Setup, 6 * time.Second}
			report, err := Run(t.Context(), Config{KeyCount: 100, Rate: rate, GeneratorCount: 1, Duration: time.Second, isTimeSimulated: true}, target)
			require.NoError(t, err)
			require.NoError(t, report.CheckVerified())
			require.Equal(t, isDropExpected, report.ErrorCounts[droppedLate] > 0, "rate %v", rate)
			require.Equal(t, report.ErrorCounts[droppedLate], report.ErrorCount)
			require.Greater(t, report.WriteLatency.P50, toMilliseconds(5*time.Second))
		})
	}
}

func TestRun_RefusesInvalidConfig(t *testing.T) {
	for expected, config := range map[string]Config{
		"workload is \"other\"": {Workload: "other"},
		"rate is -1":            {Rate: -1},
		"rate is NaN":           {Rate: math.NaN()},
		"value size is 2097152": {ValueSize: 2 << 20},
		"subset shard is 9":     {SubsetShards: []uint32{9}},
	} {
		config.Duration = time.Second
		_, err := Run(t.Context(), config, newMemoryStore(t).getTarget())
		require.ErrorContains(t, err, expected)
	}
}
