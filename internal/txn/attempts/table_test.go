package attempts

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestTable_AgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table Table[int]
		expected, attemptIDs := map[uint64]int{}, rapid.SliceOfN(rapid.Uint64(), 1, 200).Draw(t, "attemptIDs")
		for step := 1; step < 600; step++ {
			attemptID := rapid.SampledFrom(attemptIDs).Draw(t, "attemptID")
			previous, isPresent := expected[attemptID]
			require.Equal(t, previous, table.GetValue(attemptID))
			// The table first grows, and then empties.
			if step < 300 && step%4 != 0 {
				require.Equal(t, !isPresent, table.AddValue(attemptID, step))
				if !isPresent {
					expected[attemptID] = step
				}
			} else {
				value, wasPresent := table.RemoveValue(attemptID)
				require.True(t, value == previous && wasPresent == isPresent)
				delete(expected, attemptID)
			}
		}
		require.Equal(t, expected, maps.Collect(table.ListEntries()))
		require.Len(t, expected, table.GetCount())
	})
}
