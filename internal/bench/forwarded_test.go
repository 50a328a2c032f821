package bench

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestForwarder_KeepsItsNodeAfterAFailedAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leaderID, forwarderID = 1, 2
		cluster := servertest.StartCluster(t)
		routing, err := cluster.NewStub(forwarderID).GetRouting(t.Context(), &onelogv1.GetRoutingRequest{})
		require.NoError(t, err)
		connection := &Connection{Routing: routing, dialer: rpc.Dialer{Network: cluster.Network}}
		connection.connectForwarders()
		defer connection.Close()

		cluster.SetHandler(servertest.NewLeaderHandler(0))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		responses := make(chan *onelogv1.Response, 1)
		connection.Drivers[forwarderID-1].Submit(ctx, newReadRequest([]byte("key")), func(response *onelogv1.Response) { responses <- response })
		// The forwarding node returns an error before this ends.
		time.Sleep(30 * time.Second)
		cluster.SetHandler(servertest.NewLeaderHandler(leaderID))
		response := <-responses
		require.Equal(t, request.Applied, response.Outcome, "%v", response)
	})
}
