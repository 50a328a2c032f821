package daemon

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/server/security"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const revocationFetchTimeout = 3 * time.Second

// connectRevocations makes the node's topology decide which certificates c.Credentials refuses.
func (c *Config) connectRevocations() {
	c.accessLog = security.NewAccessLog(c.Node.Logger)
	c.Credentials.AccessLog = c.accessLog
	c.Node.OnTopology, c.Node.OnStoredTopology = c.Credentials.ApplyRevocations, c.fetchRevocations
	c.Node.GetCertificateFingerprint = func() []byte {
		fingerprint := security.GetFingerprint(c.Credentials.GetCertificate())
		return fingerprint[:]
	}
}

// fetchRevocations applies the stored list, and then the newest of half of the nodes, which has what was revoked while this node
// was down. If none answers, the controller sends the list later.
func (c *Config) fetchRevocations(ctx context.Context, stored *nodev1.Topology) {
	c.Credentials.ApplyRevocations(stored)
	ctx, cancel := cluster.WithRunningTimeout(ctx, revocationFetchTimeout)
	defer cancel()
	connections := cluster.NewConnections(c.Node.Dial)
	defer connections.Close()
	var answerCount atomic.Int64
	_ = cluster.RunAll(len(stored.Nodes), func(index int) error {
		address := stored.Nodes[index].ClientAddress
		if address == c.Node.ClientAddress {
			return nil
		}
		topology, err := connections.GetNode(address).GetTopology(ctx, &nodev1.Empty{})
		if err != nil || topology.ClusterId != stored.ClusterId {
			return err
		}
		c.Credentials.ApplyRevocations(topology)
		count := answerCount.Add(1)
		if int(count) >= len(stored.Nodes)/2 {
			cancel()
		}
		return nil
	})
}
