package engine

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
)

// salvageMerger reads the newest readable version of each key of a shard's tables, whose files must not be deleted meanwhile.
type salvageMerger struct {
	engine *Engine
	// cursors are ordered newest first.
	cursors []*salvageCursor
	// key is nil at the end, and value is empty for a deleted key. Both are valid until the next advanceKey.
	key, value []byte
	// isHidden is set if a damaged block may have a newer version of key.
	isHidden bool
}

// newSalvageMerger returns a merger at the lowest key from firstKey on. The caller closes its tables.
func (e *Engine) newSalvageMerger(span keyspace.Span, levels [][]pebble.SSTableInfo, firstKey []byte) (*salvageMerger, error) {
	return e.newMerger(span, levels, firstKey, skipDamagedBlocks)
}

func (e *Engine) newMerger(span keyspace.Span, levels [][]pebble.SSTableInfo, firstKey []byte, policy damagePolicy) (*salvageMerger, error) {
	m := &salvageMerger{engine: e}
	// Level 0 lists its tables oldest first, and they overlap.
	runs := slices.Collect(slices.Chunk(levels[0], 1))
	slices.Reverse(runs)
	for _, tables := range append(runs, levels[1:]...) {
		cursor := &salvageCursor{engine: e, span: span, policy: policy, tables: tables, unreadKey: bytes.Clone(firstKey)}
		m.cursors = append(m.cursors, cursor)
		if err := cursor.advanceKey(); err != nil {
			m.closeTables()
			return nil, err
		}
	}
	m.selectLowestKey()
	return m, nil
}

func (m *salvageMerger) advanceKey() error {
	for _, cursor := range m.cursors {
		if bytes.Equal(cursor.key, m.key) {
			if err := cursor.advanceKey(); err != nil {
				return err
			}
		}
	}
	m.selectLowestKey()
	return context.Cause(m.engine.ctx)
}

func (m *salvageMerger) selectLowestKey() {
	newest := -1
	for index, cursor := range m.cursors {
		if cursor.key != nil && (newest < 0 || bytes.Compare(cursor.key, m.cursors[newest].key) < 0) {
			newest = index
		}
	}
	if newest < 0 {
		m.key = nil
		return
	}
	m.key, m.value = append(m.key[:0], m.cursors[newest].key...), m.cursors[newest].value
	m.isHidden = slices.ContainsFunc(m.cursors[:newest], func(newer *salvageCursor) bool { return newer.mayHideKey(m.key) })
}

// listUnreadableRanges includes every range that starts below key.
func (m *salvageMerger) listUnreadableRanges() (unreadable []unreadableRange) {
	for _, cursor := range m.cursors {
		unreadable = append(unreadable, cursor.unreadable...)
	}
	return unreadable
}

func (m *salvageMerger) closeTables() {
	for _, cursor := range m.cursors {
		cursor.closeTable()
	}
}
