package server_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func sendWithIdempotencyKey(t *testing.T, c *servertest.Cluster, method, path, body, key string) (statusCode int, reply string) {
	httpRequest, err := http.NewRequestWithContext(t.Context(), method, "http://node1"+path, strings.NewReader(body))
	require.NoError(t, err)
	httpRequest.Header.Set("Idempotency-Key", key)
	response, err := c.NewHTTPClient().Do(httpRequest)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func TestHTTP_ReportsTransientRefusalOfIdempotentWriteAsUnknown(t *testing.T) {
	for name, prepare := range map[string]func(*servertest.Cluster){
		"overload": func(c *servertest.Cluster) {
			c.SetHandler(func(a servertest.Attempt) { a.Fail(request.NotApplied, onelogv1.ErrorCode_ERROR_CODE_OVERLOADED, 0) })
		},
		"no leader":  func(c *servertest.Cluster) { c.SetHandler(servertest.NewLeaderHandler(0)) },
		"not joined": func(c *servertest.Cluster) { c.Topology.Store(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, c *servertest.Cluster) {
				prepare(c)
				statusCode, reply := sendWithIdempotencyKey(t, c, "POST", "/v1/increment/key", `{"delta": 1}`, "pay")
				require.Equal(t, http.StatusGatewayTimeout, statusCode)
				require.Contains(t, reply, `"outcome":"unknown","transmission_outcome":"not_applied"`)
				_, reply = sendWithIdempotencyKey(t, c, "POST", "/v1/txn", `{"operations": [{"get": {"key": "key"}}]}`, "read")
				require.Contains(t, reply, `"outcome":"not_applied"`)
			})
		})
	}
}

func TestUnary_ReportsRefusedAttemptOfRetryPolicyAsUnknown(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		c.SetHandler(servertest.NewLeaderHandler(0))
		connection, err := grpc.NewClient("passthrough:///"+servertest.GetAddress(1), grpc.WithContextDialer(c.Network.Dial),
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultServiceConfig(`{"methodConfig": [{"name": [{}], "retryPolicy": {
				"maxAttempts": 2, "initialBackoff": "1s", "maxBackoff": "1s", "backoffMultiplier": 1, "retryableStatusCodes": ["UNAVAILABLE"]}}]}`))
		require.NoError(t, err)
		defer connection.Close()
		_, err = onelogv1.NewKVClient(connection).Put(t.Context(), &onelogv1.PutRequest{Key: testKey, Idempotency: &onelogv1.Idempotency{Key: testKey}})
		require.Equal(t, request.Unknown, getDetail(t, err).Outcome)
	})
}

// Release 1.0.0 has stored the header's literal text.
func TestHTTP_LooksUpBothFormsOfAnIdempotencyKey(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		sendWithIdempotencyKey(t, c, "PUT", "/v1/kv/key", "value", `"pay"`)
		expected := &onelogv1.Idempotency{Key: []byte(`"pay"`), AlternateKey: []byte("pay"), StoreUnderAlternateKey: true}
		require.True(t, expected.EqualVT(c.TakeWrites()[0].Request.Idempotency))
	})
}

// Another node may have applied the write, so the refusal may not be final.
func TestHTTP_EndsAConditionalWriteAsUnknownWithoutATopology(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		c.Topology.Store(nil)
		put, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://node1/v1/kv/key", nil)
		require.NoError(t, err)
		put.Header = http.Header{"Idempotency-Key": {"hold"}, "If-None-Match": {`"7"`}}
		response, err := c.NewHTTPClient().Do(put)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusGatewayTimeout, response.StatusCode)
		require.Empty(t, c.TakeWrites())
	})
}
