package node

import (
	"cmp"
	"context"
	"slices"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// timeSourceCount is the number of nodes outside its shards that a starting node asks for the time.
const timeSourceCount = 4

// requireTimeSources connects to nodes that share no shard with this one, so that
// a copyset that restarts as a whole takes its time from the running cluster.
func (s *store) requireTimeSources() {
	topology, ownID := s.node.LoadTopology(), s.identity.NodeId
	sharesShard := map[uint32]bool{ownID: true}
	for _, placement := range topology.Shards {
		if slices.Contains(placement.NodeIds, ownID) {
			for _, nodeID := range placement.NodeIds {
				sharesShard[nodeID] = true
			}
		}
	}
	others := slices.DeleteFunc(slices.Clone(topology.Nodes), func(other *nodev1.NodeDescriptor) bool { return sharesShard[other.Id] })
	count := min(timeSourceCount, len(others))
	for index := range count {
		s.transport.GetPeer(others[(int(ownID)+index*len(others)/count)%len(others)].Id).Require()
	}
}

// allowWallClocks runs before the worker reports that it is ready. A replica that
// has caught up proves that a majority of its shard has been heard.
func (w *worker) allowWallClocks() {
	if !w.store.hasServed.Load() && slices.ContainsFunc(w.replicas, func(hosted *hostedReplica) bool { return hosted.IsServing() }) {
		w.store.hasServed.Store(true)
		w.store.transport.GetClusterClock().AllowWallClocks()
	}
}

// lacksClusterTime reports whether replicas refuse requests because cluster time is unknown.
func (s *store) lacksClusterTime() bool {
	_, isKnown := s.transport.GetClusterClock().GetOffset()
	return !isKnown && s.hasServed.Load()
}

// getClusterTime returns cluster time at a monotonic time, or 0 while it is unknown.
func (s *store) getClusterTime(elapsed int64) uint64 {
	if offset, isKnown := s.transport.GetClusterClock().GetOffset(); isKnown {
		return uint64(max(elapsed+offset, 0))
	}
	return 0
}

// GetClusterTime implements shard.Host. It is constant within a cycle, so that
// the time cannot become unknown between a replica's check and its use.
func (w *worker) GetClusterTime() uint64 {
	if w.clusterTimeAt != w.now {
		w.clusterTime, w.clusterTimeAt = w.store.getClusterTime(w.now), w.now
	}
	return w.clusterTime
}

// GetClusterTime returns cluster time in Unix milliseconds, or the wall clock while that is unknown.
func (n *Node) GetClusterTime() uint64 {
	wallTime := uint64(n.config.Clock.GetUnixMilli())
	if s := n.phase.Load().store; s != nil {
		return cmp.Or(s.getClusterTime(s.transport.GetElapsedMilli()), wallTime)
	}
	return wallTime
}

func (v *service) AcceptWallClock(ctx context.Context, _ *nodev1.Empty) (*nodev1.Empty, error) {
	return runOnStore(ctx, v.node, func(_ context.Context, _ context.CancelCauseFunc, s *store) (*nodev1.Empty, error) {
		s.logger.Info("accepting the wall clock as cluster time", "wall_clock_ms", s.config.Clock.GetUnixMilli(), "cluster_time_ms", v.node.GetClusterTime())
		s.transport.GetClusterClock().AcceptWallClock(s.transport.GetWallOffset())
		return &nodev1.Empty{}, nil
	})
}
