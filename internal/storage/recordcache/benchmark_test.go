package recordcache

import (
	"fmt"
	"testing"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/memtable"
)

// BenchmarkAddTable flushes new keys into a full cache, as a bulk load does.
func BenchmarkAddTable(b *testing.B) {
	const keyCount, tableCount = 50_000, 200
	cache, owner, tables := New(512<<20), NewOwner(), make([]*memtable.Table, tableCount)
	for number := range tables {
		tables[number] = memtable.New()
		for index := range keyCount {
			key := keyspace.AppendKey(nil, 1, keyspace.KindData, fmt.Appendf(nil, "{account:%d}/record/%d", index, number))
			tables[number].Put(key, keyspace.AppendRecord(nil, keyspace.Record{Version: 1, Value: make([]byte, 48)}))
		}
		cache.AddTable(owner, tables[number])
	}
	for number := 0; b.Loop(); number++ {
		cache.AddTable(NewOwner(), tables[number%tableCount])
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*keyCount), "ns/key")
}
