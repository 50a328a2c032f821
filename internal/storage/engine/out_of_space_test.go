package engine

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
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

func TestOpen_OnAFullDiskFreesTheOutputOfAnInterruptedCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := openLayeredEngine(t, rand.New(rand.NewPCG(1, 1)))
		synctest.Wait()
		device := d.device.Clone()
		require.NoError(t, disk.ReplaceFile(device.Mount(), testDirectory+"/000100.sst", make([]byte, 1<<20)))
		device.SetCapacity(device.GetUsedBytes())
		engine, _ := openTestEngine(t, device)
		defer engine.Close()
		requireModel(t, engine, testSpans[0], d.models[0])
	})
}
