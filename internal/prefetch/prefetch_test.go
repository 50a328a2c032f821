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
