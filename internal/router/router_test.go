package router_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	notLeader   = onelogv1.ErrorCode_ERROR_CODE_NOT_LEADER
	unavailable = onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE
	overloaded  = onelogv1.ErrorCode_ERROR_CODE_OVERLOADED
	timeout     = onelogv1.ErrorCode_ERROR_CODE_TIMEOUT
)

// fixture is a client that has a stream to node 1. All durations are simulated.
type fixture struct {
	*servertest.Cluster
	t      *testing.T
	client *client.Client
}

func runTest(t *testing.T, test func(*testing.T, fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture{Cluster: servertest.StartClusterWithBudget(t, node.DefaultMemoryBudget), t: t}
		f.client = f.NewClient(client.Config{})
		requireAppliedBy(t, 1, f.sendWrite(1, time.Second))
		f.TakeWrites()
		test(t, f)
	})
}

func newIncrement(shard uint32) *onelogv1.Request {
	return &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Increment, Key: servertest.FindKey(shard), Delta: 1}}}
}

func (f fixture) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	f.t.Cleanup(cancel)
	return ctx
}

func (f fixture) sendWrite(shard uint32, timeout time.Duration) *onelogv1.Response {
	return f.client.Do(f.newContext(timeout), newIncrement(shard))
}

func (f fixture) submitWrites(shard uint32, count int, timeout time.Duration) <-chan *onelogv1.Response {
	ctx, responses := f.newContext(timeout), make(chan *onelogv1.Response, count)
	for range count {
		f.client.Submit(ctx, newIncrement(shard), func(response *onelogv1.Response) { responses <- response })
	}
	return responses
}

// handleWrites gives writes to handler, while node 1 stays the leader for probes.
func (f fixture) handleWrites(handler servertest.Handler) {
	f.SetHandler(func(a servertest.Attempt) {
		if a.IsWrite() {
			handler(a)
		} else {
			servertest.NewLeaderHandler(1)(a)
		}
	})
}

func requireAppliedBy(t *testing.T, nodeID uint64, response *onelogv1.Response) {
	t.Helper()
	require.Equal(t, request.Applied, response.Outcome, response.Error)
	require.Equal(t, nodeID, response.Results[0].Version)
}

func requireFailure(t *testing.T, outcome onelogv1.Outcome, code onelogv1.ErrorCode, response *onelogv1.Response) {
	t.Helper()
	require.Equal(t, outcome, response.Outcome, response.Error)
	require.Equal(t, code, response.Error.Code, response.Error)
	if (code == overloaded || code == unavailable) && response.Error.Message != "mock failure" {
		require.NotZero(t, response.Error.Reason, response.Error)
	}
}

func TestDo_KeepsRequestAndRestoresItsID(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		message := newIncrement(1)
		message.Id = 99
		original := message.CloneVT()
		require.EqualValues(t, 99, f.client.Do(t.Context(), message).Id)
		require.True(t, original.EqualVT(message))
	})
}

func TestSession_CountsSequenceNumbersPerShard(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.handleWrites(func(a servertest.Attempt) {
			if a.Shard != 2 || a.Request.Session.Sequence != 1 {
				a.Apply()
			}
		})
		f.submitWrites(2, 1, time.Minute)
		for _, shard := range []uint32{2, 2, 3, 3} {
			requireAppliedBy(t, 1, f.sendWrite(shard, time.Second))
		}
		var actual [][3]uint64
		for _, a := range f.TakeWrites() {
			actual = append(actual, [3]uint64{uint64(a.Shard), a.Request.Session.Sequence, a.Request.Session.FirstUnanswered})
		}
		require.Equal(t, [][3]uint64{{2, 1, 1}, {2, 2, 1}, {2, 3, 1}, {3, 1, 1}, {3, 2, 2}}, actual)
	})
}

