package server_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
)

func TestStream_StartsNoRequestThatWaitedForMemoryBeyondItsTimeout(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, c *servertest.Cluster, open openFunc) {
		const count = 100
		answerCount, timelyCount := serveLargeValues(c), new(atomic.Int64)
		batch := newBatch(request.Get, count)
		for _, message := range batch.Requests {
			message.TimeoutMs = 1000
		}
		time.AfterFunc(1100*time.Millisecond, func() { timelyCount.Store(answerCount.Load()) })
		responses, _ := exchangeBatch(t, open(t.Context(), 1), batch, 10*time.Second)
		require.Len(t, responses, count)
		require.Less(t, timelyCount.Load(), int64(count))
		require.Equal(t, timelyCount.Load(), answerCount.Load())
		requireNoCharges(t, c)
	})
}
