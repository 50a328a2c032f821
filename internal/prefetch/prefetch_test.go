package prefetch

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoad_AcceptsEveryLengthAndChangesNothing(t *testing.T) {
	elements := slices.Repeat([]uint32{7}, maxSize)
	for length := range len(elements) + 1 {
		LoadSlice(elements[:length])
		LoadEnd(elements[:length])
		LoadEnd(elements[:length:length])
	}
	LoadEnd([]byte(nil))
	LoadValue((*int)(nil))
	LoadValue(&struct{}{})
	require.Equal(t, slices.Repeat([]uint32{7}, maxSize), elements)
}

func TestLoadAhead_GivesAnElementItsDepthsInOrderBeforeItsTurn(t *testing.T) {
	elements, depths := []int{0, 1, 2, 3, 4}, map[int][]int{}
	for index := range elements {
		LoadAhead(elements[index:], 3, func(element, depth int) {
			require.Greater(t, element, index)
			depths[element] = append(depths[element], depth)
		})
	}
	require.Equal(t, map[int][]int{1: {2}, 2: {1, 2}, 3: {0, 1, 2}, 4: {0, 1, 2}}, depths)
}
