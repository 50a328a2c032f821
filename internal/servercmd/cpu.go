package servercmd

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/dorellpay/onelog/internal/priority"
)

// getCoreBusyTime returns the process's CPU time per core that it may use.
func getCoreBusyTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano()+usage.Stime.Nano()) / time.Duration(priority.GetCoreCount())
}
