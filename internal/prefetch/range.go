//go:build amd64 || arm64

package prefetch

import "unsafe"

// loadRange prefetches each line of 64 bytes that overlaps the range.
//
//go:noescape
func loadRange(start unsafe.Pointer, size uintptr)
