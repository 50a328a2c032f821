package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// After a recovery, the stores that it declared lost can still form majorities
// of the shards' former memberships, and answer with old data. Only the topology
// tells them. So a store asks every node for a newer one before its replicas take
// part in Raft, and asks a peer again after each new connection. All nodes are
// asked, because a lost store may share no shard with any survivor. For the same reason, a
// running store keeps asking them in turn. It also gives its topology to each lost store that
// it finds, because that store may know none of the nodes that it can reach.

// followsOtherRecovery reports whether own has the fence of a recovery that newer lacks. A later recovery has
// then continued with stores that own excludes, and a store with own may have replicas of the other history.
func followsOtherRecovery(own, newer *nodev1.Topology) bool {
	return slices.ContainsFunc(own.LostStoreIds, func(storeID uint64) bool { return !slices.Contains(newer.LostStoreIds, storeID) })
}

// maxCycleGap is longer than a running worker waits, and shorter than a recovery waits for a silent node.
const maxCycleGap = 2 * idleInterval

// topologyPollInterval separates two queries of pollTopologies, so their cost is independent of the node count.
const topologyPollInterval = time.Second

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
		if err != nil {
			s.retryTopologyQuery(nodeID)
		}
	})
}

// retryTopologyQuery returns when the node has answered, or at once if another job is asking it.
func (s *store) retryTopologyQuery(nodeID uint32) {
	retrying := &s.topologyQueries.retrying
	if _, isRetrying := retrying.LoadOrStore(nodeID, true); isRetrying {
		return
	}
	defer retrying.Delete(nodeID)
	for clock.Sleep(s.ctx, transport.ResponseTimeout) == nil {
		if s.adoptNewerTopology(nodeID) == nil {
			return
		}
	}
}

// pollTopologies asks the nodes in turn until the store stops. One that fails is then asked
// every second, so the end of a partition is noticed within about that time.
func (s *store) pollTopologies() {
	for turn := int(s.identity.NodeId); clock.Sleep(s.ctx, topologyPollInterval) == nil; turn++ {
		targets := s.listPollTargets()
		if len(targets) == 0 {
			continue
		}
		target := targets[turn%len(targets)]
		s.startJob(func() {
			if s.exchangeTopology(target) != nil && target.Id != 0 {
				s.retryTopologyQuery(target.Id)
			}
		})
	}
}

// listPollTargets returns the other nodes that no job keeps asking, and with ID 0 the lost addresses that no node has.
func (s *store) listPollTargets() (targets []*nodev1.NodeDescriptor) {
	topology := s.node.LoadTopology()
	for _, descriptor := range topology.Nodes {
		if _, isRetrying := s.topologyQueries.retrying.Load(descriptor.Id); !isRetrying && descriptor.Id != s.identity.NodeId {
			targets = append(targets, descriptor)
		}
	}
	for _, address := range topology.LostAddresses {
		if !slices.ContainsFunc(topology.Nodes, func(descriptor *nodev1.NodeDescriptor) bool { return descriptor.ClientAddress == address }) {
			targets = append(targets, &nodev1.NodeDescriptor{ClientAddress: address})
		}
	}
	return targets
}

func (s *store) adoptNewerTopology(nodeID uint32) error {
	if descriptor := findDescriptor(s.node.LoadTopology(), nodeID); descriptor != nil {
		return s.exchangeTopology(descriptor)
	}
	return nil
}

// exchangeTopology adopts a node's topology if it is newer, and fences the node's store if that is lost.
func (s *store) exchangeTopology(descriptor *nodev1.NodeDescriptor) error {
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
		return fmt.Errorf("the node at %s has no topology of cluster %016x", descriptor.ClientAddress, s.identity.ClusterId)
	}
	own := s.node.LoadTopology()
	if status.State == nodev1.NodeStatus_STATE_ACTIVE && status.TopologyVersion < own.Version && own.FencesStore(status.Node.GetId(), status.Node.GetStoreId()) {
		_, err := peer.SetTopology(ctx, own)
		return err
	}
	if descriptor.Id != 0 {
		s.recordReportedTime(descriptor.Id, status, requestTime)
	}
	if status.TopologyVersion <= own.Version {
		return nil
	}
	topology, err := peer.GetTopology(ctx, &nodev1.Empty{})
	if err != nil {
		return err
	}
	_, err = s.node.changeDirectory(s.ctx, func(*phase) error { return s.replaceTopology(topology) })
	return err
}
