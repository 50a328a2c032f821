package engine

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
)

// findRunEntry returns a copy of the newest value of an idempotency key among runs, or nil.
func (p *pinnedIterator) findRunEntry(runs []*run, key []byte) (newest []byte, err error) {
	hash := hashRunKey(key)
	for _, candidate := range runs {
		if !candidate.mayContain(key, hash) {
			continue
		}
		p.engine.resultReadCount.Add(1)
		value, err := p.seekValue(slices.Concat(candidate.prefix, key))
		if err != nil {
			return nil, err
		}
		if value != nil && (newest == nil || getRank(value) > getRank(newest)) {
			newest = value
		}
	}
	return newest, nil
}

// seekValue returns a copy of the value of a key of the database, or nil.
func (p *pinnedIterator) seekValue(key []byte) ([]byte, error) {
	if !p.iterator.SeekPrefixGE(key) {
		return nil, p.iterator.Error()
	}
	value, err := p.iterator.ValueAndErr()
	return bytes.Clone(value), err
}

// resolveStub returns the record for which the value of a main key stands. That is nil only if the record has expired at the flushed time.
func (p *pinnedIterator) resolveStub(owner *shard, key, value []byte) ([]byte, error) {
	found, isStub := decodeStub(value)
	if !isStub {
		return value, nil
	}
	hash := hashRunKey(key)
	// The tag identifies the entry, so the damage of another run does not matter.
	var firstError error
	for _, candidate := range slices.Backward(p.runSets.getRunSet(owner).values) {
		if !candidate.mayContain(key, hash) {
			continue
		}
		entry, err := p.seekValue(slices.Concat(candidate.prefix, key))
		if record := found.resolveEntry(entry); record != nil && err == nil {
			return record, nil
		}
		firstError = cmp.Or(firstError, err)
	}
	return nil, firstError
}

// mayIncludeRuns reports whether [lower, upper) can have idempotency records, or the keys of runs themselves.
func mayIncludeRuns(lower, upper []byte) bool {
	if len(lower) < keyspace.PrefixSize {
		return true
	}
	endKind := keyspace.KindRun
	if keyspace.GetKind(lower) <= keyspace.KindIdempotency {
		endKind = keyspace.KindIdempotency
	}
	return bytes.Compare(upper, append(slices.Clip(lower[:keyspace.PrefixSize-1]), byte(endKind))) > 0
}

// runMerger reads the newest readable entry of each engine key of some runs, whose files must not be deleted meanwhile.
type runMerger struct {
	// The keys of the cursors have the prefixes of their runs.
	cursors []*salvageCursor
	// remaining is a heap of the cursors that have a key.
	remaining runCursorHeap
	// key is nil at the end. key and value are valid until the next advanceKey.
	key, value []byte
}

// runCursorHeap is ordered by engine key, and then by descending rank.
type runCursorHeap []*salvageCursor

func (h runCursorHeap) Len() int      { return len(h) }
func (h runCursorHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h runCursorHeap) Less(i, j int) bool {
	order := bytes.Compare(h[i].key[runPrefixSize:], h[j].key[runPrefixSize:])
	return order < 0 || order == 0 && getRank(h[i].value) > getRank(h[j].value)
}

func (h *runCursorHeap) Push(cursor any) { *h = append(*h, cursor.(*salvageCursor)) }

func (h *runCursorHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// newRunMerger returns a merger of the keys in [lower, upper). runs has the tables of each run. The caller closes them.
func (e *Engine) newRunMerger(runs [][]pebble.SSTableInfo, lower, upper []byte, policy damagePolicy) (*runMerger, error) {
	m := &runMerger{}
	for _, tables := range runs {
		prefix := getRunPrefix(tables[0])
		span := keyspace.Span{End: slices.Concat(prefix, upper)}
		cursor := &salvageCursor{engine: e, span: span, policy: policy, tables: tables, unreadKey: slices.Concat(prefix, lower)}
		m.cursors = append(m.cursors, cursor)
		if err := cursor.advanceKey(); err != nil {
			m.closeTables()
			return nil, err
		} else if cursor.key != nil {
			heap.Push(&m.remaining, cursor)
		}
	}
	m.selectLowestKey()
	return m, nil
}

func (m *runMerger) advanceKey() error {
	for len(m.remaining) > 0 && bytes.Equal(m.remaining[0].key[runPrefixSize:], m.key) {
		if err := m.remaining[0].advanceKey(); err != nil {
			return err
		} else if m.remaining[0].key != nil {
			heap.Fix(&m.remaining, 0)
			continue
		}
		// The heap cannot compare a cursor without a key, and Pop compares only the others.
		heap.Pop(&m.remaining)
	}
	m.selectLowestKey()
	return nil
}

func (m *runMerger) selectLowestKey() {
	if len(m.remaining) == 0 {
		m.key, m.value = nil, nil
		return
	}
	m.key, m.value = append(m.key[:0], m.remaining[0].key[runPrefixSize:]...), m.remaining[0].value
}

// mayHideKey reports whether a damaged block of a run of the key's kind may have key, which is not above the merger's.
func (m *runMerger) mayHideKey(key []byte) bool {
	return slices.ContainsFunc(m.cursors, func(cursor *salvageCursor) bool {
		if len(cursor.unreadable) == 0 {
			return false
		}
		prefix := cursor.span.End[:runPrefixSize]
		return getRunKind(prefix) == keyspace.GetKind(key) && cursor.mayHideKey(slices.Concat(prefix, key))
	})
}

// listUnreadableRanges returns ranges of engine keys.
func (m *runMerger) listUnreadableRanges() (unreadable []unreadableRange) {
	for _, cursor := range m.cursors {
		for _, lost := range cursor.unreadable {
			lost.keyRange = keyRange{padKey(lost.first[runPrefixSize:]), padKey(lost.last[runPrefixSize:])}
			unreadable = append(unreadable, lost)
		}
	}
	return unreadable
}

func (m *runMerger) closeTables() {
	for _, cursor := range m.cursors {
		cursor.closeTable()
	}
}
