package engine

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/wire"
)

// maxBucketCount exceeds the number of buckets that cloneAt can return.
const maxBucketCount = 32 * 64

// expiryHistogram estimates how many of a shard's stored bytes have expired or are deleted.
// It is stored in the state key, so it survives restarts without a scan. It
// overestimates when a record with a TTL is overwritten, which costs a rewrite
// but never correctness.
type expiryHistogram struct {
	expiredBytes uint64
	// buckets maps a retention time, which never decreases, to the bytes that have expired by then.
	buckets map[uint64]uint64
}

func newExpiryHistogram() *expiryHistogram {
	return &expiryHistogram{buckets: map[uint64]uint64{}}
}

// addRecord counts size bytes that expire at expiresAt, after shardTime. The
// bucket width is a power of two, at least 1,024 ms and otherwise at most 1/16
// of the remaining lifetime, so each doubling of lifetime has at most 32 buckets.
func (h *expiryHistogram) addRecord(size int, expiresAt, shardTime uint64) {
	width := uint64(1) << max(10, bits.Len64(expiresAt-shardTime)-5)
	h.buckets[expiresAt|(width-1)] += uint64(size)
}

// cloneAt returns a copy in which the buckets up to shardTime have expired,
// and the others are as wide as addRecord makes them at shardTime.
func (h *expiryHistogram) cloneAt(shardTime uint64) *expiryHistogram {
	clone := &expiryHistogram{expiredBytes: h.expiredBytes, buckets: make(map[uint64]uint64, len(h.buckets))}
	for expiresAt, size := range h.buckets {
		if expiresAt <= shardTime {
			clone.expiredBytes += size
		} else {
			clone.addRecord(int(size), expiresAt, shardTime)
		}
	}
	return clone
}

// getExpiredBytesAt returns the expiredBytes of cloneAt.
func (h *expiryHistogram) getExpiredBytesAt(shardTime uint64) uint64 {
	size := h.expiredBytes
	for expiresAt, bucketSize := range h.buckets {
		if expiresAt <= shardTime {
			size += bucketSize
		}
	}
	return size
}

func (h *expiryHistogram) getLastExpiry() (lastExpiry uint64) {
	for expiresAt := range h.buckets {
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
	histogram *expiryHistogram
	// firstExpiry, the earliest so far, approximates the shard's time.
	firstExpiry uint64
}

func (s *stagedHistogram) addRecord(size int, expiresAt uint64) {
	if s.histogram == nil {
		s.histogram, s.firstExpiry = newExpiryHistogram(), expiresAt
	}
	s.firstExpiry = min(s.firstExpiry, expiresAt)
	if s.histogram.addRecord(size, expiresAt, s.firstExpiry); len(s.histogram.buckets) > maxBucketCount {
		s.histogram = s.histogram.cloneAt(s.firstExpiry - 1)
	}
}

// addTo adds the buckets to target, each earlier by lag.
func (s *stagedHistogram) addTo(target *expiryHistogram, lag int64) {
	if s.histogram != nil {
		for expiresAt, size := range s.histogram.buckets {
			target.buckets[uint64(max(int64(expiresAt)-lag, 0))] += size
		}
	}
}

func (h *expiryHistogram) appendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, h.expiredBytes)
	buffer = binary.AppendUvarint(buffer, uint64(len(h.buckets)))
	for _, expiresAt := range slices.Sorted(maps.Keys(h.buckets)) {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, expiresAt), h.buckets[expiresAt])
	}
	return buffer
}

func decodeExpiryHistogram(decoder *wire.Decoder) *expiryHistogram {
	histogram := newExpiryHistogram()
	histogram.expiredBytes = decoder.ReadUvarint()
	for range decoder.ReadCount() {
		expiresAt := decoder.ReadUvarint()
		histogram.buckets[expiresAt] = decoder.ReadUvarint()
	}
	return histogram
}
