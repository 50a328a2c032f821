package engine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func selectFormatVersion(allowsSalts bool) func() uint32 {
	if allowsSalts {
		return func() uint32 { return saltFormatVersion }
	}
	return func() uint32 { return saltFormatVersion - 1 }
}

func readStoredFile(t *testing.T, device *simdisk.Disk, path string) []byte {
	content, err := disk.ReadBytes(device.Mount(), path)
	require.NoError(t, err)
	return content
}

func overwriteStoredFile(t *testing.T, device *simdisk.Disk, path string, content []byte, offset int) {
	file, err := device.Mount().OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(content, int64(offset))
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

func listStoredTables(device *simdisk.Disk) []simdisk.FileSize {
	return slices.DeleteFunc(device.ListFiles(), func(file simdisk.FileSize) bool { return !isTable(file.Path) })
}

// Two stores write the same tables with other values. The file system has freed the sectors of the first, and gives them to the second.
func TestLostWrite_OverAFreedTableIsDetected(t *testing.T) {
	span := testSpans[0]
	flushModel := func(engine *Engine, model shardModel) error { return flushRecords(engine, span, model.records, model) }
	for name, test := range map[string]struct {
		expiresAt  uint64
		valueSize  int
		writeModel func(*Engine, shardModel) error
	}{
		"snapshot": {0, 100, func(engine *Engine, model shardModel) error { return installModel(engine, span, model) }},
		"flush":    {0, 100, flushModel},
		"run":      {1 << 40, 300, flushModel},
		"compaction": {0, 100, func(engine *Engine, model shardModel) (err error) {
			for ; err == nil && engine.GetStats().CompactionBytes == 0; time.Sleep(time.Minute) {
				err = flushModel(engine, model)
			}
			return err
		}},
	} {
		for _, isFreedTableSalted := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",", isFreedTableSalted), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					createStore := func(version uint64, allowsSalts bool) (*simdisk.Disk, shardModel) {
						device, model := simdisk.New(1), shardModel{index: 1, records: map[string]string{}}
						for number := range uint64(4) {
							model.records[string(makeKey(span, int(number)))] = string(makeRecord(version+number, test.expiresAt, test.valueSize))
						}
						options := makeOptions(device, &callbackLog{})
						options.Tuning.OmitsRuns, options.Tuning.MinValueRunSize = false, 1
						options.GetFormatVersion = selectFormatVersion(allowsSalts)
						engine, err := Open(options)
						require.NoError(t, err)
						require.NoError(t, errors.Join(test.writeModel(engine, model), engine.Close()))
						return device, model
					}
					freedDevice, _ := createStore(10, isFreedTableSalted)
					device, model := createStore(20, true)
					detectionCount := 0
					for index, table := range listStoredTables(device) {
						freed := readStoredFile(t, freedDevice, listStoredTables(freedDevice)[index].Path)
						freed = freed[:min(len(freed), int(table.Size))]
						for start := 0; start < len(freed); start += simdisk.SectorSize {
							for end := start + simdisk.SectorSize; end < len(freed)+simdisk.SectorSize; end += simdisk.SectorSize {
								damaged := device.Clone()
								overwriteStoredFile(t, damaged, table.Path, freed[start:min(end, len(freed))], start)
								engine, _ := openTestEngine(t, damaged)
								if actual, err := readModel(engine, span); err != nil {
									require.ErrorIs(t, err, ErrDamaged)
									detectionCount++
								} else {
									require.True(t, model.isEqual(actual), "a lost write to bytes %d to %d of %s is undetected", start, end, table.Path)
								}
								require.NoError(t, engine.Close())
							}
						}
					}
					require.Positive(t, detectionCount)
				})
			})
		}
	}
}

func TestLostWrite_OverAFreedSpoolReturnsNoEarlierMessage(t *testing.T) {
	device, earlierMessage := simdisk.New(1), []byte("earlier")
	engine, _ := openTestEngine(t, device)
	defer engine.Close()
	earlier, later := engine.NewSpool(), engine.NewSpool()
	defer later.Close()
	require.NoError(t, errors.Join(earlier.AppendMessage(earlierMessage), later.AppendMessage([]byte("current"))))
	freed := readStoredFile(t, device, engine.saltedFS.getStoredPath(earlier.path))
	earlier.Close()
	overwriteStoredFile(t, device, engine.saltedFS.getStoredPath(later.path), freed, 0)
	message, _ := later.ReadMessage()
	require.NotEqual(t, earlierMessage, message)
}

func TestLostWrite_OverAFreedManifestIsDetected(t *testing.T) {
	var contents [][]byte
	var device *simdisk.Disk
	var path string
	for number := range 2 {
		device = simdisk.New(1)
		engine, _ := openTestEngine(t, device)
		err := flushRecords(engine, testSpans[0], makeRecords(testSpans[0], number, 1, 0), shardModel{index: 1})
		require.NoError(t, errors.Join(err, engine.Close()))
		path, err = findManifest(device.Mount(), testDirectory)
		require.NoError(t, err)
		contents = append(contents, readStoredFile(t, device, path))
	}
	require.Len(t, contents[0], len(contents[1]))
	overwriteStoredFile(t, device, path, contents[0], 0)
	_, err := Open(makeOptions(device, &callbackLog{}))
	require.ErrorIs(t, err, disk.ErrCorrupt)
}

func TestSalts_BeginWithTheFormatVersionAndEndWithTheirFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device, models := simdisk.New(1), make([]shardModel, 2)
		for index, allowsSalts := range []bool{false, true} {
			options := makeOptions(device, &callbackLog{})
			options.GetFormatVersion = selectFormatVersion(allowsSalts)
			engine, err := Open(options)
			require.NoError(t, err)
			models[index] = shardModel{index: 1, records: makeRecords(testSpans[index], 0, 50, 0)}
			require.NoError(t, errors.Join(installModel(engine, testSpans[index], models[index]), engine.Close()))
			require.Equal(t, allowsSalts, len(engine.saltedFS.salts) > 0)
		}
		engine, _ := openTestEngine(t, device)
		defer engine.Close()
		for index, model := range models {
			requireModel(t, engine, testSpans[index], model)
			require.NoError(t, installModel(engine, testSpans[index], model))
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Len(t, engine.saltedFS.salts, len(listStoredTables(device)))
	})
}

func TestOpen_RefusesTwoFilesOfOneTable(t *testing.T) {
	device := simdisk.New(1)
	engine, _ := openTestEngine(t, device)
	require.NoError(t, errors.Join(installModel(engine, testSpans[0], shardModel{index: 1}), engine.Close()))
	storedPath := listStoredTables(device)[0].Path
	path, salt := splitSalt(storedPath)
	require.NoError(t, device.Mount().Link(storedPath, joinSalt(path, salt+1)))
	_, err := Open(makeOptions(device, &callbackLog{}))
	require.ErrorIs(t, err, disk.ErrCorrupt)
}

func TestApplySalt_DependsOnlyOnTheOffsetInTheFile(t *testing.T) {
	const salt = 0x0102030405060708
	expected := bytes.Repeat([]byte{1, 2, 3, 4, 5, 6, 7, 8}, 200)
	for offset := range len(expected) {
		actual := make([]byte, len(expected)-offset)
		applySalt(salt, actual, int64(offset))
		require.Equal(t, expected[offset:], actual)
	}
}

func BenchmarkApplySalt(b *testing.B) {
	data := make([]byte, GetDefaultTuning().BlockSize)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		applySalt(1, data, 3)
	}
}
