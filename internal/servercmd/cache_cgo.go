//go:build cgo

package servercmd

// getForeignBytes returns the resident memory of a block cache of cacheSize that
// the runtime does not count. With cgo Pebble takes it from malloc, which
// adds about a tenth with one arena.
func getForeignBytes(cacheSize int64) int64 { return cacheSize * 5 / 4 }
