package node

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Only its registered address tells a store from a copy. A store therefore takes other addresses without the
// metadata group only together with a new cluster ID, which the originals and their clients refuse. See journal/address-changes.md.

// errRelocated stops a store whose directory holds a relocation.
var errRelocated = errors.New("the store is being relocated")

type relocationService struct {
	nodev1.UnimplementedRelocationServer
	node *Node
}

// GetRelocationService returns the node's interface for "onelog node relocate".
func (n *Node) GetRelocationService() nodev1.RelocationServer { return relocationService{node: n} }

func (v relocationService) PrepareRelocation(context.Context, *nodev1.Empty) (*nodev1.Topology, error) {
	if topology := v.node.LoadTopology(); topology != nil {
		return topology, nil
	}
	return nil, convertError(errors.New("the node has not joined a cluster"))
}

func (v relocationService) Relocate(ctx context.Context, request *nodev1.RelocateRequest) (*nodev1.Empty, error) {
	n := v.node
	return n.changeDirectory(ctx, func(current *phase) error {
		if current.state != nodev1.NodeStatus_STATE_ACTIVE || request.StoreId != current.identity.StoreId || request.ClusterId == 0 {
			return fmt.Errorf("%w: the relocation to cluster ID %d names store %016x, but the node has store %016x in state %s",
				consensus.ErrRefused, request.ClusterId, request.StoreId, current.identity.StoreId, current.state)
		}
		n.config.Logger.Info("relocating the store", "cluster_id", request.ClusterId, "previous_cluster_id", current.identity.ClusterId)
		// A write that fails may still have created the file, so the store stops in either case.
		defer current.store.fail(errRelocated)
		return n.directory.writeMessage(relocationName, request)
	})
}

// applyRelocation completes a stored relocation, if any, in the files and in identity. The store must be closed.
func (d directory) applyRelocation(identity *nodev1.Identity) error {
	request := &nodev1.RelocateRequest{}
	if err := d.readMessage(relocationName, request); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil && !errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	topology, err := d.loadTopology()
	if err != nil {
		return err
	}
	// A request that is unreadable or for an earlier store is dropped, and the operator repeats the command.
	if request.StoreId == identity.StoreId {
		topology.Relocate(request.ClusterId, request.Nodes)
		if err := d.writeTopology(topology); err != nil {
			return err
		}
	}
	identity.ClusterId = topology.ClusterId
	if err := d.writeMessage(identityName, identity); err != nil {
		return err
	}
	return d.removeFiles(relocationName)
}
