package node

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Old copies of stores, and the stores that a recovery has fenced, can still form majorities of the shards'
// former memberships, and answer with old data. Only the topology tells them. So a store asks every node for a
// newer one before its replicas take part in Raft, and asks a peer again after each new connection. All nodes are
// asked, because such a store may share no shard with a current one. A running store keeps asking them in turn.

// maxCycleGap is longer than a running worker waits.
const maxCycleGap = 2 * idleInterval

// topologyPollInterval separates two queries of pollTopologies, so their cost is independent of the node count.
const topologyPollInterval = time.Second

// maxTopologyRetryCount bounds the retries that wait or run at once, and so the retries per second. Each needs a new
// connection. With one per silent node, the nodes of a cluster that is short of CPU would keep each other silent.
const maxTopologyRetryCount = 4

// topologyQueries tracks the nodes that have yet to report their topology.
type topologyQueries struct {
	// unattemptedCount counts the queries that delay activation, and whose first attempt has not ended.
	unattemptedCount atomic.Int32
	// connected holds the IDs of the peers that have connected since the start or the last pause.
	connected sync.Map
	// retrying holds the IDs of the nodes that one job keeps asking.
	retrying sync.Map
	// retrySlots is fair, so the nodes in retrying are asked in turn.
	retrySlots *semaphore.Weighted
}

func (q *topologyQueries) initialize() { q.retrySlots = semaphore.NewWeighted(maxTopologyRetryCount) }

// checkFenceAfterPause treats the end of a pause like a start. Nodes that were paused together
// still have their connections to each other, and would serve before any of them met a survivor.
func (w *worker) checkFenceAfterPause() {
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
	s.topologyQueries.connected.Clear()
	for _, descriptor := range s.node.LoadTopology().Nodes {
		if descriptor.Id != s.identity.NodeId {
			s.queryTopology(descriptor.Id, true)
		}
	}
}

// queryConnectedPeer delays activation only for a peer's first connection. The queries
// of a peer that keeps reconnecting overlap, and would delay it for ever.
func (s *store) queryConnectedPeer(nodeID uint32) {
	_, hasConnected := s.topologyQueries.connected.LoadOrStore(nodeID, true)
	s.queryTopology(nodeID, !hasConnected)
}

// hasQueriedTopologies reports whether every node was asked or found unreachable.
func (s *store) hasQueriedTopologies() bool {
	return s.topologyQueries.unattemptedCount.Load() == 0
}

// queryTopology asks a node in the background until it answers or leaves the cluster.
func (s *store) queryTopology(nodeID uint32, delaysActivation bool) {
	queries := &s.topologyQueries
	if delaysActivation {
		queries.unattemptedCount.Add(1)
	}
	s.startJob(func() {
		err := s.adoptNewerTopology(nodeID)
		if delaysActivation && queries.unattemptedCount.Add(-1) == 0 {
			s.postToAll(func(w *worker) { w.activateReplicas() })
		}
		if err != nil {
			s.retryTopologyQuery(nodeID)
		}
	})
}

// retryTopologyQuery returns when the node has answered, or at once if another job is asking it.
func (s *store) retryTopologyQuery(nodeID uint32) {
	retrying, slots := &s.topologyQueries.retrying, s.topologyQueries.retrySlots
	if _, isRetrying := retrying.LoadOrStore(nodeID, true); isRetrying {
		return
	}
	defer retrying.Delete(nodeID)
	for slots.Acquire(s.ctx, 1) == nil {
		isDone := clock.Sleep(s.ctx, transport.ResponseTimeout) != nil || s.adoptNewerTopology(nodeID) == nil
		slots.Release(1)
		if isDone {
			return
		}
	}
}

// pollTopologies asks the nodes in turn until the store stops. Of those that fail, some are then
// asked every second, so the end of a partition is noticed within about that time.
func (s *store) pollTopologies() {
	for turn := int(s.identity.NodeId); clock.Sleep(s.ctx, topologyPollInterval) == nil; turn++ {
		targets := s.listPollTargets()
		if len(targets) == 0 {
			continue
		}
		target := targets[turn%len(targets)]
		s.startJob(func() {
			if s.exchangeTopology(target) != nil {
				s.retryTopologyQuery(target.Id)
			}
		})
	}
}

// listPollTargets returns the other nodes that no job keeps asking.
func (s *store) listPollTargets() (targets []*nodev1.NodeDescriptor) {
	topology := s.node.LoadTopology()
	for _, descriptor := range topology.Nodes {
		if _, isRetrying := s.topologyQueries.retrying.Load(descriptor.Id); !isRetrying && descriptor.Id != s.identity.NodeId {
			targets = append(targets, descriptor)
		}
	}
	return targets
}

func (s *store) adoptNewerTopology(nodeID uint32) error {
	if descriptor := s.node.LoadTopology().FindNode(nodeID); descriptor != nil {
		return s.exchangeTopology(descriptor)
	}
	return nil
}

// exchangeTopology adopts a node's topology if it is newer, or else its higher format version and trust number.
// It also fails if the node's clocks must be asked again soon.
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
	status, err := peer.GetStatus(ctx, &nodev1.GetStatusRequest{OmitReplicas: true, OmitLoad: true})
	switch {
	case err != nil:
		return err
	case status.ClusterId != s.identity.ClusterId || status.TopologyVersion == 0:
		return fmt.Errorf("the node at %s has no topology of cluster %016x", descriptor.ClientAddress, s.identity.ClusterId)
	}
	clockError := s.recordReportedTime(descriptor.Id, status, requestTime)
	if own := s.node.LoadTopology(); status.TopologyVersion <= own.Version && status.FormatVersion <= own.FormatVersion && status.TrustNumber <= own.TrustNumber {
		return clockError
	}
	topology, err := peer.GetTopology(ctx, &nodev1.Empty{})
	if err != nil {
		return err
	}
	_, err = s.node.changeDirectory(s.ctx, func(*phase) error { return s.replaceTopology(topology) })
	return cmp.Or(err, clockError)
}
