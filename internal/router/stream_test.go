package router

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// A link encodes without the shard's mutex, while the response to a later attempt can replace the call's session.
func TestEncodeBatch_SendsTheRequestOfItsAttemptDuringARenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New(Config{}, &onelogv1.Routing{Shards: []*onelogv1.Routing_Shard{{}}})
		defer r.Close()
		// The test replaces the link's goroutine.
		s, sender := r.getShard(1), newLink(r, 1, "")
		sender.startOnce.Do(func() { sender.trigger = rpc.NewBatchTrigger(sender.notifySocket) })
		s.leader = sender
		takeAttempts := func() []attempt {
			attempts, _, _ := takeBatch(sender.queue)
			require.Len(t, attempts, 1)
			sender.queue = nil
			return attempts
		}
		decodeSession := func(frame []byte) *onelogv1.Session {
			batch := new(onelogv1.RequestBatch)
			require.NoError(t, batch.UnmarshalVT(frame[rpc.FrameHeaderSize:]))
			require.NotNil(t, batch.Requests[0].Session)
			return batch.Requests[0].Session
		}
		message := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Increment}}}
		c := r.newCall(t.Context(), message, func(*onelogv1.Response) {}, r.getNow())
		require.Nil(t, s.addCall(c, r.getNow()))
		withdrawn := takeAttempts()
		s.mutex.Lock()
		c.withdrawUnanswered()
		s.dispatchCall(c, r.getNow())
		s.mutex.Unlock()
		refused := takeAttempts()

		var encoder sync.WaitGroup
		var concurrentFrame []byte
		encoder.Go(func() { concurrentFrame = sender.encodeBatch(nil, withdrawn, 0) })
		s.handleResponses(refused, sender, []*onelogv1.Response{{Outcome: request.Unknown, Error: &onelogv1.Error{
			Code: onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED, TimeEpoch: &onelogv1.TimeEpoch{Epoch: 2, AgeMs: 600_000},
		}}}, r.getNow())
		encoder.Wait()

		require.EqualValues(t, 2, decodeSession(sender.encodeBatch(nil, takeAttempts(), 0)).TimeEpoch)
		require.Zero(t, decodeSession(concurrentFrame).TimeEpoch)
		require.Zero(t, decodeSession(sender.encodeBatch(nil, withdrawn, 0)).TimeEpoch)
	})
}
