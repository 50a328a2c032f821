package engine

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
)

// The histogram estimates dead records for a whole shard, and knows no overwritten ones. A walk sees them all, so it reports
// two cases. A scan that has passed mostly dead keys gets its range rewritten, however small a part of the shard they are.
// A walk of a whole shard, such as the scrub's, gives its overwritten bytes to the next check for a rewrite.

const (
	// minDeadKeyCount takes a scan about as long as a rewrite of their range.
	minDeadKeyCount = 1024
	// maxLiveBytesPerDeadKey bounds what that rewrite copies.
	maxLiveBytesPerDeadKey = 256
)

// deadKeys describes what one step of a scan has passed in the tables.
type deadKeys struct {
	// flushedTime is nil if the walk counts nothing.
	flushedTime *shardtime.Time
	// first and last are in the order of the walk.
	first, last []byte
	count       int
	// liveBytes lie between first and last, and laterBytes after last.
	liveBytes, laterBytes int
}

func (d *deadKeys) addLiveRecord(size int) {
	if d.count > 0 {
		d.laterBytes += size
	}
}

// addDeadRecord ignores a record that a rewrite would keep.
func (d *deadKeys) addDeadRecord(key, value []byte) {
	if d.flushedTime == nil {
		return
	} else if _, isLive := getExpiry(key, value, d.flushedTime); isLive {
		d.addLiveRecord(len(key) + len(value))
		return
	}
	if d.count == 0 {
		d.first = bytes.Clone(key)
	}
	d.last, d.count, d.liveBytes, d.laterBytes = append(d.last[:0], key...), d.count+1, d.liveBytes+d.laterBytes, 0
}

// startDeadKeys counts only for a view within one slot and kind, of the current tables. Older ones may have been rewritten.
func (v *View) startDeadKeys(owner *shard) deadKeys {
	if owner == nil || mayIncludeRuns(v.lower, v.upper) || keyspace.GetKind(v.lower) == keyspace.KindState || v.generation < owner.rangeGeneration.Load() {
		return deadKeys{}
	}
	return deadKeys{flushedTime: owner.flushedTime.Load()}
}

func (e *Engine) reportDeadKeys(owner *shard, dead *deadKeys) {
	if dead.count < minDeadKeyCount || dead.liveBytes > dead.count*maxLiveBytesPerDeadKey {
		return
	}
	if bytes.Compare(dead.first, dead.last) > 0 {
		dead.first, dead.last = dead.last, dead.first
	}
	// Another report may replace this one. The next scan then repeats it.
	owner.deadRange.Store(&pebble.KeyRange{Start: dead.first, End: append(dead.last, 0)})
	e.scheduler.addExpiryCandidate(owner)
}

// extendDeadRange adds the adjacent deleted and expired keys of the same slot and kind, because a scan reports only one step of them.
func (e *Engine) extendDeadRange(dead *pebble.KeyRange, shardTime *shardtime.Time) error {
	lower, upper := bytes.Clone(dead.Start[:keyspace.PrefixSize]), bytes.Clone(dead.End[:keyspace.PrefixSize])
	upper[keyspace.PrefixSize-1]++
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	findBound := func(isValid bool, advance func() bool) []byte {
		// Expired records count toward the chunk that the rewrite reads.
		for size := 0; isValid; isValid = advance() {
			size += len(iterator.Key()) + len(iterator.Value())
			if _, isLive := getExpiry(iterator.Key(), iterator.Value(), shardTime); isLive || size > e.tuning.RewriteChunkSize/4 {
				return bytes.Clone(iterator.Key())
			}
		}
		err = cmp.Or(err, iterator.Error())
		return nil
	}
	if key := findBound(iterator.SeekLT(dead.Start), iterator.Prev); key != nil {
		lower = slices.Concat(key, []byte{0})
	}
	if key := findBound(iterator.SeekGE(dead.End), iterator.Next); key != nil {
		upper = key
	}
	dead.Start, dead.End = lower, upper
	return cmp.Or(iterator.Close(), err)
}

// rewriteDeadRange replaces the range that a scan has reported for a locked shard, if any, with its live records.
func (e *Engine) rewriteDeadRange(owner *shard) error {
	dead, shardTime := owner.deadRange.Swap(nil), owner.flushedTime.Load()
	if dead == nil || shardTime == nil {
		return nil
	}
	if err := e.extendDeadRange(dead, shardTime); err != nil {
		return err
	}
	writer := tableWriter{engine: e, category: rewriteCategory, tableSize: uint64(e.tuning.TableSize)}
	defer writer.removeTables()
	end, err := e.copyLiveRecords(&writer, &rewriteProgress{nextKey: dead.Start}, dead.End, shardTime)
	if err == nil {
		err = writer.finishTable()
	}
	if err == nil {
		err = e.ingestTables(e.ctx, writer.paths, pebble.KeyRange{Start: dead.Start, End: end}, nil)
	}
	if err != nil {
		return err
	}
	writer.paths = nil
	owner.rangeGeneration.Store(e.generation.Load())
	e.updateStats(func(stats *Stats) { stats.ExpiryBytes += writer.size })
	return nil
}

// reportOverwrittenBytes follows the last key of a walk.
func (v *View) reportOverwrittenBytes(owner *shard, tables keyCursor) {
	if owner == nil || bytes.Compare(v.lower, owner.span.Start) > 0 || bytes.Compare(v.upper, owner.span.End) < 0 {
		return
	}
	if size := tables.getOverwrittenBytes(); size >= v.engine.tuning.MinExpiredBytes {
		owner.overwrittenBytes.Store(size)
		v.engine.scheduler.addExpiryCandidate(owner)
	}
}
