// Package purge removes the bytes of erased partitions from a node's files.
//
// An erasure only logs deletions, so the log and the tables keep the earlier values. A purge copies whole shards
// and shortens the log, so it serves all erasures of an interval at once, in a round:
//
//  1. The round lists the replicas with an erasure that no round has covered, and starts new log files.
//  2. It waits for the interval, in which followers and readers of the log get the earlier entries.
//  3. It flushes and rewrites the listed shards, and deletes the log files from before step 1.
//
// The log also keeps the entries of a removed replica, whose later erasures the node never sees. So a removal starts a round too.
// For the same reason, so does a stored result with a value of another partition, until it has expired.
//
// Invariant: the stored progress covers an erasure only after step 3. Each step can be repeated, so a crash or a
// damaged progress file only delays or repeats a round. An erasure waits for at most two rounds.
package purge

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

const (
	// pollCount polls fall into an interval, but at least one into maxPollInterval.
	pollCount       = 20
	maxPollInterval = time.Minute
	fileVersion     = 1
)

// Position is what a shard has to purge on this node. All fields only grow.
type Position struct {
	// ErasureEnd is kv.State.GetErasureEnd, or 0.
	ErasureEnd uint64 `json:"erasure_end_ms,omitempty"`
	// ForeignResultCount is kv.State.GetForeignResultCount.
	ForeignResultCount uint64 `json:"foreign_result_count,omitempty"`
	// RemovedReplicaID is the last replica that the node has removed, or 0.
	RemovedReplicaID uint64 `json:"removed_replica_id,omitempty"`
}

// Host is the store that a Purger works on.
type Host interface {
	// ListPositions returns the positions by shard. The log has durably stored the entries that they cover.
	ListPositions(ctx context.Context) (map[uint32]Position, error)
	// RollOverLog starts new log files. PurgeLog deletes all that was written before the call that returned sequence.
	RollOverLog(ctx context.Context) (sequence uint64, err error)
	PurgeLog(ctx context.Context, sequence uint64) error
	// PurgeShard flushes a shard and rewrites its tables. It returns a deadline time that the flushed state has
	// reached, or the maximum if the node has no replica.
	PurgeShard(ctx context.Context, shard uint32) (flushedTime uint64, err error)
}

// progress is the content of the file.
type progress struct {
	Purged map[uint32]Position `json:"purged"`
	// Pending is empty between rounds.
	Pending     map[uint32]Position `json:"pending"`
	LogSequence uint64              `json:"log_sequence"`
	// StartTimeMs is a time of Purger.Clock.
	StartTimeMs int64 `json:"start_time_ms"`
}

// Purger runs the rounds of one store.
type Purger struct {
	Host   Host
	FS     disk.FS
	Clock  clock.Clock
	Logger *slog.Logger
	// Path names the file of the progress.
	Path     string
	Interval time.Duration

	progress progress
}

// Run returns when ctx ends.
func (p *Purger) Run(ctx context.Context) {
	err := p.loadProgress()
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		p.Logger.Warn("purging every erased partition again, because the progress is unreadable", "error", err)
	}
	for clock.Sleep(ctx, min(p.Interval/pollCount, maxPollInterval)) == nil {
		err = p.advanceRound(ctx)
		if err != nil && ctx.Err() == nil {
			p.Logger.Warn("purging erased partitions failed and will be retried", "error", err)
		}
	}
}

func (p *Purger) advanceRound(ctx context.Context) error {
	if len(p.progress.Pending) > 0 {
		now := p.Clock.GetUnixMilli()
		// A clock that was set back must not extend the round without a bound.
		p.progress.StartTimeMs = min(p.progress.StartTimeMs, now)
		if now < p.progress.StartTimeMs+p.Interval.Milliseconds() {
			return nil
		}
		err := p.finishRound(ctx)
		if err != nil {
			return err
		}
	}
	return p.startRound(ctx)
}

func (p *Purger) startRound(ctx context.Context) error {
	pending, err := p.Host.ListPositions(ctx)
	maps.DeleteFunc(pending, func(shard uint32, position Position) bool {
		purged := p.progress.Purged[shard]
		// A recovery can set a shard back, so any other end is a new one.
		isCovered := position.ErasureEnd == purged.ErasureEnd && position.ForeignResultCount == purged.ForeignResultCount
		return (position.ErasureEnd == 0 || isCovered) && position.RemovedReplicaID <= purged.RemovedReplicaID
	})
	if err != nil || len(pending) == 0 {
		return err
	}
	sequence, err := p.Host.RollOverLog(ctx)
	if err != nil {
		return fmt.Errorf("start new log files: %w", err)
	}
	return p.storeProgress(progress{Purged: p.progress.Purged, Pending: pending, LogSequence: sequence, StartTimeMs: p.Clock.GetUnixMilli()})
}

// finishRound leaves a shard that fails to the next round, so that it delays no other.
func (p *Purger) finishRound(ctx context.Context) error {
	err := p.Host.PurgeLog(ctx, p.progress.LogSequence)
	if err != nil {
		return fmt.Errorf("delete the log files up to sequence %d: %w", p.progress.LogSequence, err)
	}
	for _, shard := range slices.Sorted(maps.Keys(p.progress.Pending)) {
		position := p.progress.Pending[shard]
		flushedTime, err := p.Host.PurgeShard(ctx, shard)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			p.Logger.Warn("purging a shard failed and will be retried", "shard", shard, "error", err)
		}
		next := progress{Purged: map[uint32]Position{}, Pending: maps.Clone(p.progress.Pending), LogSequence: p.progress.LogSequence, StartTimeMs: p.progress.StartTimeMs}
		maps.Copy(next.Purged, p.progress.Purged)
		if delete(next.Pending, shard); err == nil && flushedTime >= position.ErasureEnd {
			next.Purged[shard] = position
		}
		err = p.storeProgress(next)
		if err != nil {
			return err
		}
	}
	p.Logger.Info("finished a purge of erased partitions and removed replicas")
	return nil
}

func (p *Purger) loadProgress() error {
	payload, err := disk.ReadFile(p.FS, p.Path, fileVersion)
	if err != nil {
		return err
	}
	return json.Unmarshal(payload, &p.progress)
}

func (p *Purger) storeProgress(next progress) error {
	// Integers always marshal.
	payload, _ := json.Marshal(next)
	err := disk.WriteFile(p.FS, p.Path, fileVersion, payload)
	if err == nil {
		p.progress = next
	}
	return err
}
