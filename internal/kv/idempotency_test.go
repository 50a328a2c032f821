package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	shortRetentionMs = 2000
	minGraceMs       = 30_000
	// minExtensionMs is the time by which a record with shortRetentionMs outlasts its retention.
	minExtensionMs = minGraceMs + 20_000
)

// startCall returns the attempt of an increment that starts now.
func (s *testShard) startCall(key string, delta int64, retentionMs uint64) *onelogv1.Request {
	call := buildIncrement(0, 0, 0)
	call.Operations[0].Delta, call.Session, call.Idempotency = delta, nil, &onelogv1.Idempotency{Key: []byte(key), RetentionMs: retentionMs}
	call.RetryDeadlineMs, call.RetryTimeEpoch = s.now+uint64(request.GetRetryDurationMs(call.Idempotency)), s.evaluator.getTimeEpoch()
	return call
}

// applyAttempt lets waitMs pass, and then applies an attempt.
func (s *testShard) applyAttempt(waitMs uint64, call *onelogv1.Request) *onelogv1.Response {
	s.now += waitMs
	response := s.executeRequest(call)
	s.applyAll()
	return response
}

func TestIdempotency_CountsARecordUntilItExpires(t *testing.T) {
	shard := newTimedShard(t)
	shard.applyAttempt(0, shard.startCall("payment", 1, shortRetentionMs))
	for _, step := range []struct {
		waitMs          uint64
		counter         int64
		isPastRetention bool
	}{{shortRetentionMs - 1, 1, false}, {2, 1, true}, {minExtensionMs - 2, 1, true}, {1, 2, false}} {
		shard.now += step.waitMs
		response := shard.applyAttempt(0, shard.startCall("payment", 1, shortRetentionMs))
		require.Equal(t, step.counter, response.Results[0].Counter)
		require.Equal(t, step.isPastRetention, response.IsPastRetention)
	}
}

func TestIdempotency_DeclinesNoCallWhoseEarlierTransmissionCanStillApply(t *testing.T) {
	for _, laterDelta := range []int64{-1, -2} {
		shard := newTimedShard(t)
		decline := shard.applyAttempt(0, shard.startDebit(-1))
		require.Equal(t, onelogv1.Outcome_OUTCOME_CONDITION_FAILED, decline.Outcome)
		shard.applyAttempt(shortRetentionMs-1, shard.startCall("credit", 100, shortRetentionMs))
		require.Equal(t, decline.Outcome, shard.applyAttempt(0, shard.startDebit(-1)).Outcome)
		requireError(t, shard.applyAttempt(0, shard.startDebit(-2)), request.NotApplied, onelogv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_MISMATCH)

		shard.now += minExtensionMs
		delayed := shard.startDebit(laterDelta)
		requireError(t, shard.applyAttempt(0, shard.startDebit(laterDelta)), request.Unknown, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED)
		require.Equal(t, 100+laterDelta, shard.applyAttempt(1, delayed).Results[0].Counter)
	}
}

// startDebit returns the attempt of an increment that starts now, and is declined below zero.
func (s *testShard) startDebit(delta int64) *onelogv1.Request {
	call := s.startCall("debit", delta, shortRetentionMs)
	call.Operations[0].Min = new(int64(0))
	return call
}

// A paused node dates a repeat before a transmission that was sent earlier.
func TestIdempotency_KeepsADeclineUntilEarlierTransmissionsHaveEnded(t *testing.T) {
	for laterDelta, expectedOutcome := range map[int64]onelogv1.Outcome{-1: onelogv1.Outcome_OUTCOME_CONDITION_FAILED, -2: request.NotApplied} {
		for _, delayMs := range []uint64{0, minGraceMs - 3000, minGraceMs - 1001, minExtensionMs - 3000, minExtensionMs - 1001} {
			shard := newTimedShard(t)
			shard.applyAttempt(0, shard.startDebit(-1))
			shard.applyAttempt(shortRetentionMs-1, shard.startCall("credit", 100, shortRetentionMs))
			// The repeat arrives so late that no clock's error explains the date of the delayed transmission.
			repeat := shard.startDebit(laterDelta)
			shard.now += maxDatingErrorMs + 5000
			delayed := shard.startDebit(laterDelta)
			if delayMs > minGraceMs {
				delayed.RetryDeadlineMs += 2 * clock.MaxDeviationMs
			}
			require.Equal(t, expectedOutcome, shard.applyAttempt(1000, repeat).Outcome)
			shard.flushAll()
			shard.restartShard()
			requireError(t, shard.applyAttempt(delayMs, delayed), request.Unknown, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED)

			shard.now += minExtensionMs - delayMs
			require.Equal(t, 100+laterDelta, shard.applyAttempt(0, shard.startDebit(laterDelta)).Results[0].Counter, "the key is free again")
		}
	}
}