func TestSession_ExpiresByClusterTimeAndDeadline(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		for deadline, expected := range map[time.Duration]time.Duration{time.Second: 2 * time.Minute, 10 * time.Minute: 10 * time.Minute, 9 * time.Hour: 55 * time.Minute} {
			requireAppliedBy(t, 1, f.sendWrite(1, deadline))
			expiresAt := time.UnixMilli(int64(f.TakeWrites()[0].Request.Session.ExpiresAtMs))
			require.WithinRange(t, expiresAt, time.Now().Add(servertest.ClockOffset+expected), time.Now().Add(servertest.ClockOffset+expected+time.Minute))
		}
	})
}

func TestSession_IgnoresClockOfNodeThatIsNotReady(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.Nodes[1].ClockError.Store(int64(24 * time.Hour))
		f.Nodes[2].ClockError.Store(int64(-24 * time.Hour))
		for range 10 {
			requireAppliedBy(t, 1, f.NewClient(client.Config{}).Do(t.Context(), newIncrement(1)))
			require.WithinDuration(t, time.Now().Add(servertest.ClockOffset), time.UnixMilli(int64(f.TakeWrites()[0].Request.Session.ExpiresAtMs)), 3*time.Minute)
		}
	})
}

func TestDo_EndsWriteWithoutDeadlineWhenSessionExpires(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.handleWrites(func(servertest.Attempt) {})
		requireFailure(t, request.Unknown, timeout, f.client.Do(t.Context(), newIncrement(1)))
	})
}

func TestDo_ReportsOutcomeOfAllAttempts(t *testing.T) {
	type failure struct {
		outcome onelogv1.Outcome
		code    onelogv1.ErrorCode
	}
	unknown, refused := failure{request.Unknown, notLeader}, failure{request.NotApplied, unavailable}
	expired := failure{request.Unknown, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED}
	overflow := failure{request.NotApplied, onelogv1.ErrorCode_ERROR_CODE_OVERFLOW}
	denied := failure{request.NotApplied, onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED}
	for name, test := range map[string]struct{ first, later, expected failure }{
		"refusals stay not applied":            {refused, refused, failure{request.NotApplied, timeout}},
		"unknown survives refusals":            {unknown, refused, failure{request.Unknown, timeout}},
		"unknown survives overload":            {unknown, failure{request.NotApplied, overloaded}, failure{request.Unknown, timeout}},
		"unknown survives a denial":            {unknown, denied, failure{request.Unknown, denied.code}},
		"a stored decline resolves an unknown": {unknown, overflow, overflow},
		"an expired session is final":          {expired, overflow, expired},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, f fixture) {
				f.handleWrites(func(a servertest.Attempt) {
					f.handleWrites(func(a servertest.Attempt) { a.Fail(test.later.outcome, test.later.code, 0) })
					a.Fail(test.first.outcome, test.first.code, 0)
				})
				// Attempts start at multiples of the sweep interval, so none is in flight then.
				requireFailure(t, test.expected.outcome, test.expected.code, f.sendWrite(1, 1010*time.Millisecond))
				writes := f.TakeWrites()
				require.Less(t, len(writes), 25)
				for _, a := range writes {
					require.True(t, a.Request.Session.EqualVT(writes[0].Request.Session))
				}
			})
		})
	}
}

func TestSubmit_ReportsUnknownOnlyForSentWritesWhenContextEnds(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.SetHandler(func(servertest.Attempt) {})
		requireFailure(t, request.Unknown, timeout, <-f.submitWrites(1, 1, time.Second))
		requireFailure(t, request.NotApplied, timeout, <-f.submitWrites(1, 1, 0))
		_, err := f.client.Get(f.newContext(time.Second), "key")
		require.ErrorIs(t, err, client.ErrNotApplied)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestSubmit_EndsRequestBehindManyOlderOnes(t *testing.T) {
	// A request within the window of 8,192 is sent, and one beyond it is not.
	for olderCount, expectedOutcome := range map[int]onelogv1.Outcome{8191: request.Unknown, 9000: request.NotApplied} {
		runTest(t, func(t *testing.T, f fixture) {
			f.handleWrites(func(servertest.Attempt) {})
			older := f.submitWrites(1, olderCount, 2*time.Second)
			startTime := time.Now()
			requireFailure(t, expectedOutcome, timeout, <-f.submitWrites(1, 1, 100*time.Millisecond))
			require.Less(t, time.Since(startTime), 500*time.Millisecond)
			time.Sleep(2*time.Second + 25*time.Millisecond - time.Since(startTime))
			require.Len(t, older, olderCount)
		})
	}
}

func TestClose_EndsEveryRequest(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.SetHandler(func(servertest.Attempt) {})
		responses := f.submitWrites(1, 1, time.Hour)
		time.Sleep(10 * time.Millisecond)
		require.NoError(t, f.client.Close())
		requireFailure(t, request.Unknown, unavailable, <-responses)
		requireFailure(t, request.NotApplied, unavailable, f.sendWrite(2, time.Hour))
	})
}

