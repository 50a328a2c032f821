package api_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/budget"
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
	command   commandLine
	dialer    rpc.Dialer
	http      devtest.HTTPClient
	clusterID uint64
}

// These are the times that a node gives to a client.
const (
	handshakeTimeout = 10 * time.Second
	drainTimeout     = 2 * time.Second
)

// openStream returns a stream that ends with the test.
func (s *serverProcess) openStream(t *testing.T, dialer rpc.Dialer, clusterID uint64) rpc.RequestStream {
	stream, err := dialer.OpenFramedStream(devtest.NewContext(t), s.clientAddress, clusterID)
	require.NoError(t, err)
	return stream
}

func sendOperations(stream rpc.RequestStream, operations ...*onelogv1.Operation) error {
	batch := new(onelogv1.RequestBatch)
	for id, operation := range operations {
		batch.Requests = append(batch.Requests, &onelogv1.Request{Id: uint64(id), Operations: []*onelogv1.Operation{operation}})
	}
	encoded, err := batch.MarshalVT()
	if err != nil {
		return err
	}
	return stream.SendFrame(append(make([]byte, rpc.FrameHeaderSize), encoded...))
}

// readValue repeats a get on stream until its response is final.
func readValue(t *testing.T, stream rpc.RequestStream, key string) []byte {
	var responses []*onelogv1.Response
	devtest.WaitUntil(t, "a final response", func() bool {
		require.NoError(t, sendOperations(stream, &onelogv1.Operation{Type: request.Get, Key: []byte(key)}))
		for responses = nil; len(responses) == 0; {
			batch, err := stream.Recv()
			require.NoError(t, err)
			responses = batch.Responses
		}
		return !request.IsTransient(responses[0])
	})
	require.Equal(t, request.Applied, responses[0].Outcome, responses[0])
	return responses[0].Results[0].Value
}

// receiveCodes returns the error codes of all responses until the stream ends, in which 0 is
// success. The error is nil after a final frame that reports no failure.
func receiveCodes(stream rpc.RequestStream) (codes []onelogv1.ErrorCode, err error) {
	for {
		batch, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return codes, nil
		} else if err != nil {
			return codes, err
		}
		for _, response := range batch.Responses {
			codes = append(codes, response.Error.GetCode())
		}
	}
}

// finishStream sends batches and the final frame, and returns the result of receiveCodes.
func finishStream(stream rpc.RequestStream, batches ...[]*onelogv1.Operation) ([]onelogv1.ErrorCode, error) {
	for _, batch := range batches {
		if err := sendOperations(stream, batch...); err != nil {
			return nil, err
		}
	}
	if err := stream.CloseSend(); err != nil {
		return nil, err
	}
	return receiveCodes(stream)
}

// requireCodes repeats exchange while one of its codes is transient, and checks the final ones.
func requireCodes(t *testing.T, expected []onelogv1.ErrorCode, exchange func() []onelogv1.ErrorCode) {
	t.Helper()
	var codes []onelogv1.ErrorCode
	devtest.WaitUntil(t, "final responses", func() bool {
		codes = exchange()
		require.Len(t, codes, len(expected))
		return !slices.ContainsFunc(codes, func(code onelogv1.ErrorCode) bool {
			return request.IsTransient(&onelogv1.Response{Error: &onelogv1.Error{Code: code}})
		})
	})
	require.ElementsMatch(t, expected, codes)
}

// exchangeBatches calls finishStream on a new connection, under requireExchange.
func (n framedNode) exchangeBatches(t *testing.T, dialer rpc.Dialer, nodeTimeout time.Duration, batches ...[]*onelogv1.Operation) (codes []onelogv1.ErrorCode) {
	t.Helper()
	requireExchange(t, nodeTimeout, func() error {
		stream, err := dialer.OpenFramedStream(devtest.NewContext(t), n.clientAddress, n.clusterID)
		if err == nil {
			codes, err = finishStream(stream, batches...)
		}
		return err
	})
	return codes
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
			if hasTLS {
				n.certificateDirectory = createCertificates(t)
				n.command, n.dialer.TLS = n.newCommandLine("node"), n.loadConfig(t, "owner")
			}
			n.http = n.newHTTPClient(n.dialer.TLS)
			n.startProcess(t, n.command, n.getArguments())
			n.command.requireStatus(t, 0, "init", "--shards", "2", "--replicas", "1", n.clientAddress)
			routing, err := onelogv1.NewKVClient(n.dialGRPC(t, n.dialer.TLS)).GetRouting(devtest.NewContext(t), &onelogv1.GetRoutingRequest{})
			require.NoError(t, err)
			require.True(t, routing.ServesFramedProtocol)
			n.clusterID = routing.ClusterId
			n.http.RequireStatus(t, 200, "PUT", "/v1/kv/%7Ba%7D%2Flarge", string(make([]byte, request.MaxValueSize)))

			tests := map[string]func(*testing.T){"SplitInput": n.testSplitInput, "Refusals": n.testRefusals, "UnreadResponses": n.testUnreadResponses}
			if hasTLS {
				tests["Certificates"] = n.testCertificates
			}
			for name, test := range tests {
				t.Run(name, test)
				devtest.WaitUntil(t, "no charge and no stream after "+name, func() bool { return n.isIdle(t) })
			}
			t.Run("GracefulStop", n.testGracefulStop)
		})
	}
}

