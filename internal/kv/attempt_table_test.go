package kv

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestAttemptTable_AgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table attemptTable[int]
		expected, attemptIDs := map[uint64]int{}, rapid.SliceOfN(rapid.Uint64(), 1, 200).Draw(t, "attemptIDs")
		for step := 1; step < 600; step++ {
			attemptID := rapid.SampledFrom(attemptIDs).Draw(t, "attemptID")
			previous, isPresent := expected[attemptID]
			require.Equal(t, previous, table.getValue(attemptID))
			// The table first grows, and then empties.
			if step < 300 && step%4 != 0 {
				require.Equal(t, !isPresent, table.addValue(attemptID, step))
				if !isPresent {
					expected[attemptID] = step
				}
			} else {
				value, wasPresent := table.removeValue(attemptID)
				require.True(t, value == previous && wasPresent == isPresent)
				delete(expected, attemptID)
			}
		}
		require.Equal(t, expected, maps.Collect(table.listValues()))
		require.Len(t, expected, table.count)
	})
}
