package server_test

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dorellpay/onelog/internal/leaders"
)

func TestPush_ThatWaitsForARetransmissionEndsTheConnectionAtItsNextInput(t *testing.T) {
	t.Parallel()
	address, table, loop := startTCPServer(t)
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, preamble+subscriptionFrame)
	require.NoError(t, err)
	_, err = connection.Read(make([]byte, 4096))
	require.NoError(t, err)

	raw, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	}))
	require.NoError(t, err)
	table.SetLeader(1, leaders.Leader{NodeID: 1, Term: 1})
	// The third retransmission is due after 1.7 s. The client's own backoff allows no second attempt, so this leaves a busy host time.
	time.Sleep(6 * time.Second)
	require.Equal(t, 1, loop.GetSocketCount())
	_, err = io.WriteString(connection, pingFrame)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return loop.GetSocketCount() == 0 }, time.Minute, 10*time.Millisecond)
}
