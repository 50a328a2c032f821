package engine

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

// deviceReadSize is the unit in which a whole table file is read from the device.
const deviceReadSize = 256 << 10

var errDamagedSharedTable = fmt.Errorf("%w in a table of several shards", disk.ErrCorrupt)

// VerifyTables checks every block of a shard's own table files, bypassing the block cache and the page cache, and
// records the first damaged one. limitRate precedes each table with its size, and its error ends the call.
func (e *Engine) VerifyTables(span keyspace.Span, limitRate func(size int) error) error {
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(span.StateKey, span.End))
	if err != nil {
		return err
	}
	return e.verifyTables(slices.DeleteFunc(slices.Concat(levels...), e.isSharedTable), limitRate)
}

// VerifySharedTables is VerifyTables for all tables with keys of several shards.
// It returns disk.ErrCorrupt for damage, which it does not record.
func (e *Engine) VerifySharedTables(limitRate func(size int) error) error {
	levels, err := e.db.SSTables()
	if err != nil {
		return err
	}
	return e.verifyTables(slices.DeleteFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool { return !e.isSharedTable(table) }), limitRate)
}

func (e *Engine) isSharedTable(table pebble.SSTableInfo) bool {
	owner := e.findShard(table.Smallest.UserKey)
	return owner == nil || table.Largest.IsUpperBoundFor(bytes.Compare, owner.span.End)
}

// verifyTables skips the tables that have been replaced since they were listed. It pins none, so the file of such a table
// may be deleted or overwritten during its read. An obsolete file never becomes live again, so an error counts only if
// the table is live afterwards. A listing visits the tables of all shards, and therefore follows only an error.
func (e *Engine) verifyTables(tables []pebble.SSTableInfo, limitRate func(size int) error) error {
	for len(tables) > 0 {
		table, name := tables[0], getFileName(tables[0])
		tables = tables[1:]
		if err := cmp.Or(limitRate(int(table.Size)), context.Cause(e.ctx)); err != nil {
			return err
		}
		owner := e.findShard(table.Smallest.UserKey)
		if owner == nil {
			continue
		}
		_, readErr := e.verifyTable(name)
		if readErr == nil {
			continue
		}
		liveNames, err := e.listLiveFiles()
		if err != nil {
			return err
		} else if liveNames[name] {
			return fmt.Errorf("verify table %s: %w", e.getStoredName(name), e.recordTableError(owner, table, readErr))
		}
		tables = slices.DeleteFunc(tables, func(table pebble.SSTableInfo) bool { return !liveNames[getFileName(table)] })
	}
	return nil
}

// listLiveFiles returns the set of the file names of all live tables.
func (e *Engine) listLiveFiles() (map[string]bool, error) {
	if err := e.beginCall(); err != nil {
		return nil, err
	}
	defer e.calls.Done()
	levels, err := e.db.SSTables()
	names := map[string]bool{}
	for _, tables := range levels {
		for _, table := range tables {
			names[getFileName(table)] = true
		}
	}
	return names, err
}

// recordTableError classifies the error of a read that has bypassed the database.
func (e *Engine) recordTableError(owner *shard, table pebble.SSTableInfo, err error) error {
	if !isTableDamage(err) {
		e.recordFailedRead(err)
		return err
	} else if e.isSharedTable(table) {
		return fmt.Errorf("%w: %w", errDamagedSharedTable, err)
	}
	e.addDamagedTable(owner, getFileName(table), err)
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}
