package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
)

// A run is an immutable, sorted set of one shard's records that expire, in a key range of its own. No other table
// overlaps that range, so Pebble puts the run into its last level and leaves it there. The engine merges runs
// itself, and drops each one whole when its last record has expired. See journal/runs.md.
//
// A shard's runs follow its other keys, which are its *main* keys, and so lie within its span:
//
//	last slot (2) | keyspace.KindRun | kind of the records | run ID (8) | engine key
//
// An entry's value starts with a uvarint, its rank. Of the entries of one key, that of the highest rank is the newest.
//
//   - A run of keyspace.KindIdempotency has whole records, which start with their expiry time.
//   - A run of keyspace.KindData has large records behind a tag. Each counts only while the main key has a stub with that tag.
//
// Invariants:
//
//  1. An idempotency record is never deleted, and each new version expires later than the previous one. So any runs may be
//     merged in any order, a duplicate is harmless, and the removal of an expired version reveals only expired ones.
//  2. A version in a run is newer than one under the main key: a shard with a run, or with lacksMainResults, writes no idempotency record there.
//  3. A run is ingested in one step with the state key and the stubs of its flush.
//  4. The runSet that a reader pins lists exactly the runs of the tables that it pins.
type run struct {
	// prefix precedes each engine key.
	prefix []byte
	// summary is nil until it has been read.
	summary atomic.Pointer[runSummary]
	// filter is nil while it is not in memory.
	filter atomic.Pointer[runFilter]
	// hiddenBytes is the size of the values without a stub. hasExactHiddenBytes is unset if it may be too low.
	hiddenBytes         atomic.Uint64
	hasExactHiddenBytes atomic.Bool
	// trailerDamage is nil, or the error of a read of the summary or the filter, which is not repeated.
	trailerDamage atomic.Pointer[error]
}

const (
	runIDOffset   = keyspace.PrefixSize + 1
	runPrefixSize = runIDOffset + 8

	// A run ends with entries that sort above every engine key: padding that ends the block of its last record, its summary, and the parts of its filter.
	// In a run of idempotency records the padding also ends its table, so no lookup opens the next.
	trailerPrefix = "\xff\xff\xff"
	summaryKey    = trailerPrefix + "\x00"
	filterPrefix  = trailerPrefix + "\x01"
)

// getRunsStart returns the end of the main keys of span.
func getRunsStart(span keyspace.Span) []byte {
	return keyspace.AppendKey(nil, getLastSlot(span), keyspace.KindRun, nil)
}

func getLastSlot(span keyspace.Span) uint16 { return binary.BigEndian.Uint16(span.End) }

func isRunKey(key []byte) bool {
	return len(key) >= runPrefixSize && keyspace.GetKind(key) == keyspace.KindRun
}

func (e *Engine) newRun(span keyspace.Span, kind keyspace.Kind) *run {
	return &run{prefix: binary.BigEndian.AppendUint64(append(getRunsStart(span), byte(kind)), e.lastRunID.Add(1))}
}

func (r *run) getID() uint64 { return binary.BigEndian.Uint64(r.prefix[runIDOffset:]) }

func (r *run) getKind() keyspace.Kind { return getRunKind(r.prefix) }

func getRunKind(prefix []byte) keyspace.Kind { return keyspace.Kind(prefix[keyspace.PrefixSize]) }

func (r *run) makeKey(suffix string) []byte { return append(slices.Clip(r.prefix), suffix...) }

// getRunEnd returns the exclusive end of the run that has runKey.
func getRunEnd(runKey []byte) []byte {
	return append(bytes.Clone(runKey[:runPrefixSize]), trailerPrefix+"\xff"...)
}

// getRank returns the rank of an entry's value. An expiry time of 0, which means never, is the highest.
func getRank(value []byte) uint64 {
	first, _ := binary.Uvarint(value)
	return first - 1
}

// getRunTime returns a time at or before which each record of a kind has expired.
func getRunTime(kind keyspace.Kind, shardTime *shardtime.Time) uint64 {
	if kind.UsesRetentionTime() {
		return shardTime.GetRetention()
	}
	return shardTime.Deadline
}

