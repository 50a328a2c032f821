package logreader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/retry"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// maxPause bounds the wait for the result of an attempt, if its publisher hangs.
	maxPause = attemptTimeoutFactor * maxHoldTimeout
	// maxCutCount cuts wait for a reader that is behind. A further one replaces the newest.
	maxCutCount = 64
	// ownCutDelay is the time without a publisher's cut after which a reader with TakesOwnCuts takes one.
	ownCutDelay = maxCutInterval + 500*time.Millisecond
)

// pendingCut is a cut that the reader has not reached.
type pendingCut struct {
	*cluster.Cut
	arrivalTime time.Time
}

// runningAttempt is the zero value before the first attempt of a series.
type runningAttempt struct {
	pauseEndTime time.Time
	// isSuperseded is set once a cut has arrived since its start. Its own may be older than that one.
	isSuperseded bool
}

func (a runningAttempt) isRunning() bool { return time.Now().Before(a.pauseEndTime) }

// TakeCut returns the first cut that the cluster's publisher begins after the call, or after its failure one
// of this process. It repeats as cluster.Retry does.
func TakeCut(ctx context.Context, client *cluster.Client) (*cluster.Cut, error) {
	return takeCut(ctx, client, false)
}

// TakeSettledCut is TakeCut for a publisher's cut without partial transactions.
func TakeSettledCut(ctx context.Context, client *cluster.Client) (*cluster.Cut, error) {
	return takeCut(ctx, client, true)
}

func takeCut(ctx context.Context, client *cluster.Client, needsWholeTransactions bool) (cut *cluster.Cut, _ error) {
	watcher := &cutWatcher{client: client, needsWholeTransactions: needsWholeTransactions}
	var series cutSeries
	err := cluster.Retry(ctx, func() error {
		var failure error
		err := watcher.watchCuts(ctx, func(event *nodev1.CutEvent) (isDone bool) {
			if event.IsStarting {
				return false
			}
			if cut = decodeCut(event, client.GetTopology(), needsWholeTransactions); cut == nil {
				failure = errors.New(cmp.Or(event.Failure, "a shard has not logged its part of a committed transaction"))
			}
			return true
		})
		if err = errors.Join(err, failure); err != nil && !needsWholeTransactions && !retry.IsPermanent(err) {
			if cut = series.takeOneCut(ctx, client); cut != nil {
				return nil
			}
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("take a cut: %w", err)
	}
	return cut, nil
}

// TakeOwnCut makes up to promptRetryCount attempts in this process, and returns nil if all fail.
func TakeOwnCut(ctx context.Context, client *cluster.Client) (cut *cluster.Cut) {
	var series cutSeries
	for cut == nil && series.failureCount < promptRetryCount {
		cut = series.takeOneCut(ctx, client)
	}
	return cut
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

// receiveCuts queues cuts until ctx ends.
func (r *Reader) receiveCuts(ctx context.Context) {
	for watcher := (&cutWatcher{client: r.client, needsWholeTransactions: r.options.NeedsWholeTransactions}); ; {
		_ = watcher.watchCuts(ctx, func(event *nodev1.CutEvent) bool {
			r.handlePublishedEvent(event)
			return false
		})
		r.handlePublishedEvent(&nodev1.CutEvent{})
		if clock.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
}

func (r *Reader) handlePublishedEvent(event *nodev1.CutEvent) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	cut := decodeCut(event, r.client.GetTopology(), r.options.NeedsWholeTransactions)
	if r.handleCutEvent(event, cut, &r.publishedAttempt); cut != nil {
		r.publishedTime = time.Now()
	}
}

// takeOwnCuts runs a series of cuts whenever the last one of a publisher is older than ownCutDelay.
func (r *Reader) takeOwnCuts(ctx context.Context) {
	getDelay := func() time.Duration {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return time.Until(r.publishedTime.Add(ownCutDelay))
	}
	handleEvent := func(event *nodev1.CutEvent) (isNeeded, holdsDecisions bool) {
		if event.IsStarting && getDelay() > 0 {
			return false, false
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.handleCutEvent(event, decodeCut(event, r.client.GetTopology(), false), &r.ownAttempt)
		return true, r.options.NeedsWholeTransactions
	}
	for series := (&cutSeries{acceptsPartial: true}); clock.Sleep(ctx, getDelay()) == nil; {
		if getDelay() <= 0 {
			series.takeCuts(ctx, r.client, handleEvent, nil)
		}
	}
}

// handleCutEvent takes the usable cut of event, or nil. The caller holds the mutex.
func (r *Reader) handleCutEvent(event *nodev1.CutEvent, cut *cluster.Cut, attempt *runningAttempt) {
	defer r.signalChange()
	attempt.pauseEndTime = time.Time{}
	if event.IsStarting {
		*attempt = runningAttempt{pauseEndTime: time.Now().Add(maxPause)}
	} else if cut != nil && !attempt.isSuperseded {
		r.publishedAttempt.isSuperseded, r.ownAttempt.isSuperseded = true, true
		r.cuts = append(r.cuts[:min(len(r.cuts), maxCutCount-1)], pendingCut{cut, time.Now()})
		for _, from := range r.sources {
			// All shards wait at the cut for the last one.
			from.nextCallTime = time.Time{}
		}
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
