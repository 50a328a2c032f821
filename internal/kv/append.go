package kv

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// flushedSkipCount versions are skipped at a key that only a fetch has found, so that a long run of such keys takes few fetches.
const flushedSkipCount = 256

// appendDigits appends the end of the key that an append with version creates.
func appendDigits(prefix []byte, version uint64) []byte {
	return fmt.Appendf(prefix, "%0*d", request.AppendDigitCount, version)
}

// assignAppendVersions fills scratch.appendVersions. It returns false if Task.FetchRecords must run first.
//
// Invariant: the digits of an append are its record's version. So they grow wherever the shard's version counter
// does, and no two appends share a key. A caller can still have put that key, so an append skips each version whose
// key may have a record, is locked, or is named by its own request.
func (e *Evaluator) assignAppendVersions(task *Task, now uint64, scratch *Scratch) bool {
	if e.isRewindDue(now) {
		// A rewind takes a version, and ends the records up to that version by the time before it.
		e.OpenEntry(now)
	}
	isComplete, version := true, e.lastVersion
	scratch.appendVersions = scratch.appendVersions[:0]
	for index, operation := range task.Request.Operations {
		switch {
		case task.lookups[index].isRemote:
		case request.IsPut(operation), operation.Type == request.Increment:
			version++
		case operation.Type == request.Append:
			var isKnown bool
			version, isKnown = e.findAbsentKey(task, index, max(version+1, e.minAppendVersion), scratch)
			isComplete = isComplete && isKnown
		}
		scratch.appendVersions = append(scratch.appendVersions, version)
	}
	return isComplete
}

// findAbsentKey returns a version of at least minVersion whose key under the prefix of the append at index has no record.
// If only a fetch can tell, it requests one and returns false.
func (e *Evaluator) findAbsentKey(task *Task, index int, minVersion uint64, scratch *Scratch) (version uint64, isKnown bool) {
	current := &task.lookups[index]
	for version = minVersion; ; version++ {
		scratch.key = appendDigits(task.appendKey(scratch.key[:0], index), version)
		digits := scratch.key[len(scratch.key)-request.AppendDigitCount:]
		userKey := scratch.key[len(scratch.key)-len(digits)-len(task.Request.Operations[index].Key):]
		_, isProposed := e.overlay[string(scratch.key)]
		_, isUnflushed := e.state.findUnflushed(scratch.key)
		isNamed := slices.ContainsFunc(task.Request.Operations, func(other *onelogv1.Operation) bool { return bytes.Equal(other.Key, userKey) })
		if isProposed || isUnflushed || isNamed || e.locks.ContainsKey(userKey) {
			continue
		}
		if scratch.MayContain != nil && !scratch.MayContain(scratch.key) {
			return version, true
		}
		if current.status == lookupFetched && bytes.Compare(digits, current.record[:len(digits)]) >= 0 {
			order := bytes.Compare(digits, current.record[len(digits):])
			if order < 0 {
				return version, true
			}
			if order == 0 {
				// A repeat of a request that exceeds its number of fetches continues from here.
				version += flushedSkipCount
				e.minAppendVersion = version + 1
				continue
			}
		}
		current.status, current.record = lookupRequested, bytes.Clone(digits)
		return version, false
	}
}

// fetchAbsentRange serves the lookup of an append, whose record has the digits of the lowest key in question. It adds the
// suffix of the first key that may have a record. One key would not do, because other requests take versions during the fetch.
func (t *Task) fetchAbsentRange(reader RecordReader, index int, keyBuffer []byte) error {
	current := &t.lookups[index]
	prefix := t.appendKey(keyBuffer[:0], index)
	firstKey, err := reader.FindFirstKey(slices.Concat(prefix, current.record), append(prefix, '9'+1))
	if err != nil {
		return err
	}
	// One byte after the digits decides the order, and bounds the task's memory.
	suffix := firstKey[len(prefix):min(len(firstKey), len(prefix)+request.AppendDigitCount+1)]
	current.status, current.record = lookupFetched, append(current.record, suffix...)
	return nil
}
