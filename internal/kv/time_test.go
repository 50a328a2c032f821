package kv

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	hourMs = 3_600_000
	// startTime leaves room for steps back.
	startTime = 1 << 40
)

// stepClock moves cluster time, but not monotonic time.
func (s *testShard) stepClock(stepMs int64) {
	s.now, s.steppedMs = s.now+uint64(stepMs), s.steppedMs+stepMs
}

func newTimedShard(t require.TestingT) *testShard {
	shard := newTestShard(t)
	shard.stepClock(startTime)
	return shard
}

func (s *testShard) applyPayment(key string, retentionMs uint64) (counter int64) {
	payment := buildIncrement(0, 0, 0)
	payment.Session, payment.Idempotency = nil, &onelogv1.Idempotency{Key: []byte(key), RetentionMs: retentionMs}
	return s.executeRequest(payment).Results[0].Counter
}

func (s *testShard) isPresent(key string) bool {
	return s.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{buildGet(key)}}).Results[0].Version != 0
}

func TestShardTime_KeepsRetentionsAndRevivesNothingUnderAnySteps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard, paymentCount := newTimedShard(t), int64(0)
		retainedUntil, counters := map[string]int64{}, map[string]int64{}
		// deadlines has the tokens whose deadline no entry has reached.
		deadlines := map[string]uint64{}
		keys := rapid.SampledFrom([]string{"a", "b", "c"})
		durations := rapid.SampledFrom([]uint64{1, 5000, hourMs, 24 * hourMs})
		t.Repeat(map[string]func(*rapid.T){
			"pay": func(t *rapid.T) {
				key, retention := keys.Draw(t, "key"), durations.Draw(t, "retention")
				if counter := shard.applyPayment(key, retention); counter != counters[key] {
					require.GreaterOrEqual(t, shard.GetElapsedMilli(), retainedUntil[key], "payment %s was applied twice", key)
					paymentCount++
					require.Equal(t, paymentCount, counter)
					counters[key], retainedUntil[key] = counter, shard.GetElapsedMilli()+int64(retention)
				}
			},
			"put": func(t *rapid.T) {
				key, ttl := keys.Draw(t, "key"), durations.Draw(t, "ttl")
				shard.executeRequest(buildPut(key, nil, ttl))
				deadlines[key] = shard.evaluator.time.Deadline + ttl
			},
			"wait": func(t *rapid.T) {
				shard.now += durations.Draw(t, "duration") - rapid.Uint64Range(0, 1).Draw(t, "shortfall")
			},
			"step": func(t *rapid.T) {
				shard.stepClock(int64(durations.Draw(t, "step")) * rapid.Int64Range(-1, 1).Draw(t, "sign"))
			},
			"apply":   func(*rapid.T) { shard.applyNext() },
			"flush":   func(*rapid.T) { shard.advanceFlush() },
			"restart": func(*rapid.T) { shard.restartShard() },
			"": func(t *rapid.T) {
				for _, key := range []string{"a", "b", "c"} {
					isPresent := shard.isPresent(key)
					if deadlines[key] <= shard.evaluator.time.Deadline {
						delete(deadlines, key)
					}
					require.Equal(t, deadlines[key] != 0, isPresent, "token %s", key)
				}
				shard.sealEntry()
			},
		})
		shard.applyAll()
		require.Equal(t, shard.evaluator.lastVersion, shard.state.lastVersion)
		require.Equal(t, fmt.Sprint(shard.evaluator.time), fmt.Sprint(shard.state.time))
	})
}

// Any attempt of a call may arrive at any later time, from a client whose cluster time is wrong.
func TestRetryDeadline_AppliesACallAtMostOnceUnderAnyDelaysAndSteps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard := newTimedShard(t)
		shard.applyPayment("first", 1)
		durations := rapid.SampledFrom([]uint64{1, 5000, 20_000, hourMs, 24 * hourMs})
		var call *onelogv1.Request
		var counter int64
		sendAttempt := func(t *rapid.T) {
			if response := shard.executeRequest(call); response.Error == nil {
				counter = cmp.Or(counter, response.Results[0].Counter)
				require.Equal(t, counter, response.Results[0].Counter)
			}
			shard.sealEntry()
		}
		startCall := func(t *rapid.T) {
			call, counter = buildIncrement(0, 0, 0), 0
			call.Session, call.Idempotency = nil, &onelogv1.Idempotency{Key: fmt.Append(nil, len(shard.log)), RetentionMs: durations.Draw(t, "retention")}
			call.RetryDeadlineMs, call.RetryTimeEpoch = shard.now+durations.Draw(t, "retry duration"), shard.evaluator.getTimeEpoch()
			sendAttempt(t)
		}
		startCall(t)
		t.Repeat(map[string]func(*rapid.T){
			"call":    startCall,
			"attempt": sendAttempt,
			"wait":    func(t *rapid.T) { shard.now += durations.Draw(t, "duration") },
			"step": func(t *rapid.T) {
				shard.stepClock(int64(durations.Draw(t, "step")) * rapid.Int64Range(-1, 1).Draw(t, "sign"))
				shard.executeRequest(buildPut("time", nil, 0))
				shard.sealEntry()
			},
			"flush":   func(*rapid.T) { shard.applyAll(); shard.advanceFlush() },
			"restart": func(*rapid.T) { shard.restartShard() },
		})
	})
}

