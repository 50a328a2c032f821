package servercmd

import "github.com/dorellpay/onelog/internal/node"

// computeMemoryBudget returns the default of --memory-budget. A container's limit also covers
// the page cache, which gets half. getLimit fails for a process without a limit.
func computeMemoryBudget(getLimit func() (uint64, error), machineBytes uint64) int64 {
	limit, err := getLimit()
	if err != nil || limit >= machineBytes {
		return node.DefaultMemoryBudget
	}
	return int64(limit / 2)
}
