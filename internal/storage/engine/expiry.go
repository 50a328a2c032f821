package engine

import (
	"bytes"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
)

// rewriteProgress is the position of a rewrite, which replaces a shard's
// main tables, chunk by chunk, with copies that have only the newest version of each
// live record. It needs no index and no tombstones, and is also a full compaction.
//
// Each chunk is read and replaced under the shard's lock, so no flush or
// installation lands in between. It leaves the records that are live at the
// flushed shard time unchanged, so a crash between chunks needs no recovery.
//
// Invariant: no compaction output spans nextKey. The next chunk would divide such a table, and its remainder would keep
// the file with the old versions of later keys. A chunk cancels the compactions that overlap it, and findTableEnd covers the others.
type rewriteProgress struct {
	nextKey []byte
	// expiredBytes is the histogram's estimate at the start. The last chunk subtracts it.
	expiredBytes uint64
	// liveShare is the part of the last chunk that was copied.
	liveShare float64
}

func (s *shard) startRewrite() {
	s.rewrite = &rewriteProgress{nextKey: s.span.StateKey, expiredBytes: s.histogram.expiredBytes}
}

// estimateMainSize returns the bytes of a shard's tables without its runs.
func (e *Engine) estimateMainSize(span keyspace.Span) (uint64, error) {
	return e.db.EstimateDiskUsage(span.StateKey, getRunsStart(span))
}

// getMinRewriteGain returns the expired bytes below which no shard is worth the syncs of a rewrite.
func (e *Engine) getMinRewriteGain() uint64 { return (e.tuning.MinExpiredBytes + 127) / 128 }

// countFlush gives a locked shard its turn for a rewrite one flush before level 0 would need a compaction.
//
// That compaction would copy most of a small shard too, but keep its expired records. And all shards of a node
// would need it in the same round of flushes. Their counts start at different values, so the turns are a steady flow.
func (e *Engine) countFlush(shard *shard) {
	shard.flushCount++
	if shard.flushCount%max(e.tuning.Level0Depth-1, 1) == 0 && shard.unmergedBytes.Load() >= e.tuning.MinTurnSize {
		shard.hasTurn = true
		e.scheduler.addExpiryCandidate(shard)
	}
}

// takeTurn reports whether a locked shard has its turn, fits into one chunk, and has flushed enough of its size to be worth the copy.
func (e *Engine) takeTurn(shard *shard) bool {
	if !shard.hasTurn {
		return false
	}
	shard.hasTurn = false
	storedBytes, err := e.estimateMainSize(shard.span)
	return err == nil && storedBytes <= uint64(e.tuning.RewriteChunkSize) && shard.unmergedBytes.Load() > storedBytes/unmergedDivisor
}

// isRewriteDue applies Tuning.ExpiredPercent, or a twentieth of it on a full disk. Tuning.MinExpiredBytes
// saves a small shard frequent rewrites, unless it is idle, or so much has expired that they copy little.
func (e *Engine) isRewriteDue(shard *shard, expiredBytes uint64, isIdle bool) (bool, error) {
	var unmergedBytes uint64
	if e.isShortOfSpace.Load() {
		unmergedBytes = shard.unmergedBytes.Load()
	}
	if max(expiredBytes, unmergedBytes) < e.getMinRewriteGain() {
		return false, nil
	}
	storedBytes, err := e.estimateMainSize(shard.span)
	if err != nil {
		return false, err
	}
	if unmergedBytes > storedBytes/unmergedDivisor || e.isOutOfSpace.Load() && unmergedBytes > storedBytes/outOfSpaceDivisor {
		return true, nil
	}
	percent := e.tuning.ExpiredPercent
	if e.isShortOfSpace.Load() {
		percent /= 20
	}
	return expiredBytes >= max(storedBytes/100*percent, e.getMinRewriteGain()) && (isIdle || expiredBytes >= min(e.tuning.MinExpiredBytes, storedBytes/3*2)), nil
}

// ReclaimIdle is for a shard that takes too few writes to flush soon. It starts a rewrite if one is due
// at the flushed time. Otherwise it reports whether a flush at shardTime would make one due, or a task for its runs.
func (e *Engine) ReclaimIdle(ctx context.Context, span keyspace.Span, shardTime *shardtime.Time) (needsFlush bool, err error) {
	if err := e.beginCall(); err != nil {
		return false, err
	}
	defer e.calls.Done()
	shard, err := e.lockShard(ctx, span)
	if err != nil {
		return false, err
	}
	defer shard.unlock()
	if shard.histogram == nil || shard.rewrite != nil {
		return false, nil
	}
	if flushedTime := shard.flushedTime.Load(); flushedTime != nil && e.hasRunTask(shard, shardTime) && !e.hasRunTask(shard, flushedTime) {
		return true, nil
	}
	if err := e.refineDeadlines(shard, shardTime); err != nil {
		return false, e.checkError(err)
	}
	if shard.isIdle, err = e.isRewriteDue(shard, shard.histogram.getExpiredBytesAt(shardTime), true); !shard.isIdle {
		return false, e.checkError(err)
	}
	isDue, err := e.isRewriteDue(shard, shard.histogram.expiredBytes, true)
	if isDue {
		e.scheduler.addExpiryCandidate(shard)
	}
	return !isDue && err == nil, e.checkError(err)
}

