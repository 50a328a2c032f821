package bench

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestRunBatch_StarvesNoRequestOfOverloadedShard(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const inFlightCount, serviceTime = 128, 20 * time.Millisecond
		cluster := servertest.StartCluster(t)
		var mutex sync.Mutex
		nextReply := time.Now()
		cluster.SetHandler(func(a servertest.Attempt) {
			mutex.Lock()
			defer mutex.Unlock()
			nextReply = nextReply.Add(serviceTime)
			time.AfterFunc(time.Until(nextReply), a.Apply)
		})
		load := &Load{origin: time.Now(), target: Target{Setup: cluster.NewClient(client.Config{})}}
		load.Progress, load.holdSize = io.Discard, batchInFlightBytes/inFlightCount
		// The batch outlasts batchTimeout, and keeps the client's limit for the shard in force.
		itemCount := int(batchTimeout/serviceTime) + 8*inFlightCount
		require.NoError(t, load.runBatch(t.Context(), "test", itemCount, func(int) batchItem {
			return batchItem{request: newReadRequest([]byte("key"))}
		}))
	})
}

func TestRunBatch_FailsOnlyIfNoRequestFinishesWithinTheTimeout(t *testing.T) {
	t.Parallel()
	const itemCount = 8
	for interval, expectsError := range map[time.Duration]bool{batchTimeout / 2: false, 2 * batchTimeout: true} {
		synctest.Test(t, func(t *testing.T) {
			load := &Load{origin: time.Now(), target: Target{Setup: &serialDriver{interval: interval}}}
			load.Progress = io.Discard
			err := load.runBatch(t.Context(), "test", itemCount, func(int) batchItem { return batchItem{request: newReadRequest([]byte("key"))} })
			require.Equal(t, expectsError, err != nil, "interval %s: %v", interval, err)
		})
	}
}

// serialDriver answers one request per interval.
type serialDriver struct {
	interval     time.Duration
	requestCount atomic.Int64
}

func (d *serialDriver) Submit(ctx context.Context, _ *onelogv1.Request, done func(*onelogv1.Response)) {
	go func() {
		if err := clock.Sleep(ctx, time.Duration(d.requestCount.Add(1))*d.interval); err != nil {
			done(NewFailure(request.NotApplied, onelogv1.ErrorCode_ERROR_CODE_TIMEOUT, err))
		} else {
			done(&onelogv1.Response{Outcome: request.Applied, Results: []*onelogv1.Result{{}}})
		}
	}()
}
