package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetRunFilterBudget_LeavesRoomForGarbageAndReachesAThirdFrom3GiB(t *testing.T) {
	for _, budget := range []int64{300 << 20, 800 << 20, 3 << 30, 18 << 30} {
		config := Config{MemoryBudget: budget}
		require.NoError(t, config.resolveDefaults())
		filterBudget := config.getRunFilterBudget()
		liveSize := fixedMemorySize + filterBudget + config.GetCacheSize() + budget/recordCacheDivisor + config.MemtableBudget
		if budget < 3<<30 {
			require.Less(t, liveSize, budget/100*91)
			require.Greater(t, filterBudget, budget/12)
		} else {
			require.InEpsilon(t, budget/3, filterBudget, 0.01)
		}
	}
}
