package engine

import (
	"bytes"
	"cmp"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/priority"
)

const (
	// pebbleFormat is part of the disk format: changing it needs a new formatVersion.
	pebbleFormat = pebble.FormatValueSeparation

	filterBitsPerKey  = 10
	defaultCacheSize  = 64 << 20
	maxOpenTableCount = 16 << 10
	// maxFlushRoundSize is about what the default replay budget lets all shards
	// accumulate between flushes, however large the memtable budget.
	maxFlushRoundSize = 192 << 20

	// The free-space reserve is the disk size over reserveDivisor, at most maxReserve.
	reserveDivisor = 64
	maxReserve     = 512 << 20
)

// Tuning holds the sizes that tests and benchmarks vary. journal/engine-compaction.md and
// journal/expiry.md have the measurements behind the defaults.
type Tuning struct {
	// Level0Depth is the number of overlapping flushes that starts a compaction.
	Level0Depth int
	// BaseLevelFactor is the size of the level below 0, in memtable budgets.
	// Each compaction of level 0 copies that level, so it is about as small as level 0.
	BaseLevelFactor int64
	// BaseLevelSize, unless 0, replaces that product. It is for a benchmark of a part of a node.
	BaseLevelSize int64
	TableSize     int64
	// BlockSize is the size of a data block, and half that of an index block.
	BlockSize   int
	Compression *sstable.CompressionProfile
	// A shard is rewritten when its expired records reach both limits: see isRewriteDue. The
	// engine lowers MinExpiredBytes to 1/64 of a small memtable budget.
	ExpiredPercent, MinExpiredBytes uint64
	// MinTurnSize is what a shard must have flushed since its last rewrite to get a turn: see countFlush.
	MinTurnSize uint64
	// RewriteChunkSize bounds the bytes that a rewrite reads while it blocks
	// the shard's flush.
	RewriteChunkSize int
	// MinMissCount is the least number of failed lookups that builds a key filter.
	MinMissCount int64
	// RunFanIn is the number of runs of idempotency records that one merge takes.
	RunFanIn int
	// A run takes a data record with a TTL from MinSeparatedSize bytes on, if its flush has MinValueRunSize bytes of such records.
	MinSeparatedSize, MinValueRunSize int
	// OmitsRuns writes new shards as format version 4 did. It is for the tests of such tables, and for benchmarks.
	OmitsRuns bool
	// SkipsPauses runs maintenance at full speed, which delays the log's syncs. It is for benchmarks that compress time.
	SkipsPauses bool
	// MaxCreatedTableCount replaces maxCreatedTableCount, unless it is 0.
	MaxCreatedTableCount int
}

// GetDefaultTuning returns the production values.
func GetDefaultTuning() Tuning {
	return Tuning{
		Level0Depth:      12,
		BaseLevelFactor:  2,
		TableSize:        8 << 20,
		BlockSize:        16 << 10,
		Compression:      sstable.MinLZCompression,
		ExpiredPercent:   20,
		MinExpiredBytes:  3 << 20,
		MinTurnSize:      256 << 10,
		RewriteChunkSize: 16 << 20,
		MinMissCount:     256,
		RunFanIn:         12,
		MinSeparatedSize: 256,
		MinValueRunSize:  64 << 10,
	}
}

func (e *Engine) makePebbleOptions() *pebble.Options {
	maxCompactionCount := min(max(priority.GetCoreCount()/2, 1), 4)
	options := &pebble.Options{
		FS:                 e.fs,
		FormatMajorVersion: pebbleFormat,
		DisableWAL:         true,
		Comparer:           newComparer(),
		// Pebble refuses a table with another merger name, even without operands.
		Merger:       &pebble.Merger{Name: pebble.DefaultMerger.Name, Merge: e.newRecordMerger},
		CacheSize:    e.options.CacheSize - e.options.CacheSize/filterCacheDivisor,
		MemTableSize: 64 << 10,
		MaxOpenFiles: e.options.MaxOpenTableCount,
		// tableFile starts the writeback.
		BytesPerSync:        math.MaxInt,
		MaxManifestFileSize: 1 << 20,
		// The collector retries a failed read without delay, and opens every table at startup.
		DisableTableStats: true,
		// Pebble compacts at half of this depth. The file count grows with the
		// shard count and is no reason to compact.
		L0CompactionThreshold:      2 * e.tuning.Level0Depth,
		L0CompactionFileThreshold:  math.MaxInt32,
		L0StopWritesThreshold:      math.MaxInt32,
		LBaseMaxBytes:              cmp.Or(e.tuning.BaseLevelSize, e.tuning.BaseLevelFactor*e.options.MemtableBudget),
		CompactionConcurrencyRange: func() (int, int) { return 1, maxCompactionCount },
		Logger:                     pebbleLogger{e},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				if e.recordDamagedTable(&info) == nil {
					_ = e.checkError(info.Details)
				}
				e.fs.checkTableRead(info.Path, info.Details)
			},
			BackgroundError: e.handleCompactionError,
		},
	}
	options.Levels[0] = pebble.LevelOptions{
		BlockSize:      e.tuning.BlockSize,
		IndexBlockSize: 2 * e.tuning.BlockSize,
		FilterPolicy:   bloom.FilterPolicy(filterBitsPerKey),
		Compression:    func() *sstable.CompressionProfile { return e.tuning.Compression },
	}
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = e.tuning.TableSize
	}
	options.Local.ReadaheadConfig = newReadaheadConfig()
	options.Experimental.CompactionScheduler = e.scheduler
	options.Experimental.L0CompactionConcurrency = e.tuning.Level0Depth + 2
	options.Experimental.CompactionDebtConcurrency = math.MaxUint64
	options.Experimental.CompactionGarbageFractionForMaxConcurrency = func() float64 { return 0 }
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.SpanPolicyFunc = e.findTableEnd
	options.EnsureDefaults()
	return options
}

// newComparer returns Pebble's default, except that Pebble's errors show only the slot and kind of a key.
func newComparer() *pebble.Comparer {
	comparer := *pebble.DefaultComparer
	comparer.FormatKey = func(key []byte) fmt.Formatter {
		return pebble.DefaultComparer.FormatKey(key[:min(len(key), keyspace.PrefixSize)])
	}
	return &comparer
}

// findTableEnd ends each compaction output with the main keys of its shard, or with the records or the trailer of its run, so
// that the compaction, rewrite or removal of one of them does not involve its neighbors. It also ends one at the position of a rewrite.
func (e *Engine) findTableEnd(key []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	if isRunKey(key) && getRunKind(key) == keyspace.KindIdempotency && string(key[runPrefixSize:]) < summaryKey {
		end = append(bytes.Clone(key[:runPrefixSize]), summaryKey...)
	} else if isRunKey(key) {
		end = getRunEnd(key)
	} else if shards, index := e.searchShards(key); index < len(shards) {
		switch chunk := shards[index].lastChunk.Load(); {
		case chunk == nil || bytes.Compare(key, chunk.End) >= 0:
			end = getRunsStart(shards[index].span)
		case bytes.Compare(key, chunk.Start) >= 0:
			end = chunk.End
		default:
			end = chunk.Start
		}
	}
	return pebble.SpanPolicy{}, end, nil
}

type pebbleLogger struct{ engine *Engine }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.engine.options.Logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.engine.options.Logger.Warn("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf fails the engine instead of the process.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.engine.fs.recordFailure(fmt.Errorf("pebble: %s", fmt.Sprintf(format, arguments...)))
}
