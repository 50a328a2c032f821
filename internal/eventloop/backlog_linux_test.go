package eventloop

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/network"
)

// slowHandler discards its input more slowly than a peer can send it.
type slowHandler struct{ receivedSize int }

func (h *slowHandler) HandleInput(input []byte) (int, error) {
	time.Sleep(time.Millisecond)
	h.receivedSize += len(input)
	return len(input), nil
}

func (*slowHandler) HandleNotification() {}
func (*slowHandler) HandleClose(error)   {}

func TestLoop_CountsABacklogOnlyWhileInputAccumulatesInASocket(t *testing.T) {
	listener, err := network.TCP{}.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	server, err := listener.Accept()
	require.NoError(t, err)
	loop, handler := New(), new(slowHandler)
	defer loop.Close()
	socket, err := loop.Attach(server)
	require.NoError(t, err)
	socket.Start(handler)
	measureBacklog := func(size int) time.Duration {
		startBacklog := loop.GetBacklogTime()
		go func() { _, _ = client.Write(make([]byte, size)) }()
		for handler.receivedSize = 0; handler.receivedSize < size; {
			loop.Poll(time.Second)
		}
		loop.Poll(0)
		return loop.GetBacklogTime() - startBacklog
	}
	require.Positive(t, measureBacklog(32*maxEventSize))
	require.Zero(t, measureBacklog(backlogSize/2))
}
