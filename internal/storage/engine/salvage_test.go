package engine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func (d *damagedEngine) listTables(directory string) []simdisk.FileSize {
	return slices.DeleteFunc(d.device.ListFiles(), func(file simdisk.FileSize) bool {
		return !isTable(file.Path) || d.fs.PathDir(file.Path) != directory
	})
}

func makeLongKey(number int) string {
	return fmt.Sprintf("%s{550e8400-e29b-41d4-a716-446655440000}/entry/%05d", testSpans[0].Start, number)
}

// openLayeredEngine has three overlapping tables of the first shard, with tombstones, merge operands and two index levels.
// The keys are those of the even numbers below 600.
func openLayeredEngine(t *testing.T, random *rand.Rand) (d *damagedEngine, tables []simdisk.FileSize) {
	d = &damagedEngine{t: t, device: simdisk.New(1)}
	d.reopen()
	t.Cleanup(func() { require.NoError(t, d.Close()) })
	for layer := range 3 {
		records := map[string]string{}
		for number := 0; number < 600; number += 2 {
			switch choice := random.IntN(40); {
			case choice == 0 && layer > 0:
				records[makeLongKey(number)] = ""
			case choice < 25:
				records[makeLongKey(number)] = string(makeRecord(uint64(1+layer*600+number), uint64(choice%2)<<40, 100))
			}
		}
		d.flushShard(0, records)
	}
	tables = d.listTables(testDirectory)
	require.Len(t, tables, 3)
	return d, tables
}

func (d *damagedEngine) salvageFirstShard() {
	_, err := readModel(d.Engine, testSpans[0])
	require.ErrorIs(d.t, err, ErrDamaged)
	require.NoError(d.t, d.salvageShard(d.findShard(testSpans[0].Start)))
	require.Contains(d.t, d.GetDamage()[testSpans[0].Shard], "are lost")
}

// listRefusedNumbers requires that every other key has its newest record, or none if it is absent.
func (d *damagedEngine) listRefusedNumbers() (numbers []int) {
	for number := range 600 {
		reader, err := d.NewReader()
		require.NoError(d.t, err)
		if value, err := reader.Get([]byte(makeLongKey(number))); err != nil {
			require.ErrorIs(d.t, err, ErrDamaged)
			numbers = append(numbers, number)
		} else {
			require.Equal(d.t, d.models[0].records[makeLongKey(number)], string(value), "key number %d", number)
		}
		_ = reader.Close()
	}
	synctest.Wait()
	return numbers
}

func TestSalvage_KeepsEveryRecordOutsideTheDamagedBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, tables := openLayeredEngine(t, rand.New(rand.NewPCG(1, 1)))
		// Two distant blocks of the newest table.
		newest := tables[2]
		require.NoError(t, d.device.FlipBit(newest.Path, 8*newest.Size/4))
		require.NoError(t, d.device.FlipBit(newest.Path, 8*newest.Size*2/3))
		d.reopen()
		refusedNumbers := d.listRefusedNumbers()
		require.NotEmpty(t, refusedNumbers)
		require.LessOrEqual(t, len(refusedNumbers), 2*d.tuning.BlockSize/100)
		d.salvageFirstShard()
		for range 2 {
			// This includes the absent keys of the lost ranges. The lookup of an operand had failed at an older block too.
			require.Subset(t, refusedNumbers, d.listRefusedNumbers())
			require.Len(t, d.getLostRanges(testSpans[0].Shard), 2)
			kept := d.listTables(d.getSalvagePath(testSpans[0].Shard))
			require.Len(t, kept, 1)
			require.Equal(t, newest.Size, kept[0].Size)
			d.reopen()
		}

		report, err := Inspect(d.device.Clone().Mount(), testDirectory)
		require.NoError(t, err)
		require.Len(t, report.Problems, 2)
		require.Contains(t, report.Problems[0], "are lost")

		// Without its filter, a range refuses every key that has no record.
		refusedNumbers = d.listRefusedNumbers()
		for _, file := range d.device.ListFiles() {
			if strings.HasSuffix(file.Path, ".key-filter") {
				require.NoError(t, d.device.FlipBit(file.Path, 8*file.Size/2))
			}
		}
		require.Subset(t, d.listRefusedNumbers(), refusedNumbers)
		require.Greater(t, len(d.listRefusedNumbers()), len(refusedNumbers))
		d.requireRepair()
		require.Empty(t, d.listTables(d.getSalvagePath(testSpans[0].Shard)))
	})
}

func TestSalvage_LosesNoReadableRecordWhereverTheDamageIs(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			d, tables := openLayeredEngine(t, random)
			// One flip is in a data block. The others are often in an index, a filter or the properties, which end the file.
			require.NoError(t, d.device.FlipBit(tables[seed%3].Path, 8*tables[seed%3].Size/2))
			for range random.IntN(5) {
				table := tables[random.IntN(2)]
				require.NoError(t, d.device.FlipBit(table.Path, 8*table.Size-1-random.Int64N(8*table.Size>>(3*random.IntN(2)))))
			}
			d.reopen()
			refusedNumbers := d.listRefusedNumbers()
			d.salvageFirstShard()
			lostNumbers := slices.DeleteFunc(d.listRefusedNumbers(), func(number int) bool { return d.models[0].records[makeLongKey(number)] == "" })
			require.Subset(t, refusedNumbers, lostNumbers, "seed %d", seed)
			require.Equal(t, []uint32{testSpans[0].Shard}, slices.Collect(maps.Keys(d.GetDamage())))
		})
	}
}

func TestSalvage_WithoutAReadableStateKeepsTheRecordsAndTheDamage(t *testing.T) {
	for _, isLoaded := range []bool{false, true} {
		for _, hasRecordsBesideState := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				d, _ := openLayeredEngine(t, rand.New(rand.NewPCG(1, 1)))
				if !hasRecordsBesideState {
					require.NoError(t, installModel(d.Engine, testSpans[0], d.models[0]))
				}
				tables := d.listTables(testDirectory)
				require.NoError(t, d.device.FlipBit(tables[len(tables)-1].Path, 8*20))
				histogram := d.findShard(testSpans[0].Start).histogram
				d.lacksState = true
				d.reopen()
				owner := d.findShard(testSpans[0].Start)
				if isLoaded {
					// The same as damage after LoadState, once the block has left the cache.
					d.setExpiryState(owner, histogram, d.models[0].getState())
				}
				refusedNumbers := d.listRefusedNumbers()
				require.Equal(t, hasRecordsBesideState, len(refusedNumbers) > 0)

				require.NoError(t, d.salvageShard(owner))
				require.False(t, d.hasDamagedTable(owner))
				require.Len(t, d.listTables(d.getSalvagePath(owner.span.Shard)), 1)
				if isLoaded {
					d.flushShard(0, nil)
					d.lacksState = false
				}
				for round := range 2 {
					lostNumbers := slices.DeleteFunc(d.listRefusedNumbers(), func(number int) bool {
						return !isLoaded && d.models[0].records[makeLongKey(number)] == ""
					})
					require.Subset(t, refusedNumbers, lostNumbers)
					d.flushShard(1, makeRecords(testSpans[1], 0, 2+round, 0))
					requireModel(t, d.Engine, testSpans[1], d.models[1])
					d.reopen()
				}
				d.lacksState = false
				d.requireRepair()
			})
		}
	}
}
