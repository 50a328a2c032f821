package snapshot

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// pageSource is a replica whose flushes are its own, so its blocks differ from those of the others.
type pageSource struct {
	device    *simdisk.Disk
	tables    *engine.Engine
	unflushed *memtable.Table
}

// newPageSources applies one history of puts and deletes to three replicas, and returns its result.
func newPageSources(t *testing.T, random *rand.Rand, isFlushDue func(index int) bool) (sources []*pageSource, records map[string]string) {
	for range 3 {
		source := &pageSource{device: simdisk.New(1), unflushed: memtable.New()}
		tuning := engine.GetDefaultTuning()
		tuning.BlockSize = 1 << 10
		var err error
		source.tables, err = engine.Open(engine.Options{FS: source.device.Mount(), Directory: "tables", Create: true, Tuning: tuning, Spans: []keyspace.Span{testSpan}})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, source.tables.Close()) })
		sources = append(sources, source)
	}
	records = map[string]string{}
	for index := 1; index <= 650; index++ {
		key := fmt.Appendf(bytes.Clone(testSpan.Start), "%03d", random.IntN(400))
		var record []byte
		if delete(records, string(key)); random.IntN(4) > 0 {
			record = keyspace.AppendRecord(nil, keyspace.Record{Version: uint64(index), Value: fmt.Append(nil, random.Perm(40))})
			records[string(key)] = string(record)
		}
		for _, source := range sources {
			if source.unflushed.Put(key, record); isFlushDue(index) {
				flush := engine.FlushRequest{Span: testSpan, Table: source.unflushed, State: &nodev1.AppliedState{Index: uint64(index)}}
				require.NoError(t, source.tables.Flush(t.Context(), []engine.FlushRequest{flush}))
				source.unflushed = memtable.New()
			}
		}
	}
	synctest.Wait()
	return sources, records
}

func (s *pageSource) listTables() []simdisk.FileSize {
	return slices.DeleteFunc(s.device.ListFiles(), func(file simdisk.FileSize) bool { return !strings.HasSuffix(file.Path, ".sst") })
}

// mergeSources requires that the merged records are exactly those up to the last merged key.
func mergeSources(t *testing.T, sources []*pageSource, records map[string]string) (isComplete bool) {
	var position []byte
	for merged := map[string]string{}; ; {
		var pages []*nodev1.RepairPage
		for _, source := range sources {
			page, err := source.tables.ReadRepairPage(t.Context(), testSpan, 8<<10, func() (*nodev1.AppliedState, *engine.View, error) {
				firstKey := testSpan.Start
				if position != nil {
					firstKey = slices.Concat(position, []byte{0})
				}
				view, err := source.tables.NewView(firstKey, testSpan.End, source.unflushed)
				return &nodev1.AppliedState{}, view, err
			})
			require.NoError(t, err)
			pages = append(pages, page)
		}
		page := MergePages(pages, position)
		for _, entry := range page.Entries {
			if position = entry.Key; len(entry.Record) > 0 {
				merged[string(entry.Key)] = string(entry.Record)
			}
		}
		if page.IsLast || len(page.Entries) == 0 {
			expected := maps.Clone(records)
			maps.DeleteFunc(expected, func(key, _ string) bool { return !page.IsLast && key > string(position) })
			require.Equal(t, expected, merged)
			return page.IsLast
		}
	}
}

func TestMergePages_RestoresEveryRecordIfEachReplicaLosesAnotherFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources, records := newPageSources(t, rand.New(rand.NewPCG(1, 1)), func(index int) bool { return index%100 == 0 })
		for index, source := range sources {
			table := source.listTables()[1+index]
			for offset := int64(0); offset < table.Size/2; offset += 200 {
				require.NoError(t, source.device.FlipBit(table.Path, 8*offset))
			}
			require.False(t, mergeSources(t, []*pageSource{source}, records))
		}
		require.True(t, mergeSources(t, sources, records))
	})
}

func TestMergePages_NeverOmitsOrRevivesARecord(t *testing.T) {
	outcomeCounts := map[bool]int{}
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			// The more frequent flushes lead to compactions.
			random, flushInterval := rand.New(rand.NewPCG(seed, 1)), []int{35, 150}[seed%2]
			sources, records := newPageSources(t, random, func(int) bool { return random.IntN(flushInterval) == 0 })
			for range 5 {
				for _, source := range sources {
					for _, table := range source.listTables() {
						if random.IntN(2) == 0 {
							require.NoError(t, source.device.FlipBit(table.Path, random.Int64N(8*table.Size)))
						}
					}
				}
				outcomeCounts[mergeSources(t, sources, records)]++
			}
		})
	}
	require.Len(t, outcomeCounts, 2, "some merges must complete, and some must stop")
	t.Log(outcomeCounts)
}
