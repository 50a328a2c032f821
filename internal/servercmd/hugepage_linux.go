package servercmd

import (
	"cmp"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// hugePageChunkSize keeps each reservation below the kernel's overcommit check.
	hugePageChunkSize = 64 << 20
	// populatedMargin is the memory that is kept resident beyond a growing heap.
	populatedMargin = 32 << 20
	// The heap is checked every minPopulateInterval while it grows, and less often otherwise.
	minPopulateInterval, maxPopulateInterval = 50 * time.Millisecond, 2 * time.Second
)

// addressRange is memory of the heap, without a pointer that would keep it allocated.
type addressRange struct{ start, size uintptr }

// AdviseHugePages asks for huge pages on the next size bytes of the heap. A
// write touches cold state in five processes, so TLB misses are about a tenth
// of its cost: see journal/write-path-cpu.md.
//
// The advice belongs to the addresses, which the runtime reuses. The chunks are
// never touched, so they take no memory.
func AdviseHugePages(size int64) {
	var chunks [][]byte
	for range size / hugePageChunkSize {
		chunks = append(chunks, make([]byte, hugePageChunkSize))
	}
	var ranges []addressRange
	for _, chunk := range chunks {
		// A kernel without transparent huge pages refuses, which costs only speed.
		_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE)
		ranges = append(ranges, addressRange{uintptr(unsafe.Pointer(&chunk[0])), hugePageChunkSize})
	}
	debug.FreeOSMemory()
	slices.SortFunc(ranges, func(a, b addressRange) int { return cmp.Compare(a.start, b.start) })
	go populateHeap(ranges)
}

// populateHeap takes the page faults of a growing heap, which would each stop an event loop
// for milliseconds. The runtime allocates the lowest free addresses first.
func populateHeap(ranges []addressRange) {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	getRetainedSize := func() uintptr {
		metrics.Read(samples)
		return uintptr(samples[0].Value.Uint64() - samples[1].Value.Uint64())
	}
	initialSize, end, interval := getRetainedSize(), uintptr(0), maxPopulateInterval
	for {
		time.Sleep(interval)
		interval = min(2*interval, maxPopulateInterval)
		heapSize := max(getRetainedSize(), initialSize) - initialSize
		// The runtime may have released pages since.
		end = min(end, heapSize+populatedMargin)
		// An idle node gets no margin.
		if heapSize < populatedMargin {
			continue
		}
		const step = 2 << 20
		for end = max(end, heapSize&^(step-1)) &^ (step - 1); end+step <= heapSize+populatedMargin && end < uintptr(len(ranges))*hugePageChunkSize; end += step {
			address := (ranges[end/hugePageChunkSize].start + end%hugePageChunkSize) &^ uintptr(unix.Getpagesize()-1)
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, step, unix.MADV_POPULATE_WRITE)
			interval = minPopulateInterval
		}
	}
}
