package server

import (
	"cmp"
	"context"
	"math"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/leaders"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/router"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// redirectLifetime is how long unary and HTTP requests skip a local node that does not lead their shard.
const redirectLifetime = time.Second

// clusterView is what the server derives from one topology. Only redirectTimes and timeEpochs change.
type clusterView struct {
	topology *nodev1.Topology
	// routers is indexed by class. That of request.ClassClient forwards.
	routers [request.ClassCount]*router.Router
	// getProbeKeys returns one key per data shard, indexed by shard ID.
	getProbeKeys func() [][]byte
	// redirectTimes holds, by shard ID, when the local node last named another leader.
	redirectTimes []atomic.Pointer[time.Time]
	// timeEpochs holds, by shard ID, the latest ShardTime.epoch.
	timeEpochs []atomic.Uint64
}

// isLedElsewhere reports whether the local node has recently named another leader
// of shard. A wrong result costs a hop, because the router finds any leader.
func (v *clusterView) isLedElsewhere(shard uint32) bool {
	redirectTime := v.redirectTimes[shard].Load()
	return redirectTime != nil && time.Since(*redirectTime) < redirectLifetime
}

func (v *clusterView) getShardCount() uint32 { return uint32(len(v.topology.Shards) - 1) }

// loadView returns the view of the node's current topology, or nil without one.
func (s *Server) loadView() *clusterView {
	if view := s.view.Load(); view != nil && view.topology == s.config.Node.LoadTopology() {
		return view
	}
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	previous, topology := s.view.Load(), s.config.Node.LoadTopology()
	if topology == nil || s.isClosed {
		return nil
	}
	if previous != nil && previous.topology == topology {
		return previous
	}
	view := &clusterView{topology: topology, redirectTimes: make([]atomic.Pointer[time.Time], len(topology.Shards))}
	if previous != nil && previous.topology.ClusterId == topology.ClusterId {
		view.routers, view.getProbeKeys, view.timeEpochs = previous.routers, previous.getProbeKeys, previous.timeEpochs
		routing := newRouting(topology)
		for _, classRouter := range view.routers {
			classRouter.SetRouting(routing)
		}
	} else {
		if previous != nil {
			s.group.Go(previous.closeRouters)
		}
		view.routers = s.newRouters(newRouting(topology))
		view.timeEpochs = make([]atomic.Uint64, len(topology.Shards))
		view.getProbeKeys = sync.OnceValue(func() [][]byte { return findProbeKeys(view.getShardCount()) })
	}
	s.view.Store(view)
	return view
}

func (s *Server) newRouters(routing *onelogv1.Routing) (routers [request.ClassCount]*router.Router) {
	for class := range request.ClassCount {
		// Forwarded requests stay charged to their connections, and calls to their workers, whose limits come before this one.
		config := router.Config{Dialer: s.config.Dialer, IsForwarder: true, MaxOutstandingBytes: s.pools.Requests.GetLimit()}
		if class != request.ClassClient {
			config.Dialer.Class, config.MaxOutstandingBytes = class, math.MaxInt64/2
		}
		routers[class] = router.New(config, routing)
	}
	return routers
}

func (v *clusterView) closeRouters() {
	for _, classRouter := range v.routers {
		classRouter.Close()
	}
}

// newRouting converts a topology. It leaves the cluster time unset.
func newRouting(topology *nodev1.Topology) *onelogv1.Routing {
	routing := &onelogv1.Routing{
		ClusterId: topology.ClusterId, ClusterName: topology.ClusterName, Version: topology.GetRoutingVersion(),
		ServesFramedProtocol: true, TracksImports: true, ChecksRetryDeadlines: true,
	}
	for _, descriptor := range topology.Nodes {
		routing.Nodes = append(routing.Nodes, &onelogv1.Routing_Node{Id: descriptor.Id, ClientAddress: descriptor.ClientAddress})
	}
	for _, placement := range topology.Shards[1:] {
		routing.Shards = append(routing.Shards, &onelogv1.Routing_Shard{NodeIds: sortBySuccession(placement)})
	}
	return routing
}

// sortBySuccession lets clients connect to the likely successor before the leader fails.
func sortBySuccession(placement *nodev1.Placement) []uint32 {
	nodeIDs := slices.Clone(placement.NodeIds)
	if placement.IsConcentrated && len(nodeIDs) > 0 {
		slices.SortFunc(nodeIDs[1:], func(a, b uint32) int {
			return cmp.Compare(leaders.GetSuccessorRank(nodeIDs[0], uint64(a)), leaders.GetSuccessorRank(nodeIDs[0], uint64(b)))
		})
	}
	return nodeIDs
}

// describeRouting answers a GetRoutingRequest.
func (s *Server) describeRouting(topology *nodev1.Topology, knownVersion uint64) *onelogv1.Routing {
	routing := &onelogv1.Routing{ClusterId: topology.ClusterId, ClusterName: topology.ClusterName, Version: topology.GetRoutingVersion()}
	if knownVersion == 0 || routing.Version > knownVersion {
		routing = newRouting(topology)
	}
	routing.Tentative = !s.config.Node.IsReady() || s.getCallTime() == 0
	routing.ClusterTimeMs = s.config.Node.GetClusterTime()
	return routing
}

// describeStreamRouting adds what bindRouting puts into the header of a unary call, so that a client can detect a copy.
func (s *Server) describeStreamRouting(topology *nodev1.Topology, knownVersion uint64) *onelogv1.Routing {
	routing := s.describeRouting(topology, knownVersion)
	routing.ProcessId, routing.RegisteredAddress = s.config.Dialer.Caller.ID, topology.FindNode(s.config.GetNodeID()).GetClientAddress()
	return routing
}

// bindRouting keeps a client of a copy away from the original. A cluster's only node
// names the address that the client has dialed, and others let the client check theirs.
func (s *Server) bindRouting(ctx context.Context, topology *nodev1.Topology, routing *onelogv1.Routing) {
	authority := getAuthority(ctx)
	if _, _, err := net.SplitHostPort(authority); err == nil && len(topology.Nodes) == 1 {
		for _, only := range routing.Nodes {
			only.ClientAddress = authority
		}
	} else if s.config.SetProcessHeader != nil {
		s.config.SetProcessHeader(ctx, topology)
	}
}

// findProbeKeys returns a key of each shard. A probe is a linearizable get of it,
// which only a confirmed leader serves.
func findProbeKeys(shardCount uint32) [][]byte {
	keys := make([][]byte, shardCount+1)
	for candidate, missingCount := uint64(0), shardCount; missingCount > 0; candidate++ {
		key := strconv.AppendUint([]byte("\x00probe"), candidate, 10)
		if shard := keyspace.GetShard(keyspace.GetSlot(key), shardCount); keys[shard] == nil {
			keys[shard] = key
			missingCount--
		}
	}
	return keys
}
