package router

import (
	"context"
	"math/rand/v2"
	"time"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// table is an immutable, compact copy of a Routing. A process may hold thousands.
type table struct {
	version uint64
	links   map[uint32]*link
	nodeIDs []uint32
	// Shard i has the replicas replicaNodeIDs[offsets[i-1]:offsets[i]].
	offsets, replicaNodeIDs []uint32
}

// getReplicas returns the nodes of a shard's placement in their order of succession, preferred leader first.
func (t *table) getReplicas(shardID uint32) []uint32 {
	return t.replicaNodeIDs[t.offsets[shardID-1]:t.offsets[shardID]]
}

// GetClusterID returns the ID of the router's cluster.
func (r *Router) GetClusterID() uint64 { return r.clusterID }

// GetRoutingVersion returns the version of the current routing.
func (r *Router) GetRoutingVersion() uint64 { return r.table.Load().version }

// GetAddresses returns the client addresses of all nodes.
func (r *Router) GetAddresses() []string {
	current := r.table.Load()
	addresses := make([]string, len(current.nodeIDs))
	for index, id := range current.nodeIDs {
		addresses[index] = current.links[id].address
	}
	return addresses
}

// SetRouting adopts routing's cluster time, and its nodes and placement if they
// are newer. It ignores the routing of another cluster, and does not block.
func (r *Router) SetRouting(routing *onelogv1.Routing) {
	if routing.ClusterId != r.clusterID {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.table.Load()
	if !routing.Tentative || !r.hasConfirmedTime.Load() {
		r.clusterStartMs.Store(int64(routing.ClusterTimeMs) - r.getNow().Milliseconds())
		r.hasConfirmedTime.Store(!routing.Tentative)
	}
	if len(routing.Shards) != len(r.shards) || previous.links != nil && routing.Version <= previous.version {
		return
	}
	next := &table{version: routing.Version, links: make(map[uint32]*link, len(routing.Nodes)), offsets: make([]uint32, 1, len(r.shards)+1)}
	for _, node := range routing.Nodes {
		l := previous.links[node.Id]
		if l == nil || l.address != node.ClientAddress {
			l = newLink(r, node.Id, node.ClientAddress)
		}
		next.links[node.Id] = l
		next.nodeIDs = append(next.nodeIDs, node.Id)
	}
	for _, placement := range routing.Shards {
		for _, id := range placement.NodeIds {
			if next.links[id] != nil {
				next.replicaNodeIDs = append(next.replicaNodeIDs, id)
			}
		}
		next.offsets = append(next.offsets, uint32(len(next.replicaNodeIDs)))
	}
	r.table.Store(next)
	for id, l := range previous.links {
		if next.links[id] != l {
			l.retireLink()
		}
	}
}

// FetchRouting asks a node to which a connection is open. It returns nil without a prompt and
// confirmed answer, which a node of an earlier release never gives. Its calls must not overlap.
func (r *Router) FetchRouting(ctx context.Context) *onelogv1.Routing {
	current := r.table.Load()
	for _, index := range rand.Perm(len(current.nodeIDs)) {
		if l := current.links[current.nodeIDs[index]]; l.receivedAt.Load() != 0 && l.isResponsive() {
			return l.fetchRouting(ctx)
		}
	}
	return nil
}

func (l *link) fetchRouting(ctx context.Context) *onelogv1.Routing {
	answer := make(chan *onelogv1.Routing, 1)
	l.mutex.Lock()
	l.routingAnswer, l.needsPing = answer, true
	l.mutex.Unlock()
	l.trigger.Fire()
	select {
	case routing := <-answer:
		// A copy of a node has the original's addresses, so only its registered address identifies a node.
		if !routing.Tentative && routing.RegisteredAddress == l.address {
			return routing
		}
	case <-time.After(pingDelay + pingTimeout):
	case <-ctx.Done():
	}
	return nil
}
