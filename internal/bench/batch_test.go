package bench

import (
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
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
