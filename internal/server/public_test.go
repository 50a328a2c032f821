package server_test

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
)

func TestReflection_RefusesALargeRequest(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		connection, err := rpc.Dialer{Network: c.Network}.Dial(servertest.GetAddress(1))
		require.NoError(t, err)
		defer connection.Close()
		for hostSize, expected := range map[int]codes.Code{100: codes.OK, 8 << 10: codes.InvalidArgument} {
			stream, err := reflectionv1.NewServerReflectionClient(connection).ServerReflectionInfo(t.Context())
			require.NoError(t, err)
			// Recv reports the cause of a failed Send.
			_ = stream.Send(&reflectionv1.ServerReflectionRequest{Host: strings.Repeat("h", hostSize), MessageRequest: &reflectionv1.ServerReflectionRequest_ListServices{}})
			_, err = stream.Recv()
			require.Equal(t, expected, status.Code(err), err)
		}
	})
}

func TestMetrics_ShareOneCollectionAmongConcurrentScrapes(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		var collectionCount atomic.Int64
		c.Nodes[1].Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "slow"}, func() float64 {
			time.Sleep(time.Second)
			return float64(collectionCount.Add(1))
		}))
		var group sync.WaitGroup
		for range 50 {
			group.Go(func() {
				get, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://node1/metrics", nil)
				response, err := c.NewHTTPClient().Do(get)
				if err != nil {
					t.Error(err)
					return
				}
				defer response.Body.Close()
				if response.StatusCode != http.StatusOK {
					t.Errorf("status %d, expected 200", response.StatusCode)
				}
			})
		}
		group.Wait()
		require.EqualValues(t, 1, collectionCount.Load())
	})
}
