package kv

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dorellpay/onelog/internal/memtable"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func newScanTask(startAfter string, limit uint32) *Task {
	return newTask(&onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: []byte("{p}/"), StartAfter: []byte(startAfter), Limit: limit}})
}

// scanTables scans the engine's records, overlaid with tables, newest first.
func (s *testShard) scanTables(task *Task, now uint64, tables ...*memtable.Table) (*onelogv1.Response, ReadStatus) {
	lower, upper := task.GetScanBounds()
	records := maps.Clone(s.engine)
	for index := range tables {
		for cursor := tables[len(tables)-1-index].NewCursor(lower, upper); cursor.GetCount() > 0; cursor.Advance() {
			key, value := cursor.GetEntry()
			records[string(key)] = value
		}
	}
	response, status, err := task.ScanRecords(boundedView{records, lower, upper}, s.state.GetShardTime(), now)
	require.NoError(s.t, err)
	return response, status
}

func TestCapturePage_GivesSamePageAsWholeMemtables(t *testing.T) {
	keys := rapid.Map(rapid.IntRange(0, 15), func(index int) string { return fmt.Sprintf("{p}/%x", index) })
	rapid.Check(t, func(t *rapid.T) {
		shard := newTestShard(t)
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				for _, key := range rapid.SliceOfN(keys, 1, 8).Draw(t, "keys") {
					write := buildPut(key, fmt.Append(nil, len(shard.log)), rapid.Uint64Range(0, 3).Draw(t, "ttl"))
					if rapid.IntRange(0, 2).Draw(t, "kind") == 0 {
						write.Operations[0] = &onelogv1.Operation{Type: onelogv1.OperationType_OPERATION_TYPE_DELETE, Key: []byte(key)}
					}
					shard.executeRequest(write)
				}
				shard.applyAll()
			},
			"flush": func(*rapid.T) { shard.advanceFlush() },
			"scan": func(t *rapid.T) {
				shard.now += rapid.Uint64Range(0, 1).Draw(t, "elapsed")
				task := newScanTask(keys.Draw(t, "startAfter"), rapid.Uint32Range(1, 4).Draw(t, "limit"))
				task.Request.Scan.Consistency = rapid.SampledFrom([]onelogv1.Consistency{
					onelogv1.Consistency_CONSISTENCY_LINEARIZABLE, onelogv1.Consistency_CONSISTENCY_STALE,
				}).Draw(t, "consistency")
				lower, upper := task.GetScanBounds()
				expected, expectedStatus := shard.scanTables(task, shard.now, shard.state.CaptureMemtables()...)
				actual, status := shard.scanTables(task, shard.now, shard.state.CapturePage(task, lower, upper, shard.now))
				require.Equal(t, expectedStatus, status)
				require.True(t, expected.EqualVT(actual), "expected %v, actual %v", expected, actual)
			},
		})
	})
}

func TestCapturePage_CopiesOnlyOnePage(t *testing.T) {
	for valueSize, expectedCount := range map[int]int{10: 11, maxResultBytes / 4: 4} {
		shard, task := newTestShard(t), newScanTask("", 10)
		for index := range 20 {
			shard.executeRequest(buildPut(fmt.Sprint("{p}/", index), make([]byte, valueSize), 0))
			shard.applyAll()
		}
		lower, upper := task.GetScanBounds()
		require.Equal(t, expectedCount, shard.state.CapturePage(task, lower, upper, shard.now).GetCount())
	}
}

func BenchmarkCapturePage(b *testing.B) {
	for _, keyCount := range []int{1000, 30_000, 200_000} {
		b.Run(fmt.Sprint(keyCount), func(b *testing.B) {
			shard, task := newTestShard(b), newScanTask("", 0)
			for index := range keyCount {
				partition := fmt.Sprint(index / 20)
				if index < 20 {
					partition = "p"
				}
				shard.executeRequest(buildPut(fmt.Sprintf("{%s}/%d", partition, index), make([]byte, 100), 0))
			}
			shard.applyAll()
			lower, upper := task.GetScanBounds()
			shard.state.CapturePage(task, lower, upper, shard.now)
			for b.Loop() {
				shard.state.CapturePage(task, lower, upper, shard.now)
			}
		})
	}
}