// runSet is the runs of one shard. Only the holder of the shard's lock replaces it. Its slices are never modified.
type runSet struct {
	// Both are ordered by ID.
	results, values []*run
	// lacksMainResults is set if it is known that no main key is that of an idempotency record. The state key stores it.
	lacksMainResults bool
}

// runSets is indexed by the last slot of each shard, and is never modified.
type runSets map[uint16]runSet

func (s runSet) listRuns() []*run { return slices.Concat(s.values, s.results) }

func (s runSet) isEmpty() bool { return len(s.results)+len(s.values) == 0 }

// replaceRuns returns a set without removed and with added.
func (s runSet) replaceRuns(removed []*run, added ...*run) runSet {
	runs := append(slices.DeleteFunc(s.listRuns(), func(r *run) bool { return slices.Contains(removed, r) }), added...)
	slices.SortFunc(runs, func(a, b *run) int { return bytes.Compare(a.prefix, b.prefix) })
	count, _ := slices.BinarySearchFunc(runs, keyspace.KindIdempotency, func(r *run, kind keyspace.Kind) int { return cmp.Compare(r.getKind(), kind) })
	s.values, s.results = runs[:count], runs[count:]
	return s
}

// getRunSet returns the empty set for a nil shard.
func (s runSets) getRunSet(owner *shard) runSet {
	if owner == nil {
		return runSet{}
	}
	return s[getLastSlot(owner.span)]
}

func (e *Engine) getRunSet(owner *shard) runSet { return e.runSets.Load().getRunSet(owner) }

// publishRunSets requires e.mutex, under which readers pin the sets.
func (e *Engine) publishRunSets(changes runSets) {
	if len(changes) > 0 {
		next := maps.Clone(*e.runSets.Load())
		maps.Copy(next, changes)
		e.runSets.Store(&next)
	}
}

// markLackOfMainResults requires the shard's lock.
func (e *Engine) markLackOfMainResults(owner *shard) {
	set := e.getRunSet(owner)
	set.lacksMainResults = true
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.publishRunSets(runSets{getLastSlot(owner.span): set})
}

// groupRunTables returns the ascending tables of each run among levels, and removes them from those.
// findTableEnd keeps a table from having any other key beside those of a run.
func groupRunTables(levels [][]pebble.SSTableInfo) (mainLevels, runs [][]pebble.SSTableInfo) {
	var tables []pebble.SSTableInfo
	mainLevels = make([][]pebble.SSTableInfo, len(levels))
	for level := range levels {
		for _, table := range levels[level] {
			if isRunKey(table.Smallest.UserKey) {
				tables = append(tables, table)
			} else {
				mainLevels[level] = append(mainLevels[level], table)
			}
		}
	}
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	for index, table := range tables {
		if index == 0 || !bytes.Equal(getRunPrefix(table), getRunPrefix(tables[index-1])) {
			runs = append(runs, nil)
		}
		runs[len(runs)-1] = append(runs[len(runs)-1], table)
	}
	return mainLevels, runs
}

func getRunPrefix(table pebble.SSTableInfo) []byte { return table.Smallest.UserKey[:runPrefixSize] }

// discoverRuns follows pebble.Open. It reads only the bounds of the tables, so damage hides no run.
func (e *Engine) discoverRuns() error {
	levels, err := e.db.SSTables()
	_, groups := groupRunTables(levels)
	bySlot := map[uint16][]*run{}
	for _, tables := range groups {
		prefix := bytes.Clone(getRunPrefix(tables[0]))
		slot := binary.BigEndian.Uint16(prefix)
		member := &run{prefix: prefix}
		bySlot[slot] = append(bySlot[slot], member)
		e.lastRunID.Store(max(e.lastRunID.Load(), member.getID()))
	}
	sets := runSets{}
	for slot, runs := range bySlot {
		sets[slot] = runSet{}.replaceRuns(nil, runs...)
	}
	e.runSets.Store(&sets)
	e.isLoadingFilters.Store(len(sets) > 0)
	return err
}
