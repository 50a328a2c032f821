package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/storage/memtable"
)

// pinnedIterator pins the tables that existed at its creation, until it or the
// engine closes.
type pinnedIterator struct {
	engine     *Engine
	iterator   *pebble.Iterator
	generation uint64
	lostRanges map[uint32][]keyRange
	runSets    runSets
}

func (e *Engine) pinTables(options *pebble.IterOptions) (pinnedIterator, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.ctx.Err() != nil {
		return pinnedIterator{}, context.Cause(e.ctx)
	}
	var iterator *pebble.Iterator
	var err error
	if e.previousTables != nil {
		iterator, err = e.previousTables.Clone(pebble.CloneOptions{IterOptions: options})
	} else {
		iterator, err = e.db.NewIter(options)
	}
	if err != nil {
		return pinnedIterator{}, err
	}
	e.iterators[iterator] = struct{}{}
	return pinnedIterator{e, iterator, e.generation.Load(), e.damage.lostRanges, *e.runSets.Load()}, nil
}

// cloneUnbounded returns another iterator of the same tables. It runs within a call.
func (p *pinnedIterator) cloneUnbounded() (clone pinnedIterator, err error) {
	clone = *p
	if clone.iterator, err = p.iterator.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{}}); err != nil {
		return pinnedIterator{}, err
	}
	p.engine.mutex.Lock()
	defer p.engine.mutex.Unlock()
	p.engine.iterators[clone.iterator] = struct{}{}
	return clone, nil
}

func (p *pinnedIterator) beginCall() error {
	if p.iterator == nil {
		return ErrClosed
	}
	return p.engine.beginCall()
}

// Close releases the tables. It may be called twice, and after Engine.Close.
func (p *pinnedIterator) Close() error {
	e, iterator := p.engine, p.iterator
	if p.iterator = nil; iterator == nil {
		return nil
	}
	e.mutex.Lock()
	if e.closed {
		e.mutex.Unlock()
		return nil
	}
	delete(e.iterators, iterator)
	e.calls.Add(1)
	e.mutex.Unlock()
	defer e.calls.Done()
	return e.checkError(iterator.Close())
}

// Reader does point lookups on the tables at its creation. It is used by one
// goroutine.
type Reader struct{ pinnedIterator }

// NewReader returns a reader, which the caller closes. It does no I/O.
func (e *Engine) NewReader() (*Reader, error) {
	pinned, err := e.pinTables(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, err
	}
	return &Reader{pinned}, nil
}

// Get returns a copy of the encoded record of key, or nil. The record may have expired.
// After an error the reader may repeat it, so the caller continues with a new one.
func (r *Reader) Get(key []byte) ([]byte, error) {
	if err := r.beginCall(); err != nil {
		return nil, err
	}
	defer r.engine.calls.Done()
	shard := r.engine.findShard(key)
	if err := shard.findUnreadableKey(key); err != nil {
		return nil, err
	}
	value, err := r.findRecord(shard, key)
	if err == nil {
		return value, nil
	}
	// A lookup can also fail in another shard's table that the iterator has open.
	// That shard's repair does not clear this shard's unreadableKeys.
	isShardDamaged := shard != nil && r.engine.findDamagedShard(pebble.ExtractDataCorruptionInfo(err)) == shard
	if err = r.engine.checkError(err); isShardDamaged {
		r.engine.addUnreadableKey(shard, key, r.generation, err)
	}
	return value, err
}

func (r *Reader) findRecord(shard *shard, key []byte) ([]byte, error) {
	isResult := keyspace.GetKind(key) == keyspace.KindIdempotency
	if set := r.runSets.getRunSet(shard); isResult {
		if value, err := r.findRunEntry(set.results, key); value != nil || err != nil || set.lacksMainResults {
			return value, err
		}
	}
	if !r.engine.checkFilter(shard, key, r.generation) {
		return nil, nil
	} else if isResult {
		r.engine.resultReadCount.Add(1)
	}
	value, err := r.findValue(key, shard.isKeyLikely())
	if err != nil {
		return nil, err
	} else if len(value) == 0 {
		if lost := r.findLostRange(key); lost != nil && lost.containsKey(key) && r.matchLostFilters(key) {
			return nil, newLostRangeError(lost)
		}
		r.engine.countMiss(shard)
		return nil, nil
	}
	shard.countHit()
	if expiresAt, _ := getExpiry(key, value, &shardtime.Time{}); shard != nil && isDiscardable(key, value, expiresAt) {
		shard.discardableHitCount.Add(1)
	}
	record, err := r.resolveStub(shard, key, value)
	if record == nil && err == nil && shard != nil {
		if flushedTime := shard.flushedTime.Load(); flushedTime != nil {
			if _, isLive := getExpiry(key, value, flushedTime); isLive {
				return nil, errMissingValue
			}
		}
	}
	return record, err
}

