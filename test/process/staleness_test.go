package process_test

import (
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
	c.waitForStaleValue(isolatedID, testedKey, "old")
	c.waitForStaleValue(pausedID, testedKey, "old")
	c.network.BlockLinks(chaos.ListLinks([]uint32{isolatedID}, allNodeIDs[1:]))
	c.applyToNodes(c.Pause, pausedID)
	c.putValue(testedKey, "new")
	time.Sleep(maxStaleAge)
	c.applyToNodes(c.Resume, pausedID)

	for _, nodeID := range []uint32{pausedID, isolatedID} {
		for _, response := range c.readFromNode(nodeID, newReads(stale)...) {
			if response.Outcome == request.Applied {
				require.Equal(t, "new", string(response.Results[0].Value), "node %d", nodeID)
			}
		}
	}
	// HTTP forwards a refused read, and only the links between peers are blocked.
	isolated := devtest.NewHTTPClient(c.GetNodes()[isolatedID-1].HTTPAddress, nil)
	reply := isolated.RequireStatus(t, http.StatusOK, http.MethodGet, "/v1/kv/"+url.PathEscape(testedKey)+"?consistency=stale", "")
	require.Equal(t, "new", reply.Body)

	c.network.BlockLinks(nil)
	for _, nodeID := range []uint32{isolatedID, pausedID, healthyID} {
		c.waitForStaleValue(nodeID, testedKey, "new")
	}
}
