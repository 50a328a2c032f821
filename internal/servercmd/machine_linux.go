package servercmd

import (
	"fmt"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// getMachineBusyTime returns the mean time in which the cores of the process's
// affinity mask were in use by anyone or stolen, and the stolen part, or 0 if they are unknown.
func getMachineBusyTime() (busyTime, stolenTime time.Duration) {
	var allowed unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	statistics, err := files.Stat()
	if err != nil {
		return 0, 0
	}
	for index, core := range statistics.CPU {
		if allowed.IsSet(int(index)) {
			busyTime += time.Duration((core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal) * float64(time.Second) / float64(allowed.Count()))
			stolenTime += time.Duration(core.Steal * float64(time.Second) / float64(allowed.Count()))
		}
	}
	return busyTime, stolenTime
}

// getMachineID returns a hash that identifies the cores of the process's affinity mask, or 0 if they are unknown.
// It includes the host name, because virtual machines that resume one snapshot have the same boot ID.
func getMachineID() uint64 {
	var allowed unix.CPUSet
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0
	}
	hostName, _ := os.Hostname()
	return xxhash.Sum64String(fmt.Sprint(string(bootID), hostName, allowed))
}