// FindFirstKey returns a key in [lower, upper] below which that range has no record. It may lack one itself.
// The range is within one slot.
func (r *Reader) FindFirstKey(lower, upper []byte) ([]byte, error) {
	err := r.beginCall()
	if err != nil {
		return nil, err
	}
	defer r.engine.calls.Done()
	if lost := r.findLostRange(lower); lost != nil && lost.containsKey(lower) {
		return nil, newLostRangeError(lost)
	} else if lost != nil && bytes.Compare(lost.first, upper) < 0 {
		upper = lost.first
	}
	// A filter would have answered most of these lookups.
	r.engine.countMiss(r.engine.findShard(lower))
	if r.iterator.SeekGEWithLimit(lower, upper) == pebble.IterValid && bytes.Compare(r.iterator.Key(), upper) < 0 {
		return bytes.Clone(r.iterator.Key()), nil
	}
	return upper, r.engine.checkError(r.iterator.Error())
}

// findValue chooses between Pebble's two lookups. DB.Get stops at the newest
// version but skips the Bloom filters of the last level, so it suits a key that
// is likely to exist. It reads the current tables, which equal the reader's if
// no ingestion has overlapped the reader's lifetime. The iterator uses every
// filter, but reads a block of each table that has a version of the key.
func (r *Reader) findValue(key []byte, isLikely bool) ([]byte, error) {
	e := r.engine
	if isLikely && r.generation%2 == 0 && r.generation == e.generation.Load() {
		value, closer, err := e.db.Get(key)
		if err == nil {
			value = bytes.Clone(value)
			err = closer.Close()
		} else if errors.Is(err, pebble.ErrNotFound) {
			err = nil
		}
		if r.generation == e.generation.Load() {
			return value, err
		}
	}
	return r.seekValue(key)
}

const (
	// A step of a walk ends at a deleted or expired record once it has passed
	// maxStepDeadCount of them, or has read maxStepBlockBytes of the tables.
	maxStepDeadCount  = 8192
	maxStepBlockBytes = 16 << 20
)

// View is a key range of the tables and of memtables at its creation. It is read
// once, in ascending key order unless Reverse is called, by one goroutine at a time.
type View struct {
	pinnedIterator
	lower, upper []byte
	snapshots    []memtable.Snapshot
	order        keyOrder
	// detached replaces the iterator and tableCursor, from Detach until Close.
	detached *detachedCursor
	// toleratesSharedDamage is set by TolerateSharedDamage.
	toleratesSharedDamage bool
	// values reads the records of stubs for tableCursor. It has no iterator before the first one.
	values pinnedIterator

	// The first step positions the cursors.
	isStarted       bool
	tableCursor     tableCursor
	memtableCursors []memtable.Cursor
}

// NewView returns a view of the records in [lower, upper), which the caller
// closes. tables are ordered newest first, and nil ones are ignored. The caller
// is the goroutine that writes them. It does no I/O, and reads no record.
func (e *Engine) NewView(lower, upper []byte, tables ...*memtable.Table) (*View, error) {
	if bytes.Compare(lower, upper) > 0 {
		return nil, fmt.Errorf("view: lower bound %x is above upper bound %x", lower, upper)
	}
	view := &View{lower: bytes.Clone(lower), upper: bytes.Clone(upper)}
	for _, table := range tables {
		if table != nil {
			view.snapshots = append(view.snapshots, table.TakeSnapshot())
		}
	}
	var err error
	options := &pebble.IterOptions{LowerBound: view.lower, UpperBound: view.upper, SkipPoint: view.tableCursor.observeKey}
	if view.pinnedIterator, err = e.pinTables(options); err != nil {
		return nil, err
	}
	view.tableCursor.iterator = view.iterator
	return view, nil
}

func (v *View) beginCall() error {
	if v.detached != nil {
		return v.engine.beginCall()
	}
	return v.pinnedIterator.beginCall()
}

// Close releases the tables. It may be called twice, and after Engine.Close. It can delete files after Detach.
func (v *View) Close() error {
	if v.detached != nil {
		v.detached.close()
		v.detached = nil
	}
	return cmp.Or(v.values.Close(), v.pinnedIterator.Close())
}

// Reverse makes the walk descend. It precedes the first step. The range must have no idempotency records.
func (v *View) Reverse() { v.order, v.tableCursor.isReverse = descending, true }

// Walk visits the records that are live at shardTime, until visit returns false.
// The arguments are valid during the call only.
func (v *View) Walk(shardTime shardtime.Time, visit func(key, record []byte) bool) error {
	for {
		if lastKey, err := v.WalkStep(shardTime, visit); lastKey == nil {
			return err
		}
	}
}

