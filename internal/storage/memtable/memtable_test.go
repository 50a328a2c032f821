package memtable

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var maxKey = []byte{0xFF, 0xFF}

// keyGenerator produces long common prefixes and keys that differ only in trailing zeros.
var keyGenerator = rapid.Custom(func(t *rapid.T) []byte {
	prefix := make([]byte, rapid.SampledFrom([]int{0, 6, 7, 8, 15, 16, 40}).Draw(t, "prefixSize"))
	return append(prefix, rapid.SliceOfN(rapid.ByteRange(0, 2), 0, 4).Draw(t, "suffix")...)
})

func requireContent(t require.TestingT, model map[string]string, table *Table, lower, upper []byte) {
	cursor := table.NewCursor(lower, upper)
	for _, expected := range slices.Sorted(maps.Keys(model)) {
		if expected < string(lower) || expected >= string(upper) {
			continue
		}
		require.Positive(t, cursor.GetCount())
		key, value := cursor.GetEntry()
		require.Equal(t, expected, string(key))
		require.Equal(t, model[expected], string(value))
		cursor.Advance()
	}
	require.Zero(t, cursor.GetCount())
}

func TestTable_MatchesMapModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, model := New(), map[string]string{}
		var snapshots []Snapshot
		var snapshotModels []map[string]string
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				for _, key := range rapid.SliceOfN(keyGenerator, 1, 20).Draw(t, "keys") {
					size := rapid.SampledFrom([]int{0, 1, 7, 8, 9, 100, 600, 4090, 5000, 70_000}).Draw(t, "valueSize")
					value := bytes.Repeat([]byte{rapid.Byte().Draw(t, "fill")}, size)
					table.Put(key, value)
					model[string(key)] = string(value)
				}
				require.Equal(t, len(model), table.GetCount())
			},
			"get": func(t *rapid.T) {
				key := keyGenerator.Draw(t, "key")
				value, found := table.Get(key)
				expected, expectedFound := model[string(key)]
				require.Equal(t, expectedFound, found)
				require.Equal(t, expected, string(value))
			},
			"range": func(t *rapid.T) {
				lower, upper := keyGenerator.Draw(t, "lower"), keyGenerator.Draw(t, "upper")
				requireContent(t, model, table, lower, upper)
			},
			"take snapshot": func(*rapid.T) {
				snapshots, snapshotModels = append(snapshots, table.TakeSnapshot()), append(snapshotModels, maps.Clone(model))
			},
			"read snapshot": func(t *rapid.T) {
				if len(snapshots) == 0 {
					t.Skip("no snapshot")
				}
				index, lower, upper := rapid.IntRange(0, len(snapshots)-1).Draw(t, "index"), keyGenerator.Draw(t, "lower"), keyGenerator.Draw(t, "upper")
				expected := maps.Clone(snapshotModels[index])
				maps.DeleteFunc(expected, func(key, _ string) bool { return key < string(lower) || key >= string(upper) })
				require.Equal(t, expected, readSnapshot(t, snapshots[index], lower, upper))
			},
		})
		requireContent(t, model, table, nil, maxKey)
		for index, snapshot := range snapshots {
			require.Equal(t, snapshotModels[index], readSnapshot(t, snapshot, nil, maxKey))
		}
	})
}

func TestTable_DoesNotGrowWhenOverwriting(t *testing.T) {
	table := New()
	require.Zero(t, table.GetSize())
	table.Put([]byte("key"), make([]byte, 100))
	size := table.GetSize()
	for i := range 10_000 {
		table.Put([]byte("key"), make([]byte, i%101))
	}
	require.Equal(t, size, table.GetSize())
}

func makeKeys(count int) [][]byte {
	keys := make([][]byte, count)
	for i := range keys {
		keys[i] = fmt.Appendf(binary.BigEndian.AppendUint16(nil, uint16(rand.N(44))), "\x01balance:{%010d}", rand.N(1<<32))
	}
	return keys
}

