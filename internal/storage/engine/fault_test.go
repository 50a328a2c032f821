package engine

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// createFlushedDisk returns a closed engine's disk and the model after each of three flushes.
func createFlushedDisk(t *testing.T) (*simdisk.Disk, []shardModel) {
	device := simdisk.New(1)
	options := makeOptions(device, &callbackLog{})
	options.Tuning.Level0Depth = 10
	engine, err := Open(options)
	require.NoError(t, err)
	var models []shardModel
	var model shardModel
	for round := range 3 {
		records := makeRecords(testSpans[0], round*2, 12+round, 0)
		model = model.applyRecords(records, 1)
		require.NoError(t, flushRecords(engine, testSpans[0], records, model))
		models = append(models, model)
	}
	require.NoError(t, engine.Close())
	return device, models
}

func openExisting(device *simdisk.Disk, log *callbackLog) (*Engine, error) {
	options := makeOptions(device, log)
	options.Create = false
	return Open(options)
}

// lookUpModel checks that each lookup returns an error or the expected record.
func lookUpModel(t *testing.T, engine *Engine, models []shardModel, isLikely bool) error {
	state, err := engine.LoadState(testSpans[0])
	if err != nil {
		return err
	}
	require.NotNil(t, state)
	reader, err := engine.NewReader()
	if err != nil {
		return err
	}
	// Descending order reaches the newest table, and the keys that it overwrites, first.
	records := models[state.Index-1].records
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(records))) {
		value, err := reader.findValue([]byte(key), isLikely)
		if err != nil {
			return engine.checkError(err)
		}
		require.Equal(t, records[key], string(value), "key %q", key)
	}
	return nil
}

// readDamagedDisk reads the first shard by a scan, and before it by lookups unless isScanOnly.
func readDamagedDisk(t *testing.T, device *simdisk.Disk, models []shardModel, isLikely, isScanOnly bool) (model shardModel, _ error) {
	log := &callbackLog{}
	engine, err := openExisting(device, log)
	if err != nil {
		return model, err
	}
	defer engine.Close()
	if !isScanOnly {
		err = lookUpModel(t, engine, models, isLikely)
	}
	if err == nil {
		model, err = readModel(engine, testSpans[0])
	}
	if err != nil {
		synctest.Wait()
		corruptionCount, failureCount := log.getCounts()
		require.Equal(t, [2]int{0, 0}, [2]int{corruptionCount, failureCount}, "error %v", err)
		// A compaction reads no filter block, so it can replace the damaged table.
		if len(engine.GetDamage()) == 0 {
			require.NoError(t, lookUpModel(t, engine, models, isLikely))
			requireModel(t, engine, testSpans[0], models[len(models)-1])
		}
	}
	return model, err
}

func TestEngine_ReturnsAnErrorAndNoWrongDataWhenBitIsFlipped(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		original, models := createFlushedDisk(t)
		random := rand.New(rand.NewPCG(1, 1))
		for _, file := range original.ListFiles() {
			detectedCount := 0
			for offset := int64(0); offset < file.Size; offset += 1 + random.Int64N(1+file.Size/200) {
				bitOffset, isLikely := offset*8+random.Int64N(8), random.IntN(2) == 0
				// A failed lookup ends the reads, so the scan also gets a copy of its own.
				for _, isScanOnly := range []bool{false, true} {
					device := original.Clone()
					require.NoError(t, device.FlipBit(file.Path, bitOffset))
					if strings.Contains(file.Path, "MANIFEST") {
						// The other file would restore it.
						other := strings.TrimSuffix(file.Path+disk.CopySuffix, disk.CopySuffix+disk.CopySuffix)
						require.NoError(t, device.Mount().Remove(other))
					}
					model, err := readDamagedDisk(t, device, models, isLikely, isScanOnly)
					switch {
					case err != nil && isTable(file.Path):
						require.ErrorIs(t, err, ErrDamaged, "%s offset %d", file.Path, offset)
						detectedCount++
					case err != nil:
						require.ErrorIs(t, err, disk.ErrCorrupt, "%s offset %d", file.Path, offset)
						detectedCount++
					case model.isEqual(models[1]):
						// A damaged last record is a torn write. The log detects the older index.
						require.Contains(t, file.Path, "MANIFEST")
					default:
						require.True(t, model.isEqual(models[2]), "%s offset %d gives index %d", file.Path, offset, model.index)
					}
				}
			}
			require.True(t, file.Size == 0 || detectedCount > 0, file.Path)
		}
	})
}

