package engine

import (
	"context"
	"maps"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// damagedEngine has two tables of the first shard. The newer one has every second key, and a flipped bit.
type damagedEngine struct {
	*Engine
	t      *testing.T
	device *simdisk.Disk
	models [2]shardModel
	// lacksState is set while the first shard's state must be unreadable.
	lacksState bool
}

func openDamagedEngine(t *testing.T) *damagedEngine {
	d := &damagedEngine{t: t, device: simdisk.New(1)}
	d.reopen()
	t.Cleanup(func() { require.NoError(t, d.Close()) })
	records := makeRecords(testSpans[0], 0, 100, 0)
	for key, record := range maps.Clone(records) {
		records[key+"-older"] = record
	}
	d.flushShard(0, records)
	d.flushShard(0, makeRecords(testSpans[0], 0, 101, 0))
	tables := slices.DeleteFunc(d.device.ListFiles(), func(file simdisk.FileSize) bool { return !isTable(file.Path) })
	newest := tables[len(tables)-1]
	require.NoError(t, d.device.FlipBit(newest.Path, 8*newest.Size/2))
	d.reopen()
	return d
}

func (d *damagedEngine) reopen() {
	if d.Engine != nil {
		require.NoError(d.t, d.Close())
	}
	options := makeOptions(d.device, &callbackLog{})
	options.Tuning.Level0Depth, options.MemtableBudget = 4, 1<<20
	var err error
	d.Engine, err = Open(options)
	require.NoError(d.t, err)
	for _, span := range testSpans {
		if _, err := d.LoadState(span); d.lacksState && span.Shard == testSpans[0].Shard {
			require.ErrorIs(d.t, err, ErrDamaged)
		} else {
			require.NoError(d.t, err)
		}
	}
}

func (d *damagedEngine) flushShard(index int, records map[string]string) {
	d.models[index] = d.models[index].applyRecords(records, 1)
	ctx, cancel := context.WithTimeout(context.Background(), maintenanceRetryDelay/2)
	defer cancel()
	require.NoError(d.t, d.Flush(ctx, []FlushRequest{{testSpans[index], makeTable(records), d.models[index].getState()}}))
	synctest.Wait()
}

// listRefusedKeys requires that every other key of the first shard has its newest record.
func (d *damagedEngine) listRefusedKeys() (keys []string) {
	for _, key := range slices.Sorted(maps.Keys(d.models[0].records)) {
		reader, err := d.NewReader()
		require.NoError(d.t, err)
		require.True(d.t, d.MayContain([]byte(key)))
		if value, err := reader.Get([]byte(key)); err != nil {
			require.ErrorIs(d.t, err, ErrDamaged)
			require.NotContains(d.t, err.Error(), key[keyspace.PrefixSize:])
			keys = append(keys, key)
		} else {
			require.Equal(d.t, d.models[0].records[key], string(value), "key %q", key)
		}
		_ = reader.Close()
	}
	synctest.Wait()
	return keys
}

func (d *damagedEngine) requireRepair() {
	require.NoError(d.t, installModel(d.Engine, testSpans[0], d.models[0]))
	for range 2 {
		require.Empty(d.t, d.GetDamage())
		require.Empty(d.t, d.listRefusedKeys())
		requireModel(d.t, d.Engine, testSpans[0], d.models[0])
		d.reopen()
	}
}

func TestDamage_IsConfinedToOneBlockAndLastsUntilAnInstallation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := openDamagedEngine(t)
		require.Empty(t, d.GetDamage())
		refusedKeys := d.listRefusedKeys()
		require.NotEmpty(t, refusedKeys)
		require.LessOrEqual(t, len(refusedKeys), d.tuning.BlockSize/100)

		// A repeated lookup does not read the block again, and a new record makes its key readable.
		readCount := failOperations(d.device, nil, func(operation simdisk.Operation) bool { return operation.Kind == simdisk.KindRead })
		require.Equal(t, refusedKeys, d.listRefusedKeys())
		require.Zero(t, readCount.Load())
		d.flushShard(0, map[string]string{refusedKeys[0]: string(makeRecord(999, 0, 10))})
		require.Equal(t, refusedKeys[1:], d.listRefusedKeys())
		d.flushShard(1, makeRecords(testSpans[1], 0, 10, 0))
		requireModel(t, d.Engine, testSpans[1], d.models[1])
		d.reopen()
		require.Equal(t, []uint32{testSpans[0].Shard}, slices.Collect(maps.Keys(d.GetDamage())))
		d.requireRepair()
	})
}

func TestDamage_DoesNotReturnWhenAnOlderViewReadsTheReplacedTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := openDamagedEngine(t)
		view, err := d.NewView(testSpans[0].Start, testSpans[0].End)
		require.NoError(t, err)
		require.NoError(t, installModel(d.Engine, testSpans[0], d.models[0]))
		_, err = collectRecords(view, 0)
		require.ErrorIs(t, err, ErrDamaged)
		synctest.Wait()
		require.Empty(t, d.GetDamage())
	})
}

