package servercmd

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugePageChunkSize keeps each reservation below the kernel's overcommit check.
const hugePageChunkSize = 64 << 20

// adviseHugePages asks for huge pages on the next size bytes of the heap. A
// write touches cold state in five processes, so TLB misses are about a tenth
// of its cost: see journal/write-path-cpu.md.
//
// The advice belongs to the addresses, which the runtime reuses. The chunks are
// never touched, so they take no memory.
func adviseHugePages(size int64) {
	var chunks [][]byte
	for range size / hugePageChunkSize {
		chunks = append(chunks, make([]byte, hugePageChunkSize))
	}
	for _, chunk := range chunks {
		// A kernel without transparent huge pages refuses, which costs only speed.
		_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE)
	}
	debug.FreeOSMemory()
}
