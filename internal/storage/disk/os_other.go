//go:build !linux

package disk

// Other platforms have no O_DIRECT, so writes pass through the page cache.
const directFlag = 0

func (f osDirectFile) SyncData() error { return f.Sync() }