// A lookup reads the filter of the next shard's table if an earlier call of its reader has opened that table.
func TestDamage_OfAnotherShardFailsNoLookupAfterItsRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &damagedEngine{t: t, device: simdisk.New(1)}
		d.reopen()
		defer func() { require.NoError(t, d.Close()) }()
		// Without a key filter, each lookup after a miss uses the iterator.
		d.findShard(testSpans[0].Start).missBudget.Store(math.MaxInt32)
		lookUpAbsentKey := func() error {
			reader, err := d.NewReader()
			require.NoError(t, err)
			defer reader.Close()
			key := makeKey(testSpans[0], 0)
			if _, err := reader.FindFirstKey(key, makeKey(testSpans[0], 1)); err != nil {
				return err
			}
			value, err := reader.Get(key)
			require.Nil(t, value)
			return err
		}
		d.models[1] = d.models[1].applyRecords(makeRecords(testSpans[1], 0, 2, 0), 1)
		failureCount := 0
		for offset := int64(0); offset < 512; offset += 32 {
			require.NoError(t, installModel(d.Engine, testSpans[1], d.models[1]))
			synctest.Wait()
			for _, file := range d.device.ListFiles() {
				if isTable(file.Path) && offset < file.Size {
					require.NoError(t, d.device.FlipBit(file.Path, 8*offset))
				}
			}
			if err := lookUpAbsentKey(); err != nil {
				require.ErrorIs(t, err, ErrDamaged)
				failureCount++
			}
			require.NoError(t, installModel(d.Engine, testSpans[1], d.models[1]))
			require.NoError(t, lookUpAbsentKey(), "offset %d", offset)
		}
		require.Positive(t, failureCount)
	})
}

func TestSalvage_KeepsFlushesGoingAndRefusesOnlyTheLostKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := openDamagedEngine(t)
		refusedKeys := d.listRefusedKeys()
		for round := range 10 * d.tuning.Level0Depth {
			d.flushShard(0, makeRecords(testSpans[0], 100, 2+round, 0))
			d.flushShard(1, makeRecords(testSpans[1], 0, 2+round, 0))
		}
		for range 2 {
			require.Contains(t, d.GetDamage()[testSpans[0].Shard], "are lost")
			// The second pass would use a key filter, if the first had built one.
			require.Equal(t, refusedKeys, d.listRefusedKeys())
			require.Equal(t, refusedKeys, d.listRefusedKeys())
			_, err := readModel(d.Engine, testSpans[0])
			require.ErrorIs(t, err, ErrDamaged)
			requireModel(t, d.Engine, testSpans[1], d.models[1])
			d.reopen()
		}

		// A new record of a lost key is readable. A rewrite keeps both it and the range.
		records := makeRecords(testSpans[0], 200, 200, d.models[0].shardTime+2)
		records[refusedKeys[0]] = string(makeRecord(999, 0, 10))
		d.flushShard(0, records)
		d.models[0].shardTime += uint64(time.Hour.Milliseconds())
		d.flushShard(0, nil)
		require.Positive(t, d.GetStats().ExpiryBytes)
		d.reopen()
		require.Equal(t, refusedKeys[1:], d.listRefusedKeys())
		d.requireRepair()
	})
}

func TestDamage_StopsTheEngineWhenTheTableHasSeveralShards(t *testing.T) {
	device := simdisk.New(1)
	engine, log := openTestEngine(t, device)
	defer engine.Close()
	var shards []EmptyShard
	for shard := range uint32(2 * maxCreatedTableCount) {
		shards = append(shards, EmptyShard{keyspace.GetSpan(shard+1, 2*maxCreatedTableCount), shardModel{index: 1}.getState()})
	}
	require.NoError(t, engine.CreateShards(context.Background(), shards))
	require.EqualValues(t, maxCreatedTableCount, engine.GetStats().TableCount)
	for _, file := range device.ListFiles() {
		if isTable(file.Path) {
			require.NoError(t, device.FlipBit(file.Path, 8*20))
		}
	}
	require.NoError(t, engine.Close())
	options := makeOptions(device, log)
	options.Spans = []keyspace.Span{shards[0].Span, shards[1].Span}
	engine, err := Open(options)
	require.NoError(t, err)
	defer engine.Close()
	_, err = engine.LoadState(shards[0].Span)
	require.ErrorIs(t, err, disk.ErrCorrupt)
	require.NotErrorIs(t, err, ErrDamaged)
	require.Len(t, log.corruptions, 1)
}

// No lookup reads a table's properties. A rewrite does, when one of its chunks divides the table.
func TestRewrite_ConfinesDamagedPropertiesToTheirShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const propertiesOffsetFromEnd = 400
		d := &damagedEngine{t: t, device: simdisk.New(1)}
		d.reopen()
		defer func() { require.NoError(t, d.Close()) }()
		d.flushShard(0, makeRecords(testSpans[0], 0, 100, 2))
		// This opens the table, which would otherwise find the damage.
		requireModel(t, d.Engine, testSpans[0], d.models[0])
		tables := slices.DeleteFunc(d.device.ListFiles(), func(file simdisk.FileSize) bool { return !isTable(file.Path) })
		require.NoError(t, d.device.FlipBit(tables[0].Path, 8*(tables[0].Size-propertiesOffsetFromEnd)))
		d.models[0].shardTime += 60_000
		d.flushShard(0, nil)
		require.Contains(t, d.GetDamage(), testSpans[0].Shard)
		d.flushShard(1, makeRecords(testSpans[1], 0, 1, 0))
	})
}
