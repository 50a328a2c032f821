package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A store may have acknowledged writes before it learned that a recovery excludes it. If that recovery was
// interrupted, no other store has them. So a fenced store stays readable until it is erased: it is
// open without a transport, its replicas never activate, and the repeated recovery copies them.

// fencedStore is the open store of a damaged node whose own topology excludes it.
type fencedStore struct {
	store *store
	// formerNodes may include nodes that the recovery's topology lacks.
	formerNodes []*nodev1.NodeDescriptor
	closeStore  func()
}

// storeFence makes a recovery's topology, which excludes the store, the node's own. The node
// then passes it on to other lost stores. The caller holds directoryLock.
func (n *Node) storeFence(fence *nodev1.Topology) error {
	if identity := n.phase.Load().identity; n.LoadTopology().FencesStore(identity.NodeId, identity.StoreId) {
		return nil // The store is closing, and formerNodesName is written.
	}
	formerError := n.directory.writeMessage(formerNodesName, &nodev1.Topology{Nodes: n.LoadTopology().Nodes})
	n.topology.Store(fence)
	return errors.Join(formerError, n.directory.writeTopology(fence))
}

// excludeOwnStore returns a copy of own that fences storeID. The version stays, so that no node takes it for a newer topology.
func excludeOwnStore(own *nodev1.Topology, storeID uint64) *nodev1.Topology {
	fence := own.CloneVT()
	fence.LostStoreIds = append(fence.LostStoreIds, storeID)
	return fence
}

// openFencedStore returns nil unless the store of a damaged node is fenced and can be read.
func (n *Node) openFencedStore(identity *nodev1.Identity, problem string) *fencedStore {
	if topology := n.LoadTopology(); !topology.FencesStore(identity.NodeId, identity.StoreId) {
		if topology == nil || !nodev1.IsLostStoreProblem(problem) {
			return nil
		}
		// An earlier release records the problem, but stores no fence.
		n.topology.Store(excludeOwnStore(topology, identity.StoreId))
	}
	former := &nodev1.Topology{}
	if err := n.directory.readMessage(formerNodesName, former); err != nil && !errors.Is(err, os.ErrNotExist) {
		n.config.Logger.Warn("cannot read the former nodes of the fenced store", "error", err)
	}
	var s *store
	err := n.directory.checkSubdirectories(identity)
	if err == nil {
		s, err = openStore(n, identity)
	}
	if err != nil {
		n.config.Logger.Error("cannot open the fenced store, so recover cannot read it", "error", err)
		return nil
	}
	s.snapshots.recovery.largestShardBytes.Store(s.engine.GetLargestRawShardSize())
	return &fencedStore{s, former.Nodes, sync.OnceFunc(func() {
		if err := s.close(); err != nil {
			n.config.Logger.Error("the fenced store has failed", "error", err)
		}
	})}
}

// close accepts a nil store, and may be repeated.
func (f *fencedStore) close() {
	if f != nil {
		f.closeStore()
	}
}

// getOpenStore returns nil for a nil store, and for one that has failed or is closed.
func (f *fencedStore) getOpenStore() *store {
	if f == nil || f.store.ctx.Err() != nil {
		return nil
	}
	return f.store
}

// addStatus describes the store, if it is open.
func (f *fencedStore) addStatus(ctx context.Context, status *nodev1.NodeStatus, includeReplicas bool) error {
	s := f.getOpenStore()
	if status.IsFenced = s != nil; !status.IsFenced || !includeReplicas {
		return nil
	}
	status.FormerNodes, status.LargestShardBytes = f.formerNodes, s.snapshots.recovery.largestShardBytes.Load()
	if err := s.addReplicaStatus(ctx, status); err != nil {
		return convertError(fmt.Errorf("list the replicas of the fenced store: %w", err))
	}
	return nil
}
