package servercmd

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// getMachineBusyTime returns the mean time in which the cores of the process's
// affinity mask were in use by anyone or stolen, or 0 if that is unknown.
func getMachineBusyTime() time.Duration {
	var allowed unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0
	}
	statistics, err := files.Stat()
	if err != nil {
		return 0
	}
	var busyTime time.Duration
	for index, core := range statistics.CPU {
		if allowed.IsSet(int(index)) {
			busyTime += time.Duration((core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal) * float64(time.Second) / float64(allowed.Count()))
		}
	}
	return busyTime
}
