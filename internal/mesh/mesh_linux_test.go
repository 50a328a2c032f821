package mesh

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dorellpay/onelog/internal/network"
)

func TestMesh_LimitsTheRetransmissionsOfAConnection(t *testing.T) {
	listener, err := network.TCP{}.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := network.TCP{}.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	// The loop closes the original descriptor.
	duplicate, err := network.FindSocket(socket).Conn.(*net.TCPConn).File()
	require.NoError(t, err)
	defer duplicate.Close()
	raw, err := duplicate.SyscallConn()
	require.NoError(t, err)

	require.NoError(t, newTestNode(t, 1).Accept(socket))
	var timeoutMs int
	require.NoError(t, raw.Control(func(fd uintptr) {
		timeoutMs, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	}))
	require.NoError(t, err)
	require.EqualValues(t, retransmissionTimeout.Milliseconds(), timeoutMs)
}
