package engine

import "github.com/cockroachdb/pebble/v2"

// GetLargestRawShardSize returns the most bytes of uncompressed keys and values that one shard's tables have,
// overwritten ones included. It opens every table, and skips a shard that cannot be read.
func (e *Engine) GetLargestRawShardSize() (largestSize uint64) {
	if e.beginCall() != nil {
		return 0
	}
	defer e.calls.Done()
	for _, shard := range e.listShards() {
		levels, _ := e.db.SSTables(pebble.WithKeyRangeFilter(shard.span.StateKey, shard.span.End), pebble.WithProperties())
		var size uint64
		for _, tables := range levels {
			for _, table := range tables {
				size += table.Properties.RawKeySize + table.Properties.RawValueSize
			}
		}
		largestSize = max(largestSize, size)
	}
	return largestSize
}
