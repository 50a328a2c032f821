package engine

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/wire"
)

// maxBucketCount exceeds the number of buckets that cloneAt can return.
const maxBucketCount = 32 * 64

// expiryHistogram estimates how many of a shard's stored bytes have expired or are deleted.
// It is stored in the state key, so it survives restarts without a scan. It
// overestimates when a record with a TTL is overwritten, which costs a rewrite
// but never correctness. No stored record outlasts the last bucket of its clock.
type expiryHistogram struct {
	expiredBytes uint64
	// Data records expire by deadline time, and idempotency records by retention time, which stands still during an outage.
	deadlines, retentions expiryBuckets
	// retentionLag is that of the state with which the histogram is stored.
	retentionLag int64
}

// expiryBuckets maps a time, which is odd, to the bytes that have expired by then.
type expiryBuckets map[uint64]uint64

func newExpiryHistogram() *expiryHistogram {
	return &expiryHistogram{deadlines: expiryBuckets{}, retentions: expiryBuckets{}}
}

// addRecord counts size bytes that expire at expiresAt, after shardTime. The
// bucket width is a power of two, at least 1,024 ms and otherwise at most 1/16
// of the remaining lifetime, so each doubling of lifetime has at most 32 buckets.
func (b expiryBuckets) addRecord(size int, expiresAt, shardTime uint64) {
	b[expiresAt|(getBucketWidth(expiresAt, shardTime)-1)] += uint64(size)
}

func getBucketWidth(expiresAt, shardTime uint64) uint64 {
	return 1 << max(10, bits.Len64(expiresAt-shardTime)-5)
}

// cloneAt returns the buckets after shardTime, as wide as addRecord makes them at that time.
func (b expiryBuckets) cloneAt(shardTime uint64) expiryBuckets {
	clone := make(expiryBuckets, len(b))
	for expiresAt, size := range b {
		if expiresAt > shardTime {
			clone.addRecord(int(size), expiresAt, shardTime)
		}
	}
	return clone
}

func (b expiryBuckets) sumBytesUpTo(shardTime uint64) (size uint64) {
	for expiresAt, bucketSize := range b {
		if expiresAt <= shardTime {
			size += bucketSize
		}
	}
	return size
}

// addRecord takes the result of getExpiry.
func (h *expiryHistogram) addRecord(key, value []byte, expiresAt uint64, shardTime *shardtime.Time) {
	if size := len(key) + len(value); keyspace.GetKind(key).UsesRetentionTime() {
		h.retentions.addRecord(size, expiresAt, shardTime.GetRetention())
	} else {
		h.deadlines.addRecord(size, shardTime.ToDeadline(expiresAt), shardTime.Deadline)
	}
}

// getReachedDeadline returns a deadline time up to which the counted records have expired at shardTime.
func (h *expiryHistogram) getReachedDeadline(shardTime *shardtime.Time) uint64 {
	// Only a rewind lowers the lag, so the latest one then covers every counted record.
	for _, rewind := range shardTime.Rewinds {
		if shardTime.RetentionLag < h.retentionLag && rewind.LastVersion == shardTime.RewindBound.GetLastVersion() {
			return rewind.TimeMs
		}
	}
	return shardTime.Deadline
}

func (h *expiryHistogram) getExpiredBytesAt(shardTime *shardtime.Time) uint64 {
	return h.expiredBytes + h.deadlines.sumBytesUpTo(h.getReachedDeadline(shardTime)) + h.retentions.sumBytesUpTo(shardTime.GetRetention())
}

// cloneAt returns a copy in which the buckets up to shardTime have expired.
func (h *expiryHistogram) cloneAt(shardTime *shardtime.Time) *expiryHistogram {
	return &expiryHistogram{
		expiredBytes: h.getExpiredBytesAt(shardTime), retentionLag: shardTime.RetentionLag,
		deadlines: h.deadlines.cloneAt(h.getReachedDeadline(shardTime)), retentions: h.retentions.cloneAt(shardTime.GetRetention()),
	}
}

func (h *expiryHistogram) getLastExpiry() (lastExpiry uint64) {
	for expiresAt := range h.mergeBuckets() {
		lastExpiry = max(lastExpiry, expiresAt|1)
	}
	return lastExpiry
}

// getLastExpiryOfKind returns a time, in the clock of kind, by which its stored records with an expiry have expired.
func (h *expiryHistogram) getLastExpiryOfKind(kind keyspace.Kind) (lastExpiry uint64) {
	buckets := h.deadlines
	if kind.UsesRetentionTime() {
		buckets = h.retentions
	}
	for expiresAt := range buckets {
		lastExpiry = max(lastExpiry, expiresAt)
	}
	return lastExpiry
}

// GetLastExpiry returns a retention time by which the stored records of a loaded or installed
// shard have expired, or 0 if none will. It does not block.
func (e *Engine) GetLastExpiry(span keyspace.Span) uint64 {
	if shard := e.findShard(span.StateKey); shard != nil {
		return shard.lastExpiry.Load()
	}
	return 0
}

// stagedHistogram collects expiry times of one clock before the shard's time is known.
type stagedHistogram struct {
	buckets expiryBuckets
	// firstExpiry, the earliest so far, approximates the shard's time.
	firstExpiry uint64
}

func (s *stagedHistogram) addRecord(size int, expiresAt uint64) {
	if s.buckets == nil {
		s.buckets, s.firstExpiry = expiryBuckets{}, expiresAt
	}
	s.firstExpiry = min(s.firstExpiry, expiresAt)
	if s.buckets.addRecord(size, expiresAt, s.firstExpiry); len(s.buckets) > maxBucketCount {
		s.buckets = s.buckets.cloneAt(s.firstExpiry - 1)
	}
}

// mergeBuckets returns all buckets in retention time, as earlier releases read them. Those of deadlines get an even time.
func (h *expiryHistogram) mergeBuckets() expiryBuckets {
	merged := maps.Clone(h.retentions)
	for expiresAt, size := range h.deadlines {
		merged[(expiresAt-uint64(h.retentionLag))&^1] += size
	}
	return merged
}

func (h *expiryHistogram) appendEncoding(buffer []byte) []byte {
	buckets := h.mergeBuckets()
	buffer = binary.AppendUvarint(buffer, h.expiredBytes)
	buffer = binary.AppendUvarint(buffer, uint64(len(buckets)))
	for _, expiresAt := range slices.Sorted(maps.Keys(buckets)) {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, expiresAt), buckets[expiresAt])
	}
	return buffer
}

// decodeExpiryHistogram precedes splitBuckets.
func decodeExpiryHistogram(decoder *wire.Decoder) *expiryHistogram {
	histogram := newExpiryHistogram()
	histogram.expiredBytes = decoder.ReadUvarint()
	for range decoder.ReadCount() {
		expiresAt := decoder.ReadUvarint()
		histogram.retentions[expiresAt] = decoder.ReadUvarint()
	}
	return histogram
}

// splitBuckets is the inverse of mergeBuckets.
func (h *expiryHistogram) splitBuckets(retentionLag int64) {
	h.retentionLag = retentionLag
	for expiresAt, size := range h.retentions {
		if expiresAt%2 == 0 {
			h.deadlines[(expiresAt+uint64(retentionLag))|1] = size
			delete(h.retentions, expiresAt)
		}
	}
}
