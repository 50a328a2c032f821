package node

import (
	"context"
	"math/rand/v2"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// PrepareJoin lets a cluster's creation continue after this node restarts. The first topology
// gives voters to the node's store ID, which is otherwise new at each start of an empty node.
func (v *service) PrepareJoin(ctx context.Context, request *nodev1.JoinRequest) (*nodev1.Empty, error) {
	n := v.node
	return n.changeDirectory(ctx, func(current *phase) error {
		if hasJoined, err := n.checkJoin(current, request); err != nil || hasJoined {
			return err
		}
		return n.directory.WritePreparedJoin(request)
	})
}

// createEmptyPhase keeps the store ID of a prepared join, or else draws a new one.
func (n *Node) createEmptyPhase() (*phase, error) {
	empty := &phase{state: nodev1.NodeStatus_STATE_EMPTY, identity: &nodev1.Identity{StoreId: rand.Uint64() | 1}}
	prepared, err := n.directory.LoadPreparedJoin()
	if prepared != nil {
		empty.identity.StoreId, empty.isStoreIDFromDisk = getJoinIdentity(prepared).StoreId, true
	}
	return empty, err
}
