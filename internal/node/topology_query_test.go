package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestRetryTopologyQuery_AsksSilentNodesInTurnAtABoundedRate(t *testing.T) {
	const nodeCount, roundCount = 50 * maxTopologyRetryCount, 2
	synctest.Test(t, func(t *testing.T) {
		topology, expectedCounts := &nodev1.Topology{}, map[string]int{}
		for id := range uint32(nodeCount) {
			topology.Nodes = append(topology.Nodes, &nodev1.NodeDescriptor{Id: id + 1, ClientAddress: fmt.Sprint(id)})
			expectedCounts[fmt.Sprint(id)] = roundCount
		}
		var mutex sync.Mutex
		dialCounts := map[string]int{}
		s := &store{node: &Node{}, config: &Config{Dial: func(address string) (*grpc.ClientConn, error) {
			mutex.Lock()
			defer mutex.Unlock()
			dialCounts[address]++
			return nil, errors.New("unreachable")
		}}}
		s.node.topology.Store(topology)
		s.topologyQueries.initialize()
		s.ctx, s.fail = context.WithCancelCause(t.Context())
		var jobs sync.WaitGroup
		for _, descriptor := range topology.Nodes {
			jobs.Go(func() { s.retryTopologyQuery(descriptor.Id) })
		}
		time.Sleep(roundCount*nodeCount/maxTopologyRetryCount*transport.ResponseTimeout + time.Millisecond)
		s.fail(nil)
		jobs.Wait()
		require.Equal(t, expectedCounts, dialCounts)
	})
}

// Each node asks all others at its start, and the load would be most of the cost of their answers.
func TestExchangeTopology_AsksForNoLoad(t *testing.T) {
	var sent *nodev1.GetStatusRequest
	recordRequest := func(_ context.Context, _ string, request, _ any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
		sent = request.(*nodev1.GetStatusRequest)
		return errors.New("unreachable")
	}
	s := &store{ctx: t.Context(), transport: new(transport.Transport), config: &Config{Dial: func(address string) (*grpc.ClientConn, error) {
		return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(recordRequest))
	}}}
	require.Error(t, s.exchangeTopology(&nodev1.NodeDescriptor{ClientAddress: "127.0.0.1:1"}))
	require.True(t, sent.OmitLoad)
}
