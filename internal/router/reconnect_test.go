package router_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
)

// stallingConnection stops delivering once the generation has changed, as TCP
// does in a long retransmission backoff.
type stallingConnection struct {
	net.Conn
	generation      *atomic.Int32
	firstGeneration int32
}

func (c stallingConnection) Write(data []byte) (int, error) {
	if c.generation.Load() != c.firstGeneration {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestDo_ReplacesConnectionThatStaysSilent(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		var generation atomic.Int32
		var err error
		f.client, err = client.New(t.Context(), client.Config{
			Endpoints: []string{servertest.GetAddress(1)},
			DialContext: func(ctx context.Context, address string) (net.Conn, error) {
				connection, err := f.Network.Dial(ctx, address)
				return stallingConnection{connection, &generation, generation.Load()}, err
			},
		})
		require.NoError(t, err)
		defer f.client.Close()
		// With a connection to every node, none is left to relay through.
		for _, leaderID := range []uint32{3, 2, 1} {
			f.SetHandler(servertest.NewLeaderHandler(leaderID))
			requireAppliedBy(t, uint64(leaderID), f.sendWrite(1, time.Second))
		}
		generation.Add(1)
		requireAppliedBy(t, 1, f.sendWrite(1, 3*time.Second))
	})
}

func TestLink_ClosesADrainingStreamThatStaysSilent(t *testing.T) {
	runTest(t, func(t *testing.T, f fixture) {
		var generation atomic.Int32
		var err error
		f.client, err = client.New(t.Context(), client.Config{
			Endpoints: []string{servertest.GetAddress(3)},
			DialContext: func(ctx context.Context, address string) (net.Conn, error) {
				connection, err := f.Network.Dial(ctx, address)
				return stallingConnection{connection, &generation, generation.Load()}, err
			},
		})
		require.NoError(t, err)
		defer f.client.Close()
		f.SetHandler(servertest.NewLeaderHandler(1))
		requireAppliedBy(t, 1, f.sendWrite(1, time.Second))
		// The node does not receive the end of the client's input, so it never ends the stream.
		generation.Add(1)
		select {
		case <-f.Nodes[1].Drain():
		case <-time.After(4 * time.Second):
			t.Fatal("expected the client to close the connection within 4 s")
		}
	})
}
