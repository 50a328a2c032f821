package priority

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// backgroundNiceness is a tenth of the normal weight. With less, a thread that holds a lock
// or delays a garbage collection could wait too long for a busy core.
const backgroundNiceness = 10

func lowerThread() {
	runtime.LockOSThread()
	// A refusal costs only latency.
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: backgroundNiceness}, 0)
}
