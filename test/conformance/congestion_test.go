//go:build external

package conformance_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// A client that replaced all its connections would keep its machine's network saturated with handshakes.
func TestSilence_OfAllConnectionsReplacesFewOfThem(t *testing.T) {
	const nodeCount, stall = 5, 3 * time.Second
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: nodeCount, ReplicaCount: 1, ShardCount: 2 * nodeCount})
	runForEachLibrary(t, func(t *testing.T, current library) {
		to := newTarget(cluster).addProxies(t)
		d := current.startDriver(t, to)
		readAllShards := func() {
			var group sync.WaitGroup
			for index := range 60 {
				group.Go(func() { d.execute(newRequest(newGet(fmt.Sprint(index)))) })
			}
			group.Wait()
		}
		// A busy host can silence one node, for which the client then rightly pays a connection.
		devtest.WaitUntil(t, "a stall costs three pings per node, and at most three connections", func() bool {
			readAllShards()
			require.GreaterOrEqual(t, to.proxies.connectionCount.Load(), int64(nodeCount))
			endTime, connectionCount, pingCount := time.Now().Add(stall), to.proxies.connectionCount.Load(), to.proxies.pingCount.Load()
			to.proxies.setBatchEditor(func(*onelogv1.ResponseBatch) { time.Sleep(time.Until(endTime)) })
			readAllShards()
			connectionCount, pingCount = to.proxies.connectionCount.Load()-connectionCount, to.proxies.pingCount.Load()-pingCount
			t.Logf("%d new connections and %d pings", connectionCount, pingCount)
			return connectionCount <= 3 && pingCount <= 3*nodeCount
		})
	})
}
