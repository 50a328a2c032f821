package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFlush_ReclaimsOneLargeRecordAmongEvery32DeletedOnes(t *testing.T) {
	runWithReclaimFixture(t, func(f *reclaimFixture) {
		records, tombstones := makeRecords(testSpans[0], 0, 32*40, 0), map[string]string{}
		for number := range len(records) {
			key := string(makeKey(testSpans[0], number))
			if tombstones[key] = ""; number%32 == 31 {
				records[key] = string(makeRecord(uint64(number), 0, 100<<10))
			}
		}
		f.flushRecords(records, 10)
		require.Greater(f, f.getTableBytes(), uint64(4_000_000))
		f.flushRecords(tombstones, 10)
		require.Less(f, f.getTableBytes(), uint64(100_000))
	})
}