func TestIdempotency_DeclinesARepeatThatALaterClockHasDatedAfterTheRetention(t *testing.T) {
	for _, leadMs := range []uint64{100, maxDatingErrorMs} {
		for _, delayMs := range []uint64{0, minGraceMs - 1, minExtensionMs - 1} {
			shard := newTimedShard(t)
			decline := shard.applyAttempt(0, shard.startDebit(-1))
			shard.applyAttempt(shortRetentionMs-1, shard.startCall("credit", 100, shortRetentionMs))
			repeat := shard.startDebit(-1)
			repeat.RetryDeadlineMs += leadMs
			shard.now += leadMs
			delayed := shard.startDebit(-1)
			delayed.RetryDeadlineMs += maxDatingErrorMs
			require.Equal(t, decline.Outcome, shard.applyAttempt(0, repeat).Outcome)
			shard.flushAll()
			shard.restartShard()
			require.NotEqual(t, request.Applied, shard.applyAttempt(delayMs, delayed).Outcome, "lead %d ms, delay %d ms", leadMs, delayMs)
		}
	}
}

func TestIdempotency_KeepsAnImportedMismatchUntilEarlierTransmissionsHaveEnded(t *testing.T) {
	shard := newTimedShard(t)
	put := buildPut(string(shard.startDebit(1).Operations[0].Key), []byte("result"), 0)
	put.Operations[0].ExpiresAtMs, put.Operations[0].Imported = shard.now+shortRetentionMs+minGraceMs, &onelogv1.Imported{Version: 1, IdempotencyKey: []byte("debit")}
	shard.applyAttempt(0, put)
	shard.now += minGraceMs
	delayed := shard.startDebit(1)
	requireError(t, shard.applyAttempt(0, shard.startDebit(1)), request.NotApplied, onelogv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_MISMATCH)
	require.NotEqual(t, request.Applied, shard.applyAttempt(minGraceMs-1, delayed).Outcome)
	shard.now += hourMs
	require.Equal(t, request.Applied, shard.applyAttempt(0, shard.startDebit(1)).Outcome)
}

func TestIdempotency_GivesNoCallTheResultOfALaterWrite(t *testing.T) {
	for _, laterDelta := range []int64{1, 100} {
		shard := newTimedShard(t)
		call := shard.startCall("payment", 1, shortRetentionMs)
		shard.applyAttempt(0, call)
		shard.now += shortRetentionMs + 1
		shard.applyAttempt(0, shard.startCall("payment", laterDelta, shortRetentionMs))
		require.EqualValues(t, 1, shard.applyAttempt(0, call).Results[0].Counter)

		shard.now += minExtensionMs
		require.Equal(t, 1+laterDelta, shard.applyAttempt(0, shard.startCall("payment", laterDelta, shortRetentionMs)).Results[0].Counter)
		requireError(t, shard.applyAttempt(0, call), request.Unknown, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED)
	}
}

func TestRepeat_WithALongerRetentionIsRefusedOnceTheRecordMayHaveExpired(t *testing.T) {
	shard := newTimedShard(t)
	shard.applyAttempt(0, shard.startCall("payment", 1, shortRetentionMs))
	repeat := shard.startCall("payment", 1, 0)
	shard.flushAll()
	shard.restartShard()
	require.EqualValues(t, 1, shard.applyAttempt(minExtensionMs, repeat).Results[0].Counter)
	requireError(t, shard.applyAttempt(shortRetentionMs, repeat), request.Unknown, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED)

	shard.now++
	later := shard.startCall("other", 1, 0)
	require.EqualValues(t, 2, shard.applyAttempt(hourMs/2, later).Results[0].Counter, "no short retention covers the start of this call")
}