func TestRetryDeadline_RefusesAnAttemptFromBeforeARewindThatTimeHasPassed(t *testing.T) {
	shard := newTimedShard(t)
	call := buildIncrement(0, 0, 0)
	call.Session, call.Idempotency, call.RetryDeadlineMs = nil, &onelogv1.Idempotency{Key: []byte("call"), RetentionMs: 1}, shard.now+30_000
	require.Nil(t, shard.executeRequest(call).Error)
	shard.applyAll()
	shard.stepClock(-40_000)
	for _, waitMs := range []uint64{0, 41_000} {
		shard.now += waitMs
		shard.executeRequest(buildPut("time", nil, 0))
		shard.applyAll()
	}
	shard.advanceFlush()
	shard.advanceFlush()
	shard.restartShard()
	require.Equal(t, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED, shard.executeRequest(call).GetError().GetCode())
}

func TestIdempotency_ExpiresAfterItsRetentionInMeasuredTime(t *testing.T) {
	for _, stepMs := range []int64{0, 25 * hourMs, -25 * hourMs} {
		shard := newTimedShard(t)
		shard.applyPayment("payment", hourMs)
		shard.applyAll()
		shard.evaluator = NewEvaluator(shard.state, shard)
		shard.stepClock(stepMs)
		// The grace period is a quarter of the retention.
		shard.now += hourMs + hourMs/4 + maxDatingErrorMs - 1
		require.EqualValues(t, 1, shard.applyPayment("payment", hourMs))
		shard.applyAll()
		shard.now++
		require.EqualValues(t, 2, shard.applyPayment("payment", hourMs))
	}
}

func TestShardTime_StandsStillAtTheLimitOfRewinds(t *testing.T) {
	shard := newTimedShard(t)
	for range maxRewindCount + 3 {
		shard.executeRequest(buildPut("key", nil, 0))
		shard.applyAll()
		shard.stepClock(-hourMs)
	}
	require.Len(t, shard.state.time.Rewinds, maxRewindCount)
	shard.stepClock((maxRewindCount + 3) * hourMs)
	shard.executeRequest(buildPut("key", nil, 0))
	require.Empty(t, shard.evaluator.time.Rewinds)
}

func TestRewind_RefusesDroppedSessionsAndAcceptsThoseOfTheNewEpoch(t *testing.T) {
	shard := newTimedShard(t)
	dropped := buildIncrement(1, 1, shard.now+1000)
	shard.executeRequest(dropped)
	shard.executeRequest(buildPut("large", make([]byte, 2*maxTableResponseSize), 0))
	shard.applyAll()
	// No sweep is due at this entry.
	shard.now += 1000
	shard.executeRequest(buildPut("key", nil, 0))
	shard.applyAll()
	shard.stepClock(-hourMs / 2)
	shard.executeRequest(buildPut("key", nil, 0))
	shard.applyAll()
	require.Empty(t, shard.state.Export().Sessions)

	refusal := shard.executeRequest(dropped)
	requireError(t, refusal, onelogv1.Outcome_OUTCOME_UNKNOWN, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED)
	shardTime := refusal.Error.ShardTime
	small, large := buildIncrement(2, 1, 0), buildLargeFailure(8)
	for _, renewed := range []*onelogv1.Request{small, large} {
		renewed.Session.ExpiresAtMs, renewed.Session.TimeEpoch = shardTime.TimeMs+1000, shardTime.Epoch
	}
	shard.requireAtEveryStage(func() {
		require.EqualValues(t, 2, shard.executeRequest(small).Results[0].Counter)
		require.Equal(t, onelogv1.Outcome_OUTCOME_CONDITION_FAILED, shard.executeRequest(large).Outcome)
	})
}

func TestImport_KeepsRecordsAliveAfterSteps(t *testing.T) {
	shard := newTimedShard(t)
	for _, stepMs := range []int64{0, 50 * hourMs, -25 * hourMs} {
		shard.stepClock(stepMs)
		shard.executeRequest(buildPut("key", nil, 0))
		shard.applyAll()
	}
	importRecord := func(imported *onelogv1.Imported, value string) {
		put := buildPut("token", []byte(value), 0)
		put.Operations[0].ExpiresAtMs, put.Operations[0].Imported = shard.now+1000, imported
		shard.executeRequest(put)
		shard.applyAll()
	}
	importRecord(&onelogv1.Imported{Version: 2}, "")
	importRecord(&onelogv1.Imported{Version: 1, IdempotencyKey: []byte("payment")}, "result of another request")
	repeat := buildPut("token", nil, 0)
	repeat.Idempotency = &onelogv1.Idempotency{Key: []byte("payment")}
	shard.now += 999
	require.True(t, shard.isPresent("token"))
	requireError(t, shard.executeRequest(repeat), onelogv1.Outcome_OUTCOME_NOT_APPLIED, onelogv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_MISMATCH)
	shard.applyAll()
	shard.now++
	require.False(t, shard.isPresent("token"))
	require.Nil(t, shard.executeRequest(repeat).Error)
}

func TestExpiry_CountsFromTheRequestWhenItsEntryWasOpenedEarlier(t *testing.T) {
	shard := newTimedShard(t)
	shard.evaluator.OpenEntry(shard.now)
	shard.now += 900
	shard.executeRequest(buildPut("lease", nil, 1000))
	require.EqualValues(t, 1, shard.applyPayment("payment", 1000))
	shard.applyAll()
	shard.now += 999
	require.True(t, shard.isPresent("lease"))
	require.EqualValues(t, 1, shard.applyPayment("payment", 1000))
	shard.applyAll()
	shard.now++
	require.False(t, shard.isPresent("lease"))
	shard.applyAll()
	shard.now += minExtensionMs - 1
	require.EqualValues(t, 1, shard.applyPayment("payment", 1000))
	shard.applyAll()
	shard.now++
	require.EqualValues(t, 2, shard.applyPayment("payment", 1000))
}