func TestOpen_RestoresTheManifestAndTheFormatFileFromTheirCopies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		flushed, models := createFlushedDisk(t)
		reopened := flushed.Clone()
		_, err := readDamagedDisk(t, reopened, models, true, false)
		require.NoError(t, err)
		for original, name := range map[*simdisk.Disk]string{flushed: "MANIFEST", reopened: formatFileName} {
			for _, file := range original.ListFiles() {
				for offset := file.Size - 1; offset >= 0 && strings.Contains(file.Path, name); offset -= 1 + file.Size/40 {
					device := original.Clone()
					require.NoError(t, device.FlipBit(file.Path, 8*offset))
					model, err := readDamagedDisk(t, device, models, true, false)
					require.NoError(t, err, "%s offset %d", file.Path, offset)
					require.True(t, model.isEqual(models[2]), "%s offset %d gives index %d", file.Path, offset, model.index)
				}
			}
		}
	})
}

func TestWalk_ReturnsErrDamagedWhenBlockIsDamaged(t *testing.T) {
	device, _ := createFlushedDisk(t)
	files := device.ListFiles()
	require.NoError(t, device.FlipBit(files[slices.IndexFunc(files, func(file simdisk.FileSize) bool { return isTable(file.Path) })].Path, 8*800))
	// At this depth no compaction starts, so only the walk reads the block.
	options := makeOptions(device, &callbackLog{})
	options.Create, options.Tuning.Level0Depth = false, 10
	engine, err := Open(options)
	require.NoError(t, err)
	defer engine.Close()
	view, err := engine.NewView(testSpans[0].Start, testSpans[0].End, makeTable(makeRecords(testSpans[0], 99, 1, 0)))
	require.NoError(t, err)
	records, err := collectRecords(view, 0)
	require.ErrorIs(t, err, ErrDamaged)
	require.NotContains(t, records, string(makeKey(testSpans[0], 99)))
}

func TestOpen_ReturnsErrCorruptWhenFileIsMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, _ := createFlushedDisk(t)
		for _, file := range original.ListFiles() {
			if device := original.Clone(); !strings.HasSuffix(file.Path, "LOCK") {
				require.NoError(t, device.Mount().Remove(strings.TrimSuffix(file.Path, disk.CopySuffix)))
				require.NoError(t, device.Mount().RemoveAll(strings.TrimSuffix(file.Path, disk.CopySuffix)+disk.CopySuffix))
				_, err := openExisting(device, &callbackLog{})
				require.ErrorIs(t, err, disk.ErrCorrupt, file.Path)
			}
		}
		_, err := openExisting(simdisk.New(1), &callbackLog{})
		require.ErrorIs(t, err, disk.ErrCorrupt)
	})
}

func TestOpen_RefusesNewerFormat(t *testing.T) {
	device, _ := createFlushedDisk(t)
	require.NoError(t, disk.WriteFile(device.Mount(), testDirectory+"/"+formatFileName, formatVersion+1, nil))
	files := device.ListFiles()
	_, err := openExisting(device, &callbackLog{})
	require.ErrorIs(t, err, disk.ErrNewerFormat)
	require.NotErrorIs(t, err, disk.ErrCorrupt)
	require.Equal(t, files, device.ListFiles())
}

func TestInspect_ReportsIndexesAndDamage(t *testing.T) {
	device, models := createFlushedDisk(t)
	files := device.ListFiles()
	report, err := Inspect(device.Mount(), testDirectory)
	require.NoError(t, err)
	require.Equal(t, files, device.ListFiles())
	require.Empty(t, report.Problems)
	require.Equal(t, []ShardReport{{Shard: 1, FlushedIndex: models[2].index, ShardTimeMs: models[2].shardTime}}, report.Shards)
	var indexes []uint64
	for _, table := range report.Tables {
		require.True(t, table.ChecksumsValid)
		indexes = append(indexes, table.HighestLogIndex)
	}
	require.ElementsMatch(t, []uint64{1, 2, 3}, indexes)

	require.NoError(t, device.FlipBit(testDirectory+"/"+report.Tables[1].File, 5000))
	report, err = Inspect(device.Mount(), testDirectory)
	require.NoError(t, err)
	require.True(t, report.Tables[0].ChecksumsValid)
	require.False(t, report.Tables[1].ChecksumsValid)
	require.NotEmpty(t, report.Problems)
}

func TestFlush_FailsCleanlyBelowReserveAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := simdisk.New(1)
		engine, log := openTestEngine(t, device)
		defer engine.Close()
		large := shardModel{}.applyRecords(makeRecords(testSpans[1], 0, 5000, 0), 0)
		require.NoError(t, installModel(engine, testSpans[1], large))
		device.SetCapacity(device.GetUsedBytes() + device.GetUsedBytes()/(reserveDivisor+1))

		records := makeRecords(testSpans[0], 0, 10, 0)
		model := shardModel{}.applyRecords(records, 0)
		require.ErrorIs(t, flushRecords(engine, testSpans[0], records, model), ErrNoSpace)
		require.ErrorIs(t, installModel(engine, testSpans[0], model), ErrNoSpace)
		requireModel(t, engine, testSpans[0], shardModel{})

		require.NoError(t, installModel(engine, testSpans[1], shardModel{index: 2}))
		synctest.Wait()
		require.NoError(t, flushRecords(engine, testSpans[0], records, model))
		requireModel(t, engine, testSpans[0], model)
		_, failureCount := log.getCounts()
		require.Zero(t, failureCount)
	})
}

// failOperations fails the matching operations and counts them.
func failOperations(device *simdisk.Disk, err error, matches func(simdisk.Operation) bool) *atomic.Int64 {
	var count atomic.Int64
	device.SetHook(func(operation simdisk.Operation) error {
		if !matches(operation) {
			return nil
		}
		count.Add(1)
		return err
	})
	return &count
}

func isManifestWrite(operation simdisk.Operation) bool {
	return operation.Kind == simdisk.KindWrite && strings.Contains(operation.Path, "MANIFEST")
}

func TestFlush_WaitsForSpaceWhenManifestWriteFindsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := simdisk.New(1)
		engine, log := openTestEngine(t, device)
		defer engine.Close()
		count := failOperations(device, syscall.ENOSPC, isManifestWrite)
		time.AfterFunc(time.Minute, func() { device.SetHook(nil) })
		records := makeRecords(testSpans[0], 0, 10, 0)
		model := shardModel{}.applyRecords(records, 0)
		require.NoError(t, flushRecords(engine, testSpans[0], records, model))
		require.InDelta(t, 600, count.Load(), 1)
		requireModel(t, engine, testSpans[0], model)

		// A canceled flush does not wait.
		failOperations(device, syscall.ENOSPC, isManifestWrite)
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		require.ErrorIs(t, engine.Flush(ctx, []FlushRequest{{Span: testSpans[1], State: model.getState()}}), syscall.ENOSPC)
		_, failureCount := log.getCounts()
		require.Equal(t, 1, failureCount)
	})
}

func TestFlush_FailsEngineOnceWhenManifestWriteFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := simdisk.New(1)
		engine, log := openTestEngine(t, device)
		failOperations(device, syscall.EIO, isManifestWrite)
		require.ErrorIs(t, flushRecords(engine, testSpans[0], nil, shardModel{index: 1}), syscall.EIO)
		device.SetHook(nil)
		require.ErrorIs(t, flushRecords(engine, testSpans[0], nil, shardModel{index: 1}), syscall.EIO)
		_, err := engine.NewReader()
		require.ErrorIs(t, err, syscall.EIO)
		require.NoError(t, engine.Close())
		corruptionCount, failureCount := log.getCounts()
		require.Equal(t, [2]int{0, 1}, [2]int{corruptionCount, failureCount})
	})
}

