package kv

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shardtime"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	defaultScanLimit = 100
	// A page allocates at least minSlabCount results at once, and the keys and
	// values of at most maxSlabBytes, unless one record is larger.
	minSlabCount = 8
	maxSlabBytes = 32 << 10
)

// ReadStatus tells what a read lacks.
type ReadStatus uint8

const (
	// ReadDone means that the response is valid.
	ReadDone ReadStatus = iota
	// ReadNeedsFetch means that Task.FetchRecords must run first.
	ReadNeedsFetch
	// ReadNeedsTime means that a record expires between shard time and now.
	// Shard time must advance through the log first, or a later leader with a
	// slower clock could revive the record.
	ReadNeedsTime
	// ReadNeedsStep means that a scan has passed only deleted and expired records
	// so far. ScanRecords must run again on the same view.
	ReadNeedsStep
	// ReadNeedsExpiry means that a record with on_expiry is due, or that the partition is being erased. The leader must finish that first.
	ReadNeedsExpiry
	// ReadNeedsOrder means that an intent may have committed. The leader must evaluate the read among the writes.
	ReadNeedsOrder
)

// ReadRecords answers a request of gets and checks from the applied state.
func (s *State) ReadRecords(task *Task, now uint64, scratch *Scratch) (*onelogv1.Response, ReadStatus) {
	if !s.resolveRecords(task, nil, &s.time, now, scratch) {
		return nil, ReadNeedsFetch
	}
	if scratch.hasExtension && slices.ContainsFunc(scratch.records, func(record keyspace.Record) bool { return isDue(record, now) }) {
		return nil, ReadNeedsExpiry
	}
	clearRewoundRecords(&s.time, task, scratch.records)
	readTime := s.time.Deadline
	for _, record := range scratch.records {
		if record.IsExpired(now) && !record.IsExpired(readTime) {
			return nil, ReadNeedsTime
		}
	}
	return executeOperations(task, requestTime{deadline: readTime}, 0, scratch), ReadDone
}

// GetScanBounds returns the engine keys [lower, upper) that a scan covers.
func (t *Task) GetScanBounds() (lower, upper []byte) {
	if t.IsSweep() {
		return t.expiries.sweep.lower, t.expiries.sweep.upper
	}
	scan := t.Request.Scan
	lower = keyspace.AppendKey(nil, t.slot, keyspace.KindData, scan.Prefix)
	upper = getPrefixEnd(lower)
	if bytes.Compare(scan.StartAfter, scan.Prefix) >= 0 {
		lower = append(keyspace.AppendKey(nil, t.slot, keyspace.KindData, scan.StartAfter), 0)
	}
	if len(scan.EndBefore) > 0 {
		if end := keyspace.AppendKey(nil, t.slot, keyspace.KindData, scan.EndBefore); bytes.Compare(end, upper) < 0 {
			upper = end
		}
	}
	if bytes.Compare(lower, upper) > 0 {
		lower = upper
	}
	return lower, upper
}

// getPrefixEnd returns the lowest key above all that start with an engine key. Its kind byte is below 0xFF, so one exists.
func getPrefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xFF {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// RecordWalker visits the live records of a key range in the scan's order. A step that has
// passed many dead records returns the key after which the next one continues.
type RecordWalker interface {
	WalkStep(shardTime shardtime.Time, visit func(key, record []byte) bool) (lastKey []byte, err error)
}

// ScanRecords reads one page, in one step, from a view of GetScanBounds that was
// taken at shardTime. It runs outside the worker.
func (t *Task) ScanRecords(view RecordWalker, shardTime shardtime.Time, now uint64) (*onelogv1.Response, ReadStatus, error) {
	if t.IsSweep() {
		return nil, ReadDone, t.expiries.scanSweep(view, shardTime)
	}
	limit := cmp.Or(int(t.Request.Scan.Limit), defaultScanLimit)
	response := &onelogv1.Response{Outcome: onelogv1.Outcome_OUTCOME_APPLIED, IsRanged: request.IsRanged(t.Request.Scan)}
	// The page reserves room for next_start_after.
	status, pageBytes := ReadDone, request.MaxKeySize
	var decodeError error
	var slab resultSlab
	lastKey, err := view.WalkStep(shardTime, func(key, encoded []byte) bool {
		var record keyspace.Record
		if record, decodeError = keyspace.DecodeRecord(encoded); decodeError != nil {
			return false
		}
		if record.IsExpired(now) {
			status = ReadNeedsTime
			return false
		}
		if isDue(record, now) && t.addDueRecord(key[keyspace.PrefixSize:], record.Version) == maxExpiryCount {
			return false
		}
		// The overhead covers the framing of a result, so a page fits a 4 MiB message.
		const resultOverhead = 48
		pageBytes += len(key) + len(record.Value) + resultOverhead
		if response.More = len(response.Results) == limit || pageBytes > maxResultBytes; response.More {
			return false
		}
		count := len(response.Results) + 1
		size := pageBytes + count*(request.ResultOverhead-resultOverhead)
		if !t.reserveResults(size, min(size/count*limit, maxCopiedBytes)) {
			response.Results = nil
			return false
		}
		slab.addResult(response, key[keyspace.PrefixSize:], record, limit)
		return true
	})
	if lastKey != nil {
		response.More, response.NextStartAfter = true, lastKey[keyspace.PrefixSize:]
		if t.Request.Scan.Reverse {
			response.NextEndBefore, response.NextStartAfter = response.NextStartAfter, nil
		}
		// Some callers can continue only after a result.
		if len(response.Results) == 0 && !t.Request.Scan.AllowEmpty {
			status = ReadNeedsStep
		}
	}
	if t.HasDueRecords() {
		status = ReadNeedsExpiry
	}
	return response, status, cmp.Or(err, decodeError)
}

// resultSlab is the unused memory of a page's allocations, which double in size.
type resultSlab struct {
	results []onelogv1.Result
	data    []byte
}

// addResult appends a copy of a record to response, which has fewer than limit results.
func (s *resultSlab) addResult(response *onelogv1.Response, key []byte, record keyspace.Record, limit int) {
	if count := len(response.Results); len(s.results) == 0 {
		s.results = make([]onelogv1.Result, min(count+minSlabCount, limit-count))
		response.Results = slices.Grow(response.Results, len(s.results))
	}
	if size := len(key) + len(record.Value); len(s.data) < size {
		s.data = make([]byte, max(size, min(size*len(s.results), maxSlabBytes)))
	}
	result := &s.results[0]
	result.Key, result.Value = s.copyBytes(key), s.copyBytes(record.Value)
	result.Version, result.ExpiresAtMs = record.Version, GetVisibleExpiry(record)
	s.results, response.Results = s.results[1:], append(response.Results, result)
}

func (s *resultSlab) copyBytes(source []byte) []byte {
	size := copy(s.data, source)
	copied := s.data[:size:size]
	s.data = s.data[size:]
	return copied
}
