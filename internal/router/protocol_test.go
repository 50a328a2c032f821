package router_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
)

func TestLink_BatchesDrainsAndFailsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := servertest.StartCluster(t)
		user, err := client.New(t.Context(), client.Config{Endpoints: []string{servertest.GetAddress(3)}, DialContext: c.Network.Dial})
		require.NoError(t, err)
		defer user.Close()
		requirePuts := func(leaderID uint32) {
			c.ElectLeader(leaderID)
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
	})
}
