package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/dorellpay/onelog/internal/keyspace"
)

// unreadableRange is the keys of consecutive damaged blocks of one table.
type unreadableRange struct {
	keyRange
	fileName string
	// filter is an argument of matchFilter.
	filter []byte
	// isInValueRun is set for a run of keyspace.KindData.
	isInValueRun bool
}

// damagePolicy tells what a salvageCursor does at a damaged block.
type damagePolicy int

const (
	skipDamagedBlocks damagePolicy = iota
	// stopAtDamage records the damage, and returns its error.
	stopAtDamage
)

// salvageCursor reads the keys of span from ascending tables that do not overlap, and continues after each damaged
// block. It bypasses the database, whose iterators stop at the first damage of any table.
type salvageCursor struct {
	engine *Engine
	span   keyspace.Span
	policy damagePolicy
	// tables starts with the current one.
	tables []pebble.SSTableInfo
	// key is nil at the end, and value is empty for a deleted key. Both are valid until the next advanceKey.
	key, value []byte
	// unreadable has every range below key, in ascending order.
	unreadable []unreadableRange

	// unreadKey is the lowest key of the span that the cursor has not passed.
	unreadKey []byte
	file      checkedFile
	reader    *sstable.Reader
	iterator  sstable.Iterator
}

func isTableDamage(err error) bool {
	return !isIOError(err) && (pebble.IsCorruptionError(err) || errors.Is(err, io.EOF))
}

func (c *salvageCursor) advanceKey() error {
	for c.key = nil; len(c.tables) > 0; {
		table := &c.tables[0]
		if bytes.Compare(c.unreadKey, table.Smallest.UserKey) < 0 {
			c.unreadKey = bytes.Clone(table.Smallest.UserKey)
		}
		var err error
		if c.isInTable(c.unreadKey) {
			if err = c.readEntry(); isTableDamage(err) && c.policy == stopAtDamage {
				err = c.engine.recordTableError(c.engine.findShard(table.Smallest.UserKey), *table, err)
			} else if isTableDamage(err) {
				if err = c.skipDamage(err); err == nil {
					continue
				}
			}
		}
		if err != nil {
			return fmt.Errorf("read %s: %w", c.engine.getStoredName(getFileName(*table)), err)
		} else if c.key != nil {
			c.unreadKey = append(append(c.unreadKey[:0], c.key...), 0)
			return nil
		}
		c.closeTable()
		c.tables = c.tables[1:]
	}
	return nil
}

// isInTable checks the upper bounds, because a table can be a part of its file.
func (c *salvageCursor) isInTable(key []byte) bool {
	return c.tables[0].Largest.IsUpperBoundFor(bytes.Compare, key) && bytes.Compare(key, c.span.End) < 0
}

// readEntry sets key and value, if the current table has an entry from unreadKey on.
func (c *salvageCursor) readEntry() (err error) {
	if c.reader == nil {
		if c.reader, c.file, err = c.engine.openTable(getFileName(c.tables[0])); err != nil {
			return err
		}
	}
	if c.iterator != nil {
		// The newest version of a key is its first.
		for entry := c.iterator.Next(); entry != nil; entry = c.iterator.Next() {
			if bytes.Compare(entry.K.UserKey, c.unreadKey) >= 0 {
				return c.setEntry(entry.K.UserKey, entry.Value)
			}
		}
		return c.iterator.Error()
	}
	iterator, err := c.reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	c.iterator = iterator
	if entry := iterator.SeekGE(c.unreadKey, 0); entry != nil {
		return c.setEntry(entry.K.UserKey, entry.Value)
	}
	return iterator.Error()
}

// setEntry takes any kind of entry: a merge operand is the whole value, and a tombstone has none.
func (c *salvageCursor) setEntry(key []byte, readValue func([]byte) ([]byte, bool, error)) (err error) {
	if c.isInTable(key) {
		if c.value, _, err = readValue(nil); err == nil {
			c.key = key
		}
	}
	return err
}

// skipDamage passes the block at which readEntry has failed. Without the table's index, that is the rest of the table.
func (c *salvageCursor) skipDamage(cause error) (err error) {
	c.closeIterator()
	table := c.tables[0]
	skipped := unreadableRange{keyRange: keyRange{bytes.Clone(c.unreadKey), table.Largest.UserKey}, fileName: getFileName(table)}
	if c.reader != nil {
		end, filter, err := c.describeDamage(cause)
		if err != nil {
			return err
		}
		if skipped.filter = append([]byte{bloomFilterTag}, filter...); end != nil && bytes.Compare(end, skipped.last) < 0 {
			skipped.last = end
		}
	}
	c.unreadKey = slices.Concat(skipped.last, []byte{0})
	skipped.keyRange = keyRange{padKey(skipped.first), padKey(skipped.last)}
	if bytes.Compare(skipped.last, c.span.End) > 0 {
		skipped.last = c.span.End
	}
	if index := len(c.unreadable) - 1; index >= 0 && c.unreadable[index].fileName == skipped.fileName &&
		bytes.Equal(skipped.first, slices.Concat(c.unreadable[index].last, []byte{0})) {
		c.unreadable[index].last = skipped.last
	} else {
		c.unreadable = append(c.unreadable, skipped)
	}
	if !isRunKey(skipped.first) {
		return nil
	}
	// A compaction gives the table of a run a Bloom filter, but not of engine keys.
	last := &c.unreadable[len(c.unreadable)-1]
	last.isInValueRun = getRunKind(last.first) == keyspace.KindData
	last.filter, err = c.engine.encodeRunFilter(last.keyRange)
	return err
}

// padKey makes a shortened key of an index an engine key. No record lies between the two.
func padKey(key []byte) []byte {
	return slices.Concat(key, make([]byte, max(keyspace.PrefixSize-len(key), 0)))
}

// describeDamage returns the end of the damaged block and the table's filter. Each is nil if it is unreadable.
func (c *salvageCursor) describeDamage(cause error) (end, filter []byte, err error) {
	metaindex, index, err := c.file.readFooter()
	if err != nil {
		return nil, nil, err
	}
	if filter, err = c.file.readFilter(metaindex); err != nil && !isTableDamage(err) {
		return nil, nil, err
	}
	levelCount := 1
	if c.reader.Attributes.Has(sstable.AttributeTwoLevelIndex) {
		levelCount = 2
	}
	if damage, found := errors.AsType[checksumError](cause); found {
		if end, err = c.file.findBlockEnd(index, levelCount, c.unreadKey, damage.handle); err != nil && !isTableDamage(err) {
			return nil, nil, err
		}
	}
	return end, filter, nil
}

// mayHideKey reports whether a damaged block may have key, which is below the cursor's.
func (c *salvageCursor) mayHideKey(key []byte) bool {
	index, _ := slices.BinarySearchFunc(c.unreadable, key, func(r unreadableRange, key []byte) int { return bytes.Compare(r.last, key) })
	if index == len(c.unreadable) || !c.unreadable[index].containsKey(key) {
		return false
	} else if isRunKey(key) {
		key = key[runPrefixSize:]
	}
	return matchFilter(c.unreadable[index].filter, key)
}

// closeIterator ignores the error, which the failed read has returned.
func (c *salvageCursor) closeIterator() {
	if c.iterator != nil {
		_ = c.iterator.Close()
		c.iterator = nil
	}
}

func (c *salvageCursor) closeTable() {
	if c.closeIterator(); c.reader != nil {
		_ = c.reader.Close()
		c.reader = nil
	}
}
