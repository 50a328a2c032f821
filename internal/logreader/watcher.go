package logreader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// A publisher that is silent for minEventTimeout is left, so that a hung node delays no restore point
	// beyond its bound. If most seem to be, the link is slow, and each gets maxEventTimeout.
	minEventTimeout, maxEventTimeout = 4 * heartbeatInterval, 8 * time.Second
	// A publisher is left after maxFailureCount failed attempts in a row. A reader that has left any tries them each probeInterval.
	maxFailureCount, probeInterval = 3, 5 * time.Second
)

// cutWatcher chooses the publisher for one reader: the first node of the metadata group that answers, and whose attempts succeed.
type cutWatcher struct {
	client                 *cluster.Client
	needsWholeTransactions bool
	// lastNodeID is the publisher to skip, with all before it, or 0. failureCount counts the failed attempts since a success or a skip.
	lastNodeID   uint32
	failureCount int
}

// watchCuts passes handle the events of one publisher, and after its failure those of the next. It returns nil when
// handle is done or the next call should choose another publisher, and otherwise after the failure of all,
// which is permanent only if each was.
func (w *cutWatcher) watchCuts(ctx context.Context, handle func(*nodev1.CutEvent) (isDone bool)) error {
	topology := w.client.GetTopology()
	nodeIDs := slices.Sorted(slices.Values(topology.Shards[keyspace.MetadataShard].NodeIds))
	first := slices.Index(nodeIDs, w.lastNodeID) + 1
	var failures []error
	for _, timeout := range []time.Duration{minEventTimeout, maxEventTimeout} {
		silentCount := 0
		failures = nil
		for offset := range nodeIDs {
			index := (first + offset) % len(nodeIDs)
			hasAnswered, err := w.watchNode(ctx, nodeIDs[index], nodeIDs[:index], timeout, handle)
			if err == nil {
				return nil
			}
			failure := fmt.Errorf("node %d at %s: %w", nodeIDs[index], planner.FindNode(topology, nodeIDs[index]).GetClientAddress(), err)
			if failures = append(failures, failure); !hasAnswered && status.Code(err) == codes.DeadlineExceeded {
				silentCount++
			}
		}
		if 2*silentCount <= len(nodeIDs) {
			break
		}
	}
	w.client.RefreshTopology(ctx, keyspace.MetadataShard)
	return errors.Join(failures...)
}

// watchNode also leaves a publisher whose attempts fail, because it may be the node that is cut off, and one of whose
// predecessors takes cuts again. All readers thus return to one series of cuts.
func (w *cutWatcher) watchNode(ctx context.Context, nodeID uint32, earlierIDs []uint32, timeout time.Duration, handle func(*nodev1.CutEvent) bool) (bool, error) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hasEarlierPublisher atomic.Bool
	group.Go(func() { hasEarlierPublisher.Store(w.waitForPublisher(ctx, earlierIDs)) })
	return w.watchPublisher(ctx, nodeID, timeout, func(event *nodev1.CutEvent) bool {
		isDone := handle(event)
		switch {
		case event.IsStarting:
			return isDone
		case event.Failure == "":
			w.failureCount = 0
		default:
			w.failureCount++
		}
		if hasEarlierPublisher.Load() {
			w.lastNodeID, w.failureCount, isDone = 0, 0, true
		} else if w.failureCount == maxFailureCount {
			w.lastNodeID, w.failureCount, isDone = nodeID, 0, true
		}
		return isDone
	})
}

// waitForPublisher returns true once one of the nodes has taken a cut, and false without nodes or at the end of ctx.
func (w *cutWatcher) waitForPublisher(ctx context.Context, nodeIDs []uint32) (hasCut bool) {
	for len(nodeIDs) > 0 && !hasCut && clock.Sleep(ctx, probeInterval) == nil {
		hasCut = slices.ContainsFunc(nodeIDs, func(nodeID uint32) (hasCut bool) {
			_, _ = w.watchPublisher(ctx, nodeID, minEventTimeout, func(event *nodev1.CutEvent) bool {
				hasCut = len(event.Positions) > 0
				return !event.IsStarting
			})
			return hasCut
		})
	}
	return hasCut
}

func (w *cutWatcher) watchPublisher(ctx context.Context, nodeID uint32, timeout time.Duration, handle func(*nodev1.CutEvent) bool) (hasAnswered bool, _ error) {
	topology := w.client.GetTopology()
	request := &nodev1.WatchCutsRequest{ClusterId: topology.ClusterId, NeedsWholeTransactions: w.needsWholeTransactions}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("the publisher of cuts was silent for %s", timeout)) })
	defer timer.Stop()
	stream, err := nodev1.NewCutsClient(w.client.GetConnection(planner.FindNode(topology, nodeID).GetClientAddress())).WatchCuts(ctx, request)
	for err == nil {
		var event *nodev1.CutEvent
		if event, err = stream.Recv(); err == nil && !event.IsHeartbeat && handle(event) {
			return true, nil
		}
		hasAnswered = hasAnswered || err == nil
		timer.Reset(timeout)
	}
	return hasAnswered, err
}
