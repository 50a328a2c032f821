package server

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/network"
)

func TestAccept_BuffersNoLargeResponseForAClientThatReadsNothing(t *testing.T) {
	s := New(Config{Node: fixedTimeNode{}, Registry: prometheus.NewRegistry()})
	defer s.Close()
	plain, err := network.TCP{}.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer plain.Close()
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", plain.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.(*net.TCPConn).SetReadBuffer(64<<10))
	accepted, err := s.WrapListener(plain).Accept()
	require.NoError(t, err)
	defer accepted.Close()

	require.NoError(t, accepted.SetWriteDeadline(time.Now().Add(time.Second)))
	_, err = accepted.Write(make([]byte, 1<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
