package engine

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const testDirectory = "/data/tables"

// testSpans are adjacent, and end with the metadata group's.
var testSpans = []keyspace.Span{keyspace.GetSpan(1, 2), keyspace.GetSpan(2, 2), keyspace.GetSpan(0, 2)}

// getTestTuning makes a few kilobytes cause compactions, split tables and rewrites
// of several chunks.
func getTestTuning() Tuning {
	tuning := GetDefaultTuning()
	tuning.Level0Depth, tuning.TableSize, tuning.BlockSize = 2, 2<<10, 512
	tuning.MinExpiredBytes, tuning.RewriteChunkSize, tuning.MinMissCount = 1, 3<<10, 1
	tuning.BaseLevelFactor, tuning.RunFanIn, tuning.OmitsRuns = 32, 2, true
	return tuning
}

// callbackLog records the callbacks of an engine.
type callbackLog struct {
	mutex                 sync.Mutex
	corruptions, failures []error
}

func (l *callbackLog) getCounts() (corruptionCount, failureCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.corruptions), len(l.failures)
}

func makeOptions(device *simdisk.Disk, log *callbackLog) Options {
	record := func(list *[]error) func(error) {
		return func(err error) {
			log.mutex.Lock()
			defer log.mutex.Unlock()
			*list = append(*list, err)
		}
	}
	return Options{
		FS: device.Mount(), Directory: testDirectory, Create: true, CacheSize: 1 << 20, MemtableBudget: 256,
		Spans: testSpans, Tuning: getTestTuning(), OnCorruption: record(&log.corruptions), OnFailure: record(&log.failures),
	}
}

func openTestEngine(t require.TestingT, device *simdisk.Disk) (*Engine, *callbackLog) {
	log := &callbackLog{}
	engine, err := Open(makeOptions(device, log))
	require.NoError(t, err)
	return engine, log
}

func makeKey(span keyspace.Span, number int) []byte {
	return fmt.Appendf(bytes.Clone(span.Start), "key%05d", number)
}

// makeResultKey returns the key of an idempotency record, in the first or the last slot of span.
func makeResultKey(span keyspace.Span, number int) []byte {
	slot := [][]byte{span.Start, span.End}[number%2][:keyspace.PrefixSize-1]
	return fmt.Appendf(append(bytes.Clone(slot), byte(keyspace.KindIdempotency)), "result%05d", number)
}

func makeRecord(version, expiresAt uint64, size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(version), byte(version >> 8), byte(size)}).Read(value)
	return keyspace.AppendRecord(nil, keyspace.Record{Version: version, ExpiresAt: expiresAt, Value: value})
}

// shardModel is the expected content of a span. Index 0 is a shard that was never stored.
type shardModel struct {
	index, shardTime uint64
	records          map[string]string
}

func (m shardModel) getState() *nodev1.AppliedState {
	return &nodev1.AppliedState{Index: m.index, ShardTimeMs: m.shardTime}
}

// applyRecords returns the model after one more entry. An empty record deletes.
func (m shardModel) applyRecords(records map[string]string, elapsedMs uint64) shardModel {
	next := shardModel{m.index + 1, m.shardTime + elapsedMs, map[string]string{}}
	maps.Copy(next.records, m.records)
	maps.Copy(next.records, records)
	maps.DeleteFunc(next.records, func(_, value string) bool {
		record, _ := keyspace.DecodeRecord([]byte(value))
		return record.Version == 0 || record.IsExpired(next.shardTime)
	})
	return next
}

func makeTable(records map[string]string) *memtable.Table {
	table := memtable.New()
	for key, value := range records {
		table.Put([]byte(key), []byte(value))
	}
	return table
}

// makeRecords returns count records from key number first on.
func makeRecords(span keyspace.Span, first, count int, expiresAt uint64) map[string]string {
	records := map[string]string{}
	for number := first; number < first+count; number++ {
		records[string(makeKey(span, number))] = string(makeRecord(uint64(number+count), expiresAt, 100))
	}
	return records
}

func flushRecords(engine *Engine, span keyspace.Span, records map[string]string, next shardModel) error {
	return engine.Flush(context.Background(), []FlushRequest{{span, makeTable(records), next.getState()}})
}

func installModel(engine *Engine, span keyspace.Span, model shardModel) error {
	installer := engine.NewInstaller(span)
	defer installer.Abort()
	for cursor := makeTable(model.records).NewCursor(span.Start, span.End); cursor.GetCount() > 0; cursor.Advance() {
		if err := installer.Add(cursor.GetEntry()); err != nil {
			return err
		}
	}
	return installer.Commit(context.Background(), model.getState())
}

func collectRecords(view *View, shardTime uint64) (map[string]string, error) {
	records, lastKey := map[string]string{}, ""
	var orderErr error
	err := view.Walk(shardtime.Time{Deadline: shardTime}, func(key, record []byte) bool {
		if lastKey != "" && view.order.compareKeys(key, []byte(lastKey)) <= 0 {
			orderErr = fmt.Errorf("key %q follows %q", key, lastKey)
		}
		lastKey = string(key)
		records[lastKey] = string(record)
		return true
	})
	if err == nil {
		err = orderErr
	}
	return records, err
}

func readModel(engine *Engine, span keyspace.Span) (shardModel, error) {
	state, err := engine.LoadState(span)
	if err != nil {
		return shardModel{}, err
	}
	view, err := engine.NewView(span.StateKey, span.End)
	if err != nil {
		return shardModel{}, err
	}
	defer view.Close()
	records, err := collectRecords(view, state.GetShardTimeMs())
	return shardModel{state.GetIndex(), state.GetShardTimeMs(), records}, err
}

func (m shardModel) isEqual(other shardModel) bool {
	return m.index == other.index && m.shardTime == other.shardTime && maps.Equal(m.records, other.records)
}

func requireModel(t require.TestingT, engine *Engine, span keyspace.Span, expected shardModel) {
	actual, err := readModel(engine, span)
	require.NoError(t, err)
	require.True(t, expected.isEqual(actual), "shard %d has index %d and %d records, expected index %d and %d records",
		span.Shard, actual.index, len(actual.records), expected.index, len(expected.records))
}
