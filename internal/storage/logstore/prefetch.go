package logstore

import "github.com/dorellpay/onelog/internal/prefetch"

// maxPrefetchCount bounds the records of a frame whose shards are prefetched. Later records mostly repeat those shards.
const maxPrefetchCount = 128

// prefetchShards prepares applyRecord.
func (x *logIndex) prefetchShards(records []record) {
	shards := make([]*shardState, 0, maxPrefetchCount)
	for index := range min(len(records), maxPrefetchCount) {
		if shard := x.shards[records[index].shard]; shard != nil {
			prefetch.LoadValue(shard)
			shards = append(shards, shard)
		}
	}
	for _, shard := range shards {
		prefetch.LoadEnd(shard.Terms)
		prefetch.LoadEnd(shard.extents)
	}
	for _, shard := range shards {
		if count := len(shard.extents); count > 0 {
			prefetch.LoadEnd(shard.extents[count-1].locations)
		}
	}
}
