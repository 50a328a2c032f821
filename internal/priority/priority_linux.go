package priority

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// backgroundNiceness is added to that of the process, and leaves a tenth of its weight. With less, a thread that holds a lock
// or delays a garbage collection could wait too long for a busy core.
const backgroundNiceness = 10

// backgroundSlice exceeds the kernel's default of at most 3 ms. From Linux 6.12 on, a waking thread ends
// the slice of another only if its own is shorter. Earlier kernels ignore it. See journal/runnable-loops.md.
const backgroundSlice = 4 * time.Millisecond

// processNiceness is read before any thread has lowered its own. The system call returns 20 minus the niceness.
var processNiceness = func() int32 {
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return 0
	}
	return int32(20 - priority)
}()

func lowerThread() {
	runtime.LockOSThread()
	// A refusal costs only latency.
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: processNiceness + backgroundNiceness, Runtime: uint64(backgroundSlice)}, 0)
}
