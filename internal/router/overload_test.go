package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestSubmit_SendsRemainingTimeoutDirectlyAndThroughForwarder(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		requireAppliedBy(t, 1, f.sendWrite(1, 300*time.Millisecond))
		require.InDelta(t, 300, f.TakeWrites()[0].TimeoutMs, 2)
		requireAppliedBy(t, 1, f.client.Do(t.Context(), newIncrement(1)))
		require.Zero(t, f.TakeWrites()[0].TimeoutMs)

		stream, err := f.NewStub(2).Stream(t.Context())
		require.NoError(t, err)
		message := newIncrement(1)
		message.Idempotency, message.TimeoutMs = &onelogv1.Idempotency{Key: []byte("key")}, 700
		require.NoError(t, stream.Send(&onelogv1.RequestBatch{Requests: []*onelogv1.Request{message}}))
		batch, err := stream.Recv()
		require.NoError(t, err)
		requireAppliedBy(t, 1, batch.Responses[0])
		require.InDelta(t, 700, f.TakeWrites()[1].TimeoutMs, 20)
	})
}

func TestSubmit_WriteThatTimesOutOnTheWayReachesNoShard(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		f.Fabric.SetLatency(200*time.Millisecond, 200*time.Millisecond)
		late, punctual := f.submitWrites(1, 1, 150*time.Millisecond), f.submitWrites(1, 1, time.Second)
		requireFailure(t, request.Unknown, timeout, <-late)
		requireAppliedBy(t, 1, <-punctual)
		writes := f.TakeWrites()
		require.Len(t, writes, 1)
		require.InDelta(t, 800, writes[0].TimeoutMs, 5)
		require.EqualValues(t, 1, f.Nodes[1].RefusalCounts[request.ReasonAbandoned].Load())
	})
}

func TestSubmit_RestartsTheNodesDelayEstimateAfterPrematureDrop(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		// To the node, a lasting delay is the same as a client whose clock has stood still.
		f.Fabric.SetLatency(100*time.Millisecond, 100*time.Millisecond)
		f.handleWrites(func(a servertest.Attempt) {
			f.SetHandler(servertest.NewLeaderHandler(1))
			a.Reply(request.NewRefusal(0, request.NewAbandonedError()))
		})
		requireAppliedBy(t, 1, f.sendWrite(1, 2*time.Second))
		f.TakeWrites()
		requireAppliedBy(t, 1, f.sendWrite(1, time.Second))
		require.InDelta(t, 1000, f.TakeWrites()[0].TimeoutMs, 5)
	})
}
