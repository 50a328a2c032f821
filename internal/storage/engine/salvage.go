package engine

import (
	"errors"
	"maps"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

// A damaged table in level 0 fails every compaction of its shard, and Pebble picks no other, so the
// flushes of all shards would stop. If no repair has come by then, a salvage replaces the shard's
// tables with their readable records, all under main keys, and stores the unreadable ranges as lost in the state key.

// salvageShard replaces the whole span in one step, because an excise reads each table that it divides.
// No compaction may run, because it would delete the files that the cursors read.
func (e *Engine) salvageShard(shard *shard) error {
	if err := e.acquireLock(e.ctx, shard.lock); err != nil {
		return err
	}
	defer shard.unlock()
	span := shard.span
	if !e.hasDamagedTable(shard) {
		return nil
	}
	stored, err := e.readState(span)
	isStateLost := errors.Is(err, ErrDamaged)
	if isStateLost {
		// Without the shard's time, no record counts as expired.
		stored = storedState{histogram: newExpiryHistogram(), lostRanges: slices.Clone(e.getLostRanges(span.Shard))}
	} else if err != nil {
		return err
	}
	writer := tableWriter{engine: e, category: rewriteCategory, tableSize: uint64(e.tuning.TableSize), logIndex: stored.applied.GetIndex()}
	defer writer.removeTables()
	unreadable, err := e.copyReadableRecords(&writer, span, new(shardtime.FromState(stored.applied)))
	if err != nil {
		return err
	}
	for _, lost := range unreadable {
		if err := e.keepDamagedTable(span.Shard, len(stored.lostRanges), lost); err != nil {
			return err
		}
		stored.lostRanges = append(stored.lostRanges, lost.keyRange)
	}
	lostRanges := stored.lostRanges
	stored.lacksMainResults = false
	if isStateLost {
		if err := e.markStateLost(shard, &stored); err != nil {
			return err
		}
		// A loaded shard knows its ranges, and its next flush stores them with a new state.
		if shard.histogram == nil {
			lostRanges = stored.lostRanges
		}
	}
	if err := writer.addStateTable(span, stored); err != nil {
		return err
	}
	e.setLostRanges(span.Shard, lostRanges)
	if err := e.replaceSpan(e.ctx, shard, writer.paths, runSet{}); err != nil {
		return err
	}
	writer.paths = nil
	if !isStateLost {
		e.setExpiryState(shard, stored.histogram, stored.applied)
	}
	e.refreshDamage()
	e.options.Logger.Error("removed a damaged table that blocked compactions", "shard", span.Shard,
		"lost_range_count", len(stored.lostRanges), "kept_in", e.getSalvagePath(span.Shard))
	return nil
}

// markStateLost adds a lost range from the state key on, for which readState fails. It covers the
// whole span, because the state listed the earlier ranges. Any damaged table may have that state, so all are kept.
func (e *Engine) markStateLost(owner *shard, stored *storedState) error {
	e.mutex.Lock()
	tables := maps.Clone(e.damage.tables)
	e.mutex.Unlock()
	lost := keyRange{owner.span.StateKey, owner.span.End}
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		if _, isLive := e.findLiveTable(name, owner.span); isLive {
			if err := e.keepDamagedTable(owner.span.Shard, len(stored.lostRanges), unreadableRange{keyRange: lost, fileName: name}); err != nil {
				return err
			}
		}
	}
	stored.lostRanges = append(stored.lostRanges, lost)
	return nil
}

// copyReadableRecords copies each live record of span of which no damaged block may have a newer version.
func (e *Engine) copyReadableRecords(writer *tableWriter, span keyspace.Span, shardTime *shardtime.Time) (unreadable []unreadableRange, err error) {
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(span.Start, span.End))
	if err != nil {
		return nil, err
	}
	merger, err := e.newSalvageMerger(span, levels, span.Start)
	if err != nil {
		return nil, err
	}
	defer merger.closeTables()
	for merger.key != nil {
		if _, isLive := getExpiry(merger.key, merger.getRecord(), shardTime); isLive && !merger.isHidden {
			if err := writer.addEntry(merger.key, merger.value); err != nil {
				return nil, err
			}
		}
		if err := merger.advanceKey(); err != nil {
			return nil, err
		}
	}
	return merger.listUnreadableRanges(), nil
}

// keepDamagedTable durably stores the file and the filter of the shard's lost range at index.
// The file may have the last copy of its records.
func (e *Engine) keepDamagedTable(shardID uint32, index int, lost unreadableRange) error {
	fs, directory := e.saltedFS.FS, e.getSalvagePath(shardID)
	if err := disk.MakeDirectory(fs, directory); err != nil {
		return err
	}
	tablePath := e.getStoredPath(lost.fileName)
	path := fs.PathJoin(directory, fs.PathBase(tablePath))
	if _, err := fs.Stat(path); errors.Is(err, os.ErrNotExist) {
		if fs.Link(tablePath, path) != nil {
			if err := vfs.Copy(fs, tablePath, path+disk.TemporarySuffix); err != nil {
				return err
			}
			if err := fs.Rename(path+disk.TemporarySuffix, path); err != nil {
				return err
			}
		}
	} else if err != nil {
		return err
	}
	// This also syncs the directory.
	return disk.WriteFile(fs, e.getFilterPath(shardID, index, lost.keyRange), formatVersion, lost.filter)
}
