package kv

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	"github.com/dorellpay/onelog/internal/storage/recordcache"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// mapEngine stands in for the engine.
type mapEngine map[string][]byte

func (e mapEngine) Get(key []byte) ([]byte, error) { return e[string(key)], nil }

func (e mapEngine) FindFirstKey(lower, upper []byte) ([]byte, error) {
	for key, record := range e {
		if key >= string(lower) && key < string(upper) && len(record) > 0 {
			upper = []byte(key)
		}
	}
	return upper, nil
}

// boundedView is a mapEngine with the bounds of a scan. A step ends at its second dead record.
type boundedView struct {
	records      mapEngine
	lower, upper []byte
	isReverse    bool
}

func (v *boundedView) WalkStep(shardTime shardtime.Time, visit func(key, record []byte) bool) ([]byte, error) {
	deadCount, keys := 0, slices.Sorted(maps.Keys(v.records))
	if v.isReverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		record, err := keyspace.DecodeRecord(v.records[key])
		switch {
		case err != nil:
			return nil, err
		case key < string(v.lower) || key >= string(v.upper):
		case record.Version != 0 && !shardTime.HasExpired(keyspace.GetKind([]byte(key)), record):
			if !visit([]byte(key), v.records[key]) {
				return nil, nil
			}
		default:
			if deadCount++; deadCount == 2 && v.isReverse {
				v.upper = []byte(key)
				return []byte(key), nil
			} else if deadCount == 2 {
				v.lower = append([]byte(key), 0)
				return []byte(key), nil
			}
		}
	}
	return nil, nil
}

// testShard is a leader whose log, engine and timing the test controls.
type testShard struct {
	t         require.TestingT
	state     *State
	evaluator *Evaluator
	scratch   Scratch
	// now is cluster time. Monotonic time is now minus steppedMs.
	now           uint64
	steppedMs     int64
	formatVersion uint32
	sessionBudget int
	// entrySizeLimit is 0 unless the test seals each full entry.
	entrySizeLimit int

	engine                    mapEngine
	flushedState, frozenState *nodev1.AppliedState
	frozen                    *memtable.Table
	// log holds all entries. The counts are prefixes of it.
	log                                     [][]byte
	appliedCount, frozenCount, flushedCount int
}

func newTestShard(t require.TestingT) *testShard {
	s := &testShard{t: t, now: 1000, formatVersion: format.CurrentVersion, engine: mapEngine{}, flushedState: &nodev1.AppliedState{}}
	s.sessionBudget = 2 * maxSessionTableSize
	// Keys that end in an even byte pass the filter even if they are absent.
	s.scratch.MayContain = func(key []byte) bool { return s.engine[string(key)] != nil || key[len(key)-1]%2 == 0 }
	s.scratch.Cache = recordcache.New(1)
	s.restartShard()
	return s
}

func (s *testShard) GetElapsedMilli() int64   { return int64(s.now) - s.steppedMs }
func (s *testShard) GetServiceMilli() int64   { return s.GetElapsedMilli() }
func (s *testShard) GetSessionBudget() int    { return s.sessionBudget }
func (s *testShard) GetEntrySizeLimit() int   { return cmp.Or(s.entrySizeLimit, math.MaxInt) }
func (s *testShard) GetFormatVersion() uint32 { return s.formatVersion }

func newTask(request *onelogv1.Request) *Task {
	task := &Task{}
	task.Initialize(1, 1, request)
	return task
}

func (s *testShard) fetchRecords(task *Task) { require.NoError(s.t, task.FetchRecords(s.engine, nil)) }

// executeRequest evaluates a request without applying it.
func (s *testShard) executeRequest(request *onelogv1.Request) *onelogv1.Response {
	task := newTask(request)
	// Further fetches are for a session record, or for an on_expiry.
	for range 4 {
		if response := s.evaluator.EvaluateRequest(task, s.now, &s.scratch); response != nil {
			return response
		}
		s.fetchRecords(task)
	}
	return s.evaluator.EvaluateRequest(task, s.now, &s.scratch)
}

func (s *testShard) sealEntry() {
	if s.evaluator.GetEntrySize() > 0 {
		s.log = append(s.log, s.evaluator.SealEntry())
	}
}

func (s *testShard) applyNext() {
	if s.appliedCount < len(s.log) {
		_, err := s.state.ApplyEntry(s.log[s.appliedCount])
		require.NoError(s.t, err)
		s.evaluator.RetireEntry(s.log[s.appliedCount])
		s.appliedCount++
	}
}

func (s *testShard) applyAll() {
	for s.sealEntry(); s.appliedCount < len(s.log); {
		s.applyNext()
	}
}

// advanceFlush freezes the memtable, or writes the frozen one.
func (s *testShard) advanceFlush() {
	if s.frozen == nil {
		s.frozenState, s.frozen, s.frozenCount = s.state.Export(), s.state.FreezeMemtable(), s.appliedCount
		return
	}
	for cursor := s.frozen.NewCursor(nil, []byte{0xFF, 0xFF, 0xFF}); cursor.GetCount() > 0; cursor.Advance() {
		key, value := cursor.GetEntry()
		s.engine[string(key)] = bytes.Clone(value)
	}
	s.scratch.Cache.AddTable(s.state.GetCacheOwner(), s.frozen)
	s.flushedState, s.flushedCount, s.frozen = s.frozenState, s.frozenCount, nil
	s.state.DropFrozen()
}

func (s *testShard) flushAll() {
	s.applyAll()
	if s.frozen != nil {
		s.advanceFlush()
	}
	s.advanceFlush()
	s.advanceFlush()
}

// restartShard recovers from the engine and the sealed entries.
func (s *testShard) restartShard() {
	var err error
	s.state, err = NewState(s.flushedState)
	require.NoError(s.t, err)
	for _, entry := range s.log[s.flushedCount:] {
		_, err := s.state.ApplyEntry(entry)
		require.NoError(s.t, err)
	}
	s.frozen, s.appliedCount, s.evaluator = nil, len(s.log), NewEvaluator(s.state, s)
}
