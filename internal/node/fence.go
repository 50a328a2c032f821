package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// After a recovery, the stores that it declared lost can still form majorities
// of the shards' former memberships, and answer with old data. Only the topology
// tells them. So a store asks every node for a newer one before its replicas take
// part in Raft, and asks a peer again after each new connection. All nodes are
// asked, because a lost store may share no shard with any survivor.

// maxCycleGap is longer than a running worker waits, and shorter than a recovery waits for a silent node.
const maxCycleGap = 2 * idleInterval

// topologyQueries tracks the nodes that have yet to report their topology.
type topologyQueries struct {
	// unattemptedCount counts the queries whose first attempt has not ended.
	unattemptedCount atomic.Int32
	// retrying holds the IDs of the nodes that one job keeps asking.
	retrying sync.Map
}

// checkFenceAfterPause treats the end of a pause like a start. Nodes that were paused together
// still have their connections to each other, and would serve before any of them met a survivor.
func (w *worker) checkFenceAfterPause() {
	if w.store.isFenced {
		return
	}
	w.store.queryAllTopologies()
	for _, hosted := range w.replicas {
		if hosted.IsActive() {
			hosted.Deactivate()
			w.markDirty(hosted)
		}
	}
	w.activateReplicas()
}

// queryAllTopologies runs before the workers start, and after a pause.
func (s *store) queryAllTopologies() {
	for _, descriptor := range s.node.LoadTopology().Nodes {
		if descriptor.Id != s.identity.NodeId {
			s.queryTopology(descriptor.Id)
		}
	}
}

// hasQueriedTopologies reports whether every node was asked or found unreachable.
// It is false for a fenced store, whose replicas therefore never activate.
func (s *store) hasQueriedTopologies() bool {
	return !s.isFenced && s.topologyQueries.unattemptedCount.Load() == 0
}

// queryTopology asks a node in the background until it answers or leaves the cluster.
func (s *store) queryTopology(nodeID uint32) {
	queries := &s.topologyQueries
	queries.unattemptedCount.Add(1)
	s.startJob(func() {
		err := s.adoptNewerTopology(nodeID)
		if queries.unattemptedCount.Add(-1) == 0 {
			s.postToAll(func(w *worker) { w.activateReplicas() })
		}
		if err == nil {
			return
		} else if _, isRetrying := queries.retrying.LoadOrStore(nodeID, true); isRetrying {
			return
		}
		defer queries.retrying.Delete(nodeID)
		for err != nil && clock.Sleep(s.ctx, transport.ResponseTimeout) == nil {
			err = s.adoptNewerTopology(nodeID)
		}
	})
}

func (s *store) adoptNewerTopology(nodeID uint32) error {
	descriptor := findDescriptor(s.node.LoadTopology(), nodeID)
	if descriptor == nil {
		return nil
	}
	connection, err := s.config.Dial(descriptor.ClientAddress)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(s.ctx, transport.ResponseTimeout)
	defer cancel()
	peer := nodev1.NewNodeClient(connection)
	requestTime := s.transport.GetElapsedMilli()
	status, err := peer.GetStatus(ctx, &nodev1.GetStatusRequest{OmitReplicas: true, CallerStoreId: s.identity.StoreId})
	switch {
	case err != nil:
		return err
	case status.ClusterId != s.identity.ClusterId || status.TopologyVersion == 0:
		return fmt.Errorf("node %d has no topology of cluster %016x", nodeID, s.identity.ClusterId)
	}
	s.recordReportedTime(nodeID, status, requestTime)
	if status.TopologyVersion <= s.node.LoadTopology().Version {
		return nil
	}
	topology, err := peer.GetTopology(ctx, &nodev1.Empty{})
	if err != nil {
		return err
	}
	_, err = s.node.changeDirectory(s.ctx, func(*phase) error { return s.replaceTopology(topology) })
	return err
}
