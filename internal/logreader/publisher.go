package logreader

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/wakeup"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	heartbeatInterval = 250 * time.Millisecond
	// maxEventCount events wait for one subscriber, whose stream then ends.
	maxEventCount = 64
)

// CutPublisher takes cuts while it has subscribers. All readers choose the same node's, so the cost of cuts does not
// grow with their number, and those that share the shards see the same cuts. Two publishers at a time are harmless.
type CutPublisher struct {
	nodev1.UnimplementedCutsServer
	loadTopology func() *nodev1.Topology
	dial         cluster.DialFunc
	hasJoiners   chan struct{}
	stopped      chan struct{}
	// series outlasts the subscribers, which may each wait for only one attempt.
	series cutSeries

	mutex       sync.Mutex
	subscribers map[chan *nodev1.CutEvent]*subscriber
}

type subscriber struct {
	needsWholeTransactions bool
	// hasStarted is set once the subscriber has seen the start of an attempt.
	hasStarted bool
}

// NewCutPublisher returns a publisher, whose Run the caller must call. loadTopology may return nil.
func NewCutPublisher(loadTopology func() *nodev1.Topology, dial cluster.DialFunc) *CutPublisher {
	return &CutPublisher{
		loadTopology: loadTopology, dial: dial, hasJoiners: make(chan struct{}, 1), stopped: make(chan struct{}),
		subscribers: map[chan *nodev1.CutEvent]*subscriber{},
	}
}

// WatchCuts implements nodev1.CutsServer.
func (p *CutPublisher) WatchCuts(request *nodev1.WatchCutsRequest, stream nodev1.Cuts_WatchCutsServer) error {
	if p.loadTopology().GetClusterId() != request.ClusterId {
		return status.Errorf(codes.Unavailable, "the node is not a member of cluster %016x", request.ClusterId)
	}
	events := make(chan *nodev1.CutEvent, maxEventCount)
	p.mutex.Lock()
	p.subscribers[events] = &subscriber{needsWholeTransactions: request.NeedsWholeTransactions}
	p.mutex.Unlock()
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.subscribers, events)
	}()
	wakeup.Signal(p.hasJoiners)
	heartbeats := time.NewTicker(heartbeatInterval)
	defer heartbeats.Stop()
	for {
		select {
		case <-heartbeats.C:
			if err := stream.Send(&nodev1.CutEvent{IsHeartbeat: true}); err != nil {
				return err
			}
		case event, isOpen := <-events:
			if !isOpen {
				return status.Errorf(codes.Unavailable, "the caller has not received %d events", maxEventCount)
			}
			if err := stream.Send(event); err != nil {
				return err
			}
		case <-p.stopped:
			return status.Error(codes.Unavailable, "the node is stopping")
		case <-stream.Context().Done():
			return nil
		}
	}
}

// publishEvent describes the subscribers that remain.
func (p *CutPublisher) publishEvent(event *nodev1.CutEvent) (hasSubscribers, needsWholeTransactions bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for events, current := range p.subscribers {
		if !current.hasStarted && !event.IsStarting {
			continue
		}
		select {
		case events <- event:
			current.hasStarted, needsWholeTransactions = true, needsWholeTransactions || current.needsWholeTransactions
		default:
			close(events)
			delete(p.subscribers, events)
		}
	}
	return len(p.subscribers) > 0, needsWholeTransactions
}

// Run returns when ctx ends.
func (p *CutPublisher) Run(ctx context.Context) {
	defer close(p.stopped)
	for {
		select {
		case <-p.hasJoiners:
			if topology := p.loadTopology(); topology != nil {
				p.publishCuts(ctx, topology)
			}
		case <-ctx.Done():
			return
		}
	}
}

// publishCuts returns once there is no subscriber.
func (p *CutPublisher) publishCuts(ctx context.Context, topology *nodev1.Topology) {
	client := cluster.NewNodeClient(cluster.NewConnections(p.dial), topology, p.loadTopology)
	defer client.Close()
	p.series.takeCuts(ctx, client, p.publishEvent, p.hasJoiners)
}
