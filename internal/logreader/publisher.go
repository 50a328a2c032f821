package logreader

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/wakeup"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// cutInterval separates the starts of two attempts, unless a new subscriber has yet to get its first.
	cutInterval, minCutInterval = time.Second, 100 * time.Millisecond
	// A hold lasts for one round trip to the slowest leader. Its timeout doubles with each failed attempt.
	minHoldTimeout, maxHoldTimeout = 50 * time.Millisecond, 500 * time.Millisecond
	// An attempt, during which readers pause, may take this many hold timeouts.
	attemptTimeoutFactor = 4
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

	mutex sync.Mutex
	// subscribers has true for those that have seen the start of an attempt.
	subscribers map[chan *nodev1.CutEvent]bool
}

// NewCutPublisher returns a publisher, whose Run the caller must call. loadTopology may return nil.
func NewCutPublisher(loadTopology func() *nodev1.Topology, dial cluster.DialFunc) *CutPublisher {
	return &CutPublisher{
		loadTopology: loadTopology, dial: dial, hasJoiners: make(chan struct{}, 1), stopped: make(chan struct{}),
		subscribers: map[chan *nodev1.CutEvent]bool{},
	}
}

// WatchCuts implements nodev1.CutsServer.
func (p *CutPublisher) WatchCuts(request *nodev1.WatchCutsRequest, stream nodev1.Cuts_WatchCutsServer) error {
	if topology := p.loadTopology(); topology.GetClusterId() != request.ClusterId || !cluster.SupportsCuts(topology) {
		return status.Errorf(codes.Unavailable, "the node is not a member of cluster %016x at format version 5", request.ClusterId)
	}
	events := make(chan *nodev1.CutEvent, maxEventCount)
	p.mutex.Lock()
	p.subscribers[events] = false
	p.mutex.Unlock()
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.subscribers, events)
	}()
	wakeup.Signal(p.hasJoiners)
	for {
		select {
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

// publishEvent returns the number of subscribers.
func (p *CutPublisher) publishEvent(event *nodev1.CutEvent) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for events, hasStarted := range p.subscribers {
		if !hasStarted && !event.IsStarting {
			continue
		}
		select {
		case events <- event:
			p.subscribers[events] = true
		default:
			close(events)
			delete(p.subscribers, events)
		}
	}
	return len(p.subscribers)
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
	client := cluster.NewClient(cluster.NewConnections(p.dial), topology)
	defer client.Close()
	survey := client.TakeSurvey(ctx)
	for holdTimeout := minHoldTimeout; p.publishEvent(&nodev1.CutEvent{IsStarting: true}) > 0; {
		startTime := time.Now()
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeoutFactor*holdTimeout)
		cut, err := client.TakeCut(attemptCtx, survey, holdTimeout)
		cancel()
		if err == nil && cut.ClusterTimeMs == 0 {
			err = fmt.Errorf("none of the leaders of %d shards knows cluster time", len(cut.Positions)-1)
		}
		if err == nil {
			p.publishEvent(&nodev1.CutEvent{Positions: cut.Positions[1:], ClusterTimeMs: cut.ClusterTimeMs})
			holdTimeout = max(holdTimeout/2, minHoldTimeout)
		} else {
			p.publishEvent(&nodev1.CutEvent{Failure: err.Error()})
			holdTimeout = min(2*holdTimeout, maxHoldTimeout)
		}
		if clock.Sleep(ctx, minCutInterval) != nil {
			return
		}
		hasJoiners := p.hasJoiners
		if err != nil {
			// A failed attempt may have held writes for its whole timeout.
			hasJoiners = nil
		}
		select {
		case <-time.After(time.Until(startTime.Add(cutInterval))):
		case <-hasJoiners:
		case <-ctx.Done():
			return
		}
		if err != nil {
			survey = client.TakeSurvey(ctx)
		}
	}
}
