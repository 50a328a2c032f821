package api_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// bytewiseNetwork sends each byte in a segment of its own, which also splits TLS records.
type bytewiseNetwork struct{ network.TCP }

type bytewiseConnection struct{ net.Conn }

func (n bytewiseNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.TCP.Dial(ctx, address)
	return bytewiseConnection{connection}, err
}

func (c bytewiseConnection) Write(data []byte) (int, error) {
	for index := range data {
		time.Sleep(20 * time.Microsecond)
		if _, err := c.Conn.Write(data[index : index+1]); err != nil {
			return index, err
		}
	}
	return len(data), nil
}

// framedNode is a cluster of one process. dialer has the certificate "owner", if there is TLS.
type framedNode struct {
	*serverProcess
	certificateDirectory
	dialer    rpc.Dialer
	http      httpNode
	clusterID uint64
}

func (n framedNode) openStream(t *testing.T, dialer rpc.Dialer) rpc.RequestStream {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	stream, err := dialer.OpenFramedStream(ctx, n.clientAddress, n.clusterID)
	require.NoError(t, err)
	return stream
}

func sendOperations(t *testing.T, stream rpc.RequestStream, operations ...*onelogv1.Operation) {
	batch := new(onelogv1.RequestBatch)
	for id, operation := range operations {
		batch.Requests = append(batch.Requests, &onelogv1.Request{Id: uint64(id), Operations: []*onelogv1.Operation{operation}})
	}
	encoded, err := batch.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, stream.SendFrame(append(make([]byte, rpc.FrameHeaderSize), encoded...)))
}

// receiveCodes returns the error codes of all responses until the stream ends, in which 0 is success.
func receiveCodes(stream rpc.RequestStream) (codes []onelogv1.ErrorCode, err error) {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return codes, err
		}
		for _, response := range batch.Responses {
			codes = append(codes, response.Error.GetCode())
		}
	}
}

func requireCodes(t *testing.T, stream rpc.RequestStream, expected ...onelogv1.ErrorCode) {
	require.NoError(t, stream.CloseSend())
	codes, err := receiveCodes(stream)
	require.ErrorIs(t, err, io.EOF)
	require.ElementsMatch(t, expected, codes)
}

func newPutOperation(key string, size int) *onelogv1.Operation {
	return &onelogv1.Operation{Type: request.Put, Key: []byte(key), Value: make([]byte, size)}
}

var getLargeValue = &onelogv1.Operation{Type: request.Get, Key: []byte("{a}/large")}

// These cases depend on epoll or TLS. The others are in internal/server.
func TestFramedProtocol(t *testing.T) {
	for name, hasTLS := range map[string]bool{"plaintext": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			n := framedNode{serverProcess: newServerProcess(t), dialer: rpc.Dialer{Network: network.TCP{}}}
			n.http = httpNode{http.DefaultClient, "http://" + n.httpAddress}
			var c commandLine
			if hasTLS {
				n.certificateDirectory = createCertificates(t)
				c, n.dialer.TLS = n.newCommandLine("node"), n.loadConfig(t, "owner")
				n.http = n.newHTTPS(n.dialer.TLS)
			}
			n.startProcess(t, c, n.getArguments())
			c.requireStatus(t, 0, "init", "--shards", "2", "--replicas", "1", n.clientAddress)
			routing, err := onelogv1.NewKVClient(n.dialGRPC(t, n.dialer.TLS)).GetRouting(t.Context(), &onelogv1.GetRoutingRequest{})
			require.NoError(t, err)
			require.True(t, routing.ServesFramedProtocol)
			n.clusterID = routing.ClusterId
			n.http.requireStatus(t, 200, "PUT", "/v1/kv/%7Ba%7D%2Flarge", string(make([]byte, request.MaxValueSize)))

			tests := map[string]func(*testing.T){"SplitInput": n.testSplitInput, "Refusals": n.testRefusals, "UnreadResponses": n.testUnreadResponses}
			if hasTLS {
				tests["Certificates"] = n.testCertificates
			}
			isInUse := regexp.MustCompile(`(?m)^onelog_api_(memory_bytes\S*|streams) [^0]`)
			for name, test := range tests {
				t.Run(name, test)
				devtest.WaitUntil(t, "no charge and no stream after "+name, func() bool {
					return !isInUse.MatchString(n.http.requireStatus(t, 200, "GET", "/metrics", "").body)
				})
			}
			t.Run("GracefulStop", n.testGracefulStop)
		})
	}
}

