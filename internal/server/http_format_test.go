package server_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/servertest"
)

// Another node may have applied the write, so no refusal may be final.
func TestHTTP_RefusesVersionListForGoodOnlyInFormatVersion1(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		sendPut := func() int {
			put, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://node1/v1/kv/key", nil)
			require.NoError(t, err)
			put.Header = http.Header{"Idempotency-Key": {"hold"}, "If-None-Match": {`"7"`}}
			response, err := c.NewHTTPClient().Do(put)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			return response.StatusCode
		}
		topology := c.Topology.Swap(nil).CloneVT()
		require.Equal(t, http.StatusGatewayTimeout, sendPut(), "without a topology")

		topology.FormatVersion, topology.ReservedFormatVersion = 1, 2
		c.Topology.Store(topology.CloneVT())
		require.Equal(t, http.StatusGatewayTimeout, sendPut(), "while other nodes may have format version 2")

		topology.ReservedFormatVersion = 0
		c.Topology.Store(topology)
		require.Equal(t, http.StatusBadRequest, sendPut())
		require.Empty(t, c.TakeWrites())
	})
}
