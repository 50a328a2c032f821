package engine

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

// deviceReadSize is the unit in which a whole table file is read without the page cache.
const deviceReadSize = 256 << 10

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

func (e *Engine) verifyTables(tables []pebble.SSTableInfo, limitRate func(size int) error) error {
	for _, table := range tables {
		if err := limitRate(int(table.Size)); err != nil {
			return err
		}
		if err := e.verifyLiveTable(table); err != nil {
			return fmt.Errorf("verify table %s: %w", getFileName(table), err)
		}
	}
	return nil
}

// verifyLiveTable skips a table that has been replaced since it was listed.
func (e *Engine) verifyLiveTable(table pebble.SSTableInfo) error {
	owner := e.findShard(table.Smallest.UserKey)
	if owner == nil {
		return nil
	}
	// The view keeps the file of a live table from being deleted or reused.
	view, err := e.NewView(owner.span.Start, owner.span.End)
	if err != nil {
		return err
	}
	defer view.Close()
	name := getFileName(table)
	if _, isLive := e.findLiveTable(name, owner.span); !isLive {
		return nil
	}
	if _, err = e.verifyTable(name); !isTableDamage(err) {
		e.recordFailedRead(err)
		return err
	} else if e.isSharedTable(table) {
		return fmt.Errorf("%w: %w", disk.ErrCorrupt, err)
	}
	e.addDamagedTable(owner, name, err)
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}
