package api_test

import (
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

// dropIncomingPackets attaches a filter to connection, so that its kernel acknowledges nothing more.
func dropIncomingPackets(t *testing.T, connection net.Conn) {
	raw, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	program := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program)
	}))
	require.NoError(t, err)
}

func TestFeed_DisconnectsAnUnreachableHTTPConsumer(t *testing.T) {
	node := newHTTPClient(devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1}).GetNodes()[0])
	hasMetric := func(line string) bool {
		return strings.Contains(node.RequireStatus(t, http.StatusOK, http.MethodGet, "/metrics", "").Body, "\n"+line+"\n")
	}
	// A stall of the host can end a feed for another reason. The kernel's own timeout, of about 15 minutes, would not be counted either.
	for isCounted := false; !isCounted; isCounted = !hasMetric(`onelog_api_closed_connections_total{reason="stalled"} 0`) {
		connection, err := net.Dial("tcp", strings.TrimPrefix(node.BaseURL, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = connection.Write([]byte("GET /v1/changes?from_snapshot=true HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"))
		require.NoError(t, err)
		_, err = connection.Read(make([]byte, 1))
		require.NoError(t, err)
		dropIncomingPackets(t, connection)
		devtest.WaitUntil(t, "the node has no feed", func() bool { return hasMetric("onelog_api_feeds 0") })
	}
}
