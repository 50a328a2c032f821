package router_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// submitLargeWrites sends more bytes than the node receives from one connection.
func (f fixture) submitLargeWrites(ctx context.Context) <-chan *onelogv1.Response {
	const count = 100
	message := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Put, Key: servertest.FindKey(2), Value: make([]byte, 1<<20)}}}
	responses := make(chan *onelogv1.Response, count)
	for range count {
		f.client.Submit(ctx, message, func(response *onelogv1.Response) { responses <- response })
	}
	return responses
}

func TestSubmit_SendsSmallRequestsAheadOfABacklogOfLargeOnes(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.handleWrites(func(a servertest.Attempt) { time.AfterFunc(time.Duration(a.Shard-1)*time.Second, a.Apply) })
		// Writes that end while they wait, or while they are queued, must leave the window too.
		f.Fabric.SetLatency(50*time.Millisecond, 50*time.Millisecond)
		f.submitLargeWrites(f.newContext(time.Millisecond))
		time.Sleep(5 * time.Second)
		f.Fabric.SetLatency(0, 0)

		responses := f.submitLargeWrites(f.newContext(time.Minute))
		requireAppliedBy(t, 1, f.sendWrite(1, 500*time.Millisecond))
		for range cap(responses) {
			requireAppliedBy(t, 1, <-responses)
		}
	})
}

func TestSubmit_MovesWaitingLargeRequestsToTheNextLeader(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.handleWrites(func(servertest.Attempt) {})
		responses := f.submitLargeWrites(f.newContext(time.Minute))
		time.Sleep(time.Second)
		f.SetHandler(servertest.NewLeaderHandler(2))
		f.Nodes[1].Process.Kill()
		for range cap(responses) {
			requireAppliedBy(t, 2, <-responses)
		}
	})
}

func TestSubmit_ReturnsALockedKeyInsteadOfKeepingAFullWindow(t *testing.T) {
	const windowCallCount = 8192
	runTest(t, func(t *testing.T, f fixture) {
		f.handleWrites(func(a servertest.Attempt) {
			if a.Request.Operations[0].Type == request.Put {
				a.Apply()
				return
			}
			time.AfterFunc(time.Second, func() {
				a.Reply(request.NewRefusal(0, request.NewRefusalError(request.ReasonKeyLocked, "mock failure")))
			})
		})
		responses := f.submitWrites(1, windowCallCount, time.Minute)
		time.Sleep(1500 * time.Millisecond)
		require.Empty(t, responses, "no call waits for the window")
		put := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Put, Key: servertest.FindKey(1)}}}
		requireAppliedBy(t, 1, f.client.Do(f.newContext(2*time.Second), put))
		require.Len(t, responses, 1)
		requireFailure(t, request.NotApplied, unavailable, <-responses)
	})
}

func TestSubmit_RepeatsLockedCallsAtABoundedRate(t *testing.T) {
	const callCount = 2000
	runTest(t, func(t *testing.T, f fixture) {
		var attemptCount atomic.Int64
		var unlockTime atomic.Pointer[time.Time]
		unlockTime.Store(new(time.Now().Add(5 * time.Second)))
		f.handleWrites(func(a servertest.Attempt) {
			if attemptCount.Add(1); time.Now().Before(*unlockTime.Load()) {
				a.Reply(request.NewRefusal(0, request.NewRefusalError(request.ReasonKeyLocked, "mock failure")))
			} else {
				a.Apply()
			}
		})
		responses := f.submitWrites(1, callCount, time.Minute)
		time.Sleep(time.Until(*unlockTime.Load()) + 1500*time.Millisecond)
		require.Len(t, responses, callCount)
		require.Less(t, attemptCount.Load(), int64(15*callCount))

		unlockTime.Store(new(time.Now().Add(time.Second)))
		responses = f.submitWrites(1, 1, time.Minute)
		time.Sleep(time.Until(*unlockTime.Load()) + 120*time.Millisecond)
		require.Len(t, responses, 1, "finished calls add no backoff")
	})
}
