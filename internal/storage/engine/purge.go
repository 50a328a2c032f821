package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/keyspace"
)

// purgePollInterval is the time between two searches for the obsolete files that a purge awaits. Each lists all tables.
const purgePollInterval = time.Second

var errUnknownTime = errors.New("the shard is not loaded, or its flush is being retried")

// Purge returns once no file has a version of a record of span that was deleted, expired or overwritten at the flushed index.
// It copies the whole shard at the pace of maintenance, and then waits for the views and readers that keep obsolete tables.
// It fails with ErrDamaged for a damaged shard. After an error or a restart the caller repeats it.
func (e *Engine) Purge(ctx context.Context, span keyspace.Span) error {
	if err := e.beginCall(); err != nil {
		return err
	}
	defer e.calls.Done()
	owner := e.registerShard(span)
	err := e.copyShard(ctx, owner)
	if err == nil {
		err = e.waitForObsoleteFiles(ctx, owner)
	}
	if err != nil {
		return fmt.Errorf("purge shard %d: %w", span.Shard, e.checkError(err))
	}
	return nil
}

// copyShard copies one shard at a time, so that concurrent purges keep the pace of maintenance.
func (e *Engine) copyShard(ctx context.Context, owner *shard) error {
	if err := e.acquireLock(ctx, e.purgeLock); err != nil {
		return err
	}
	defer func() { <-e.purgeLock }()
	if err := e.purgeMainKeys(ctx, owner); err != nil {
		return err
	}
	return e.purgeRuns(ctx, owner)
}

// purgeMainKeys starts a rewrite and continues it. Maintenance or another purge may do the same, under the shard's lock.
func (e *Engine) purgeMainKeys(ctx context.Context, owner *shard) error {
	for isFirst, hasMore := true, true; hasMore; isFirst = false {
		if err := e.acquireLock(ctx, owner.lock); err != nil {
			return err
		}
		startTime := time.Now()
		var err error
		switch {
		case e.isDamaged(owner):
			err = ErrDamaged
		case owner.histogram == nil:
			err = errUnknownTime
		case isFirst:
			// An installation may have failed to remove these tables.
			if err = e.options.FS.RemoveAll(e.getSalvagePath(owner.span.Shard)); err == nil {
				owner.startRewrite()
			}
		case owner.rewrite != nil:
			err = e.rewriteChunk(owner)
		}
		hasMore = owner.rewrite != nil
		if owner.unlock(); err != nil {
			return err
		}
		e.pauseMaintenance(startTime)
	}
	return nil
}

func (e *Engine) purgeRuns(ctx context.Context, owner *shard) error {
	if err := e.acquireLock(ctx, e.runLock); err != nil {
		return err
	}
	defer func() { <-e.runLock }()
	set, shardTime, err := e.captureRuns(ctx, owner)
	if err == nil {
		err = e.loadSummaries(owner)
	}
	if err != nil {
		return err
	} else if shardTime == nil {
		return errUnknownTime
	}
	return e.rewriteRuns(ctx, owner, set.listRuns(), shardTime)
}

// waitForObsoleteFiles returns once each table file that is not live now has been deleted or has become live.
// It does not wait for those that a view of another shard retains.
func (e *Engine) waitForObsoleteFiles(ctx context.Context, owner *shard) error {
	var awaited []string
	for isFirst := true; ; isFirst = false {
		err := e.removals.repeatRemovals()
		if err != nil {
			return err
		}
		names, err := e.options.FS.List(e.options.Directory)
		if err != nil {
			return err
		}
		liveNames, err := e.listLiveFiles()
		if err != nil {
			return err
		} else if isFirst {
			awaited = slices.Clone(names)
		}
		slices.Sort(names)
		awaited = slices.DeleteFunc(awaited, func(name string) bool {
			_, exists := slices.BinarySearch(names, name)
			return !isTable(name) || !exists || liveNames[name] || e.fs.retained.belongsToOtherShard(e.fs.PathJoin(e.options.Directory, name), owner)
		})
		if len(awaited) == 0 {
			break
		}
		if err := clock.Sleep(ctx, purgePollInterval); err != nil {
			return err
		}
	}
	// A salvage keeps the damaged tables.
	if e.isDamaged(owner) {
		return ErrDamaged
	}
	return errors.Join(e.fs.syncParent(e.getDamagePath()), e.fs.getFailure())
}
