package engine

import (
	"reflect"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// dropPendingTableStats empties the queue of Pebble's statistics collector. With DisableTableStats nothing else does,
// but Pebble v2.1.7 still adds each table with many tombstones, and each divided one, and so keeps its metadata for ever.
// The queue is private. TestFlush_OfTombstonesQueuesNoTableForStatistics verifies the names.
func dropPendingTableStats(db *pebble.DB) {
	guarded := reflect.ValueOf(db).Elem().FieldByName("mu")
	mutex := exposeField(guarded.FieldByName("Mutex")).Addr().Interface().(*sync.Mutex)
	mutex.Lock()
	defer mutex.Unlock()
	exposeField(guarded.FieldByName("tableStats").FieldByName("pending")).SetZero()
}

func exposeField(field reflect.Value) reflect.Value {
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}
