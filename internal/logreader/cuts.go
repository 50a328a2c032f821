package logreader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/retry"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// maxPause bounds the wait for the result of an attempt, if its publisher hangs.
	maxPause = attemptTimeoutFactor * maxHoldTimeout
	// A publisher that is silent for minEventTimeout is left, so that a hung node delays no restore point
	// beyond its bound. If most seem to be, the link is slow, and each gets maxEventTimeout.
	minEventTimeout, maxEventTimeout = 4 * heartbeatInterval, 8 * time.Second
	// maxCutCount cuts wait for a reader that is behind. A further one replaces the newest.
	maxCutCount = 64
)

// pendingCut is a cut that the reader has not reached.
type pendingCut struct {
	*cluster.Cut
	arrivalTime time.Time
}

// TakeCut returns the first cut that the cluster's publisher begins after the call. It repeats as cluster.Retry does.
func TakeCut(ctx context.Context, client *cluster.Client) (*cluster.Cut, error) {
	return takeCut(ctx, client, false)
}

// TakeSettledCut is TakeCut for a cut without partial transactions.
func TakeSettledCut(ctx context.Context, client *cluster.Client) (*cluster.Cut, error) {
	return takeCut(ctx, client, true)
}

func takeCut(ctx context.Context, client *cluster.Client, needsWholeTransactions bool) (cut *cluster.Cut, _ error) {
	err := cluster.Retry(ctx, func() error {
		var failure error
		err := watchCuts(ctx, client, needsWholeTransactions, func(event *nodev1.CutEvent) (isDone bool) {
			if event.IsStarting {
				return false
			}
			if cut = decodeCut(event, client.GetTopology(), needsWholeTransactions); cut == nil {
				failure = errors.New(cmp.Or(event.Failure, "a shard has not logged its part of a committed transaction"))
			}
			return true
		})
		return errors.Join(err, failure)
	})
	if err != nil {
		return nil, fmt.Errorf("take a cut: %w", err)
	}
	return cut, nil
}

// decodeCut returns nil unless the event has a usable cut.
func decodeCut(event *nodev1.CutEvent, topology *nodev1.Topology, needsWholeTransactions bool) *cluster.Cut {
	if len(event.Positions) != len(topology.Shards)-1 || needsWholeTransactions && event.HasPartialTransactions {
		return nil
	}
	return &cluster.Cut{
		Positions: append([]*nodev1.CutPosition{nil}, event.Positions...), ClusterTimeMs: event.ClusterTimeMs,
		HasPartialTransactions: event.HasPartialTransactions,
	}
}

// watchCuts passes handle the events of the first node of the metadata group that answers, and after its failure
// those of the next. It returns nil when handle is done, and otherwise after the failure of all.
func watchCuts(ctx context.Context, client *cluster.Client, needsWholeTransactions bool, handle func(*nodev1.CutEvent) (isDone bool)) error {
	topology := client.GetTopology()
	request := &nodev1.WatchCutsRequest{ClusterId: topology.ClusterId, NeedsWholeTransactions: needsWholeTransactions}
	var failures []error
	for _, timeout := range []time.Duration{minEventTimeout, maxEventTimeout} {
		silentCount, nodeIDs := 0, slices.Sorted(slices.Values(topology.Shards[keyspace.MetadataShard].NodeIds))
		failures = nil
		for _, nodeID := range nodeIDs {
			address := planner.FindNode(topology, nodeID).GetClientAddress()
			hasAnswered, err := watchPublisher(ctx, client, address, request, timeout, handle)
			if err == nil {
				return nil
			} else if retry.IsPermanent(err) {
				return fmt.Errorf("node %d at %s: %w", nodeID, address, err)
			}
			if failures = append(failures, fmt.Errorf("node %d at %s: %w", nodeID, address, err)); !hasAnswered && status.Code(err) == codes.DeadlineExceeded {
				silentCount++
			}
		}
		if 2*silentCount <= len(nodeIDs) {
			break
		}
	}
	client.RefreshTopology(ctx, keyspace.MetadataShard)
	return errors.Join(failures...)
}

func watchPublisher(ctx context.Context, client *cluster.Client, address string, request *nodev1.WatchCutsRequest, timeout time.Duration,
	handle func(*nodev1.CutEvent) bool,
) (hasAnswered bool, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("the publisher of cuts was silent for %s", timeout)) })
	defer timer.Stop()
	stream, err := nodev1.NewCutsClient(client.GetConnection(address)).WatchCuts(ctx, request)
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

// receiveCuts queues cuts until ctx ends.
func (r *Reader) receiveCuts(ctx context.Context) {
	for {
		_ = watchCuts(ctx, r.client, r.options.NeedsWholeTransactions, func(event *nodev1.CutEvent) bool {
			r.handleCutEvent(event)
			return false
		})
		r.handleCutEvent(&nodev1.CutEvent{})
		if clock.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
}

func (r *Reader) handleCutEvent(event *nodev1.CutEvent) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer r.signalChange()
	r.pauseEndTime = time.Time{}
	if event.IsStarting {
		r.pauseEndTime = time.Now().Add(maxPause)
	} else if cut := decodeCut(event, r.client.GetTopology(), r.options.NeedsWholeTransactions); cut != nil {
		r.cuts = append(r.cuts[:min(len(r.cuts), maxCutCount-1)], pendingCut{cut, time.Now()})
		for _, shard := range r.shards {
			// The terms of one log never fall. Without this check, a shard that has lost entries would only seem idle.
			if target := cut.Positions[shard.id]; shard.term != 0 && target.Term > shard.term && target.Index <= shard.index {
				r.endShard(shard, ErrHistoryChanged)
			}
		}
	}
}

// popReachedCut returns the oldest cut if the reader is exactly at it. It first discards the cuts that the
// reader has passed, and those that a shard without a source would make the other shards wait for.
func (r *Reader) popReachedCut() *cluster.Cut {
	for len(r.cuts) > 0 {
		cut, isReached, isReachable := r.cuts[0].Cut, true, true
		for _, shard := range r.shards {
			target := cut.Positions[shard.id]
			isReached = isReached && shard.index == target.Index
			isReachable = isReachable && shard.historyNumber == target.HistoryNumber &&
				(shard.index == target.Index || shard.index < target.Index && shard.outageTime.IsZero())
		}
		if isReachable && !isReached {
			return nil
		}
		if r.cuts = r.cuts[1:]; isReachable {
			return cut
		}
	}
	return nil
}
