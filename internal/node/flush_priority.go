package node

import "github.com/dorellpay/onelog/internal/storage/engine"

// largeRecordSize leaves at most 16 records to a block of a table.
const largeRecordSize = 1 << 10

// saturatedUtilization leaves a thread of low priority less than the flushes need, which would throttle the writes. See journal/credits.md.
const saturatedUtilization = 0.9

// hasSmallRecords reports whether a flush gains from a low priority. That locks it to a thread, and Pebble hands
// each block to another goroutine. With large records, the two thread switches cost more than building the block.
func hasSmallRecords(requests []engine.FlushRequest) bool {
	size, recordCount := 0, 0
	for _, request := range requests {
		if table := request.Table; table != nil {
			size, recordCount = size+table.GetSize(), recordCount+table.GetCount()
		}
	}
	return size < recordCount*largeRecordSize
}
