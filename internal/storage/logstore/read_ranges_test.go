package logstore

import (
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/wire"
)

// verifyRanges reads a random part of each shard's unflushed entries with ReadRanges.
func (h *harness) verifyRanges() {
	var ranges []Range
	for _, id := range slices.Sorted(maps.Keys(h.getState().shards)) {
		if shard := h.getState().shards[id]; shard.flushedIndex < shard.getLastIndex() {
			// The harness's random source would change its schedule.
			margin := (shard.getLastIndex() - shard.flushedIndex) / 4
			ranges = append(ranges, Range{Shard: id, ReplicaID: shard.replicaID, FirstIndex: shard.flushedIndex + 1 + margin, LastIndex: shard.getLastIndex() - margin})
		}
	}
	for len(ranges) > 0 {
		h.store.ReadRanges(ranges, 20<<10)
		for index := range ranges {
			read := &ranges[index]
			require.NoError(h.t, read.Err)
			decoder := wire.NewDecoder(read.Entries)
			for range read.Count {
				h.verifyEntry(read.Shard, read.FirstIndex, decoder.ReadEntry(read.FirstIndex))
				read.FirstIndex++
			}
			require.Zero(h.t, decoder.Len())
			require.LessOrEqual(h.t, read.FirstIndex, read.LastIndex+1)
			read.Entries, read.Count = nil, 0
		}
		ranges = slices.DeleteFunc(ranges, func(read Range) bool { return read.FirstIndex > read.LastIndex })
	}
}
