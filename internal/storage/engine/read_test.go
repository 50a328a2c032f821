package engine

import (
	"errors"
	"maps"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// walkSteps reads a span step by step, and returns the live records and the step count.
func walkSteps(t *testing.T, engine *Engine, shardTime uint64, table *memtable.Table) (records map[string]string, stepCount int) {
	view, err := engine.NewView(testSpans[0].Start, testSpans[0].End, table)
	require.NoError(t, err)
	defer view.Close()
	records = map[string]string{}
	for lastKey := testSpans[0].Start; lastKey != nil; stepCount++ {
		highestKey := string(lastKey)
		lastKey, err = view.WalkStep(shardtime.Time{Deadline: shardTime}, func(key, record []byte) bool {
			require.Greater(t, string(key), highestKey)
			highestKey, records[string(key)] = string(key), string(record)
			return true
		})
		require.NoError(t, err)
		require.True(t, lastKey == nil || string(lastKey) > highestKey, "step ends at %q, after %q", lastKey, highestKey)
	}
	return records, stepCount
}

// walkReversePages is walkSteps in descending order, with a new view for each step, as the pages of a scan have.
func walkReversePages(t *testing.T, engine *Engine, shardTime uint64, table *memtable.Table) (records map[string]string, stepCount int) {
	records = map[string]string{}
	for upper := testSpans[0].End; upper != nil; stepCount++ {
		view, err := engine.NewView(testSpans[0].Start, upper, table)
		require.NoError(t, err)
		view.Reverse()
		lowestKey := string(upper)
		upper, err = view.WalkStep(shardtime.Time{Deadline: shardTime}, func(key, record []byte) bool {
			require.Less(t, string(key), lowestKey)
			lowestKey, records[string(key)] = string(key), string(record)
			return true
		})
		require.NoError(t, errors.Join(err, view.Close()))
		require.True(t, upper == nil || string(upper) <= lowestKey, "step ends at %q, after %q", upper, lowestKey)
	}
	return records, stepCount
}

func TestWalkStep_VisitsARecreatedKeyOnceInReverse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := makeOptions(simdisk.New(1), &callbackLog{})
		// A small budget makes a compaction or a rewrite due, which would remove the tombstone.
		options.Tuning, options.MemtableBudget = GetDefaultTuning(), 64<<20
		engine, err := Open(options)
		require.NoError(t, err)
		defer engine.Close()
		key, model := string(makeKey(testSpans[0], 1)), shardModel{}
		for _, record := range [][]byte{makeRecord(1, 0, 1), nil, makeRecord(2, 0, 1)} {
			changes := map[string]string{key: string(record)}
			model = model.applyRecords(changes, 1)
			require.NoError(t, flushRecords(engine, testSpans[0], changes, model))
		}
		synctest.Wait()
		require.EqualValues(t, 3, engine.db.Metrics().Total().TablesCount, "each version of the key is in a table of its own")
		// The tombstone must not consume the memtable's record, which hides the one that follows it.
		actual, _ := walkReversePages(t, engine, 0, makeTable(map[string]string{key: ""}))
		require.Empty(t, actual)
		actual, _ = walkReversePages(t, engine, 0, nil)
		require.Equal(t, model.records, actual)
	})
}

func TestWalkStep_ReadsAsManyBlocksForTheLastKeysOfAnyRange(t *testing.T) {
	measureBlockBytes := func(recordCount int) uint64 {
		engine, err := Open(makeOptions(simdisk.New(1), &callbackLog{}))
		require.NoError(t, err)
		defer engine.Close()
		records := map[string]string{}
		for number := range recordCount {
			records[string(makeKey(testSpans[0], number))] = string(makeRecord(1, 0, 40))
		}
		require.NoError(t, flushRecords(engine, testSpans[0], records, shardModel{}.applyRecords(records, 1)))
		view, err := engine.NewView(testSpans[0].Start, testSpans[0].End)
		require.NoError(t, err)
		defer view.Close()
		view.Reverse()
		visitedCount := 0
		require.NoError(t, view.Walk(shardtime.Time{}, func(_, _ []byte) bool {
			visitedCount++
			return visitedCount < 50
		}))
		require.Equal(t, 50, visitedCount)
		return view.tableCursor.getBlockBytes()
	}
	require.LessOrEqual(t, measureBlockBytes(100_000), 3*measureBlockBytes(1000))
}

func TestWalkStep_PassesBoundedAmountOfDeadRecordsAndOmitsNoLiveOne(t *testing.T) {
	const expiresAt = 1000
	for name, test := range map[string]struct {
		recordCount, valueSize, expectedStepCount int
		// deadRecord replaces all but three records.
		deadRecord []byte
		isFlushed  bool
	}{
		"deleted in memtable":   {3*maxStepDeadCount + 10, 1, 4, nil, false},
		"deleted in tables":     {3*maxStepDeadCount + 10, 1, 4, nil, true},
		"expired in memtable":   {3*maxStepDeadCount + 10, 1, 4, makeRecord(2, expiresAt, 1), false},
		"expired in tables":     {3*maxStepDeadCount + 10, 1, 4, makeRecord(2, expiresAt, 1), true},
		"expired operands":      {3*maxStepDeadCount + 10, 1, 4, makeRecord(2, expiresAt, 20), true},
		"deleted large records": {24, 1 << 20, 2, nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := makeOptions(simdisk.New(1), &callbackLog{})
			options.Tuning, options.MemtableBudget = GetDefaultTuning(), 0
			options.Tuning.ExpiredPercent = neverExpiredPercent
			engine, err := Open(options)
			require.NoError(t, err)
			defer engine.Close()
			records, changes, record := map[string]string{}, map[string]string{}, string(makeRecord(1, 0, test.valueSize))
			for number := range test.recordCount {
				key := string(makeKey(testSpans[0], number))
				if records[key] = record; number != 0 && number != test.recordCount/2 && number != test.recordCount-1 {
					changes[key] = string(test.deadRecord)
				}
			}
			model := shardModel{}.applyRecords(records, 1)
			require.NoError(t, flushRecords(engine, testSpans[0], records, model))
			table := makeTable(changes)
			if model = model.applyRecords(changes, 0); test.isFlushed {
				require.NoError(t, flushRecords(engine, testSpans[0], changes, model))
				table = nil
			}
			expected := model.applyRecords(nil, expiresAt).records
			actual, stepCount := walkSteps(t, engine, expiresAt, table)
			require.Len(t, expected, 3)
			require.True(t, maps.Equal(expected, actual), "%d records, expected 3", len(actual))
			require.Equal(t, test.expectedStepCount, stepCount)
			actual, stepCount = walkReversePages(t, engine, expiresAt, table)
			require.True(t, maps.Equal(expected, actual), "%d records in reverse, expected 3", len(actual))
			require.GreaterOrEqual(t, stepCount, test.expectedStepCount)
			require.LessOrEqual(t, stepCount, 2*test.expectedStepCount)
		})
	}
}
