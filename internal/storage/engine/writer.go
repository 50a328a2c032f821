package engine

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dorellpay/onelog/internal/keyspace"
)

// logIndexProperty names the table property that holds the highest log index.
const logIndexProperty = "onelog.log_index"

// tableWriter builds the synced tables of one ingestion in the staging directory.
type tableWriter struct {
	engine *Engine
	// category is rewriteCategory or empty.
	category vfs.DiskWriteCategory
	// logIndex is stamped on each table that finishes while it is not 0.
	logIndex uint64
	// tableSize is the size at which addEntry starts a new table. 0: never.
	tableSize uint64
	// isRun omits Pebble's filter, because a run has its own.
	isRun  bool
	writer *sstable.Writer
	paths  []string
	size   uint64 // Of the finished tables.
}

// addEntry adds a key that is above all others in the current table. An empty
// value is a tombstone.
func (w *tableWriter) addEntry(key, value []byte) error {
	if w.writer != nil && w.tableSize > 0 && w.writer.Raw().EstimatedSize() >= w.tableSize {
		if err := w.finishTable(); err != nil {
			return err
		}
	}
	if w.writer == nil {
		if err := w.createTable(); err != nil {
			return err
		}
	}
	if len(value) == 0 {
		return w.writer.Delete(key)
	}
	return w.writer.Set(key, value)
}

// addOperand adds a record whose value a compaction may discard: see
// recordMerger. It follows addState.
func (w *tableWriter) addOperand(key, value []byte) error { return w.writer.Merge(key, value) }

// addState adds the state key of span, and stamps the table with its index.
func (w *tableWriter) addState(span keyspace.Span, state storedState) error {
	state.shard = span.Shard
	value, err := encodeState(state)
	if err != nil {
		return err
	}
	w.logIndex = state.applied.GetIndex()
	return w.addEntry(span.StateKey, value)
}

// addStateTable finishes the current table and writes one with only the state key.
func (w *tableWriter) addStateTable(span keyspace.Span, state storedState) error {
	if err := w.finishTable(); err != nil {
		return err
	}
	if err := w.addState(span, state); err != nil {
		return err
	}
	return w.finishTable()
}

func (w *tableWriter) createTable() error {
	e := w.engine
	path := e.fs.PathJoin(e.options.Directory, stagingDirectory, fmt.Sprintf("%d.sst", e.stagingCount.Add(1)))
	file, err := e.fs.Create(path, cmp.Or(w.category, vfs.WriteCategoryUnspecified))
	if err != nil {
		return err
	}
	w.paths = append(w.paths, path)
	options := e.pebbleOptions.MakeWriterOptions(0, pebbleFormat.MaxTableFormat())
	options.DisableValueBlocks = true
	if w.isRun {
		options.FilterPolicy = pebble.NoFilterPolicy
	}
	options.BlockPropertyCollectors = []func() sstable.BlockPropertyCollector{
		func() sstable.BlockPropertyCollector { return logIndexCollector{&w.logIndex} },
	}
	w.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	return nil
}

// finishTable syncs and closes the current table, if any.
func (w *tableWriter) finishTable() error {
	writer := w.writer
	if writer == nil {
		return nil
	}
	w.writer = nil
	if err := writer.Close(); err != nil {
		return err
	}
	metadata, err := writer.Metadata()
	if err != nil {
		return err
	}
	w.size += metadata.Size
	return nil
}

// removeTables deletes the staged tables. Open deletes any that remain.
func (w *tableWriter) removeTables() {
	_ = w.finishTable()
	for _, path := range w.paths {
		// After Close, the name may belong to the next engine in the directory.
		if w.engine.ctx.Err() == nil {
			_ = w.engine.fs.Remove(path)
		}
	}
	w.paths = nil
}

// logIndexCollector writes logIndexProperty, and no block properties.
type logIndexCollector struct{ logIndex *uint64 }

func (logIndexCollector) Name() string                                   { return logIndexProperty }
func (logIndexCollector) AddPointKey(sstable.InternalKey, []byte) error  { return nil }
func (logIndexCollector) AddRangeKeys(sstable.Span) error                { return nil }
func (logIndexCollector) SupportsSuffixReplacement() bool                { return false }
func (logIndexCollector) AddPrevDataBlockToIndexBlock()                  {}
func (logIndexCollector) FinishDataBlock(buffer []byte) ([]byte, error)  { return buffer, nil }
func (logIndexCollector) FinishIndexBlock(buffer []byte) ([]byte, error) { return buffer, nil }

func (logIndexCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}

func (c logIndexCollector) FinishTable(buffer []byte) ([]byte, error) {
	return binary.AppendUvarint(buffer, *c.logIndex), nil
}
