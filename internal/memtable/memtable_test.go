package memtable

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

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
		clone, cloneModel := New(), map[string]string{}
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
			"ascend": func(t *rapid.T) { requireAscending(t, model, table, keyGenerator.Draw(t, "lower")) },
			"clone": func(*rapid.T) {
				clone, cloneModel = table, model
				table, model = table.Clone(), maps.Clone(model)
			},
		})
		requireContent(t, model, table, nil, maxKey)
		requireContent(t, cloneModel, clone, nil, maxKey)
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

func requireAscending(t require.TestingT, model map[string]string, table *Table, lower []byte) {
	expected := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(key string) bool { return key < string(lower) })
	for key, value := range table.Ascend(lower) {
		require.NotEmpty(t, expected)
		require.Equal(t, expected[0], string(key))
		require.Equal(t, model[expected[0]], string(value))
		expected = expected[1:]
	}
	require.Empty(t, expected)
}

func TestAscend_StaysOrderedAcrossBlockSplits(t *testing.T) {
	table, model, random := New(), map[string]string{}, rand.New(rand.NewPCG(1, 2))
	for round := range 8 {
		for range 4 * maxBlockLength {
			key, value := fmt.Append(nil, random.IntN(4000)), make([]byte, random.IntN(10+10*round))
			table.Put(key, value)
			model[string(key)] = string(value)
		}
		requireAscending(t, model, table, fmt.Append(nil, round))
	}
}

func TestNewSuccessor_IsIndexedOnlyAfterScan(t *testing.T) {
	table := New()
	require.Nil(t, table.NewSuccessor().index)
	table.Ascend(nil)
	require.NotNil(t, table.NewSuccessor().index)
	require.Nil(t, table.NewSuccessor().NewSuccessor().index)
}