// BenchmarkPut fills the 167 tables of a node, so that most accesses miss the CPU cache.
func BenchmarkPut(b *testing.B) {
	keys, value := makeKeys(8000), make([]byte, 64)
	tables := make([]*Table, 167)
	for i := 0; b.Loop(); i++ {
		if i%2_000_000 == 0 {
			for shard := range tables {
				tables[shard] = New()
			}
		}
		tables[rand.N(len(tables))].Put(keys[rand.N(len(keys))], value)
	}
}

func BenchmarkNewCursor(b *testing.B) {
	table := New()
	for _, key := range makeKeys(8000) {
		table.Put(key, make([]byte, 64))
	}
	for b.Loop() {
		table.NewCursor(nil, maxKey)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*table.GetCount()), "ns/key")
}

func readSnapshot(t assert.TestingT, snapshot Snapshot, lower, upper []byte) map[string]string {
	content := map[string]string{}
	for _, cursor := range slices.Backward(snapshot.AppendCursors(nil, lower, upper)) {
		for lastKey := []byte(nil); cursor.GetCount() > 0; cursor.Advance() {
			key, value := cursor.GetEntry()
			assert.True(t, lastKey == nil || bytes.Compare(lastKey, key) < 0, "key %q follows %q", key, lastKey)
			content[string(key)], lastKey = string(value), key
		}
	}
	return content
}

func TestSnapshot_KeepsItsContentDuringConcurrentPuts(t *testing.T) {
	table, model, random := New(), map[string]string{}, rand.New(rand.NewPCG(1, 2))
	var readers sync.WaitGroup
	for round := range 300 {
		for range 1 + random.IntN(1<<(round%8)) {
			key, value := fmt.Append(nil, random.IntN(2000)), bytes.Repeat([]byte{byte(round)}, random.IntN(30))
			table.Put(key, value)
			model[string(key)] = string(value)
		}
		snapshot, expected := table.TakeSnapshot(), maps.Clone(model)
		require.LessOrEqual(t, len(snapshot.runs), 4)
		readers.Go(func() {
			assert.True(t, maps.Equal(expected, readSnapshot(t, snapshot, nil, maxKey)), "round %d", round)
		})
	}
	readers.Wait()
}

func TestTakeSnapshot_LeavesSortingToReader(t *testing.T) {
	table := New()
	for range 2 {
		for _, key := range makeKeys(1000) {
			table.Put(key, nil)
		}
		table.TakeSnapshot()
	}
	snapshot := table.TakeSnapshot()
	require.Len(t, snapshot.runs, 1)
	require.Nil(t, snapshot.runs[0].references)
	require.Len(t, readSnapshot(t, snapshot, nil, maxKey), table.GetCount())
	require.Zero(t, testing.AllocsPerRun(10, func() { table.TakeSnapshot() }))
}

// BenchmarkSnapshot seeks in a table of up to 200,000 keys after every 10 puts.
func BenchmarkSnapshot(b *testing.B) {
	table, keys, value := New(), makeKeys(200_000), make([]byte, 64)
	var cursors []Cursor
	for index := 0; b.Loop(); index++ {
		if index%20_000 == 0 {
			table = New()
		}
		for offset := range 10 {
			table.Put(keys[index%20_000*10+offset], value)
		}
		cursors = table.TakeSnapshot().AppendCursors(cursors[:0], keys[rand.N(len(keys))], maxKey)
	}
}

func TestCursor_ReportsOnlyATombstoneOverItsOwnValueAsShortLived(t *testing.T) {
	for keySize := 1; keySize <= alignment; keySize++ {
		table, suffix := New(), strings.Repeat("x", keySize-1)
		table.Put([]byte("a"+suffix), nil)
		for _, key := range []string{"b", "c"} {
			table.Put([]byte(key+suffix), make([]byte, 20))
		}
		table.Put([]byte("b"+suffix), nil)
		table.Put([]byte("c"+suffix), make([]byte, 1))
		var actual []bool
		for cursor := table.NewCursor(nil, maxKey); cursor.GetCount() > 0; cursor.Advance() {
			actual = append(actual, cursor.IsShortLived())
		}
		require.Equal(t, []bool{false, true, false}, actual, "key size %d", keySize)
	}
}
