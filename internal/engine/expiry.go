package engine

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// rewriteProgress is the position of a rewrite, which replaces a shard's
// tables, chunk by chunk, with copies that have only the newest version of each
// live record. It needs no index and no tombstones, and is also a full compaction.
//
// Each chunk is read and replaced under the shard's lock, so no flush or
// installation lands in between. It leaves the records that are live at the
// flushed shard time unchanged, so a crash between chunks needs no recovery.
type rewriteProgress struct {
	nextKey []byte
	// expiredBytes is the histogram's estimate at the start. The last chunk subtracts it.
	expiredBytes uint64
}

// reclaimExpired rewrites the next chunk of a shard if enough of it has
// expired, and reports whether more chunks remain. On a full disk a quarter of
// the usual share is enough.
func (e *Engine) reclaimExpired(shard *shard) (hasMore bool, err error) {
	if err := e.acquireLock(e.ctx, shard.lock); err != nil {
		return false, err
	}
	defer shard.unlock()
	if shard.histogram == nil {
		return false, nil
	}
	if shard.rewrite == nil {
		// No compaction is running, and a failed one has reset discardedBytes. A
		// remainder belongs to a bucket that has not ended yet.
		discardedBytes := min(shard.discardedBytes.Load(), shard.histogram.expiredBytes)
		shard.discardedBytes.Add(-discardedBytes)
		shard.histogram.expiredBytes -= discardedBytes
		expiredBytes, percent := shard.histogram.expiredBytes, e.tuning.ExpiredPercent
		if e.isShortOfSpace.Load() {
			percent /= 4
		}
		storedBytes, err := e.db.EstimateDiskUsage(shard.span.StateKey, shard.span.End)
		if err != nil || expiredBytes < max(e.tuning.MinExpiredBytes, storedBytes/100*percent) {
			return false, err
		}
		shard.rewrite = &rewriteProgress{nextKey: shard.span.StateKey, expiredBytes: expiredBytes}
	}
	if err := e.rewriteChunk(shard); err != nil {
		return true, fmt.Errorf("rewrite shard %d: %w", shard.span.Shard, err)
	}
	return shard.rewrite != nil, nil
}

func (e *Engine) rewriteChunk(shard *shard) error {
	span, progress := shard.span, shard.rewrite
	state, _, err := e.readState(span)
	if err != nil {
		return err
	}
	histogram := shard.histogram.cloneAt(state.GetShardTimeMs())
	writer := tableWriter{engine: e, tableSize: uint64(e.tuning.TableSize), logIndex: state.GetIndex()}
	defer writer.removeTables()
	excise := pebble.KeyRange{Start: progress.nextKey}
	if excise.End, err = e.copyLiveRecords(&writer, excise.Start, span.End, state.GetShardTimeMs()); err != nil {
		return err
	}
	// The first chunk replaces the state key too: a remainder with only that
	// key would keep a whole file alive. The last chunk updates the histogram.
	isFirst, isLast := bytes.Equal(excise.Start, span.StateKey), bytes.Equal(excise.End, span.End)
	if isLast {
		histogram.expiredBytes -= progress.expiredBytes
	}
	if isFirst || isLast {
		err = writer.addStateTable(span, state, histogram)
	} else {
		err = writer.finishTable()
	}
	if err != nil {
		return err
	}
	if err := e.ingestTables(e.ctx, writer.paths, excise); err != nil {
		return err
	}
	writer.paths, progress.nextKey = nil, excise.End
	if isLast {
		shard.rewrite = nil
		shard.discardedBytes.Store(0)
		e.setExpiryState(shard, histogram, state)
	}
	e.updateStats(func(stats *Stats) { stats.ExpiryBytes += writer.size })
	return nil
}

// copyLiveRecords copies the live records of one chunk that starts at lower,
// and returns the chunk's exclusive end.
func (e *Engine) copyLiveRecords(writer *tableWriter, lower, upper []byte, shardTime uint64) ([]byte, error) {
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	readBytes := 0
	for iterator.First(); iterator.Valid(); iterator.Next() {
		key := iterator.Key()
		if readBytes >= e.tuning.RewriteChunkSize {
			return bytes.Clone(key), nil
		}
		value, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		readBytes += len(key) + len(value)
		if _, isLive := getExpiry(value, shardTime); isLive && !isStateKey(key) {
			if err := writer.addEntry(key, value); err != nil {
				return nil, err
			}
		}
	}
	return upper, iterator.Error()
}
