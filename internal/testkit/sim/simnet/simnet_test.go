package simnet

import (
	"context"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type connectedPair struct {
	fabric         *Fabric
	client, server *Process
	dialed         net.Conn
	accepted       net.Conn
}

func runWithPair(t *testing.T, test func(t *testing.T, pair connectedPair)) {
	synctest.Test(t, func(t *testing.T) {
		fabric := New(1)
		pair := connectedPair{fabric: fabric, client: fabric.Start("client"), server: fabric.Start("server")}
		listener, err := pair.server.Listen(t.Context(), "server:1")
		require.NoError(t, err)
		pair.dialed, err = pair.client.Dial(t.Context(), "server:1")
		require.NoError(t, err)
		pair.accepted, err = listener.Accept()
		require.NoError(t, err)
		test(t, pair)
	})
}

func writeBytes(t *testing.T, connection net.Conn, values ...byte) {
	for _, value := range values {
		_, err := connection.Write([]byte{value})
		require.NoError(t, err)
	}
}

// readForOneSecond returns the data and the error that ended it; nil means EOF.
func readForOneSecond(t *testing.T, connection net.Conn) ([]byte, error) {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Second)))
	return io.ReadAll(connection)
}

func dialForOneSecond(t *testing.T, pair connectedPair) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := pair.client.Dial(ctx, "server:1")
	return err
}

func TestBlock_DelaysOneDirectionUntilHeal(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		pair.fabric.Block([]string{"client"}, []string{"server"})
		writeBytes(t, pair.dialed, 1, 2, 3)
		writeBytes(t, pair.accepted, 4)
		data, err := readForOneSecond(t, pair.accepted)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Empty(t, data)
		data, _ = readForOneSecond(t, pair.dialed)
		require.Equal(t, []byte{4}, data)
		require.ErrorIs(t, dialForOneSecond(t, pair), context.DeadlineExceeded)

		time.AfterFunc(time.Millisecond, pair.fabric.Heal)
		data, _ = readForOneSecond(t, pair.accepted)
		require.Equal(t, []byte{1, 2, 3}, data)
	})
}

func TestKill_ClosesConnectionsAndRefusesDials(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		writeBytes(t, pair.accepted, 1)
		pair.server.Kill()
		data, err := readForOneSecond(t, pair.dialed)
		require.NoError(t, err)
		require.Equal(t, []byte{1}, data)
		require.ErrorIs(t, dialForOneSecond(t, pair), syscall.ECONNREFUSED)
		_, err = pair.accepted.Write([]byte{2})
		require.ErrorIs(t, err, net.ErrClosed)
	})
}

func TestPowerOff_IsSilentUntilStart(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		pair.server.PowerOff()
		writeBytes(t, pair.dialed, 1)
		_, err := readForOneSecond(t, pair.dialed)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.ErrorIs(t, dialForOneSecond(t, pair), context.DeadlineExceeded)

		pair.fabric.Start("server")
		_, err = pair.dialed.Write([]byte{2})
		require.ErrorIs(t, err, syscall.ECONNRESET)
	})
}

func TestSetPaused_AcceptsDialsAndDelaysData(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		pair.server.SetPaused(true)
		require.NoError(t, dialForOneSecond(t, pair))
		writeBytes(t, pair.dialed, 1)
		data, _ := readForOneSecond(t, pair.accepted)
		require.Empty(t, data)
		pair.server.SetPaused(false)
		data, _ = readForOneSecond(t, pair.accepted)
		require.Equal(t, []byte{1}, data)
	})
}

func TestWrite_BlocksWhenWindowIsFull(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		require.NoError(t, pair.dialed.SetWriteDeadline(time.Now().Add(time.Second)))
		_, err := pair.dialed.Write(make([]byte, windowSize))
		require.NoError(t, err)
		_, err = pair.dialed.Write([]byte{1})
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		pair.fabric.ResetConnections("server", "1")
		_, err = readForOneSecond(t, pair.accepted)
		require.ErrorIs(t, err, syscall.ECONNRESET)
	})
}

func TestSetFrameFaults_DropsDuplicatesAndReordersAfterHandshake(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		pair.fabric.SetFrameFaults(FrameFaults{
			Port: "1", HandshakeWriteCount: 5, MaxDelay: 10 * time.Millisecond,
			DropProbability: 0.3, DuplicateProbability: 0.3, ReorderProbability: 0.3,
		})
		for value := range byte(100) {
			writeBytes(t, pair.dialed, value)
		}
		data, _ := readForOneSecond(t, pair.accepted)
		require.Equal(t, []byte{0, 1, 2, 3, 4}, data[:5])
		require.False(t, slices.IsSorted(data))
		distinctCount := len(slices.Compact(slices.Sorted(slices.Values(data))))
		require.Less(t, distinctCount, 100)
		require.Less(t, distinctCount, len(data))
	})
}