func TestFlush_WaitsWithoutSpinningWhileCompactionsFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := simdisk.New(1)
		engine, _ := openTestEngine(t, device)
		defer engine.Close()
		count := failOperations(device, syscall.ENOSPC, func(operation simdisk.Operation) bool {
			return operation.Kind == simdisk.KindCreate && isTable(operation.Path) && !strings.Contains(operation.Path, stagingDirectory)
		})
		records := makeRecords(testSpans[0], 0, 10, 0)
		var model shardModel
		flushNext := func() error {
			ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
			defer cancel()
			next := model.applyRecords(records, 0)
			err := engine.Flush(ctx, []FlushRequest{{testSpans[0], makeTable(records), next.getState()}})
			if err == nil {
				model = next
			}
			synctest.Wait()
			return err
		}
		var err error
		for err == nil && model.index < 20 {
			err = flushNext()
		}
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.EqualValues(t, fullDepthFactor*engine.tuning.Level0Depth, engine.GetStats().Level0Depth)
		require.NotZero(t, engine.GetCompactionProgress())
		require.EqualValues(t, 7, count.Load(), "expected attempts after 0, 1, 3, 7, 15, 31 and 47 s")
		device.SetHook(nil)
		require.NoError(t, flushNext())
		requireModel(t, engine, testSpans[0], model)
	})
}

func TestCompactionProgress_DoesNotGrowWithFlushesWhileCompactionsAreStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := simdisk.New(1)
		engine, _ := openTestEngine(t, device)
		defer engine.Close()
		failOperations(device, syscall.ENOSPC, func(operation simdisk.Operation) bool {
			return operation.Kind == simdisk.KindCreate && isTable(operation.Path) && !strings.Contains(operation.Path, stagingDirectory)
		})
		records := makeRecords(testSpans[0], 0, 10, 0)
		var model shardModel
		flushNext := func() {
			model = model.applyRecords(records, 0)
			require.NoError(t, flushRecords(engine, testSpans[0], records, model))
			synctest.Wait()
		}
		for engine.GetCompactionProgress() == 0 {
			flushNext()
		}
		progress := engine.GetCompactionProgress()
		flushNext()
		require.Equal(t, progress, engine.GetCompactionProgress())

		device.SetHook(nil)
		time.Sleep(time.Minute)
		require.Zero(t, engine.GetCompactionProgress())
		require.Greater(t, 1+engine.fs.maintenanceBytes.Load(), progress)
	})
}

func TestEngine_RefusesInvalidInput(t *testing.T) {
	engine, _ := openTestEngine(t, simdisk.New(1))
	defer engine.Close()
	span, record, state := testSpans[0], makeRecord(1, 0, 1), shardModel{index: 1}.getState()
	for name, requests := range map[string][]FlushRequest{
		"no state":         {{Span: span}},
		"duplicate shard":  {{Span: span, State: state}, {Span: span, State: state}},
		"key outside span": {{span, makeTable(makeRecords(testSpans[1], 0, 1, 0)), state}},
	} {
		require.Error(t, engine.Flush(context.Background(), requests), name)
	}
	for name, entry := range map[string][2][]byte{
		"equal key":        {makeKey(span, 5), record},
		"lower key":        {makeKey(span, 4), record},
		"state key":        {span.StateKey, record},
		"key outside span": {span.End, record},
		"empty record":     {makeKey(span, 6), nil},
		"malformed record": {makeKey(span, 6), {0x80}},
	} {
		installer := engine.NewInstaller(span)
		require.NoError(t, installer.Add(makeKey(span, 5), record))
		require.Error(t, installer.Add(entry[0], entry[1]), name)
		require.Error(t, installer.Commit(context.Background(), state), name)
	}
	requireModel(t, engine, span, shardModel{})
	names, err := engine.options.FS.List(testDirectory + "/" + stagingDirectory)
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestClose_ReleasesOpenReadersAndFailsLaterCalls(t *testing.T) {
	device, _ := createFlushedDisk(t)
	engine, _ := openTestEngine(t, device)
	reader, readerErr := engine.NewReader()
	view, viewErr := engine.NewView(testSpans[0].Start, testSpans[0].End)
	require.NoError(t, errors.Join(readerErr, viewErr))
	value, err := reader.Get(makeKey(testSpans[0], 1))
	require.NoError(t, err)
	require.NotNil(t, value)
	require.NoError(t, engine.Close())

	_, err = reader.Get(makeKey(testSpans[0], 1))
	require.ErrorIs(t, err, ErrClosed)
	require.ErrorIs(t, view.Walk(shardtime.Time{}, nil), ErrClosed)
	require.ErrorIs(t, flushRecords(engine, testSpans[0], nil, shardModel{index: 9}), ErrClosed)
	require.ErrorIs(t, installModel(engine, testSpans[0], shardModel{index: 9}), ErrClosed)
	require.NoError(t, errors.Join(reader.Close(), view.Close(), engine.Close()))
}
