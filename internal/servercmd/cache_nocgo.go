//go:build !cgo

package servercmd

// getForeignBytes returns 0, because without cgo Pebble's cache is in the Go heap.
func getForeignBytes(int64) int64 { return 0 }
