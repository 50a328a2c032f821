package eventloop

import (
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/network"
)

func getSharedLoopCount() int {
	processPool.mutex.Lock()
	defer processPool.mutex.Unlock()
	return len(processPool.loops)
}

// Each loop has enough active sockets for pacing.
func TestAttachShared_ServesManySocketsOnFewLoopsThatEndWithThem(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	listener, err := network.TCP{}.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var clients sync.WaitGroup
	start := make(chan struct{})
	for index := range 4 * minPacedSocketCount {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		server, err := listener.Accept()
		require.NoError(t, err)
		socket, release, err := AttachShared(server)
		require.NoError(t, err)
		handler := &echoHandler{socket: socket, closed: make(chan error, 1)}
		socket.Start(handler)
		clients.Go(func() {
			<-start
			expected, actual := make([]byte, recordSize), make([]byte, recordSize)
			for round := range 20 {
				expected[0], expected[1] = byte(index), byte(round)
				_, _ = client.Write(expected)
				_, err := io.ReadFull(client, actual)
				assert.NoError(t, err)
				assert.Equal(t, expected, actual)
			}
			assert.NoError(t, client.Close())
			assert.ErrorIs(t, <-handler.closed, io.EOF)
			release()
		})
	}
	assert.Equal(t, 2, getSharedLoopCount())
	close(start)
	clients.Wait()
	require.Zero(t, getSharedLoopCount())
}

func TestAttachShared_GivesASimulatedConnectionItsOwnLoop(t *testing.T) {
	client, server := net.Pipe()
	defer client.Close()
	_, release, err := AttachShared(server)
	require.NoError(t, err)
	defer release()
	require.Zero(t, getSharedLoopCount())
}

func TestWakeLater_WakesOnceTheCycleHasServedItsSockets(t *testing.T) {
	loop, other := New(), New()
	defer loop.Close()
	defer other.Close()
	loop.WakeLater(other)
	require.False(t, other.isWoken.Load())
	loop.Poll(0)
	require.True(t, other.isWoken.Load())
	other.Poll(time.Hour)
	loop.Poll(0)
	require.False(t, other.isWoken.Load())
}
