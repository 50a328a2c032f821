package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"

	"github.com/dorellpay/onelog/internal/storage/disk"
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
		return n.directory.writeMessage(preparedJoinName, request)
	})
}

// loadPreparedJoin returns nil if there is no intact request. A new store ID is always safe.
func (d directory) loadPreparedJoin() (*nodev1.JoinRequest, error) {
	request := &nodev1.JoinRequest{}
	if err := d.readMessage(preparedJoinName, request); errors.Is(err, os.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return request, nil
}

// discardPreparedJoin must precede the first run of a store, so that its ID is never used again.
func (d directory) discardPreparedJoin() error {
	if found, err := d.hasFile(preparedJoinName); err != nil || !found {
		return err
	}
	return d.removeFiles(preparedJoinName)
}

// createEmptyPhase keeps the store ID of a prepared join, or else draws a new one.
func (d directory) createEmptyPhase() (*phase, error) {
	empty := &phase{state: nodev1.NodeStatus_STATE_EMPTY, identity: &nodev1.Identity{StoreId: rand.Uint64() | 1}}
	prepared, err := d.loadPreparedJoin()
	if prepared != nil {
		empty.identity.StoreId, empty.isStoreIDFromDisk = getJoinIdentity(prepared).StoreId, true
	}
	return empty, err
}
