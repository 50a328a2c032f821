package kv

import (
	"fmt"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/storage/recordcache"
	"github.com/dorellpay/onelog/internal/txn/lock"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// RecordReader reads encoded records from the engine.
type RecordReader interface {
	Get(key []byte) ([]byte, error)
	// FindFirstKey returns a key in [lower, upper] below which that range has no record.
	FindFirstKey(lower, upper []byte) ([]byte, error)
}

// FetchRecords reads the records that the last evaluation lacked. It runs
// outside the worker, on a reader that was created after that evaluation.
// keyBuffer is scratch space. It pauses when the records grow large, because
// the next evaluation may need no more.
func (t *Task) FetchRecords(reader RecordReader, keyBuffer []byte) error {
	if t.commit != nil {
		return t.commit.FetchRecords(reader, keyBuffer)
	} else if t.expiries != nil {
		err := t.expiries.fetchRecords(reader, keyBuffer)
		if err != nil {
			return err
		}
	}
	size := len(t.Request.Operations) * request.ResultOverhead
	for _, fetched := range t.lookups {
		size += len(fetched.record)
	}
	for index, pauseSize := 0, max(2*size, maxResultBytes+largeValueSize); index < len(t.lookups) && size <= pauseSize; index++ {
		if t.lookups[index].status != lookupRequested {
			continue
		}
		if t.lookups[index].name == lookupAppend {
			err := t.fetchAbsentRange(reader, index, keyBuffer)
			if err != nil {
				return err
			}
			continue
		}
		record, err := reader.Get(t.appendKey(keyBuffer[:0], index))
		if err != nil {
			return err
		}
		storedSize := len(record)
		record = t.trimRecord(index, record)
		size += len(record)
		if !t.reserveResults(size, min(size+len(record)*(len(t.Request.Operations)-1-index), maxCopiedBytes+largeValueSize)) {
			t.dropRecords()
			break
		}
		fetched := &t.lookups[index]
		fetched.status, fetched.hasValue, fetched.record = lookupFetched, len(record) == storedSize, record
	}
	return nil
}

// Scratch is reusable memory for evaluation. The shards of one worker share it.
type Scratch struct {
	// MayContain, if not nil, returns false only for a key that the engine lacks now.
	MayContain func(key []byte) bool
	// Cache may be nil.
	Cache *recordcache.Cache

	key, record, response []byte
	// cached holds the request's records that came from Cache.
	cached []byte
	// records is parallel to Task.lookups.
	records []keyspace.Record
	// hasExtension is set if one of records has an extension.
	hasExtension bool
	writes       []write
	// appendVersions is parallel to the operations of a request with an append, and valid for its appends.
	appendVersions []uint64
	// claims and claimIndexes are set by listClaims.
	claims       []lock.Claim
	claimIndexes []int
	// counters backs the values of the increments in writes.
	counters []byte
	decision nodev1.Decision
	// idleCommit is nil, or the memory of the last commit.
	idleCommit *commitTask
}

// findFlushed returns the record of scratch.key, which no memtable has, for task.lookups[index].
func (s *State) findFlushed(task *Task, index int, scratch *Scratch) (encoded []byte, isKnown bool) {
	usesCache := scratch.Cache != nil && keyspace.GetKind(scratch.key) == keyspace.KindData
	if fetched := &task.lookups[index]; fetched.status == lookupFetched {
		if usesCache && len(fetched.record) > 0 {
			scratch.Cache.Add(s.cacheOwner, scratch.key, fetched.record, fetched.hasValue)
		}
		return fetched.record, true
	}
	if usesCache {
		extended, hasValue := scratch.Cache.Get(scratch.cached, s.cacheOwner, scratch.key)
		if start := len(scratch.cached); extended != nil {
			scratch.cached = extended
			return extended[start:], hasValue || task.needsOnlyVersion(index, extended[start:])
		}
	}
	if isKnown = scratch.MayContain != nil && !scratch.MayContain(scratch.key); isKnown && task.Transaction != nil {
		// The evaluation after the votes needs no filter, unless a flush has ended the generation.
		task.lookups[index].status, task.lookups[index].hasValue = lookupFetched, true
	}
	return nil, isKnown
}

// resolveRecords fills scratch.records from the overlay, the memtables, the task's
// fetched records and the cache, in that order. If any is missing, it marks it for
// FetchRecords and returns false. It also returns false if the task lacks memory.
func (s *State) resolveRecords(task *Task, overlay map[string]overlayRecord, time *shardtime.Time, now uint64, scratch *Scratch) bool {
	if task.generation != s.generation {
		task.generation = s.generation
		task.dropRecords()
	}
	scratch.records, scratch.cached, scratch.hasExtension = scratch.records[:0], scratch.cached[:0], false
	complete, hasEnded, readBytes := true, false, 0
	for index := range task.lookups {
		var encoded []byte
		current := &task.lookups[index]
		isOperation := current.name.isOperation()
		if hasEnded && isOperation && current.name != lookupAppend {
			current.dropRecord()
		} else if !current.isBlind {
			scratch.key = task.appendKey(scratch.key[:0], index)
			if proposed, found := overlay[string(scratch.key)]; found {
				encoded = proposed.record
			} else if encoded, found = s.findUnflushed(scratch.key); !found {
				if encoded, found = s.findFlushed(task, index, scratch); !found {
					encoded, current.status, complete = nil, lookupRequested, false
				}
			}
		}
		record, err := keyspace.DecodeRecord(encoded)
		if err != nil {
			// Checksums cover every source, so this is a bug and not a disk fault.
			panic(fmt.Sprintf("decode record of %d bytes in slot %d: %v", len(encoded), current.slot, err))
		}
		scratch.records, scratch.hasExtension = append(scratch.records, record), scratch.hasExtension || len(record.Extension) > 0
		if len(record.Value) > largeValueSize && isOperation && !mayExpire(record, time, now) {
			hasEnded = task.endsExecution(index, record, &readBytes)
		}
	}
	return complete && task.reserveResults(task.estimateResults(scratch.records), 0)
}
