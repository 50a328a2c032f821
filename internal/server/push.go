package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/leaders"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// coalescingDelay lets the elections of one copyset share a message.
	coalescingDelay = 2 * time.Millisecond
	// pausePerSubscriber separates two pushes. It is about twice the time per connection in BenchmarkPush, so that
	// continuous changes take about half of a core, whatever the number of subscribers.
	pausePerSubscriber = 40 * time.Microsecond
)

// leaderPublisher pushes the leaders that this node's replicas know to the streams that have subscribed.
//
// Invariants:
//   - A stream queues no push. It holds the sequence number of the last snapshot that it has sent, and its
//     next batch has the changes if it is one snapshot behind, and otherwise all leaders.
//   - A snapshot is immutable, and shared by all streams.
//   - Only a change that is no transfer causes a batch. A transfer waits for the stream's next one, because the
//     leaders of a returning zone would otherwise send each client several times as many packets as its requests do.
//   - A push is a hint. Only a shard's leader serves a request, so a wrong or lost push costs time alone.
type leaderPublisher struct {
	snapshot atomic.Pointer[leaderSnapshot]

	mutex       sync.Mutex
	subscribers map[*responseQueue]struct{}
}

type leaderSnapshot struct {
	// sequence starts at 1. The changes of the first snapshot are all leaders.
	sequence     uint64
	all, changes []*onelogv1.Leadership
}

// subscription is what a stream has asked for apart from responses.
type subscription struct {
	// hasPing is set from a ping until the next batch.
	isSubscribed, hasPing atomic.Bool
	// routingRequest is nil, or the latest unanswered RequestBatch.get_routing.
	routingRequest atomic.Pointer[onelogv1.GetRoutingRequest]
	// sentSequence belongs to the stream's sender.
	sentSequence uint64
}

// publishLeaders runs until closed is closed.
func (p *leaderPublisher) publishLeaders(table *leaders.Table, closed <-chan struct{}) {
	var previous map[uint32]leaders.Leader
	for sequence := uint64(1); ; sequence++ {
		select {
		case <-table.GetChangeSignal():
		case <-closed:
			return
		}
		time.Sleep(coalescingDelay)
		current := table.CopyLeaders()
		changes := groupLeaders(current, previous)
		p.snapshot.Store(&leaderSnapshot{sequence: sequence, all: groupLeaders(current, nil), changes: changes})
		isUrgent := hasFailover(current, previous)
		if previous = current; len(changes) == 0 {
			continue
		}
		subscribers := p.listSubscribers()
		for index := 0; isUrgent && index < len(subscribers); index++ {
			subscribers[index].requestPong()
		}
		select {
		case <-time.After(time.Duration(len(subscribers)) * pausePerSubscriber):
		case <-closed:
			return
		}
	}
}

func hasFailover(current, previous map[uint32]leaders.Leader) bool {
	for shardID, leader := range current {
		if leader != previous[shardID] && !leader.IsTransfer {
			return true
		}
	}
	return false
}

// groupLeaders returns the entries of current that previous lacks, in one message per node.
func groupLeaders(current, previous map[uint32]leaders.Leader) (groups []*onelogv1.Leadership) {
	for _, shardID := range slices.Sorted(maps.Keys(current)) {
		leader := current[shardID]
		if leader == previous[shardID] {
			continue
		}
		index := slices.IndexFunc(groups, func(group *onelogv1.Leadership) bool { return group.NodeId == leader.NodeID })
		if index < 0 {
			index, groups = len(groups), append(groups, &onelogv1.Leadership{NodeId: leader.NodeID})
		}
		groups[index].ShardIds, groups[index].Terms = append(groups[index].ShardIds, shardID), append(groups[index].Terms, leader.Term)
	}
	return groups
}

func (p *leaderPublisher) listSubscribers() []*responseQueue {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Keys(p.subscribers))
}

// addSubscriber notifies queue of each change until ctx ends.
func (p *leaderPublisher) addSubscriber(ctx context.Context, queue *responseQueue) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.subscribers == nil {
		p.subscribers = map[*responseQueue]struct{}{}
	}
	p.subscribers[queue] = struct{}{}
	context.AfterFunc(ctx, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.subscribers, queue)
	})
}

// handleSubscription records what a ping asks for. The pong that follows carries it.
func (r *streamReceiver) handleSubscription(ping *onelogv1.RequestBatch) {
	r.queue.subscription.hasPing.Store(true)
	if ping.GetRouting != nil {
		r.queue.subscription.routingRequest.Store(&onelogv1.GetRoutingRequest{KnownVersion: ping.GetRouting.KnownVersion})
	}
	if !ping.SubscribeToLeaders {
		return
	}
	wasSubscribed := r.queue.subscription.isSubscribed.Swap(true)
	if !wasSubscribed {
		r.server.publisher.addSubscriber(r.ctx, r.queue)
	}
}

// addRouting sets the routing and the leaders of a stream's next batch. The caller releases resultBytes once that is sent.
func (s *Server) addRouting(batch *onelogv1.ResponseBatch, queue *responseQueue) (resultBytes int64) {
	batch.Routing, batch.Leaders = nil, nil
	state := &queue.subscription
	if state.routingRequest.Load() != nil {
		knownVersion := state.routingRequest.Swap(nil).KnownVersion
		if topology := s.config.Node.LoadTopology(); topology != nil {
			batch.Routing = s.describeStreamRouting(topology, knownVersion)
		}
	}
	if snapshot := s.publisher.snapshot.Load(); snapshot != nil && snapshot.sequence != state.sentSequence && state.isSubscribed.Load() {
		if batch.Leaders = snapshot.all; snapshot.sequence == state.sentSequence+1 {
			batch.Leaders = snapshot.changes
		}
		state.sentSequence = snapshot.sequence
	}
	// The node ID tells the answer to a ping from a push.
	if state.hasPing.Load() && state.hasPing.Swap(false) && batch.Leaders != nil {
		batch.NodeId = s.config.GetNodeID()
	}
	if batch.Routing == nil && batch.Leaders == nil {
		return 0
	}
	resultBytes = request.GetResultCharge((&onelogv1.ResponseBatch{Routing: batch.Routing, Leaders: batch.Leaders}).SizeVT())
	if resultBytes > 0 {
		queue.connection.memory.Results.Charge(resultBytes)
	}
	return resultBytes
}
