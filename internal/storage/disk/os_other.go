//go:build !linux

package disk

import "errors"

// Other platforms have no O_DIRECT, so writes pass through the page cache.
const directFlag = 0

func setDirectFlag(uintptr, bool) error { return errors.ErrUnsupported }

func getDirectAlignment(int) int { return 0 }

func (f osDirectFile) SyncData() error { return f.Sync() }