// reclaimExpired rewrites the next chunk of a shard if enough of it has
// expired. It reports whether more chunks remain, and the share of this one that it has copied.
func (e *Engine) reclaimExpired(shard *shard) (hasMore bool, liveShare float64, err error) {
	if err := e.acquireLock(e.ctx, shard.lock); err != nil {
		return false, 0, err
	}
	defer shard.unlock()
	// A rewrite would fail at a damaged table.
	if shard.histogram == nil || e.hasDamagedTable(shard) {
		shard.rewrite = nil
		return false, 0, nil
	}
	if err := e.rewriteDeadRange(shard); err != nil {
		return shard.rewrite != nil, 0, fmt.Errorf("rewrite a range of shard %d: %w", shard.span.Shard, err)
	}
	if shard.rewrite == nil {
		// No compaction is running, and a failed one has reset discardedBytes. A
		// remainder belongs to a bucket that has not ended yet.
		discardedBytes := min(shard.discardedBytes.Load(), shard.histogram.expiredBytes)
		shard.discardedBytes.Add(-discardedBytes)
		shard.histogram.expiredBytes -= discardedBytes
		isIdle := shard.isIdle
		shard.isIdle = false
		hasTurn := e.takeTurn(shard)
		isDue, err := e.isRewriteDue(shard, max(shard.histogram.expiredBytes, shard.overwrittenBytes.Swap(0)), isIdle)
		if !isDue && !hasTurn {
			return false, 0, err
		}
		shard.startRewrite()
	}
	progress := shard.rewrite
	if err := e.rewriteChunk(shard); err != nil {
		return true, 0, fmt.Errorf("rewrite shard %d: %w", shard.span.Shard, err)
	}
	return shard.rewrite != nil, progress.liveShare, nil
}

func (e *Engine) rewriteChunk(shard *shard) error {
	span, progress := shard.span, shard.rewrite
	stored, err := e.readState(span)
	if err != nil {
		return err
	}
	state := stored.applied
	if state == nil {
		// The shard was never stored, and must not get a state key.
		shard.rewrite = nil
		shard.unmergedBytes.Store(0)
		return nil
	}
	shardTime := shardtime.FromState(state)
	histogram := shard.histogram.cloneAt(&shardTime)
	writer := tableWriter{engine: e, category: rewriteCategory, tableSize: uint64(e.tuning.TableSize), logIndex: state.GetIndex()}
	defer writer.removeTables()
	excise := pebble.KeyRange{Start: progress.nextKey}
	if excise.End, err = e.copyLiveRecords(&writer, progress, getRunsStart(span), &shardTime); err != nil {
		return err
	}
	// The first chunk replaces the state key too: a remainder with only that
	// key would keep a whole file alive. The last chunk updates the histogram.
	isFirst, isLast := bytes.Equal(excise.Start, span.StateKey), bytes.Equal(excise.End, getRunsStart(span))
	if isLast {
		histogram.expiredBytes -= progress.expiredBytes
	}
	if isFirst || isLast {
		stored.histogram = histogram
		err = writer.addStateTable(span, stored)
	} else {
		err = writer.finishTable()
	}
	if err != nil {
		return err
	}
	shard.lastChunk.Store(&excise)
	if err := e.ingestTables(e.ctx, writer.paths, excise, nil); err != nil {
		return err
	}
	writer.paths, progress.nextKey = nil, excise.End
	if isLast {
		shard.lastChunk.Store(nil)
		shard.rewrite, shard.hasMainResults, shard.flushCount = nil, false, 0
		shard.unmergedBytes.Store(0)
		shard.overwrittenBytes.Store(0)
		shard.discardedBytes.Store(0)
		e.setExpiryState(shard, histogram, state)
	}
	e.updateStats(func(stats *Stats) { stats.ExpiryBytes += writer.size })
	return nil
}

// copyLiveRecords copies the live records of one chunk that starts at progress.nextKey,
// and returns the chunk's exclusive end. After a failed read, that is the lowest key that it has not passed.
func (e *Engine) copyLiveRecords(writer *tableWriter, progress *rewriteProgress, upper []byte, shardTime *shardtime.Time) ([]byte, error) {
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: progress.nextKey, UpperBound: upper})
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	reader, err := e.NewReader()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	resultRuns := reader.runSets.getRunSet(e.findShard(progress.nextKey)).results
	readBytes, liveBytes, unreadKey := 0, 0, bytes.Clone(progress.nextKey)
	defer func() { progress.liveShare = float64(liveBytes) / float64(max(readBytes, 1)) }()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		key := iterator.Key()
		if readBytes >= e.tuning.RewriteChunkSize {
			return bytes.Clone(key), nil
		}
		value, err := iterator.ValueAndErr()
		if err != nil {
			return unreadKey, err
		}
		_, isLive := getExpiry(key, value, shardTime)
		if isLive && keyspace.GetKind(key) == keyspace.KindIdempotency {
			// A version in a run overwrites this one, which may have the values of an erased partition.
			newer, err := reader.findRunEntry(resultRuns, key)
			if isLive = newer == nil; err != nil {
				return unreadKey, err
			}
		}
		readBytes, unreadKey = readBytes+len(key)+len(value), append(append(unreadKey[:0], key...), 0)
		if isLive && !isStateKey(key) {
			liveBytes += len(key) + len(value)
			if err := writer.addEntry(key, value); err != nil {
				return nil, err
			}
		}
	}
	if err := iterator.Error(); err != nil {
		return unreadKey, err
	}
	return upper, nil
}