func TestSubmit_DoesNotAmplifyOverload(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		const count = 2000
		f.handleWrites(func(a servertest.Attempt) { a.Fail(request.NotApplied, overloaded, 0) })
		responses := f.submitWrites(1, count, time.Minute)
		for range count {
			requireFailure(t, request.NotApplied, overloaded, <-responses)
		}
		attemptCount := len(f.TakeWrites())
		require.Less(t, attemptCount, count*11/10)
		require.EqualValues(t, attemptCount, f.client.GetStats().OverloadCount)
	})
}

func TestSubmit_HoldsBurstBeyondWindowOfShard(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		const windowCount = 8192
		f.handleWrites(func(a servertest.Attempt) { time.AfterFunc(100*time.Millisecond, a.Apply) })
		sent, expiring, held := f.submitWrites(1, windowCount, time.Minute), f.submitWrites(1, 5, time.Millisecond), f.submitWrites(1, windowCount+1, time.Minute)
		time.Sleep(90 * time.Millisecond)
		require.Len(t, f.TakeWrites(), windowCount)
		for range 5 {
			requireFailure(t, request.NotApplied, timeout, <-expiring)
		}
		for range windowCount {
			requireAppliedBy(t, 1, <-sent)
			requireAppliedBy(t, 1, <-held)
		}
		requireAppliedBy(t, 1, <-held)
	})
}

func TestDo_ServesReadsOfShardWhoseWritesAreStalled(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.handleWrites(func(servertest.Attempt) {})
		stalled := f.submitWrites(1, 1000, time.Minute)
		get := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Get, Key: servertest.FindKey(1)}}}
		for range 40 {
			response := f.client.Do(f.newContext(time.Second), get)
			require.Equal(t, request.Applied, response.Outcome, response.Error)
			time.Sleep(50 * time.Millisecond)
		}
		require.Empty(t, stalled)
	})
}

func TestDo_RetriesBriefOverload(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.handleWrites(func(a servertest.Attempt) {
			f.SetHandler(servertest.NewLeaderHandler(1))
			a.Fail(request.NotApplied, overloaded, 0)
		})
		requireAppliedBy(t, 1, f.sendWrite(1, time.Second))
	})
}

func TestSubmit_BoundsStalledShardAndAdmitsOthers(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.client = f.NewClient(client.Config{MaxOutstandingBytes: 64 << 10})
		f.handleWrites(func(a servertest.Attempt) {
			if a.Shard != 1 {
				a.Apply()
			}
		})
		responses := f.submitWrites(1, 1000, time.Minute)
		require.Greater(t, len(responses), 850)
		requireFailure(t, request.NotApplied, overloaded, <-responses)
		requireAppliedBy(t, 1, f.sendWrite(2, 20*time.Millisecond))
	})
}

func TestSubmit_BatchesUnderLoad(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		const count = 5000
		f.handleWrites(func(a servertest.Attempt) { time.AfterFunc(4*time.Millisecond, a.Apply) })
		for range count {
			f.submitWrites(1, 1, time.Minute)
			time.Sleep(50 * time.Microsecond)
		}
		require.Less(t, f.client.GetStats().BatchCount, uint64(count/10))
	})
}

func TestDo_AddsNoDelayWhenIdle(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.Fabric.SetLatency(time.Millisecond, time.Millisecond)
		startTime := time.Now()
		requireAppliedBy(t, 1, f.sendWrite(1, time.Second))
		require.Equal(t, 2*time.Millisecond, time.Since(startTime))
	})
}
