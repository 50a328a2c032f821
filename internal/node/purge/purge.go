// Package purge removes the bytes of erased partitions from a node's files.
//
// An erasure only logs deletions, so the log and the tables keep the earlier values. A purge copies whole shards
// and shortens the log, so it serves all erasures of an interval at once, in a round:
//
//  1. The round lists the replicas with an erasure that no round has covered, and starts new log files.
//  2. It waits for the interval, in which followers and readers of the log get the earlier entries.
//  3. Its shards become due. Each is flushed and rewritten, the log files from before step 1 are deleted, and the next round starts.
//
// The log also keeps the entries of a removed replica, whose later erasures the node never sees. So a removal starts a round too.
// For the same reason, so does a stored result with a value of another partition, until it has expired.
//
// Invariants:
//   - The stored progress covers an erasure only once neither the tables nor the log have it. Each step can be repeated,
//     so a crash or a damaged progress file only delays or repeats a round.
//   - No round waits for a due shard, and no shard for another. So an erasure waits for at most two intervals and the copies.
package purge

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"sync"
	"sync/atomic"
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
	// ReplicaID accompanies ErasureEnd, because a new replica may have copied entries that its predecessor has purged.
	ReplicaID uint64 `json:"replica_id,omitempty"`
	// RemovedReplicaID is the last replica that the node has removed, or 0.
	RemovedReplicaID uint64 `json:"removed_replica_id,omitempty"`
}

// Host is the store that a Purger works on.
type Host interface {
	// ListPositions returns the positions by shard. The log has durably stored the entries that they cover.
	ListPositions(ctx context.Context) (map[uint32]Position, error)
	// RollOverLog starts new log files. PurgeLog deletes what was written before the call that returned sequence, except
	// for the shards that cannot flush. CheckLogPurged follows it, and fails while the shard has such entries.
	RollOverLog(ctx context.Context) (sequence uint64, err error)
	PurgeLog(ctx context.Context, sequence uint64) error
	CheckLogPurged(shard uint32, sequence uint64) error
	// PurgeShard flushes a shard and rewrites its tables. It returns a deadline time that the flushed state has
	// reached, or the maximum if the node has no replica. Calls are concurrent.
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
	// Due has the shards of ended rounds that are not purged yet. An earlier release lists them again instead.
	Due map[uint32]dueShard `json:"due,omitempty"`
}

// dueShard has the position and the log sequence of the last round that has listed a shard, and the end of the first one.
type dueShard struct {
	Position    Position `json:"position"`
	LogSequence uint64   `json:"log_sequence"`
	DueTimeMs   int64    `json:"due_time_ms"`
}

func (p progress) cloneMaps() progress {
	next := p
	next.Purged, next.Pending, next.Due = map[uint32]Position{}, maps.Clone(p.Pending), map[uint32]dueShard{}
	maps.Copy(next.Purged, p.Purged)
	maps.Copy(next.Due, p.Due)
	return next
}

// isPurged reports whether the progress covers position.
func (p progress) isPurged(shard uint32, position Position) bool {
	purged := p.Purged[shard]
	// A recovery can set a shard back, so any other end is a new one.
	isCovered := position.ErasureEnd == purged.ErasureEnd && position.ForeignResultCount == purged.ForeignResultCount && position.ReplicaID == purged.ReplicaID
	return (position.ErasureEnd == 0 || isCovered) && position.RemovedReplicaID <= purged.RemovedReplicaID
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
	// publishedProgress is nil, or a clone of progress for other goroutines.
	publishedProgress atomic.Pointer[progress]
	copies            logCopies
	// logTask is nil before the first due shard. shardTasks has the last task of each due shard.
	logTask    *task
	shardTasks map[uint32]*task
	goroutines sync.WaitGroup
	problem    atomic.Pointer[string]
}

// GetProblem describes an overdue or failing purge, or returns "". It does not block.
func (p *Purger) GetProblem() string { return *cmp.Or(p.problem.Load(), new("")) }

// Run returns when ctx ends.
func (p *Purger) Run(ctx context.Context) {
	err := p.loadProgress()
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		p.Logger.Warn("purging every erased partition again, because the progress is unreadable", "error", err)
	}
	p.shardTasks = map[uint32]*task{}
	p.publishedProgress.Store(new(p.progress.cloneMaps()))
	defer p.goroutines.Wait()
	for clock.Sleep(ctx, min(p.Interval/pollCount, maxPollInterval)) == nil {
		problem, err := p.finishDueShards()
		copySequence, copyError := p.advanceCopies(ctx)
		err = errors.Join(err, copyError, p.advanceRound(ctx))
		p.publishedProgress.Store(new(p.progress.cloneMaps()))
		if p.startTasks(ctx, copySequence); ctx.Err() != nil {
			return
		}
		if err != nil {
			problem = cmp.Or(problem, err.Error())
		}
		if problem != "" && problem != p.GetProblem() {
			p.Logger.Warn("the purge of erased partitions is overdue and will be retried", "problem", problem)
		}
		p.problem.Store(&problem)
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
		next := p.progress.cloneMaps()
		for shard, position := range next.Pending {
			next.Due[shard] = dueShard{Position: position, LogSequence: next.LogSequence, DueTimeMs: min(cmp.Or(next.Due[shard].DueTimeMs, now), now)}
		}
		// This needs no write: after a restart, the stored round ends again.
		next.Pending = nil
		p.progress = next
	}
	return p.startRound(ctx)
}

// startRound also lists the due shards, whose purge may fail or precede the end of an erasure.
func (p *Purger) startRound(ctx context.Context) error {
	pending, err := p.Host.ListPositions(ctx)
	maps.DeleteFunc(pending, p.progress.isPurged)
	if err != nil || len(pending) == 0 {
		return err
	}
	next := p.progress
	next.LogSequence, err = p.Host.RollOverLog(ctx)
	if err != nil {
		return fmt.Errorf("start new log files: %w", err)
	}
	next.Pending, next.StartTimeMs = pending, p.Clock.GetUnixMilli()
	return p.storeProgress(next)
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
