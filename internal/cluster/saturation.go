package cluster

import (
	"context"
	"slices"
	"sync"

	"github.com/dorellpay/onelog/internal/keyspace"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// reportSaturation starts a round of the active controller whenever this node saturates as the
// leader of a concentrated copyset. If the report is lost, the next periodic round finds the saturation.
func (c *Controller) reportSaturation(ctx context.Context) {
	for {
		select {
		case <-c.config.Node.GetSaturationEvents():
		case <-ctx.Done():
			return
		}
		topology, nodeID := c.config.Node.LoadTopology(), c.config.Node.GetNodeID()
		if slices.ContainsFunc(topology.GetShards(), func(shard *nodev1.Placement) bool { return shard.IsConcentrated && shard.NodeIds[0] == nodeID }) {
			c.requestRemoteRound(ctx, topology)
		}
	}
}

// requestRemoteRound calls every replica of the metadata group, because any of them may lead it.
func (c *Controller) requestRemoteRound(ctx context.Context, topology *nodev1.Topology) {
	ctx, cancel := context.WithTimeout(ctx, idlePollInterval)
	defer cancel()
	connections := NewConnections(c.config.Dial)
	defer connections.Close()
	var calls sync.WaitGroup
	for _, node := range topology.Nodes {
		if slices.Contains(topology.Shards[keyspace.MetadataShard].NodeIds, node.Id) {
			calls.Go(func() {
				_, _ = adminv1.NewAdminClient(addressConnection{connections, node.ClientAddress}).Reconcile(ctx, &adminv1.ReconcileRequest{})
			})
		}
	}
	calls.Wait()
}
