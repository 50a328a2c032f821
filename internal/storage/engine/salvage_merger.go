package engine

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
)

// salvageMerger reads the newest readable version of each key of a shard's tables, whose files must not be deleted meanwhile.
type salvageMerger struct {
	engine *Engine
	// cursors read the main keys, and are ordered newest first.
	cursors []*salvageCursor
	runs    *runMerger
	// key is nil at the end. value is empty for a deleted key, and a stub if no run has its record. Both are valid until the next advanceKey.
	key, value []byte
	// isHidden is set if a damaged block may have a newer version of key.
	isHidden bool
	// overwrittenBytes is the size of the older versions of the main keys that the merger has passed.
	overwrittenBytes uint64
}

// newSalvageMerger returns a merger at the lowest key from firstKey on. The caller closes its tables.
func (e *Engine) newSalvageMerger(span keyspace.Span, levels [][]pebble.SSTableInfo, firstKey []byte) (*salvageMerger, error) {
	return e.newMerger(span, levels, firstKey, skipDamagedBlocks)
}

func (e *Engine) newMerger(span keyspace.Span, levels [][]pebble.SSTableInfo, firstKey []byte, policy damagePolicy) (*salvageMerger, error) {
	levels, runTables := groupRunTables(levels)
	runs, err := e.newRunMerger(runTables, firstKey, span.End, policy)
	if err != nil {
		return nil, err
	}
	m := &salvageMerger{engine: e, runs: runs}
	// Level 0 lists its tables oldest first, and they overlap.
	sublevels := slices.Collect(slices.Chunk(levels[0], 1))
	slices.Reverse(sublevels)
	for _, tables := range append(sublevels, levels[1:]...) {
		cursor := &salvageCursor{engine: e, span: span, policy: policy, tables: tables, unreadKey: bytes.Clone(firstKey)}
		m.cursors = append(m.cursors, cursor)
		if err := cursor.advanceKey(); err != nil {
			m.closeTables()
			return nil, err
		}
	}
	if err := m.selectLowestKey(); err != nil {
		m.closeTables()
		return nil, err
	}
	return m, nil
}

func (m *salvageMerger) advanceKey() error {
	isNewest := true
	for _, cursor := range m.cursors {
		if !bytes.Equal(cursor.key, m.key) {
			continue
		} else if !isNewest {
			m.overwrittenBytes += uint64(len(cursor.key) + len(cursor.value))
		}
		isNewest = false
		if err := cursor.advanceKey(); err != nil {
			return err
		}
	}
	if bytes.Equal(m.runs.key, m.key) {
		if err := m.runs.advanceKey(); err != nil {
			return err
		}
	}
	return cmp.Or(m.selectLowestKey(), context.Cause(m.engine.ctx))
}

func (m *salvageMerger) selectLowestKey() error {
	var key, value []byte
	newest := len(m.cursors)
	for index, cursor := range m.cursors {
		if cursor.key != nil && (key == nil || bytes.Compare(cursor.key, key) < 0) {
			key, value, newest = cursor.key, cursor.value, index
		}
	}
	// The value of a data key counts only with its stub.
	isRunFirst := func() bool { return m.runs.key != nil && (key == nil || bytes.Compare(m.runs.key, key) < 0) }
	for isRunFirst() && keyspace.GetKind(m.runs.key) == keyspace.KindData {
		if err := m.runs.advanceKey(); err != nil {
			return err
		}
	}
	isInRun := m.runs.key != nil && bytes.Equal(m.runs.key, key)
	if isRunFirst() || isInRun && keyspace.GetKind(key) == keyspace.KindIdempotency {
		key, value, newest = m.runs.key, m.runs.value, 0
	} else if key == nil {
		m.key = nil
		return nil
	}
	dependsOnRuns := keyspace.GetKind(key) == keyspace.KindIdempotency
	if found, isStub := decodeStub(value); isStub && !isStateKey(key) {
		if dependsOnRuns = !isInRun || found.resolveEntry(m.runs.value) == nil; !dependsOnRuns {
			value = found.resolveEntry(m.runs.value)
		}
	}
	m.key, m.value = append(m.key[:0], key...), value
	m.isHidden = dependsOnRuns && m.runs.mayHideKey(m.key) ||
		slices.ContainsFunc(m.cursors[:newest], func(newer *salvageCursor) bool { return newer.mayHideKey(m.key) })
	return nil
}

// getRecord returns value, or nil for a stub. Unless isHidden, the record of that stub has expired.
func (m *salvageMerger) getRecord() []byte {
	if _, isStub := decodeStub(m.value); isStub {
		return nil
	}
	return m.value
}

// listUnreadableRanges includes every range that starts below key.
func (m *salvageMerger) listUnreadableRanges() (unreadable []unreadableRange) {
	for _, cursor := range m.cursors {
		unreadable = append(unreadable, cursor.unreadable...)
	}
	return append(unreadable, m.runs.listUnreadableRanges()...)
}

func (m *salvageMerger) closeTables() {
	m.runs.closeTables()
	for _, cursor := range m.cursors {
		cursor.closeTable()
	}
}