func (n framedNode) testSplitInput(t *testing.T) {
	stream := n.openStream(t, rpc.Dialer{Network: bytewiseNetwork{}, TLS: n.dialer.TLS})
	sendOperations(t, stream, newPutOperation("{a}/1", 10), getLargeValue)
	sendOperations(t, stream)
	sendOperations(t, stream, newPutOperation("{a}/2", 100))
	requireCodes(t, stream, 0, 0, 0)
}

// The reason arrives although the client has sent more than the node has read.
func (n framedNode) testRefusals(t *testing.T) {
	for expected, size := range map[string]int{"the limit is 67108864": rpc.MaxMessageSize + 1, "is malformed": 100_000} {
		stream := n.openStream(t, n.dialer)
		sendOperations(t, stream, getLargeValue)
		require.NoError(t, stream.SendFrame(make([]byte, rpc.FrameHeaderSize+size)))
		sendOperations(t, stream, newPutOperation("{a}/ignored", request.MaxValueSize))
		codes, err := receiveCodes(stream)
		require.ErrorContains(t, err, expected)
		require.Equal(t, []onelogv1.ErrorCode{0}, codes)
	}
	n.clusterID++
	stream := n.openStream(t, n.dialer)
	sendOperations(t, stream, newPutOperation("{a}/ignored", 1))
	_, err := stream.Recv()
	require.ErrorContains(t, err, "node belongs to cluster")
	n.http.requireStatus(t, 404, "GET", "/v1/kv/%7Ba%7D%2Fignored", "")
}

func (n framedNode) testUnreadResponses(t *testing.T) {
	const count = 60
	gets := slices.Repeat([]*onelogv1.Operation{getLargeValue}, count)
	for range 20 {
		sendOperations(t, n.openStream(t, n.dialer), gets...)
	}
	stream := n.openStream(t, n.dialer)
	sendOperations(t, stream, gets...)
	requireCodes(t, stream, make([]onelogv1.ErrorCode, count)...)
}

func (n framedNode) testCertificates(t *testing.T) {
	const denied = onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	for name, expected := range map[string][2]onelogv1.ErrorCode{"reader": {0, denied}, "writer": {denied, 0}, "monitor": {denied, denied}, "admin": {0, 0}} {
		for index, operation := range []*onelogv1.Operation{getLargeValue, newPutOperation("{a}/1", 1)} {
			stream := n.openStream(t, rpc.Dialer{Network: network.TCP{}, TLS: n.loadConfig(t, name)})
			sendOperations(t, stream, operation)
			requireCodes(t, stream, expected[index])
		}
	}

	var authority security.KeyPair
	for name, content := range map[string]*[]byte{"ca.crt": &authority.Certificate, "ca.key": &authority.Key} {
		var err error
		*content, err = os.ReadFile(filepath.Join(string(n.certificateDirectory), name))
		require.NoError(t, err)
	}
	issued, err := security.IssueCertificate(authority, security.Principal{Name: "expired", IsAdministrator: true}, nil, time.Nanosecond)
	require.NoError(t, err)
	expired, err := tls.X509KeyPair(issued.Certificate, issued.Key)
	require.NoError(t, err)
	for expected, certificates := range map[string][]tls.Certificate{"expired certificate": {expired}, "certificate required": nil} {
		config := n.dialer.TLS.Clone()
		config.Certificates = certificates
		// In TLS 1.3 the refusal races with the client's first write.
		stream, err := rpc.Dialer{Network: network.TCP{}, TLS: config}.OpenFramedStream(t.Context(), n.clientAddress, n.clusterID)
		require.NotNil(t, stream, err)
		_, err = stream.Recv()
		require.ErrorContains(t, err, expected)
	}
}

// One client follows the announcement. The node also ends although another never does.
func (n framedNode) testGracefulStop(t *testing.T) {
	stream, unread := n.openStream(t, n.dialer), n.openStream(t, n.dialer)
	sendOperations(t, unread, slices.Repeat([]*onelogv1.Operation{getLargeValue}, 20)...)
	sendOperations(t, stream)
	batch, err := stream.Recv()
	stopped := make(chan error, 1)
	go func() { stopped <- n.stop() }()
	for ; err == nil && !batch.Draining; batch, err = stream.Recv() {
		require.Empty(t, batch.Responses)
	}
	require.NoError(t, err)
	sendOperations(t, stream, newPutOperation("{a}/1", 1))
	require.NoError(t, stream.CloseSend())
	codes, err := receiveCodes(stream)
	require.ErrorIs(t, err, io.EOF)
	require.Len(t, codes, 1)
	require.NoError(t, <-stopped)
}
