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
				require.Contains(t, reply, `"outcome":"unknown"`)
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

// A leader of format version 1 ignores the alternate key, and looks up the literal one.
func TestHTTP_StoresLiteralIdempotencyKeyUntilFormatVersion2(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		for _, version := range []uint32{1, 2} {
			topology := c.Topology.Load().CloneVT()
			topology.FormatVersion = version
			c.Topology.Store(topology)
			sendWithIdempotencyKey(t, c, "PUT", "/v1/kv/key", "value", `"pay"`)
			expected := &onelogv1.Idempotency{Key: []byte(`"pay"`), AlternateKey: []byte("pay"), StoreUnderAlternateKey: version == 2}
			require.True(t, expected.EqualVT(c.TakeWrites()[0].Request.Idempotency))
		}
	})
}
