package engine

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// ReadRepairPage returns the entries of a view from its lower bound on, up to the one that reaches maxSize bytes.
// It continues after damaged blocks. capture runs under the shard's lock, so that no flush changes the tables
// beneath the view's memtables. See journal/overlapping-damage.md.
func (e *Engine) ReadRepairPage(ctx context.Context, span keyspace.Span, maxSize int, capture func() (*nodev1.AppliedState, *View, error)) (*nodev1.RepairPage, error) {
	if err := e.beginCall(); err != nil {
		return nil, err
	}
	defer e.calls.Done()
	shard, err := e.lockShard(ctx, span)
	if err != nil {
		return nil, err
	}
	defer shard.unlock()
	state, view, err := capture()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	levels, pin, err := e.pinTableFiles(span)
	if err != nil {
		return nil, err
	}
	defer pin.Close()
	merger, err := e.newSalvageMerger(span, levels, view.lower)
	if err != nil {
		return nil, err
	}
	defer merger.closeTables()
	page := &nodev1.RepairPage{State: state}
	if err := addPageEntries(page, view, merger, maxSize); err != nil {
		return nil, err
	}
	for _, lost := range e.getLostRanges(span.Shard) {
		page.Gaps = append(page.Gaps, &nodev1.RepairPage_Gap{FirstKey: lost.first, LastKey: lost.last, LastIndex: math.MaxUint64})
	}
	indexRanges := e.readFlushedIndexRanges(span, slices.Concat(levels...))
	for _, unreadable := range merger.listUnreadableRanges() {
		// A run of values hides no change: each of its records counts only with a stub, which is an entry or in another gap.
		if unreadable.isInValueRun {
			continue
		}
		indexes, isFlush := indexRanges[unreadable.fileName]
		if !isFlush {
			indexes.last = math.MaxUint64
		}
		page.Gaps = append(page.Gaps, &nodev1.RepairPage_Gap{
			FirstKey: unreadable.first, LastKey: bytes.Clone(unreadable.last), FirstIndex: indexes.first, LastIndex: indexes.last,
		})
	}
	return page, nil
}

// DropExpiredRecords empties the records of page that have expired at the time of state.
func DropExpiredRecords(page *nodev1.RepairPage, state *nodev1.AppliedState) {
	shardTime := shardtime.FromState(state)
	for _, entry := range page.Entries {
		if _, isLive := getExpiry(entry.Key, entry.Record, &shardTime); !isLive {
			entry.Record = nil
		}
	}
}

// pinTableFiles lists the tables of span, and returns an iterator that keeps their files from deletion.
func (e *Engine) pinTableFiles(span keyspace.Span) ([][]pebble.SSTableInfo, *pebble.Iterator, error) {
	// The only error is for a live table that Pebble has no file for.
	before, _ := e.db.SSTables(pebble.WithKeyRangeFilter(span.StateKey, span.End))
	pin, err := e.db.NewIter(nil)
	if err != nil {
		return nil, nil, err
	}
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(span.StateKey, span.End))
	if err == nil && !slices.EqualFunc(slices.Concat(before...), slices.Concat(levels...), func(a, b pebble.SSTableInfo) bool { return a.FileNum == b.FileNum }) {
		err = fmt.Errorf("a compaction has changed the tables of shard %d", span.Shard)
	}
	if err != nil {
		_ = pin.Close()
		return nil, nil, err
	}
	return levels, pin, nil
}

func addPageEntries(page *nodev1.RepairPage, view *View, tables *salvageMerger, maxSize int) error {
	var cursors []memtable.Cursor
	for _, snapshot := range view.snapshots {
		cursors = snapshot.AppendCursors(cursors, view.lower, view.upper)
	}
	shardTime := shardtime.FromState(page.State)
	for size := 0; size < maxSize; {
		key, value := ascending.findNextEntry(cursors)
		isInTables := tables.key != nil && (key == nil || bytes.Compare(tables.key, key) < 0)
		if isInTables {
			key, value = tables.key, tables.value
		} else if key == nil {
			page.IsLast = true
			return nil
		}
		entry := &nodev1.RepairPage_Entry{Key: bytes.Clone(key), MayBeOutdated: isInTables && tables.isHidden}
		if _, isLive := getExpiry(key, value, &shardTime); isLive {
			// A stub stands for an unreadable record, which no merge takes or counts as agreement.
			_, isStub := decodeStub(value)
			entry.Record, entry.MayBeOutdated = bytes.Clone(value), entry.MayBeOutdated || isStub
		}
		page.Entries, size = append(page.Entries, entry), size+entry.SizeVT()
		if ascending.advanceCursors(cursors, entry.Key); bytes.Equal(tables.key, entry.Key) {
			if err := tables.advanceKey(); err != nil {
				return err
			}
		}
	}
	return nil
}

// indexRange is the log indexes from first to last, inclusive.
type indexRange struct{ first, last uint64 }

// readFlushedIndexRanges bounds the log indexes of the changes in each table that a flush has written, by file name.
// Only such a table has logIndexProperty, the state key and records. It has the changes since the previous state key.
// The table of a run has the property unless a merge has written it.
func (e *Engine) readFlushedIndexRanges(span keyspace.Span, tables []pebble.SSTableInfo) map[string]indexRange {
	var runTables, stateTables []pebble.SSTableInfo
	for _, table := range tables {
		if isRunKey(table.Smallest.UserKey) {
			runTables = append(runTables, table)
		} else if bytes.Equal(table.Smallest.UserKey, span.StateKey) {
			stateTables = append(stateTables, table)
		}
	}
	slices.SortFunc(stateTables, func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.LargestSeqNum, b.LargestSeqNum) })
	ranges, firstIndex := map[string]indexRange{}, uint64(0)
	for _, table := range stateTables {
		// An unreadable table only widens the range of the next one.
		if lastIndex := e.readLogIndex(table); lastIndex > 0 {
			ranges[getFileName(table)], firstIndex = indexRange{min(firstIndex, lastIndex), lastIndex}, lastIndex+1
		}
	}
	for _, table := range runTables {
		if lastIndex := e.readLogIndex(table); lastIndex > 0 {
			ranges[getFileName(table)] = indexRange{last: lastIndex}
		}
	}
	// Each index is that of a flush or an installation, so the run of a later flush has only later changes.
	for _, table := range runTables {
		if indexes, isFlush := ranges[getFileName(table)]; isFlush {
			for _, other := range ranges {
				if other.last < indexes.last {
					indexes.first = max(indexes.first, other.last+1)
				}
			}
			ranges[getFileName(table)] = indexes
		}
	}
	return ranges
}

// readLogIndex returns the table's logIndexProperty, or 0 if it has none or is unreadable.
func (e *Engine) readLogIndex(table pebble.SSTableInfo) uint64 {
	reader, _, err := e.openTable(getFileName(table))
	if err != nil {
		return 0
	}
	defer reader.Close()
	return getLogIndex(reader)
}
