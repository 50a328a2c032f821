package router

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

type silentNetwork struct{ network.TCP }

func (silentNetwork) Dial(ctx context.Context, _ string) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestProbe_OpensNoFurtherConnectionWhileSeveralArePending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		routing := &onelogv1.Routing{Shards: []*onelogv1.Routing_Shard{{NodeIds: []uint32{1, 2, 3, 4, 5}}}}
		for id := range uint32(45) {
			routing.Nodes = append(routing.Nodes, &onelogv1.Routing_Node{Id: id + 1})
		}
		r := New(Config{Dialer: rpc.Dialer{Network: silentNetwork{}}}, routing)
		defer r.Close()
		ctx, cancel := context.WithTimeout(t.Context(), connectTimeout-time.Second)
		defer cancel()
		r.Do(ctx, &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Get, Key: []byte("key")}}})
		require.EqualValues(t, maxNewLinkCount, r.GetStats().ConnectionCount)
	})
}
