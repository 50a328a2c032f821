package engine

import (
	"bytes"
	"errors"
	"reflect"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
)

// Detach makes the view keep only the files of the tables that overlap its range, and of its shard's runs. Until then it keeps those of all shards,
// because an iterator pins Pebble's whole version. It suits a slow ascending walk, and precedes the first step.
// It lists the shard's tables, so it must not run on a worker. The walk then bypasses the block cache.
func (v *View) Detach() error {
	if v.isStarted || v.order == descending || v.detached != nil {
		return errors.New("view: Detach expects an attached, ascending view before its first step")
	}
	if err := v.beginCall(); err != nil {
		return err
	}
	defer v.engine.calls.Done()
	upper := v.upper
	if owner := v.engine.findShard(v.lower); owner != nil && bytes.Compare(upper, owner.span.End) < 0 {
		upper = owner.span.End
	}
	levels := listPinnedTables(v.iterator, v.lower, upper)
	for level := range levels {
		levels[level] = slices.DeleteFunc(levels[level], func(table pebble.SSTableInfo) bool {
			return !isRunKey(table.Smallest.UserKey) && bytes.Compare(table.Smallest.UserKey, v.upper) >= 0
		})
	}
	v.detached = v.engine.retainFiles(levels)
	return v.pinnedIterator.Close()
}

// TolerateSharedDamage makes a damaged table of several shards fail only the walk of a detached view. Otherwise it stops the engine.
// It suits a walk that all replicas of a shard run at once, which must not stop a majority.
func (v *View) TolerateSharedDamage() { v.toleratesSharedDamage = true }

func (v *View) checkCursorError(err error) error {
	if v.toleratesSharedDamage && errors.Is(err, errDamagedSharedTable) {
		// The result must not wrap disk.ErrCorrupt, which fails the store.
		return errors.New(err.Error())
	}
	return v.engine.checkError(err)
}

// retainFiles requires that an iterator pins the tables.
func (e *Engine) retainFiles(levels [][]pebble.SSTableInfo) *detachedCursor {
	cursor := &detachedCursor{engine: e, levels: levels}
	e.fs.retained.addTables(cursor.listFiles())
	return cursor
}

// retainTables keeps the files of the current tables that overlap [lower, upper), until the caller closes the result.
func (e *Engine) retainTables(lower, upper []byte) (*detachedCursor, error) {
	pinned, err := e.pinTables(nil)
	if err != nil {
		return nil, err
	}
	defer pinned.Close()
	return e.retainFiles(listPinnedTables(pinned.iterator, lower, upper)), nil
}

// listPinnedTables returns the tables of an iterator's version that overlap [lower, upper), in the order of SSTables, with the size of the
// whole file in Size. Unlike SSTables, it visits no others below level 0. The version is private: TestDetach_KeepsOnlyTheFilesOfItsRange verifies the names.
func listPinnedTables(iterator *pebble.Iterator, lower, upper []byte) (levels [][]pebble.SSTableInfo) {
	version, bounds := getField(reflect.ValueOf(iterator), "readState", "current"), pebble.KeyRange{Start: lower, End: upper}
	for level := range getField(version, "Levels").Len() {
		var tables []pebble.SSTableInfo
		overlapping := version.MethodByName("Overlaps").Call([]reflect.Value{reflect.ValueOf(level), reflect.ValueOf(bounds.UserKeyBounds())})[0]
		for metadata := range overlapping.MethodByName("All").Call(nil)[0].Seq() {
			table := pebble.SSTableInfo{TableInfo: metadata.Interface().(interface{ TableInfo() pebble.TableInfo }).TableInfo()}
			if bytes.Compare(table.Smallest.UserKey, upper) < 0 && table.Largest.IsUpperBoundFor(bytes.Compare, lower) {
				reflect.ValueOf(&table.BackingSSTNum).Elem().Set(getField(metadata, "TableBacking", "DiskFileNum"))
				table.Size = getField(metadata, "TableBacking", "Size").Uint()
				tables = append(tables, table)
			}
		}
		levels = append(levels, tables)
	}
	return levels
}

// detachedCursor is an ascending keyCursor that reads retained table files without Pebble's iterator.
type detachedCursor struct {
	engine *Engine
	levels [][]pebble.SSTableInfo
	// merger is nil before the seek, and after a failed one.
	merger *salvageMerger
	err    error
}

// listFiles returns the files by path.
func (c *detachedCursor) listFiles() map[string]retainedFile {
	e, files := c.engine, map[string]retainedFile{}
	for _, table := range slices.Concat(c.levels...) {
		files[e.fs.PathJoin(e.options.Directory, getFileName(table))] = retainedFile{size: table.Size, owner: e.findShard(table.Smallest.UserKey)}
	}
	return files
}

func (c *detachedCursor) seekFirstKey(lower, upper []byte) {
	c.merger, c.err = c.engine.newMerger(keyspace.Span{End: upper}, c.levels, lower, stopAtDamage)
}

func (c *detachedCursor) advanceKey()               { c.err = c.merger.advanceKey() }
func (c *detachedCursor) hasKey() bool              { return c.err == nil && c.merger.key != nil }
func (c *detachedCursor) getKey() []byte            { return c.merger.key }
func (c *detachedCursor) getValue() ([]byte, error) { return c.merger.value, nil }
func (c *detachedCursor) getError() error           { return c.err }

// getBlockBytes is 0, so only the number of dead records ends a step.
func (c *detachedCursor) getBlockBytes() uint64 { return 0 }

func (c *detachedCursor) getOverwrittenBytes() uint64 { return c.merger.overwrittenBytes }

func (c *detachedCursor) close() {
	if c.merger != nil {
		c.merger.closeTables()
	}
	e := c.engine
	// After Engine.Close, the next Open deletes the obsolete files.
	if e.beginCall() != nil {
		return
	}
	defer e.calls.Done()
	for _, path := range e.fs.retained.removeTables(c.listFiles()) {
		_ = e.fs.Remove(path) // The next Open deletes a file that remains.
	}
}