func TestRepeat_DatedByALaterClockIsNotAppliedAgain(t *testing.T) {
	for _, retentionMs := range []uint64{shortRetentionMs, 0} {
		for delayMs := uint64(0); delayMs <= 2*minGraceMs; delayMs += 1000 {
			shard := newTimedShard(t)
			shard.applyAttempt(0, shard.startCall("payment", 1, shortRetentionMs))
			shard.now += shortRetentionMs - 1
			repeat := shard.startCall("payment", 1, retentionMs)
			repeat.RetryDeadlineMs += 2 * clock.MaxDeviationMs
			if response := shard.applyAttempt(delayMs, repeat); response.Outcome != request.Unknown {
				require.EqualValues(t, 1, response.Results[0].Counter, "retention %d ms, delay %d ms", retentionMs, delayMs)
			}
		}
	}
}

func TestRepeat_DatedByALaterClockIsNotAppliedAgainAfterAnImport(t *testing.T) {
	for _, retentionMs := range []uint64{shortRetentionMs, 200_000, hourMs, 24 * hourMs} {
		source := newTimedShard(t)
		payment := source.startCall("payment", 1, retentionMs)
		source.applyAttempt(0, payment)
		source.flushAll()
		stored, err := keyspace.DecodeRecord(source.engine[string(newTask(payment).appendKey(nil, 1))])
		require.NoError(t, err)
		put, expiresAtMs := buildPut(string(payment.Operations[0].Key), stored.Value, 0), source.state.time.ToDeadline(stored.ExpiresAt)
		put.Operations[0].ExpiresAtMs, put.Operations[0].Imported = expiresAtMs, &onelogv1.Imported{Version: 1, IdempotencyKey: payment.Idempotency.Key}

		for _, repeatedRetentionMs := range []uint64{retentionMs, 0} {
			target := newTimedShard(t)
			target.applyAttempt(0, put)
			target.now += retentionMs - 1
			repeat := target.startCall("payment", 1, repeatedRetentionMs)
			repeat.RetryDeadlineMs += 2 * clock.MaxDeviationMs
			require.Equal(t, request.Applied, target.applyAttempt(expiresAtMs-1-target.now, repeat).Outcome)
			requireError(t, target.applyAttempt(1, repeat), request.Unknown, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED)
			require.EqualValues(t, 5, target.applyAttempt(0, target.startCall("payment", 5, retentionMs)).Results[0].Counter, "the key is free, and no repeat has executed")
		}
	}
}

func TestCall_DatedBeforeAStepBackWithoutARewindIsRefused(t *testing.T) {
	shard := newTimedShard(t)
	delayed := shard.startCall("payment", 1, shortRetentionMs)
	delayed.RetryDeadlineMs += hourMs / 6
	shard.applyAttempt(0, shard.startCall("payment", 1, shortRetentionMs))
	response := shard.applyAttempt(shortRetentionMs+minExtensionMs, delayed)
	requireError(t, response, request.Unknown, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED)
	require.Equal(t, shard.now, response.Error.ShardTime.GetTimeMs())
}

func TestRepeat_IsAppliedAtMostOnceWithAnyRetentions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard := newTimedShard(t)
		durations := rapid.SampledFrom([]uint64{1, 3000, 29_000, 130_000, 200_000, hourMs / 4, hourMs, 24 * hourMs})
		// calls have started within the retention of the first, which ends at retentionEnd.
		var calls []*onelogv1.Request
		var counter int64
		var retentionEnd uint64
		startPayment := func(t *rapid.T) {
			retentionMs := durations.Draw(t, "retention")
			calls, retentionEnd = []*onelogv1.Request{shard.startCall(fmt.Sprint(len(shard.log)), 1, retentionMs)}, shard.now+retentionMs
			counter = shard.applyAttempt(0, calls[0]).Results[0].Counter
		}
		startPayment(t)
		t.Repeat(map[string]func(*rapid.T){
			"payment": startPayment,
			"repeat": func(t *rapid.T) {
				if shard.now < retentionEnd {
					calls = append(calls, shard.startCall(string(calls[0].Idempotency.Key), 1, durations.Draw(t, "retention")))
				}
			},
			"attempt": func(t *rapid.T) {
				if response := shard.applyAttempt(0, rapid.SampledFrom(calls).Draw(t, "call")); response.Outcome != request.Unknown {
					require.Equal(t, counter, response.Results[0].Counter)
				}
			},
			"other": func(t *rapid.T) {
				shard.applyAttempt(0, shard.startCall(fmt.Sprint(len(shard.log)), 0, durations.Draw(t, "retention")))
			},
			"wait":    func(t *rapid.T) { shard.now += durations.Draw(t, "duration") },
			"flush":   func(*rapid.T) { shard.advanceFlush() },
			"restart": func(*rapid.T) { shard.restartShard() },
		})
	})
}

