package priority

import (
	"cmp"
	"runtime"
	"sync/atomic"
)

// minProcessorCount lets the kernel interrupt background work. With one processor of the runtime,
// each step of a commit would wait for up to 20 ms of a flush. See journal/credits.md.
const minProcessorCount = 2

// minSpareCount covers the flushes, compactions and table reads of a small machine. A thread of low priority keeps its
// processor while it waits for a core, and without an idle one the runtime takes those of the waiting loops. See journal/runnable-loops.md.
const minSpareCount = 12

// coreCount is 0 until SetCoreCount.
var coreCount atomic.Int64

// GetCoreCount returns the number of cores that the process may use, which GOMAXPROCS can exceed.
func GetCoreCount() int { return cmp.Or(int(coreCount.Load()), runtime.GOMAXPROCS(0)) }

// SetCoreCount sets GOMAXPROCS for a process that may use count cores. 0 keeps the runtime's count.
func SetCoreCount(count int) {
	count = cmp.Or(count, GetCoreCount())
	coreCount.Store(int64(count))
	if processorCount := computeProcessorCount(count, runtime.NumCPU()); processorCount != runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(processorCount)
	}
}

// computeProcessorCount adds processors for background work and the collector. A node has as many event loops as cores, and a
// busy loop keeps its processor while it waits, so that work would take turns with the loops in the runtime, which has no priorities.
// Below machineCoreCount it is GOMAXPROCS that enforces the limit. See journal/spare-processors.md.
func computeProcessorCount(count, machineCoreCount int) int {
	if count == machineCoreCount {
		count += max(count/2, minSpareCount)
	}
	return max(count, minProcessorCount)
}
