package priority

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComputeProcessorCount_AddsProcessorsOnlyIfTheMachineIsTheLimit(t *testing.T) {
	for _, example := range []struct{ coreCount, machineCoreCount, expectedCount int }{{1, 1, 13}, {1, 16, 2}, {8, 16, 8}, {4, 4, 16}, {32, 32, 48}, {8, 2, 8}} {
		require.Equal(t, example.expectedCount, computeProcessorCount(example.coreCount, example.machineCoreCount), "%+v", example)
	}
}

func TestGetCoreCount_ExcludesTheAddedProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer coreCount.Store(0)
	SetCoreCount(runtime.NumCPU())
	require.Greater(t, runtime.GOMAXPROCS(0), runtime.NumCPU())
	require.Equal(t, runtime.NumCPU(), GetCoreCount())
}
