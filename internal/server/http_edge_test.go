package server_test

import (
	"bufio"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func sendRawRequest(t *testing.T, c *servertest.Cluster, text string) (statusCode int) {
	connection, err := c.Network.Dial(t.Context(), "node1:80")
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, text)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestClusterID_IsNotCalledWrongBeforeTheNodeKnowsItsOwn(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		c.Topology.Store(nil)
		const put = "PUT /v1/kv/key HTTP/1.1\r\nHost: node1\r\nOneLog-Cluster-ID: 7\r\nContent-Length: 0\r\n"
		require.Equal(t, http.StatusServiceUnavailable, sendRawRequest(t, c, put+"\r\n"))
		require.Equal(t, http.StatusGatewayTimeout, sendRawRequest(t, c, put+"Idempotency-Key: payment\r\n\r\n"))
		_, err := c.NewStub(1).Get(metadata.AppendToOutgoingContext(t.Context(), rpc.ClusterIDHeader, "7"), &onelogv1.GetRequest{Key: []byte("key")})
		require.Equal(t, request.ReasonNotJoined, getDetail(t, err).Error.Reason)
	})
}

func TestHTTP_RefusesAnHTTP10AppendWithoutContentLength(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		const post = "POST /v1/append/%7Ba%7D/ HTTP/1.0\r\nHost: node1\r\nIdempotency-Key: entry\r\n"
		require.Equal(t, http.StatusBadRequest, sendRawRequest(t, c, post+"Transfer-Encoding: chunked\r\n\r\n3\r\n100\r\n0\r\n\r\n"))
		require.Empty(t, c.TakeWrites())
		require.Equal(t, http.StatusOK, sendRawRequest(t, c, post+"Content-Length: 3\r\n\r\n100"))
	})
}

func TestHTTP_RefusesAnHTTP10PutWithoutContentLength(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		const put = "PUT /v1/kv/key HTTP/1.0\r\nHost: node1\r\n"
		require.Equal(t, http.StatusBadRequest, sendRawRequest(t, c, put+"Transfer-Encoding: chunked\r\n\r\n3\r\n100\r\n0\r\n\r\n"))
		require.Empty(t, c.TakeWrites())
		require.Equal(t, http.StatusOK, sendRawRequest(t, c, put+"Content-Length: 0\r\n\r\n"))
	})
}
