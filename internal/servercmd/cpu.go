package servercmd

import (
	"time"

	"golang.org/x/sys/unix"
)

// getCoreBusyTime returns the process's CPU time divided by cpuCount.
func getCoreBusyTime(cpuCount int) time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano()+usage.Stime.Nano()) / time.Duration(cpuCount)
}
