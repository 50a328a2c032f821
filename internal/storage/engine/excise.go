package engine

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// ingestAndExcise guards the tables that the excise divides. Pebble v2.1.7 takes a failed read of such a table for
// its end, and drops the records outside the excised range. That failure must stop the engine before the MANIFEST changes.
func (e *Engine) ingestAndExcise(paths []string, excise pebble.KeyRange) error {
	// The only error is for a live table that Pebble has no file for.
	levels, _ := e.db.SSTables(pebble.WithKeyRangeFilter(excise.Start, excise.End))
	divided := slices.DeleteFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool {
		return bytes.Compare(table.Smallest.UserKey, excise.Start) >= 0 && bytes.Compare(table.Largest.UserKey, excise.End) < 0
	})
	e.fs.dividedTables.Store(&divided)
	defer e.fs.dividedTables.Store(nil)
	_, err := e.db.IngestAndExcise(context.Background(), paths, nil, nil, excise)
	return e.confineExciseError(e.findShard(excise.Start), divided, err)
}

// checkTableRead follows a failed read or checksum of the table at path.
func (fs *guardedFS) checkTableRead(path string, err error) {
	isRead := func(table pebble.SSTableInfo) bool { return getFileName(table) == fs.PathBase(path) }
	if divided := fs.dividedTables.Load(); divided != nil && slices.ContainsFunc(*divided, isRead) {
		fs.recordFailure(fmt.Errorf("read %s while it is being divided: %w", path, err))
	}
}

// confineExciseError marks the tables that an excise would have divided. Pebble reads their properties,
// which no lookup does, and names no table if that fails. It returns any other error unchanged.
func (e *Engine) confineExciseError(owner *shard, divided []pebble.SSTableInfo, err error) error {
	isShared := func(table pebble.SSTableInfo) bool {
		return e.findShard(table.Smallest.UserKey) != owner || e.findShard(table.Largest.UserKey) != owner
	}
	if !pebble.IsCorruptionError(err) || isIOError(err) || pebble.ExtractDataCorruptionInfo(err) != nil || len(divided) == 0 || slices.ContainsFunc(divided, isShared) {
		return err
	}
	for _, table := range divided {
		e.addDamagedTable(owner, getFileName(table), err)
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}
