package server_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// throttledConnection writes 1,500 bytes per second.
type throttledConnection struct{ net.Conn }

func (c throttledConnection) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, 1500) {
		time.Sleep(time.Duration(len(piece)) * time.Second / 1500)
		if _, err := c.Conn.Write(piece); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestUnaryCall_FromASlowSenderSucceeds(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		socket := throttledConnection{dialRaw(t, c)}
		connection, err := grpc.NewClient("passthrough:///"+servertest.GetAddress(1), grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return socket, nil }))
		require.NoError(t, err)
		defer connection.Close()
		_, err = onelogv1.NewKVClient(connection).Put(t.Context(), &onelogv1.PutRequest{Key: []byte("slow"), Value: make([]byte, 120_000)})
		require.NoError(t, err)
		// The client's last write must end before the test does.
		time.Sleep(time.Second)
	})
}

func TestCalls_WithoutTheirMessageFreeTheBudgetAfterATimeout(t *testing.T) {
	for _, method := range []string{onelogv1.KV_Get_FullMethodName, onelogv1.Feed_ReadChanges_FullMethodName} {
		t.Run(method, func(t *testing.T) {
			runTest(t, func(t *testing.T, c *servertest.Cluster) {
				dialNode := func() grpc.ClientConnInterface {
					connection, err := rpc.Dialer{Network: c.Network}.Dial(servertest.GetAddress(1))
					require.NoError(t, err)
					t.Cleanup(func() { connection.Close() })
					return connection
				}
				// These calls exceed the lowest budget.
				for range 3 {
					connection := dialNode()
					for range 700 {
						_, err := connection.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, method)
						require.NoError(t, err)
					}
				}
				time.Sleep(time.Second)
				client, put := onelogv1.NewKVClient(dialNode()), &onelogv1.PutRequest{Key: []byte("key")}
				_, err := client.Put(t.Context(), put)
				require.ErrorContains(t, err, "too many calls")
				time.Sleep(30 * time.Second)
				_, err = client.Put(t.Context(), put)
				require.NoError(t, err)
			})
		})
	}
}
