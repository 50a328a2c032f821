package admission

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHotSlot_FollowsTheSlotWithMostWrites(t *testing.T) {
	var hot HotSlot
	var others Controller
	for _, step := range []struct {
		slot          uint16
		sharePercent  int
		isHotExpected bool
	}{{7, 10, false}, {7, 95, true}, {7, 50, true}, {0, 95, true}, {0, 0, false}} {
		for range 20 * hotSampleInterval * hotSampleCount {
			slot := uint16(100 + rand.N(60_000))
			if rand.N(100) < step.sharePercent {
				slot = step.slot
			}
			hot.RecordWrite(slot, &others)
		}
		require.Equal(t, step.isHotExpected, hot.RecordWrite(step.slot, &others), "%+v", step)
	}
}
