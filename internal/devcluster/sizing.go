package devcluster

import (
	"fmt"
	"strconv"
)

// getSizingArguments divides one host among nodeCount nodes. The server's own
// defaults assume a whole machine. Together the nodes get about a third of the
// memory and at most 36 GiB, which leaves the rest to the page cache and the load generator.
func getSizingArguments(nodeCount, hostCPUCount int, hostMemoryBytes uint64) []string {
	// A node gets more threads than its share, so that a flush holds up none of the event loops, of which a worker has three.
	workerCount := min(max(hostCPUCount/nodeCount/2, 1), 4)
	cpuCount := min(hostCPUCount, 3*workerCount+5)
	memoryMiB := min(max(min(int(hostMemoryBytes>>20)/3, 36<<10)/nodeCount/100*100, 300), 3600)
	return []string{
		"--cpus", strconv.Itoa(cpuCount),
		"--workers", strconv.Itoa(workerCount),
		"--memory-budget", fmt.Sprintf("%dMiB", memoryMiB),
		"--log-retention-budget", "1GiB",
		"--log-segment-size", "16MiB",
	}
}
