package recordcache

import (
	"bytes"
	"fmt"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/memtable"
)

func newKey(name string) []byte { return keyspace.AppendKey(nil, 1, keyspace.KindData, []byte(name)) }

func addFlushed(c *Cache, owner Owner, key []byte, record keyspace.Record) {
	table := memtable.New()
	table.Put(key, keyspace.AppendRecord(nil, record))
	c.AddTable(owner, table)
}

// Two buckets make most additions evict.
func TestCache_ReturnsOnlyTheOwnersLatestRecord(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cache, owners := New(2*bucketSize), []Owner{NewOwner(), NewOwner()}
		tables := map[Owner]map[string]keyspace.Record{owners[0]: {}, owners[1]: {}}
		for version := range uint64(300) {
			owner, number := rapid.SampledFrom(owners).Draw(t, "owner"), rapid.IntRange(0, 60).Draw(t, "key")
			key := newKey(fmt.Sprintf("%0*d", 1+number%7/6*number*5, number))
			switch stored := tables[owner][string(key)]; rapid.IntRange(0, 3).Draw(t, "action") {
			case 0:
				delete(tables[owner], string(key))
				addFlushed(cache, owner, key, keyspace.Record{})
			case 1:
				cache.Add(owner, key, keyspace.AppendRecord(nil, stored), true)
			default:
				value := bytes.Repeat([]byte{byte(version)}, rapid.IntRange(0, 300).Draw(t, "size"))
				tables[owner][string(key)] = keyspace.Record{Version: version + 1, ExpiresAt: rapid.Uint64Range(0, 1).Draw(t, "expiry"), Value: value}
				addFlushed(cache, owner, key, tables[owner][string(key)])
			}
			for _, owner := range owners {
				expected := tables[owner][string(key)]
				if encoded, hasValue := cache.Get(nil, owner, key); encoded != nil {
					if !hasValue {
						expected.Value = nil
					}
					require.Equal(t, keyspace.AppendRecord(nil, expected), encoded)
				}
			}
		}
	})
}

func TestCache_KeepsCountersAndVersionsButNoTokens(t *testing.T) {
	// The replay overlay enlarges sync.Mutex, so its size is replaced with that in a release.
	const releaseMutexSize = 8
	require.EqualValues(t, bucketSize, unsafe.Sizeof(bucket{})-unsafe.Sizeof(bucket{}.mutex)+releaseMutexSize)
	cache, owner := New(1<<20), NewOwner()
	for index := range 1000 {
		addFlushed(cache, owner, newKey(fmt.Sprint("balance", index)), keyspace.Record{Version: 1, Value: []byte("7")})
	}
	addFlushed(cache, owner, newKey("hold"), keyspace.Record{Version: 2, Value: make([]byte, 200)})
	addFlushed(cache, owner, newKey("token"), keyspace.Record{Version: 3, ExpiresAt: 9})

	for index := range 1000 {
		encoded, hasValue := cache.Get(nil, owner, newKey(fmt.Sprint("balance", index)))
		require.True(t, hasValue)
		require.Equal(t, keyspace.AppendRecord(nil, keyspace.Record{Version: 1, Value: []byte("7")}), encoded)
	}
	encoded, hasValue := cache.Get(nil, owner, newKey("hold"))
	require.False(t, hasValue)
	require.Equal(t, keyspace.AppendRecord(nil, keyspace.Record{Version: 2}), encoded)
	encoded, _ = cache.Get(nil, owner, newKey("token"))
	require.Nil(t, encoded)
}

func TestAddTable_OfNewKeysLeavesTheKeysInUse(t *testing.T) {
	const balanceCount = 10_000
	cache, owner := New(4<<20), NewOwner()
	flushKeys := func(prefix string, count int) {
		table := memtable.New()
		for index := range count {
			table.Put(newKey(fmt.Sprint(prefix, index)), keyspace.AppendRecord(nil, keyspace.Record{Version: 1, Value: make([]byte, 48)}))
		}
		cache.AddTable(owner, table)
	}
	countCachedKeys := func(prefix string) (cachedCount int) {
		for index := range balanceCount {
			if encoded, _ := cache.Get(nil, owner, newKey(fmt.Sprint(prefix, index))); encoded != nil {
				cachedCount++
			}
		}
		return cachedCount
	}
	flushKeys("balance", balanceCount)
	flushKeys("imported", 20*balanceCount)
	require.Greater(t, countCachedKeys("balance"), balanceCount*8/10)
	// Keys that are written repeatedly still enter a full cache.
	for range 3 {
		flushKeys("counter", balanceCount)
	}
	require.Greater(t, countCachedKeys("counter"), balanceCount*9/10)
}
