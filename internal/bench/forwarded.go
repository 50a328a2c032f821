package bench

import (
	"slices"

	"github.com/dorellpay/onelog/internal/router"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// connectForwarders adds one driver per node, which sends the requests of all
// shards to that node, as a load balancer would.
func (c *Connection) connectForwarders() {
	for _, node := range c.Routing.Nodes {
		forwarder := router.New(router.Config{Dialer: c.dialer, MaxOutstandingBytes: maxOutstandingBytes, AllowsForwarding: true}, &onelogv1.Routing{
			ClusterId:     c.Routing.ClusterId,
			Version:       c.Routing.Version,
			ClusterTimeMs: c.Routing.ClusterTimeMs,
			Nodes:         []*onelogv1.Routing_Node{node},
			Shards:        slices.Repeat([]*onelogv1.Routing_Shard{{NodeIds: []uint32{node.Id}}}, len(c.Routing.Shards)),
		})
		c.Drivers, c.closers = append(c.Drivers, forwarder), append(c.closers, forwarder.Close)
	}
}
