package engine

import (
	"context"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

const modelKeyCount = 60

func drawRecords(t *rapid.T, span keyspace.Span, model shardModel) map[string]string {
	records := map[string]string{}
	for _, number := range rapid.SliceOfN(rapid.IntRange(0, modelKeyCount), 0, 40).Draw(t, "keys") {
		var record []byte
		switch ttl := rapid.SampledFrom([]int{-1, 0, 0, 1, 1500, 20_000}).Draw(t, "ttl"); {
		case ttl == 0:
			record = makeRecord(model.index+1, 0, 150+number)
		case ttl > 0:
			record = makeRecord(model.index+1, model.shardTime+uint64(ttl), 150+number)
		}
		records[string(makeKey(span, number))] = string(record)
	}
	for _, number := range rapid.SliceOfN(rapid.IntRange(0, modelKeyCount), 0, 10).Draw(t, "results") {
		key := string(makeResultKey(span, number))
		previous, _ := keyspace.DecodeRecord([]byte(model.records[key]))
		expiresAt := max(previous.ExpiresAt, model.shardTime) + rapid.SampledFrom([]uint64{1, 20_000, 500_000}).Draw(t, "retention")
		records[key] = string(makeRecord(1, expiresAt, 30))
	}
	return records
}

func requireLookup(t require.TestingT, reader *Reader, key []byte, model shardModel) {
	value, err := reader.Get(key)
	require.NoError(t, err)
	require.True(t, model.records[string(key)] == "" || reader.engine.MayContain(key))
	if record, _ := keyspace.DecodeRecord(value); record.IsExpired(model.shardTime) {
		value = nil
	}
	require.Equal(t, model.records[string(key)], string(value))
}

// Compactions, rewrites and merges of runs run concurrently with every action.
func TestEngine_MatchesModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		device := simdisk.New(1)
		// Without rewrites, compactions get every expired record.
		expiredPercent := rapid.SampledFrom([]uint64{20, neverExpiredPercent}).Draw(t, "expiredPercent")
		// The first flushes may precede the upgrade to a format with runs.
		allowsRuns := rapid.Bool().Draw(t, "allowsRuns")
		// The smaller budgets leave runs with a narrow filter, or without one.
		runFilterBudget := rapid.SampledFrom([]int64{1, 300, 1 << 20}).Draw(t, "runFilterBudget")
		var engine *Engine
		var log *callbackLog
		openEngine := func() {
			log = &callbackLog{}
			options := makeOptions(device, log)
			options.Tuning.ExpiredPercent, options.Tuning.BaseLevelFactor = expiredPercent, 8
			options.Tuning.MinSeparatedSize, options.Tuning.MinValueRunSize = 180, 1000
			options.Tuning.OmitsRuns, options.RunFilterBudget = !allowsRuns, runFilterBudget
			var err error
			engine, err = Open(options)
			require.NoError(t, err)
		}
		openEngine()
		defer func() { require.NoError(t, engine.Close()) }()
		models := make([]shardModel, len(testSpans))
		shardGenerator := rapid.IntRange(0, len(testSpans)-1)
		elapsedGenerator := rapid.SampledFrom([]uint64{0, 1, 3000, 30_000})
		var checkView func()
		flushShards := func(t *rapid.T) {
			var requests []FlushRequest
			for _, shard := range rapid.SliceOfNDistinct(shardGenerator, 1, 3, rapid.ID).Draw(t, "shards") {
				records := drawRecords(t, testSpans[shard], models[shard])
				models[shard] = models[shard].applyRecords(records, elapsedGenerator.Draw(t, "elapsed"))
				requests = append(requests, FlushRequest{testSpans[shard], makeTable(records), models[shard].getState()})
			}
			require.NoError(t, engine.Flush(context.Background(), requests))
		}
		restartEngine := func(t *rapid.T) {
			if checkView != nil {
				checkView()
			}
			checkView = nil
			require.Zero(t, engine.GetStats().WALBytes)
			corruptionCount, failureCount := log.getCounts()
			require.Zero(t, corruptionCount+failureCount)
			device.Crash(simdisk.CrashMode(rapid.IntRange(0, 2).Draw(t, "mode")))
			_ = engine.Close()
			openEngine()
		}
		t.Repeat(map[string]func(*rapid.T){
			"flush":      flushShards,
			"flushAgain": flushShards,
			"install": func(t *rapid.T) {
				shard := shardGenerator.Draw(t, "shard")
				empty := shardModel{index: models[shard].index, shardTime: models[shard].shardTime}
				models[shard] = empty.applyRecords(drawRecords(t, testSpans[shard], empty), 0)
				require.NoError(t, installModel(engine, testSpans[shard], models[shard]))
			},
			"get": func(t *rapid.T) {
				shard := shardGenerator.Draw(t, "shard")
				reader, err := engine.NewReader()
				require.NoError(t, err)
				for _, number := range rapid.SliceOfN(rapid.IntRange(0, modelKeyCount), 1, 20).Draw(t, "keys") {
					key := makeKey(testSpans[shard], number)
					requireLookup(t, reader, key, models[shard])
					requireLookup(t, reader, makeResultKey(testSpans[shard], number), models[shard])
					upper := makeKey(testSpans[shard], number+5)
					firstKey, err := reader.FindFirstKey(key, upper)
					require.NoError(t, err)
					require.True(t, string(firstKey) >= string(key) && string(firstKey) <= string(upper))
					for stored := range models[shard].records {
						require.False(t, stored >= string(key) && stored < string(firstKey), "key %q precedes the first key %q", stored, firstKey)
					}
				}
				require.NoError(t, reader.Close())
			},
			// A view is checked by a later action, after the tables have changed.
			"view": func(t *rapid.T) {
				if checkView != nil {
					checkView()
				}
				shard := shardGenerator.Draw(t, "shard")
				span, model := testSpans[shard], models[shard]
				older, newer := drawRecords(t, span, model), drawRecords(t, span, model)
				first := rapid.IntRange(0, modelKeyCount).Draw(t, "first")
				lower, upper := makeKey(span, first), makeKey(span, first+rapid.IntRange(0, modelKeyCount).Draw(t, "count"))
				view, err := engine.NewView(lower, upper, makeTable(newer), nil, makeTable(older))
				require.NoError(t, err)
				if rapid.Bool().Draw(t, "reverse") {
					view.Reverse()
				}
				expected := model.applyRecords(older, 0).applyRecords(newer, elapsedGenerator.Draw(t, "elapsed"))
				maps.DeleteFunc(expected.records, func(key, _ string) bool { return key < string(lower) || key >= string(upper) })
				checkView = func() {
					records, err := collectRecords(view, expected.shardTime)
					require.NoError(t, err)
					require.Equal(t, expected.records, records)
					require.NoError(t, view.Close())
				}
			},
			"restart": restartEngine,
			"upgrade": func(t *rapid.T) {
				allowsRuns = true
				restartEngine(t)
			},
			"": func(t *rapid.T) {
				for shard, span := range testSpans {
					requireModel(t, engine, span, models[shard])
				}
			},
		})
	})
}
