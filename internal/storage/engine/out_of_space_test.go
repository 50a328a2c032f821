package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSetOutOfSpace_FreesOverwrittenBytesBelowAQuarterOfAShard(t *testing.T) {
	runWithReclaimFixture(t, func(f *reclaimFixture) {
		f.flushRecords(makeRecords(testSpans[0], 0, 20_000, 0), 10)
		f.engine.SetShortOfSpace(true)
		liveBytes := f.getTableBytes()
		f.flushRecords(makeRecords(testSpans[0], 0, 2000, 0), 10)
		grownBytes := f.getTableBytes()
		require.Greater(f, grownBytes, liveBytes)
		f.engine.SetOutOfSpace(true)
		require.Less(f, f.getTableBytes(), (liveBytes+grownBytes)/2)
	})
}