// isIdle reports whether the node holds no memory for requests, and no stream of the test.
func (n framedNode) isIdle(t *testing.T) bool {
	metrics := n.http.RequireStatus(t, 200, "GET", "/metrics", "").Body
	streamCount := "0"
	if !strings.Contains(metrics, "\nonelog_api_forwarded_total 0\n") {
		// The node has forwarded a request to itself, as during an election, and keeps that stream.
		streamCount = "[01]"
	}
	return regexp.MustCompile(`(?m)^onelog_api_streams `+streamCount+`$`).MatchString(metrics) &&
		!regexp.MustCompile(`(?m)^onelog_api_memory_bytes\S* [^0]`).MatchString(metrics)
}

func (n framedNode) testSplitInput(t *testing.T) {
	requireCodes(t, []onelogv1.ErrorCode{0, 0, 0}, func() []onelogv1.ErrorCode {
		return n.exchangeBatches(t, rpc.Dialer{Network: bytewiseNetwork{}, TLS: n.dialer.TLS}, handshakeTimeout,
			[]*onelogv1.Operation{newPutOperation("{a}/1", 10), getLargeValue}, nil, []*onelogv1.Operation{newPutOperation("{a}/2", 100)})
	})
}

// The reason arrives although the client has sent more than the node has read.
func (n framedNode) testRefusals(t *testing.T) {
	for expected, size := range map[string]int{"the limit is 67108864": rpc.MaxMessageSize + 1, "is malformed": 100_000} {
		requireCodes(t, []onelogv1.ErrorCode{0}, func() []onelogv1.ErrorCode {
			stream := n.openStream(t, n.dialer, n.clusterID)
			require.NoError(t, sendOperations(stream, getLargeValue))
			require.NoError(t, stream.SendFrame(make([]byte, rpc.FrameHeaderSize+size)))
			require.NoError(t, sendOperations(stream, newPutOperation("{a}/ignored", request.MaxValueSize)))
			codes, err := receiveCodes(stream)
			require.ErrorContains(t, err, expected)
			return codes
		})
	}
	stream := n.openStream(t, n.dialer, n.clusterID+1)
	require.NoError(t, sendOperations(stream, newPutOperation("{a}/ignored", 1)))
	_, err := stream.Recv()
	require.ErrorContains(t, err, "node belongs to cluster")
	n.http.RequireStatus(t, 404, "GET", "/v1/kv/%7Ba%7D%2Fignored", "")
}

// The simulation's api_test.go checks that the first attempt succeeds.
func (n framedNode) testUnreadResponses(t *testing.T) {
	const count = 60
	gets := slices.Repeat([]*onelogv1.Operation{getLargeValue}, count)
	for range 20 {
		require.NoError(t, sendOperations(n.openStream(t, n.dialer, n.clusterID), gets...))
	}
	requireCodes(t, make([]onelogv1.ErrorCode, count), func() []onelogv1.ErrorCode { return n.exchangeBatches(t, n.dialer, budget.StallTimeout, gets) })
}

func (n framedNode) testCertificates(t *testing.T) {
	const denied = onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	for name, expected := range map[string][]onelogv1.ErrorCode{"reader": {0, denied}, "writer": {denied, 0}, "monitor": {denied, denied}, "admin": {0, 0}} {
		for index, operation := range []*onelogv1.Operation{getLargeValue, newPutOperation("{a}/1", 1)} {
			requireCodes(t, expected[index:index+1], func() []onelogv1.ErrorCode {
				return n.exchangeBatches(t, rpc.Dialer{Network: network.TCP{}, TLS: n.loadConfig(t, name)}, handshakeTimeout, []*onelogv1.Operation{operation})
			})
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
		stream, err := rpc.Dialer{Network: network.TCP{}, TLS: config}.OpenFramedStream(devtest.NewContext(t), n.clientAddress, n.clusterID)
		require.NotNil(t, stream, err)
		_, err = stream.Recv()
		require.ErrorContains(t, err, expected)
	}
}

// One client follows the announcement. The node also ends although another never does.
// The simulation's api_test.go checks that the first attempt succeeds.
func (n framedNode) testGracefulStop(t *testing.T) {
	isRunning := true
	requireExchange(t, drainTimeout, func() error {
		if !isRunning {
			require.NoError(t, n.waitForExit())
			n.launchProcess(t, n.command, n.getArguments())
			n.http.RequireStatus(t, 200, "GET", "/readyz", "")
		}
		isRunning = false
		stream, unread := n.openStream(t, n.dialer, n.clusterID), n.openStream(t, n.dialer, n.clusterID)
		require.NoError(t, sendOperations(unread, slices.Repeat([]*onelogv1.Operation{getLargeValue}, 20)...))
		require.NoError(t, sendOperations(stream))
		batch, err := stream.Recv()
		require.NoError(t, err)
		require.NoError(t, n.process.Signal(syscall.SIGTERM))
		for ; err == nil && !batch.Draining; batch, err = stream.Recv() {
			require.Empty(t, batch.Responses)
		}
		if err != nil {
			return err
		}
		codes, err := finishStream(stream, []*onelogv1.Operation{newPutOperation("{a}/1", 1)})
		if err == nil {
			require.Len(t, codes, 1)
		}
		return err
	})
	require.NoError(t, n.waitForExit())
}
