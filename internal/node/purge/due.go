package purge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// minOverdueTime covers the copies of a cluster with a short interval.
const minOverdueTime = time.Minute

// task is one call of PurgeLog or PurgeShard. A failed one is repeated when the next round ends, or at once if that does not cover it.
type task struct {
	due  dueShard
	done chan struct{}
	// These are set before done is closed.
	flushedTime uint64
	err         error
}

func (t *task) isDone() bool {
	select {
	case <-t.done:
		return true
	default:
		return false
	}
}

// needsSuccessor takes a nil task too.
func (t *task) needsSuccessor(due dueShard, awaitsRound bool) bool {
	return t == nil || t.isDone() && (t.due.LogSequence != due.LogSequence || t.err != nil && !awaitsRound)
}

func (p *Purger) startTask(due dueShard, work func() (flushedTime uint64, err error)) *task {
	started := &task{due: due, done: make(chan struct{})}
	p.goroutines.Go(func() {
		defer close(started.done)
		started.flushedTime, started.err = work()
	})
	return started
}

// startTasks runs at most one task for the log, and one for each shard. copySequence is the result of advanceCopies.
func (p *Purger) startTasks(ctx context.Context, copySequence uint64) {
	latest := dueShard{LogSequence: copySequence}
	for _, shard := range slices.Sorted(maps.Keys(p.progress.Due)) {
		due := p.progress.Due[shard]
		_, isPending := p.progress.Pending[shard]
		if latest.LogSequence = max(latest.LogSequence, due.LogSequence); p.shardTasks[shard].needsSuccessor(due, isPending) {
			p.shardTasks[shard] = p.startTask(due, func() (uint64, error) { return p.Host.PurgeShard(ctx, shard) })
		}
	}
	if (len(p.progress.Due) > 0 || copySequence != 0) && p.logTask.needsSuccessor(latest, false) {
		p.logTask = p.startTask(latest, func() (uint64, error) { return 0, p.Host.PurgeLog(ctx, latest.LogSequence) })
	}
}

var errInProgress = errors.New("it has not finished")

// checkShard returns nil if the position of the shard's task is purged.
func (p *Purger) checkShard(shard uint32) error {
	current, log := p.shardTasks[shard], p.logTask
	switch {
	case current == nil || !current.isDone():
		return fmt.Errorf("flush and rewrite its tables: %w", errInProgress)
	case current.err != nil:
		return current.err
	case !log.isDone() || log.due.LogSequence < current.due.LogSequence:
		return fmt.Errorf("delete the log files: %w", errInProgress)
	default:
		return cmp.Or(log.err, p.Host.CheckLogPurged(shard, current.due.LogSequence))
	}
}

// finishDueShards stores the results of the tasks. It describes the shards whose purge has failed, or has been due for another interval.
func (p *Purger) finishDueShards() (problem string, err error) {
	next, overdueCount, minDueTimeMs := p.progress.cloneMaps(), 0, p.Clock.GetUnixMilli()-max(p.Interval, minOverdueTime).Milliseconds()
	var finished []uint32
	for _, shard := range slices.Sorted(maps.Keys(next.Due)) {
		if err := p.checkShard(shard); err == nil {
			finished = append(finished, shard)
		} else if !errors.Is(err, errInProgress) || next.Due[shard].DueTimeMs < minDueTimeMs {
			problem, overdueCount = cmp.Or(problem, fmt.Sprintf("shard %d: %v", shard, err)), overdueCount+1
		}
	}
	if overdueCount > 1 {
		problem = fmt.Sprintf("%d shards, of which the first is %s", overdueCount, problem)
	}
	if len(finished) == 0 {
		return problem, nil
	}
	for _, shard := range finished {
		ended := p.shardTasks[shard]
		if ended.flushedTime >= ended.due.Position.ErasureEnd {
			next.Purged[shard] = ended.due.Position
		}
		if due := next.Due[shard]; due.LogSequence == ended.due.LogSequence || next.isPurged(shard, due.Position) {
			delete(next.Due, shard)
		} else {
			due.DueTimeMs = p.progress.StartTimeMs
			next.Due[shard] = due
		}
	}
	maps.DeleteFunc(next.Pending, next.isPurged)
	if err := p.storeProgress(next); err != nil {
		return problem, err
	}
	for _, shard := range finished {
		delete(p.shardTasks, shard)
	}
	p.Logger.Info("finished a purge of erased partitions and removed replicas", "shard_count", len(finished))
	return problem, nil
}
