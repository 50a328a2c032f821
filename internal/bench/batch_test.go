package bench

import (
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// unfairDriver refuses the key "starved" until no other request has arrived for a second.
type unfairDriver struct {
	mutex       sync.Mutex
	lastArrival time.Time
}

func (d *unfairDriver) Submit(_ context.Context, message *onelogv1.Request, done func(*onelogv1.Response)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	response := &onelogv1.Response{Outcome: request.Applied, Results: []*onelogv1.Result{{}}}
	if !hasKeyPart(message, "starved") {
		d.lastArrival = time.Now()
	} else if time.Since(d.lastArrival) < time.Second {
		response = request.NewRefusal(0, request.NewError(onelogv1.ErrorCode_ERROR_CODE_OVERLOADED, "other requests come first"))
	}
	time.AfterFunc(10*time.Millisecond, func() { done(response) })
}

func TestRunBatch_PausesNewRequestsWhileOneIsStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := &Load{origin: time.Now(), target: Target{Setup: &unfairDriver{lastArrival: time.Now()}}}
		// Each worker has one request in flight, so the batch outlasts batchTimeout.
		load.Progress, load.holdSize = io.Discard, inFlightBytes
		itemCount := 2 * batchWorkerCount * int(batchTimeout/(10*time.Millisecond))
		require.NoError(t, load.runBatch(t.Context(), "test", itemCount, func(index int) batchItem {
			if index == 0 {
				return batchItem{request: newReadRequest([]byte("starved"))}
			}
			return batchItem{request: newReadRequest([]byte("other"))}
		}))
	})
}