// No record expires during an outage, so short grace periods do not end the calls that wait through it.
func TestCall_OutlastsAnOutageBesideShortRetentions(t *testing.T) {
	shard := newTimedShard(t)
	shard.applyAttempt(0, shard.startCall("token", 1, shortRetentionMs))
	call := shard.startCall("payment", 1, 0)
	shard.stepClock(hourMs / 2)
	shard.restartShard()
	require.Nil(t, shard.applyAttempt(0, call).Error)
}

func TestRepeat_OfAnImportedRecordIsRefusedOnceThatMayHaveExpired(t *testing.T) {
	shard := newTimedShard(t)
	repeat := shard.startCall("payment", 1, 0)
	put := buildPut(string(repeat.Operations[0].Key), []byte("result"), 0)
	put.Operations[0].ExpiresAtMs, put.Operations[0].Imported = shard.now+shortRetentionMs+minGraceMs, &onelogv1.Imported{Version: 1, IdempotencyKey: []byte("payment")}
	shard.applyAttempt(0, put)
	requireError(t, shard.applyAttempt(shortRetentionMs+minGraceMs, repeat), request.Unknown, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED)
}

func TestRepeat_DatedByALaterClockGetsItsDeclineWithinTheRetention(t *testing.T) {
	for delayMs := uint64(0); delayMs <= 2*minExtensionMs; delayMs += 1000 {
		shard := newTimedShard(t)
		decline := shard.applyAttempt(0, shard.startDebit(-1))
		shard.applyAttempt(shortRetentionMs-1, shard.startCall("credit", 100, shortRetentionMs))
		repeat := shard.startDebit(-1)
		repeat.RetryDeadlineMs += 2 * clock.MaxDeviationMs
		response := shard.applyAttempt(0, repeat.CloneVT())
		require.Equal(t, decline.Outcome, response.Outcome)
		require.False(t, response.IsPastRetention)
		require.NotEqual(t, request.Applied, shard.applyAttempt(delayMs, repeat).Outcome, "delay %d ms", delayMs)
	}
}

func TestStoredResult_TellsAnOmittedResultFromAnAbsentKey(t *testing.T) {
	shard := newTimedShard(t)
	call := shard.startCall("payment", 1, shortRetentionMs)
	call.Operations[0].OmitsResults = true
	call.Operations = append(call.Operations, buildGet("{"+string(keyspace.GetPartitionKey(call.Operations[0].Key))+"}/absent"))
	resolve := shard.startCall("payment", 0, shortRetentionMs)
	resolve.Operations[0].Type = request.Resolve
	listMarks := func(response *onelogv1.Response) (marks []bool) {
		require.False(t, response.MarksOmittedResults)
		for _, result := range response.Results {
			marks = append(marks, result.IsOmitted)
		}
		return marks
	}
	for _, message := range []*onelogv1.Request{call, call, resolve} {
		require.Equal(t, []bool{true, false}, listMarks(shard.applyAttempt(0, message)))
	}

	// Release 992f56b7 has stored two empty results.
	fingerprint := computeFingerprint(call.Operations, &Scratch{})
	stored := keyspace.Record{Value: appendResponse(fingerprint[:], newResponse(request.Applied, 2))}
	require.Equal(t, []bool{true, false}, listMarks(decodeResult(stored, fingerprint, call.Operations)))
	require.Equal(t, []bool{true, true}, listMarks(decodeResult(stored, fingerprint, resolve.Operations)))
}
