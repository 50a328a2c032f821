package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetRunFilterBudget_LeavesRoomForGarbageAndReachesAThirdFrom2GiB(t *testing.T) {
	for _, budget := range []int64{300 << 20, 800 << 20, 2 << 30, 18 << 30} {
		config := Config{MemoryBudget: budget}
		require.NoError(t, config.resolveDefaults())
		filterBudget := config.getRunFilterBudget()
		liveSize := fixedMemorySize + filterBudget + config.GetCacheSize() + budget/recordCacheDivisor + config.MemtableBudget
		if budget < 2<<30 {
			require.Less(t, liveSize, budget/10*9)
			require.Greater(t, filterBudget, budget/6)
		} else {
			require.InEpsilon(t, budget/3, filterBudget, 0.01)
		}
	}
}
