package engine

import (
	"iter"
	"reflect"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble v2.1.7 caches a sum over a subtree of tables only if all of them have valid statistics. With DisableTableStats
// none of the tables of an earlier process has them, nor one with many tombstones, nor a divided one. Each call of Metrics
// and each choice of a compaction would then visit all those tables, under the mutex that ingestions need.
// The functions below mark their statistics as valid. The values stay 0, which Pebble also assumes for invalid ones.
//
// The fields are private. The tests in stats_test.go verify their names.

// markLoadedTableStats follows pebble.Open.
func markLoadedTableStats(db *pebble.DB) {
	mutex := getPebbleMutex(db)
	mutex.Lock()
	defer mutex.Unlock()
	version := getField(reflect.ValueOf(db), "readState", "val", "current")
	for _, level := range getField(version, "Levels").Seq2() {
		for table := range iterateTables(level) {
			markTableStats(table)
		}
	}
}

// dropPendingTableStats also empties the queue of Pebble's statistics collector. With DisableTableStats nothing
// else does, but Pebble still adds each new table without statistics, and so would keep its metadata for ever.
func dropPendingTableStats(db *pebble.DB) {
	mutex := getPebbleMutex(db)
	mutex.Lock()
	defer mutex.Unlock()
	pending := getField(reflect.ValueOf(db), "mu", "tableStats", "pending")
	for _, entry := range pending.Seq2() {
		markTableStats(getField(entry, "Meta"))
	}
	pending.SetZero()
}

// iterateTables returns the metadata of the tables in a level of a version.
func iterateTables(level reflect.Value) iter.Seq[reflect.Value] {
	return level.Addr().MethodByName("All").Call(nil)[0].Seq()
}

func markTableStats(table reflect.Value) {
	table.Interface().(interface{ StatsMarkValid() }).StatsMarkValid()
}

func getPebbleMutex(db *pebble.DB) *sync.Mutex {
	return getField(reflect.ValueOf(db), "mu", "Mutex").Addr().Interface().(*sync.Mutex)
}

// getField follows the field names through structs and pointers, and returns a writable value even for a private field.
func getField(value reflect.Value, names ...string) reflect.Value {
	for _, name := range names {
		field := reflect.Indirect(value).FieldByName(name)
		value = reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
	}
	return value
}
