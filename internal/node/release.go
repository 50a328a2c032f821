package node

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// maxReleaseQueryCount bounds the connections of checkPeerReleases.
const maxReleaseQueryCount = 64

// checkPeerReleases fails if a node of the cluster answers with a release that this one does not run beside. A peer checks
// its caller with GetTopology, so the node must already serve its topology. Only a start refuses: otherwise one node
// that returns with an old binary would stop all others. The transport and the controller exclude such a node.
func (n *Node) checkPeerReleases(ctx context.Context, identity *nodev1.Identity, topology *nodev1.Topology) error {
	if format.GetReservedVersion(topology) >= format.CurrentVersion {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, transport.ResponseTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxReleaseQueryCount)
	for _, descriptor := range topology.Nodes {
		if descriptor.Id == identity.NodeId {
			continue
		}
		group.Go(func() error {
			status := n.queryStatus(ctx, descriptor.ClientAddress)
			if status.GetClusterId() != identity.ClusterId {
				return nil
			}
			if err := format.CheckRelease(status, topology.FormatVersion); err != nil {
				return fmt.Errorf("cannot run beside node %d at %s: %w", descriptor.Id, descriptor.ClientAddress, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// queryStatus returns nil if the node at address does not answer.
func (n *Node) queryStatus(ctx context.Context, address string) *nodev1.NodeStatus {
	connection, err := n.config.Dial(address)
	if err != nil {
		return nil
	}
	defer connection.Close()
	status, _ := nodev1.NewNodeClient(connection).GetStatus(ctx, &nodev1.GetStatusRequest{OmitReplicas: true})
	return status
}
