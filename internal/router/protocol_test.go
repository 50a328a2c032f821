package router_test

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
)

// countingConnection counts the preambles of the framed protocol.
type countingConnection struct {
	net.Conn
	preambleCount *atomic.Int64
}

func (c countingConnection) Write(data []byte) (int, error) {
	if strings.HasPrefix(string(data), rpc.FramedMagic) {
		c.preambleCount.Add(1)
	}
	return c.Conn.Write(data)
}

func TestLink_BatchesDrainsAndFailsOverWithTheProtocolOfTheFormatVersion(t *testing.T) {
	for name, formatVersion := range map[string]uint32{"gRPC": 1, "framed": 2} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, preambleCount := servertest.StartCluster(t), new(atomic.Int64)
				c.Topology.Load().FormatVersion = formatVersion
				user, err := client.New(t.Context(), client.Config{
					Endpoints: []string{servertest.GetAddress(3)},
					DialContext: func(ctx context.Context, address string) (net.Conn, error) {
						connection, err := c.Network.Dial(ctx, address)
						return countingConnection{connection, preambleCount}, err
					},
				})
				require.NoError(t, err)
				defer user.Close()
				requirePuts := func(leaderID uint32) {
					c.SetHandler(servertest.NewLeaderHandler(leaderID))
					var group sync.WaitGroup
					for range 200 {
						group.Go(func() {
							ctx, cancel := context.WithTimeout(t.Context(), time.Second)
							defer cancel()
							version, err := user.Put(ctx, "key", make([]byte, 10<<10))
							assert.NoError(t, err)
							assert.EqualValues(t, leaderID, version)
						})
					}
					group.Wait()
				}
				requirePuts(1)
				<-c.Nodes[1].Drain()
				c.Nodes[1].GRPC.GracefulStop()
				requirePuts(2)
				c.Nodes[2].Process.PowerOff()
				requirePuts(3)
				require.Equal(t, formatVersion == 2, preambleCount.Load() > 0)
			})
		})
	}
}
