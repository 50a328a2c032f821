package servercmd

import (
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/node"
)

func TestComputeMemoryBudget_TakesHalfOfAnEffectiveLimit(t *testing.T) {
	const machineBytes = 64 << 30
	for limit, expected := range map[uint64]int64{1 << 30: 512 << 20, 32 << 30: 16 << 30, machineBytes: node.DefaultMemoryBudget} {
		require.Equal(t, expected, computeMemoryBudget(memlimit.Limit(limit), machineBytes), "limit %d", limit)
	}
	withoutLimit := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	require.EqualValues(t, node.DefaultMemoryBudget, computeMemoryBudget(withoutLimit, machineBytes))
}
