package mesh

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/rpc"
)

// testNode records what its mesh delivers.
type testNode struct {
	*Mesh
	bodies chan string
	closed chan *Connection
	// target accepts the node's dials. Without one, nothing answers them.
	target    *testNode
	dialCount int
	// utilization and isFormat5 are those of the Config.
	utilization float64
	isFormat5   bool
}

func newTestNode(t *testing.T, nodeID uint32) *testNode {
	n, loop := &testNode{bodies: make(chan string, 16), closed: make(chan *Connection, 64)}, eventloop.New()
	ctx, cancel := context.WithCancel(t.Context())
	var jobs sync.WaitGroup
	t.Cleanup(loop.Start())
	t.Cleanup(func() { cancel(); jobs.Wait() })
	n.Mesh = New(ctx, Config{
		NodeID: nodeID, Loops: []*eventloop.Loop{loop},
		StartJob:       func(job func()) bool { jobs.Go(job); return true },
		OnFrame:        func(_ *Connection, body []byte) { n.bodies <- string(body) },
		OnClose:        func(c *Connection) { n.closed <- c },
		GetUtilization: func() float64 { return n.utilization },
		MayStatePause:  func() bool { return !n.isFormat5 },
		Dial: func(ctx context.Context, _ uint32) (net.Conn, error) {
			local, remote := net.Pipe()
			context.AfterFunc(ctx, func() { _ = local.Close() })
			if n.dialCount++; n.target == nil {
				return local, nil
			}
			return local, n.target.Accept(remote)
		},
	})
	return n
}

func (n *testNode) connect(t *testing.T, target *testNode) *Connection {
	n.target = target
	require.Nil(t, n.FindConnection(target.config.NodeID))
	synctest.Wait()
	return n.FindConnection(target.config.NodeID)
}

func sendBody(c *Connection, body string) {
	c.QueueMessages(&Messages{Encoded: []byte(body), Count: 1, Urgency: UrgencyHigh})
	c.mesh.SendDueBatches()
}

func TestMesh_CarriesFramesAndPingsInBothDirectionsOfOneConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := newTestNode(t, 1), newTestNode(t, 2)
		dialed := first.connect(t, second)
		accepted := second.FindConnection(1)
		require.True(t, dialed.IsPreferred() && accepted.IsPreferred())
		largeBody := string(make([]byte, maxBodySize))
		sendBody(dialed, largeBody)
		sendBody(accepted, "response")
		require.Equal(t, largeBody, <-second.bodies)
		require.Equal(t, "response", <-first.bodies)

		inputCount := dialed.GetInputCount()
		dialed.SendPing()
		time.Sleep(2 * handshakeTimeout)
		require.Greater(t, dialed.GetInputCount(), inputCount)
		require.Empty(t, first.closed)
		require.Zero(t, second.dialCount)

		accepted.Close()
		require.Same(t, dialed, <-first.closed)
		require.Nil(t, first.FindConnection(2))
		time.Sleep(redialDelay + time.Millisecond)
		require.Equal(t, 1, first.dialCount)
		require.NotNil(t, first.connect(t, second))
	})
}

func TestMesh_DialsAgainAfterASilentOrAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, third := newTestNode(t, 1), newTestNode(t, 3)
		for _, target := range []*testNode{nil, third} {
			first.target = target
			require.Nil(t, first.FindConnection(2))
			synctest.Wait()
			require.Nil(t, first.FindConnection(2))
			time.Sleep(handshakeTimeout + redialDelay + time.Millisecond)
			synctest.Wait()
		}
		require.Equal(t, 2, first.dialCount)
		require.NotNil(t, first.connect(t, newTestNode(t, 2)))
	})
}

func TestConnection_ClosesAtAnInvalidFrameAndIfTheOtherNodeDoesNotRead(t *testing.T) {
	newFrame := func(flags uint32, content ...byte) []byte {
		return rpc.SealFrame(append(make([]byte, rpc.FrameHeaderSize), content...), flags)
	}
	hello := newFrame(0, kindHello, 2, 0, 0, 0)
	for name, input := range map[string][]byte{
		"second hello": hello, "empty": newFrame(0), "unknown kind": newFrame(0, kindPacedBatch+1), "only a pause": newFrame(0, kindPacedBatch, 1, 0),
		"final":     newFrame(rpc.FinalFrameFlag, kindBatch, 1),
		"oversized": newFrame(0, make([]byte, maxBodySize+2)...)[:frameHeaderSize], "unread output": nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			n := newTestNode(t, 1)
			local, remote := net.Pipe()
			defer remote.Close()
			require.NoError(t, n.Accept(local))
			_, err := remote.Write(hello)
			require.NoError(t, err)
			synctest.Wait()
			c := n.FindConnection(2)
			if input != nil {
				_, _ = remote.Write(input)
			}
			for count := 0; input == nil && count < maxUnsentBytes/maxBodySize+2; count++ {
				sendBody(c, string(make([]byte, maxBodySize)))
			}
			synctest.Wait()
			require.Len(t, n.closed, 1, name)
			require.Empty(t, n.bodies, name)
		})
	}
}
