package engine

import (
	"cmp"
	"context"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
)

// A bucket of the histogram counts as expired only at its end, which for a TTL of a day can be an hour after its records.
// A full disk cannot wait for that, so it reads their expiry times again. The buckets near the present are then narrow.

// maxAwaitedBucketWidth is the delay, in milliseconds, that is not worth a read of the shard.
const maxAwaitedBucketWidth = 1 << 13

// sumBegunBytes returns the bytes of the wide buckets that may have begun by shardTime, and have not ended.
// No bucket was filled before minFillTime.
func (b expiryBuckets) sumBegunBytes(shardTime, minFillTime uint64) (size uint64) {
	for end, bucketSize := range b {
		width := min(uint64(1)<<min(bits.TrailingZeros64(^end), 63), getBucketWidth(end, minFillTime))
		if end > shardTime && end-shardTime < width && width > maxAwaitedBucketWidth {
			size += bucketSize
		}
	}
	return size
}

// refineDeadlines replaces the deadline buckets of a locked shard that is short of space, if those that have begun could make a rewrite due.
func (e *Engine) refineDeadlines(owner *shard, shardTime *shardtime.Time) error {
	histogram, now := owner.histogram, shardTime.Deadline
	if !e.isShortOfSpace.Load() || len(shardTime.Rewinds) > 0 || e.hasDamagedTable(owner) {
		return nil
	}
	begunBytes := histogram.deadlines.sumBegunBytes(now, min(owner.refinedTime, now))
	if begunBytes == 0 {
		return nil
	} else if isDue, err := e.isRewriteDue(owner, histogram.getExpiredBytesAt(shardTime)+begunBytes, true); !isDue {
		return err
	}
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: owner.span.Start, UpperBound: getRunsStart(owner.span)})
	if err != nil {
		return err
	}
	refined, remainder := expiryBuckets{}, histogram.deadlines.sumBytesUpTo(^uint64(0))
	for iterator.First(); iterator.Valid() && e.ctx.Err() == nil; iterator.Next() {
		key, value := iterator.Key(), iterator.Value()
		record, err := decodeHeader(value)
		if err != nil || record.ExpiresAt == 0 || keyspace.GetKind(key).UsesRetentionTime() {
			continue
		}
		size := len(key) + len(value)
		if remainder -= min(uint64(size), remainder); record.IsExpired(now) {
			refined[(now-1)|1] += uint64(size)
		} else {
			refined.addRecord(size, record.ExpiresAt, now)
		}
	}
	if err := cmp.Or(iterator.Close(), context.Cause(e.ctx)); err != nil {
		return err
	}
	// The remainder is overwritten records, whose times are unknown.
	refined[histogram.getLastExpiryOfKind(keyspace.KindData)] += remainder
	histogram.deadlines, owner.refinedTime = refined, now
	return nil
}
