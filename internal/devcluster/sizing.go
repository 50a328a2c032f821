package devcluster

import (
	"fmt"
	"strconv"
)

// getSizingArguments divides one host among nodeCount nodes. The server's own
// defaults assume a whole machine. Together the nodes get about a third of the
// memory, which leaves the rest to the page cache and the load generator.
func getSizingArguments(nodeCount, hostCPUCount int, hostMemoryBytes uint64) []string {
	// A node gets more threads than its share, so that a flush does not hold up its worker.
	cpuCount, workerCount := min(hostCPUCount, 8), min(max(hostCPUCount/nodeCount/2, 1), 4)
	cyclePause := "0"
	if 2*nodeCount > hostCPUCount {
		cyclePause = "8ms"
	}
	memoryMiB := min(max(int(hostMemoryBytes>>20)/3/nodeCount/100*100, 300), 3600)
	logScale := max(memoryMiB/900, 1)
	return []string{
		"--cpus", strconv.Itoa(cpuCount),
		"--workers", strconv.Itoa(workerCount),
		"--max-cycle-pause", cyclePause,
		"--memory-budget", fmt.Sprintf("%dMiB", memoryMiB),
		"--log-retention-budget", fmt.Sprintf("%dMiB", 256*logScale),
		"--log-replay-budget", fmt.Sprintf("%dMiB", 192*logScale),
		"--log-segment-size", "16MiB",
	}
}
