package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Only its registered address tells a store from a copy. A store therefore takes other addresses without the
// metadata group only together with a new cluster ID, which the originals and their clients refuse. See journal/address-changes.md.

// maxPreparedRelocationCount bounds PreparedRelocations.ClusterIds.
const maxPreparedRelocationCount = 1024

// errRelocated stops a store whose directory holds a relocation.
var errRelocated = errors.New("the store is being relocated")

type relocationService struct {
	nodev1.UnimplementedRelocationServer
	node *Node
}

// GetRelocationService returns the node's interface for "onelog node relocate".
func (n *Node) GetRelocationService() nodev1.RelocationServer { return relocationService{node: n} }

func (v relocationService) GetRelocationState(ctx context.Context, _ *nodev1.Empty) (*nodev1.RelocationState, error) {
	n := v.node
	return runOnStore(ctx, n, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.RelocationState, error) {
		state, status := &nodev1.RelocationState{Topology: n.LoadTopology(), Sightings: make(map[uint64]*nodev1.LogPosition)}, &nodev1.NodeStatus{}
		prepared, err := n.directory.loadPreparedRelocations(s.identity.StoreId)
		if err != nil {
			return nil, err
		}
		for storeID, position := range s.transport.GetSightings() {
			state.Sightings[storeID] = &nodev1.LogPosition{BootNumber: position.BootNumber, BootId: position.BootID, Offset: position.Offset}
		}
		err = s.addReplicaStatus(ctx, status)
		state.PreparedClusterIds, state.Replicas = prepared.ClusterIds, status.Replicas
		return state, err
	})
}

// checkRelocation returns an error unless request is for the running store, and that is no old copy. Only the latter is a refusal.
func checkRelocation(current *phase, request *nodev1.RelocateRequest) error {
	if identity := current.identity; current.state != nodev1.NodeStatus_STATE_ACTIVE || request.StoreId != identity.StoreId || request.PreviousClusterId != identity.ClusterId {
		return fmt.Errorf("the relocation names store %016x of cluster ID %d, but the node has store %016x of cluster ID %d in state %s",
			request.StoreId, request.PreviousClusterId, identity.StoreId, identity.ClusterId, current.state)
	}
	for nodeID, seen := range request.Sightings {
		if !current.store.log.ContainsPosition(logstore.Position{BootNumber: seen.GetBootNumber(), BootID: seen.GetBootId(), Offset: seen.GetOffset()}) {
			return fmt.Errorf("%w: node %d has seen a later state of node %d, so this is an old copy; start the node with its latest data directory, or name it in --lost-nodes",
				consensus.ErrRefused, nodeID, current.identity.NodeId)
		}
	}
	return nil
}

func (v relocationService) PrepareRelocation(ctx context.Context, request *nodev1.RelocateRequest) (*nodev1.Empty, error) {
	n := v.node
	return n.changeDirectory(ctx, func(current *phase) error {
		if err := checkRelocation(current, request); err != nil || request.ClusterId == 0 {
			return err
		}
		prepared, err := n.directory.loadPreparedRelocations(request.StoreId)
		if err != nil {
			return err
		}
		// The oldest IDs stay, because failed repeats must not displace that of an interrupted relocation.
		if len(prepared.ClusterIds) >= maxPreparedRelocationCount {
			prepared.ClusterIds = slices.Delete(prepared.ClusterIds, maxPreparedRelocationCount/2, maxPreparedRelocationCount/2+1)
		}
		prepared.ClusterIds = append(prepared.ClusterIds, request.ClusterId)
		return n.directory.writeMessage(preparedRelocationsName, prepared)
	})
}

func (v relocationService) Relocate(ctx context.Context, request *nodev1.RelocateRequest) (*nodev1.Empty, error) {
	n := v.node
	return n.changeDirectory(ctx, func(current *phase) error {
		if err := checkRelocation(current, request); err != nil {
			return err
		} else if request.ClusterId == 0 {
			return fmt.Errorf("%w: the relocation has cluster ID 0", consensus.ErrRefused)
		}
		n.config.Logger.Info("relocating the store", "cluster_id", request.ClusterId, "previous_cluster_id", current.identity.ClusterId)
		// A write that fails may still have created the file, so the store stops in either case.
		defer current.store.fail(errRelocated)
		return n.directory.writeMessage(relocationName, request)
	})
}

// loadPreparedRelocations returns no ID if the file is missing, unreadable or of another store, which can only cause a refusal.
func (d directory) loadPreparedRelocations(storeID uint64) (*nodev1.PreparedRelocations, error) {
	prepared := &nodev1.PreparedRelocations{}
	err := d.readMessage(preparedRelocationsName, prepared)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) || err == nil && prepared.StoreId != storeID {
		return &nodev1.PreparedRelocations{StoreId: storeID}, nil
	}
	return prepared, err
}

// forgetPreparedRelocation keeps a store that has had clusterID from passing for one that has missed it.
func (d directory) forgetPreparedRelocation(storeID, clusterID uint64) error {
	prepared, err := d.loadPreparedRelocations(storeID)
	if err != nil {
		return err
	}
	prepared.ClusterIds = slices.DeleteFunc(prepared.ClusterIds, func(preparedID uint64) bool { return preparedID == clusterID })
	return d.writeMessage(preparedRelocationsName, prepared)
}

// exchangeFence fences this store or that of peer, which has another cluster ID, if a recovery had declared it lost before a relocation.
func (s *store) exchangeFence(ctx context.Context, peer nodev1.NodeClient, status *nodev1.NodeStatus) error {
	if status.State != nodev1.NodeStatus_STATE_ACTIVE {
		return nil
	}
	other, err := peer.GetTopology(ctx, &nodev1.Empty{})
	switch own := s.node.LoadTopology(); {
	case err != nil:
	case own.FencesAcrossRelocation(other.ClusterId, status.Node.GetStoreId(), other.Version):
		_, err = peer.SetTopology(ctx, own.ExtendFence(other))
	case other.FencesAcrossRelocation(own.ClusterId, s.identity.StoreId, own.Version):
		_, err = s.node.changeDirectory(s.ctx, func(*phase) error { return s.replaceTopology(other.ExtendFence(s.node.LoadTopology())) })
	}
	return err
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
	if err := d.forgetPreparedRelocation(identity.StoreId, identity.ClusterId); err != nil {
		return err
	}
	return d.removeFiles(relocationName)
}
