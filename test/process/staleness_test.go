package process_test

import (
	"io"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/chaos"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

const maxStaleAge = 10 * time.Second

func TestStaleRead_IsRefusedByIsolatedAndPausedNodesAfterTheBound(t *testing.T) {
	t.Parallel()
	const isolatedID, pausedID, healthyID = 1, 2, 3
	c := startCluster(t, 1)
	c.putValue(testedKey, "old")
	waitForValue := func(nodeID uint32, expected string) {
		devtest.WaitUntil(t, "a stale read of "+expected, func() bool {
			results := c.sendToNode(nodeID, waitTimeout, newGet(testedKey, stale))[0].Results
			return len(results) == 1 && string(results[0].Value) == expected
		})
	}
	waitForValue(isolatedID, "old")
	waitForValue(pausedID, "old")
	c.network.BlockLinks(chaos.ListLinks([]uint32{isolatedID}, allNodeIDs[1:]))
	c.applyToNodes(c.Pause, pausedID)
	c.putValue(testedKey, "new")
	time.Sleep(maxStaleAge)
	c.applyToNodes(c.Resume, pausedID)

	for _, nodeID := range []uint32{pausedID, isolatedID} {
		for _, response := range c.sendToNode(nodeID, waitTimeout, newReads(stale)...) {
			if response.Outcome == request.Applied {
				require.Equal(t, "new", string(response.Results[0].Value), "node %d", nodeID)
			}
		}
	}
	// HTTP forwards a refused read, and only the links between peers are blocked.
	response, err := http.Get("http://" + c.GetNodes()[isolatedID-1].HTTPAddress + "/v1/kv/" + url.PathEscape(testedKey) + "?consistency=stale")
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, "new", string(body))

	c.network.BlockLinks(nil)
	for _, nodeID := range []uint32{isolatedID, pausedID, healthyID} {
		waitForValue(nodeID, "new")
	}
}
