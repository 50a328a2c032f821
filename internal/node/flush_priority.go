package node

import (
	"github.com/dorellpay/onelog/internal/priority"
	"github.com/dorellpay/onelog/internal/storage/memtable"
)

// largeRecordSize leaves at most 16 records to a block of a table.
const largeRecordSize = 1 << 10

// saturatedUtilization leaves a thread of low priority less than the flushes need, which would throttle the writes. See journal/credits.md.
const saturatedUtilization = 0.9

// hasSmallRecords reports whether a flush gains from a low priority. That locks it to a thread, and Pebble hands
// each block to another goroutine. With large records, the two thread switches cost more than building the block.
func hasSmallRecords(table *memtable.Table) bool {
	return table != nil && table.GetSize() < table.GetCount()*largeRecordSize
}

// setFlushPriority lowers that of the calling goroutine while flushes keep up at that priority. Other processes can
// starve them without a high utilization of this node.
func (w *worker) setFlushPriority(flush *shardFlush) {
	if hasSmallRecords(flush.request.Table) && !w.flusher.isLate.Load() && w.store.health.GetUtilization() < saturatedUtilization {
		priority.LowerPermanently()
	}
}
