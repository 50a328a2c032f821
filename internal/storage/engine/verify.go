package engine

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
)

// deviceReadSize is the unit in which a whole table file is read without the page cache.
const deviceReadSize = 256 << 10

// VerifyTables checks every block of a shard's table files, bypassing the block cache and the page cache, and
// records the first damaged one. limitRate precedes each table with its size, and its error ends the call.
func (e *Engine) VerifyTables(span keyspace.Span, limitRate func(size int) error) error {
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(span.StateKey, span.End))
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if err := limitRate(int(table.Size)); err != nil {
			return err
		}
		if err := e.verifyLiveTable(span, table); err != nil {
			return fmt.Errorf("verify table %s of shard %d: %w", getFileName(table), span.Shard, err)
		}
	}
	return nil
}

// verifyLiveTable skips a table that has been replaced since it was listed.
func (e *Engine) verifyLiveTable(span keyspace.Span, table pebble.SSTableInfo) error {
	// The view keeps the file of a live table from being deleted or reused.
	view, err := e.NewView(span.Start, span.End)
	if err != nil {
		return err
	}
	defer view.Close()
	name := getFileName(table)
	if _, isLive := e.findLiveTable(name, span); !isLive {
		return nil
	}
	_, err = e.verifyTable(name)
	if owner := e.findShard(table.Smallest.UserKey); isTableDamage(err) && owner != nil && owner == e.findShard(table.Largest.UserKey) {
		e.addDamagedTable(owner, name, err)
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	e.recordFailedRead(err)
	return err
}
