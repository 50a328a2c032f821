package logreader

import (
	"context"
	"errors"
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
	cutInterval = time.Second
	// An attempt is followed by a pause of pauseFactor times its holds, so that slow cuts do not slow a cluster further.
	pauseFactor, minCutPause, maxCutPause = 9, 100 * time.Millisecond, 3 * time.Second
	// A hold lasts for one round trip to the slowest leader. Its timeout doubles with each failed attempt.
	minHoldTimeout, maxHoldTimeout = 50 * time.Millisecond, 500 * time.Millisecond
	// An attempt, during which readers pause, may take this many hold timeouts.
	attemptTimeoutFactor = 4
	// A survey's timeout grows by surveyTimeoutStep with each failed attempt, so that a hung node delays the first ones little.
	surveyTimeoutStep = 250 * time.Millisecond
	// The first promptRetryCount attempts after a failure do not wait for cutInterval.
	promptRetryCount  = 3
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
	// failureCount counts the attempts since the last success. It and holdTimeout outlast the subscribers, which may each wait for only one.
	failureCount int
	holdTimeout  time.Duration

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
		subscribers: map[chan *nodev1.CutEvent]*subscriber{}, holdTimeout: minHoldTimeout,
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
	client := cluster.NewClient(cluster.NewConnections(p.dial), topology)
	defer client.Close()
	takeSurvey := func() *cluster.Survey {
		ctx, cancel := context.WithTimeout(ctx, time.Duration(max(p.failureCount, 1))*surveyTimeoutStep)
		defer cancel()
		return client.TakeSurvey(ctx)
	}
	survey := takeSurvey()
	for {
		hasSubscribers, needsWholeTransactions := p.publishEvent(&nodev1.CutEvent{IsStarting: true})
		if !hasSubscribers {
			return
		}
		startTime := time.Now()
		event, err := attemptCut(ctx, client, survey, p.holdTimeout, needsWholeTransactions)
		p.publishEvent(event)
		// A longer attempt has waited for a node while the others held nothing.
		heldDuration := min(time.Since(startTime), 2*p.holdTimeout)
		switch {
		case errors.Is(err, cluster.ErrNoLeader):
			heldDuration = 0
		case err != nil || needsWholeTransactions && event.HasPartialTransactions:
			p.holdTimeout = min(2*p.holdTimeout, maxHoldTimeout)
		default:
			p.holdTimeout = max(p.holdTimeout/2, minHoldTimeout)
		}
		if clock.Sleep(ctx, min(max(pauseFactor*heldDuration, minCutPause), maxCutPause)) != nil {
			return
		}
		nextTime := startTime.Add(cutInterval)
		if p.failureCount++; err == nil {
			p.failureCount = 0
		} else if p.failureCount <= promptRetryCount {
			nextTime = startTime
		}
		select {
		case <-time.After(time.Until(nextTime)):
		case <-p.hasJoiners:
		case <-ctx.Done():
			return
		}
		if err != nil {
			survey = takeSurvey()
		}
	}
}

func attemptCut(ctx context.Context, client *cluster.Client, survey *cluster.Survey, holdTimeout time.Duration, holdsDecisions bool) (*nodev1.CutEvent, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeoutFactor*holdTimeout)
	defer cancel()
	takeCut := client.TakeCut
	if holdsDecisions {
		takeCut = client.TakeSettledCut
	}
	cut, err := takeCut(ctx, survey, holdTimeout)
	if err == nil && cut.ClusterTimeMs == 0 {
		err = errors.New("no leader knows cluster time")
	}
	if err != nil {
		return &nodev1.CutEvent{Failure: err.Error()}, err
	}
	return &nodev1.CutEvent{Positions: cut.Positions[1:], ClusterTimeMs: cut.ClusterTimeMs, HasPartialTransactions: cut.HasPartialTransactions}, nil
}
