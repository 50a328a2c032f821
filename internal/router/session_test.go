package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/leaders"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestSession_IsRenewedOnlyIfNoAttemptMayHaveTakenEffect(t *testing.T) {
	const sessionExpired = onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED
	runTest(t, func(t *testing.T, f fixture) {
		// The refusal causes a refresh of the routing, whose time would replace the shard's.
		for _, n := range f.Nodes[1:] {
			n.ClockError.Store(1)
		}
		shardTime, isOutcomeLost := &onelogv1.ShardTime{TimeMs: 1 << 50, Epoch: 9}, false
		f.handleWrites(func(a servertest.Attempt) {
			switch session := a.Request.Session; {
			case isOutcomeLost:
				isOutcomeLost = false
				a.Fail(request.Unknown, onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, 0)
			case session.ExpiresAtMs <= shardTime.TimeMs || session.TimeEpoch != shardTime.Epoch:
				a.Reply(&onelogv1.Response{Outcome: request.Unknown, Error: &onelogv1.Error{Code: sessionExpired, ShardTime: shardTime}})
			default:
				a.Apply()
			}
		})
		requireAppliedBy(t, 1, f.sendWrite(1, time.Second))
		attempts := f.TakeWrites()
		require.Len(t, attempts, 2)
		require.Equal(t, attempts[0].Request.Session.Sequence, attempts[1].Request.Session.Sequence)

		requireAppliedBy(t, 1, f.sendWrite(1, time.Second))
		require.Len(t, f.TakeWrites(), 1, "the next call has the shard's time with its epoch")

		isOutcomeLost, shardTime = true, &onelogv1.ShardTime{TimeMs: 1 << 51, Epoch: 9}
		response := f.sendWrite(1, time.Second)
		requireFailure(t, request.Unknown, sessionExpired, response)
		require.Nil(t, response.Error.ShardTime)
	})
}

func TestIdempotentWrite_IsRetriedBeyondItsRetention(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.handleWrites(func(a servertest.Attempt) { a.Fail(request.Unknown, unavailable, 1) })
		store, message, startTime := f.NewClient(client.Config{}), newIncrement(1), time.Now()
		message.Idempotency = &onelogv1.Idempotency{Key: []byte("key"), RetentionMs: 4000}
		requireFailure(t, request.Unknown, timeout, store.Do(f.newContext(10*time.Second), message))
		require.InDelta(t, 10*time.Second, time.Since(startTime), float64(200*time.Millisecond))
	})
}

// Node 1 holds the first attempt until the client has moved the call to node 2, which refuses its expiry.
func TestSession_IsRenewedAfterAWithdrawnAttemptOnlyIfThatIsRefused(t *testing.T) {
	const sessionExpired = onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED
	refuseAttempt := func(a servertest.Attempt) { a.Fail(request.NotApplied, notLeader, 2) }
	for name, test := range map[string]struct {
		answerWithdrawn                                      servertest.Handler
		isSecondUnknown, isRenewalExpected, isResultExpected bool
	}{
		"refused":                 {answerWithdrawn: refuseAttempt, isRenewalExpected: true},
		"another attempt unknown": {answerWithdrawn: refuseAttempt, isSecondUnknown: true},
		"applied":                 {answerWithdrawn: servertest.Attempt.Apply, isResultExpected: true},
		"unknown":                 {answerWithdrawn: func(a servertest.Attempt) { a.Fail(request.Unknown, notLeader, 2) }},
		"unanswered":              {answerWithdrawn: func(servertest.Attempt) {}},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, f fixture) {
				shardTime, withdrawn := &onelogv1.ShardTime{TimeMs: 1 << 50}, make(chan servertest.Attempt, 1)
				f.SetHandler(func(a servertest.Attempt) {
					if !a.IsWrite() || a.Request.Session.ExpiresAtMs > shardTime.TimeMs {
						servertest.NewLeaderHandler(2)(a)
						return
					}
					if a.NodeID == 1 {
						withdrawn <- a
						f.Nodes[2].Leaders.SetLeader(1, leaders.Leader{NodeID: 2, Term: 1})
						return
					}
					select {
					case first := <-withdrawn:
						time.AfterFunc(300*time.Millisecond, func() { test.answerWithdrawn(first) })
						if test.isSecondUnknown {
							a.Fail(request.Unknown, unavailable, 2)
							return
						}
					default:
					}
					a.Reply(&onelogv1.Response{Outcome: request.Unknown, Error: &onelogv1.Error{Code: sessionExpired, ShardTime: shardTime}})
				})
				if response := f.sendWrite(1, 10*time.Second); test.isRenewalExpected {
					requireAppliedBy(t, 2, response)
				} else if test.isResultExpected {
					requireAppliedBy(t, 1, response)
				} else {
					requireFailure(t, request.Unknown, sessionExpired, response)
				}
			})
		})
	}
}