// WalkStep is Walk with a bound on the work for records that it does not visit.
// At that bound it returns the last key that it has passed, and the next step
// continues after that key. Otherwise lastKey is nil, and the walk has ended.
func (v *View) WalkStep(shardTime shardtime.Time, visit func(key, record []byte) bool) (lastKey []byte, err error) {
	// Only a detached cursor merges the runs.
	if v.iterator != nil && !v.isStarted && mayIncludeRuns(v.lower, v.upper) && !v.runSets.getRunSet(v.engine.findShard(v.lower)).isEmpty() {
		if err := v.Detach(); err != nil {
			return nil, err
		}
	}
	if err := v.beginCall(); err != nil {
		return nil, err
	}
	defer v.engine.calls.Done()
	var tables keyCursor = &v.tableCursor
	if v.detached != nil {
		tables = v.detached
	}
	lost, firstLostKey := v.findFirstLoss()
	maxBlockBytes := tables.getBlockBytes() + maxStepBlockBytes
	if !v.isStarted {
		v.isStarted = true
		for _, snapshot := range v.snapshots {
			v.memtableCursors = snapshot.AppendCursors(v.memtableCursors, v.lower, v.upper)
		}
		tables.seekFirstKey(v.lower, v.upper)
	}
	owner := v.engine.findShard(v.lower)
	dead := v.startDeadKeys(owner)
	defer v.engine.reportDeadKeys(owner, &dead)
	for deadCount := 0; lastKey == nil; {
		if v.engine.ctx.Err() != nil {
			return nil, context.Cause(v.engine.ctx)
		}
		// An error must stop the walk before any later memtable key is visited.
		if err := tables.getError(); err != nil {
			return nil, v.checkCursorError(err)
		}
		key, value := v.order.findNextEntry(v.memtableCursors)
		// order is negative if the tables have the next key, and positive if only a memtable has it.
		order := 1
		if tables.hasKey() && key == nil {
			order = -1
		} else if tables.hasKey() {
			order = v.order.compareKeys(tables.getKey(), key)
		}
		switch {
		case order < 0:
			if value, err = tables.getValue(); err != nil {
				return nil, v.engine.checkError(err)
			}
			key = tables.getKey()
		case key != nil:
			v.order.advanceCursors(v.memtableCursors, key)
		}
		if lost != nil && (key == nil || v.order.compareKeys(key, firstLostKey) >= 0) {
			return nil, newLostRangeError(lost)
		} else if key == nil {
			v.reportOverwrittenBytes(owner, tables)
			return nil, nil
		}
		_, isLive := getExpiry(key, value, &shardTime)
		if order < 0 && !isLive {
			dead.addDeadRecord(key, value)
		} else if order <= 0 {
			dead.addLiveRecord(len(key) + len(value))
		}
		if isLive && !isStateKey(key) {
			if value, err = v.resolveLiveStub(key, value); err != nil {
				return nil, v.engine.checkError(err)
			} else if !visit(key, value) {
				return nil, nil
			}
		} else if deadCount++; (deadCount >= maxStepDeadCount || order <= 0 && tables.getBlockBytes() > maxBlockBytes) &&
			!bytes.Equal(key, v.upper) {
			// A reverse cursor can show the upper bound, from which a caller would repeat the same step.
			lastKey = bytes.Clone(key)
		}
		if order <= 0 {
			tables.advanceKey()
		}
	}
	return lastKey, nil
}

// resolveLiveStub returns any other value unchanged. A detached cursor shows a stub only if no run has its record.
func (v *View) resolveLiveStub(key, value []byte) (record []byte, err error) {
	if _, isStub := decodeStub(value); !isStub {
		return value, nil
	} else if v.detached != nil {
		return nil, errMissingValue
	} else if v.values.iterator == nil {
		if v.values, err = v.cloneUnbounded(); err != nil {
			return nil, err
		}
	}
	if record, err = v.values.resolveStub(v.engine.findShard(key), key, value); record == nil && err == nil {
		err = errMissingValue
	}
	return record, err
}

func isStateKey(key []byte) bool {
	return len(key) == keyspace.PrefixSize && keyspace.GetKind(key) == keyspace.KindState
}

// findFirstLoss returns the lost range that the walk reaches first, or nil, and the key at which it does.
func (v *View) findFirstLoss() (found *keyRange, firstKey []byte) {
	for _, ranges := range v.lostRanges {
		for index, lost := range ranges {
			key := lost.first
			if v.order == descending {
				key = lost.last
			}
			overlaps := bytes.Compare(v.lower, lost.last) <= 0 && bytes.Compare(lost.first, v.upper) < 0
			if overlaps && (found == nil || v.order.compareKeys(key, firstKey) < 0) {
				found, firstKey = &ranges[index], key
			}
		}
	}
	return found, firstKey
}
