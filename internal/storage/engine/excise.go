package engine

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// ingestAndExcise takes an iterator of the tables before it.
func (e *Engine) ingestAndExcise(paths []string, excise pebble.KeyRange, previous *pebble.Iterator) error {
	var err error
	if len(paths) == 0 {
		err = e.db.Excise(context.Background(), excise)
	} else {
		_, err = e.db.IngestAndExcise(context.Background(), paths, nil, nil, excise)
	}
	if err == nil {
		return nil
	}
	divided := slices.DeleteFunc(slices.Concat(listPinnedTables(previous, excise.Start, excise.End)...), func(table pebble.SSTableInfo) bool {
		return bytes.Compare(table.Smallest.UserKey, excise.Start) >= 0 && bytes.Compare(table.Largest.UserKey, excise.End) < 0
	})
	return e.confineExciseError(e.findShard(excise.Start), divided, err)
}

// uncheckedSeeks are the functions in which Pebble v2.1.7 takes a failed read of a table that it divides for its
// end, and so drops the records outside the excised range. TestRewrite_LosesNoRecordWhenAnyReadFails verifies the names.
var uncheckedSeeks = []string{"pebble/v2.determineLeftTableBounds", "pebble/v2.determineRightTableBounds"}

// checkTableRead follows a failed read or checksum of the table at path, on the reader's goroutine. It stops the engine
// before the MANIFEST changes if Pebble ignores the failure. Only the call stack tells that read from those of clients.
func (fs *guardedFS) checkTableRead(path string, err error) {
	const maxCallDepth = 64
	var callers [maxCallDepth]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers[:])])
	for hasMore := true; hasMore; {
		var frame runtime.Frame
		frame, hasMore = frames.Next()
		if slices.ContainsFunc(uncheckedSeeks, func(name string) bool { return strings.HasSuffix(frame.Function, name) }) {
			fs.recordFailure(fmt.Errorf("read %s while it is being divided: %w", path, err))
		}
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
