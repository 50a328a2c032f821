//go:build linux && external

package limits_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/discovery"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// framedCluster sends requests over the framed protocol, without retries.
type framedCluster struct {
	nodes     []devcluster.Node
	clusterID uint64
}

func newFramedCluster(t *testing.T, nodes []devcluster.Node) framedCluster {
	routing, err := discovery.Finder{Dial: rpc.Dialer{Network: network.TCP{}}.Dial}.WaitForCluster(devtest.NewContext(t), devcluster.ListEndpoints(nodes))
	require.NoError(t, err)
	return framedCluster{nodes, routing.ClusterId}
}

func encodeFrame(requests ...*onelogv1.Request) []byte {
	encoded, _ := (&onelogv1.RequestBatch{Requests: requests}).MarshalVT()
	return append(make([]byte, rpc.FrameHeaderSize), encoded...)
}

func newGetRequest(index int) *onelogv1.Request {
	return &onelogv1.Request{Operations: []*onelogv1.Operation{newGet(index)}}
}

func (c framedCluster) openStream(ctx context.Context, dialNetwork network.Network, index int) (rpc.RequestStream, error) {
	return rpc.Dialer{Network: dialNetwork}.OpenFramedStream(ctx, c.nodes[index%len(c.nodes)].ClientAddress, c.clusterID)
}

// exchangeRequests sends count requests on each of connectionCount connections, one per frame, and checks every response.
// It waits for all responses even after a refusal, so that a repeat hides no lost one.
func (c framedCluster) exchangeRequests(t *testing.T, connectionCount, count int, newRequest func(index int) *onelogv1.Request, check func(*onelogv1.Response, error) error) {
	runConcurrently(t, connectionCount, func(ctx context.Context, index int) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := c.openStream(ctx, network.TCP{}, index)
		if err != nil {
			return err
		}
		go func() {
			for offset := range count {
				message := newRequest(index*count + offset)
				message.TimeoutMs = request.ConvertTimeout(getRemainingTime(ctx))
				_ = stream.SendFrame(encodeFrame(message))
			}
		}()
		var results []error
		for len(results) < count {
			batch, err := stream.Recv()
			if err != nil {
				return fmt.Errorf("after %d of %d responses: %w", len(results), count, err)
			}
			for _, response := range batch.Responses {
				results = append(results, check(response, nil))
			}
		}
		return errors.Join(results...)
	})
}

// truncatingNetwork sends only the start of a large write, as a client that stalls inside a frame.
type truncatingNetwork struct{ network.TCP }

type truncatingConnection struct{ net.Conn }

func (n truncatingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.TCP.Dial(ctx, address)
	return truncatingConnection{connection}, err
}

func (c truncatingConnection) Write(data []byte) (int, error) {
	return c.Conn.Write(data[:min(len(data), 1000)])
}

// sendAndAbandon sends frame on each of count connections, which stay open until the test ends.
func (c framedCluster) sendAndAbandon(t *testing.T, dialNetwork network.Network, count int, frame []byte) {
	for index := range count {
		stream, err := c.openStream(t.Context(), dialNetwork, index)
		require.NoError(t, err)
		require.NoError(t, stream.SendFrame(frame))
	}
}

// waitUntilUncharged waits until no node has memory that is charged to a client.
func (c framedCluster) waitUntilUncharged(t *testing.T) {
	isInUse := regexp.MustCompile(`(?m)^onelog_api_memory_bytes\S* [^0]`)
	for _, node := range c.nodes {
		devtest.WaitUntil(t, fmt.Sprint("no charges on node ", node.ID), func() bool {
			response, err := http.Get("http://" + node.HTTPAddress + "/metrics")
			require.NoError(t, err)
			defer response.Body.Close()
			metrics, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			return !isInUse.Match(metrics)
		})
	}
}

// A failed condition keeps the disk, which may throttle writes, out of the test.
func newFailingPut(index int) *onelogv1.Request {
	return &onelogv1.Request{
		Idempotency: &onelogv1.Idempotency{Key: fmt.Append(nil, "framed", index)},
		Operations:  []*onelogv1.Operation{{Type: request.Put, Key: getKey(index), Value: make([]byte, valueSize), Condition: onelogv1.Condition_CONDITION_ABSENT}},
	}
}

func checkAnswered(response *onelogv1.Response, _ error) error {
	if response.Error != nil {
		return fmt.Errorf("request was refused: %v", response.Error)
	}
	return nil
}

func (c framedCluster) listLoads() []load {
	return []load{
		{"framed oversized transactions", func(t *testing.T) {
			transaction := new(onelogv1.Request)
			for index := range keyCount {
				transaction.Operations = append(transaction.Operations, newGet(index))
			}
			c.exchangeRequests(t, 30, 1, func(int) *onelogv1.Request { return transaction.CloneVT() }, func(response *onelogv1.Response, _ error) error {
				if response.Error.GetCode() != onelogv1.ErrorCode_ERROR_CODE_TOO_LARGE {
					return fmt.Errorf("expected a refusal as too large: %v", response.Error)
				}
				return nil
			})
		}},
		{"framed gets", func(t *testing.T) { c.exchangeRequests(t, 200, 10, newGetRequest, checkValue) }},
		{"framed scans", func(t *testing.T) {
			c.exchangeRequests(t, 300, 1, func(int) *onelogv1.Request {
				return &onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: []byte("{large}")}}
			}, checkValue)
		}},
		{"framed puts", func(t *testing.T) { c.exchangeRequests(t, 200, 10, newFailingPut, checkAnswered) }},
		{"unread framed connections", func(t *testing.T) {
			c.sendAndAbandon(t, network.TCP{}, 1000, encodeFrame(slices.Repeat([]*onelogv1.Request{newGetRequest(0)}, 12)...))
			c.exchangeRequests(t, 3, 100, newGetRequest, checkValue)
		}},
		{"framed connections that stall inside a frame", func(t *testing.T) {
			c.sendAndAbandon(t, truncatingNetwork{}, 1000, encodeFrame(newFailingPut(0)))
			c.exchangeRequests(t, 3, 20, newFailingPut, checkAnswered)
		}},
	}
}

func countDescriptors(t *testing.T, node devcluster.Node) int {
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", node.PID))
	require.NoError(t, err)
	return len(entries)
}

func TestIdleFramedConnections_YieldToNewClientsAndLeakNoDescriptor(t *testing.T) {
	cluster := startWithFewDescriptors(t)
	node, c := cluster.GetNodes()[0], newFramedCluster(t, cluster.GetNodes())
	initialCount := countDescriptors(t, node)
	t.Run("idle", func(t *testing.T) {
		c.sendAndAbandon(t, network.TCP{}, 550, encodeFrame())
		c.exchangeRequests(t, 4, 10, func(index int) *onelogv1.Request {
			// The identity lets the node repeat a write whose commit a stall of the disk has delayed.
			return &onelogv1.Request{
				Idempotency: &onelogv1.Idempotency{Key: fmt.Append(nil, index)},
				Operations:  []*onelogv1.Operation{{Type: request.Put, Key: getKey(index), Value: make([]byte, 100_000)}},
			}
		}, checkAnswered)
	})
	// The writes have opened further log segments and tables.
	devtest.WaitUntil(t, "the descriptors are closed", func() bool { return countDescriptors(t, node) < initialCount+30 })
	require.NoError(t, cluster.CheckProcesses())
	require.NotContains(t, node.ReadLogTail(1<<20), "too many open files")
}
