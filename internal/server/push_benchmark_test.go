package server_test

import (
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/leaders"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// startTCPServer serves the framed protocol on one loop, over real sockets.
func startTCPServer(tb testing.TB) (address string, table *leaders.Table, loop *eventloop.Loop) {
	listener, err := network.TCP{}.Listen(tb.Context(), "127.0.0.1:0")
	require.NoError(tb, err)
	topology, table := &nodev1.Topology{ClusterId: servertest.ClusterID, Shards: []*nodev1.Placement{{}, {}}}, leaders.NewTable()
	loop = eventloop.New()
	tb.Cleanup(loop.Start())
	api := server.New(server.Config{
		Node: echoNode{topology, loop}, Leaders: table, MemoryBudget: 8 << 30, Logger: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry(),
	})
	tb.Cleanup(api.Close)
	grpcServer := api.NewGRPCServer(nil)
	tb.Cleanup(grpcServer.Stop)
	go func() { _ = grpcServer.Serve(api.WrapListener(listener)) }()
	return listener.Addr().String(), table, loop
}

// BenchmarkPush measures the time until each TCP connection of one event loop has read a copyset's change of leaders.
func BenchmarkPush(b *testing.B) {
	const connectionCount, shardCount = 9000, 167
	address, table, _ := startTCPServer(b)
	connections, buffer := make([]net.Conn, connectionCount), make([]byte, 4096)
	readFrame := func(connection net.Conn) {
		_, err := io.ReadFull(connection, buffer[:rpc.FrameHeaderSize])
		require.NoError(b, err)
		size, _ := rpc.DecodeFrameHeader(buffer)
		_, err = io.ReadFull(connection, buffer[:size])
		require.NoError(b, err)
	}
	for index := range connections {
		var err error
		connections[index], err = network.TCP{}.Dial(b.Context(), address)
		require.NoError(b, err)
		defer connections[index].Close()
		_, err = io.Copy(connections[index], strings.NewReader(preamble+subscriptionFrame))
		require.NoError(b, err)
		readFrame(connections[index])
	}
	for term := uint64(1); b.Loop(); term++ {
		for shardID := range uint32(shardCount) {
			table.SetLeader(shardID+1, leaders.Leader{NodeID: 1, Term: term})
		}
		for _, connection := range connections {
			readFrame(connection)
		}
		b.StopTimer()
		// This exceeds the node's pause between two pushes.
		time.Sleep(500 * time.Millisecond)
		b.StartTimer()
	}
}
