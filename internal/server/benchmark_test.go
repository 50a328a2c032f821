package server_test

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/server"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// echoNode applies every request at once, so that only the API's cost remains.
type echoNode struct {
	topology *nodev1.Topology
	loop     *eventloop.Loop
}

func (echoNode) Submit(calls []node.Call) {
	for _, call := range calls {
		call.Sink.Reply(&onelogv1.Response{Id: call.Request.Id, Outcome: request.Applied, Results: []*onelogv1.Result{{Version: 1 << 20, Counter: 1000}}})
	}
}
func (n echoNode) LoadTopology() *nodev1.Topology           { return n.topology }
func (echoNode) HasClusterTime() bool                       { return true }
func (echoNode) GetClusterTime() uint64                     { return uint64(time.Now().UnixMilli()) }
func (n echoNode) SelectLoop(request.Class) *eventloop.Loop { return n.loop }
func (echoNode) IsReady() bool                              { return true }
func (echoNode) IsLagging() bool                            { return false }
func (echoNode) GetUtilization() float64                    { return 1 }
func (echoNode) CountRefusal(onelogv1.RefusalReason)        {}

// BenchmarkSubmit sends increments over TCP. With -cpu 1, ns/op is the CPU time
// of client and server together.
func BenchmarkSubmit(b *testing.B) {
	listener, err := network.TCP{}.Listen(b.Context(), "127.0.0.1:0")
	require.NoError(b, err)
	topology := &nodev1.Topology{Version: 1, FormatVersion: format.CurrentVersion, Nodes: []*nodev1.NodeDescriptor{{Id: 1, ClientAddress: listener.Addr().String()}}}
	for range 1501 {
		topology.Shards = append(topology.Shards, &nodev1.Placement{NodeIds: []uint32{1}})
	}
	loop := eventloop.New()
	defer loop.Start()()
	api := server.New(server.Config{Node: echoNode{topology, loop}, Logger: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry()})
	defer api.Close()
	grpcServer := api.NewGRPCServer(nil)
	defer grpcServer.Stop()
	go func() { _ = grpcServer.Serve(api.WrapListener(listener)) }()
	c, err := client.New(b.Context(), client.Config{Endpoints: []string{listener.Addr().String()}})
	require.NoError(b, err)
	defer c.Close()

	messages := make([]*onelogv1.Request, 4096)
	for index := range messages {
		messages[index] = &onelogv1.Request{Operations: []*onelogv1.Operation{
			{Type: request.Increment, Key: fmt.Appendf(nil, "{acct:%d}/balance", index), Delta: -5, Min: new(int64(0))},
		}}
	}
	for _, burstSize := range []int{1, 8, 64, 1024} {
		b.Run(fmt.Sprint("burst=", burstSize), func(b *testing.B) {
			var outstanding sync.WaitGroup
			var errorCount atomic.Int64
			done := func(response *onelogv1.Response) {
				if response.Outcome != request.Applied {
					errorCount.Add(1)
				}
				outstanding.Done()
			}
			b.ReportAllocs()
			for index := 1; b.Loop(); index++ {
				outstanding.Add(1)
				c.Submit(b.Context(), messages[index%len(messages)], done)
				if index%burstSize == 0 {
					outstanding.Wait()
				}
			}
			outstanding.Wait()
			require.Zero(b, errorCount.Load())
		})
	}
}
