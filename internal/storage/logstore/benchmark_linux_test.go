package logstore

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

var benchmarkRetention = flag.Int64("retention", DefaultRetentionBudget, "retention budget of BenchmarkFullLog in bytes")

const (
	benchmarkShardCount = 167
	benchmarkEntrySize  = 200
)

// loadGenerator appends one entry per record to uniformly chosen shards.
type loadGenerator struct {
	b           *testing.B
	options     Options
	store       *Store
	batch       Batch
	entries     []*raftpb.Entry
	lastIndexes [benchmarkShardCount]uint64
	// flushedIndexes follow GetFlushCandidates.
	flushedIndexes map[uint32]uint64
}

func newLoadGenerator(b *testing.B, options Options) *loadGenerator {
	options.FS, options.Directory, options.Create = disk.NewOS(), b.TempDir(), true
	g := &loadGenerator{b: b, options: options, entries: newEntries(0, make([]byte, benchmarkEntrySize)), flushedIndexes: map[uint32]uint64{}}
	g.open()
	b.Cleanup(func() { require.NoError(b, g.store.Close()) })
	for id := range uint32(benchmarkShardCount) {
		g.batch.Reset(id, 1, HardState{}, 0, 0)
		g.flushedIndexes[id] = 0
	}
	return g
}

func (g *loadGenerator) open() {
	var err error
	g.store, err = Open(g.options)
	require.NoError(g.b, err)
}

func (g *loadGenerator) commit(recordCount int) {
	for range recordCount {
		id := rand.Uint32N(benchmarkShardCount)
		g.lastIndexes[id]++
		*g.entries[0].Index = g.lastIndexes[id]
		g.batch.Append(id, HardState{Term: 1, Vote: 1, Commit: g.lastIndexes[id] - 1}, g.entries)
	}
	if err := g.store.WaitDurable(g.b.Context(), g.store.Submit(&g.batch)); err != nil {
		g.b.Fatal(err)
	}
}

func (g *loadGenerator) flushCandidates() {
	for _, id := range g.store.GetFlushCandidates() {
		g.flushedIndexes[id] = g.lastIndexes[id]
		g.store.SetFlushedIndex(id, g.lastIndexes[id])
	}
}

// fillLog writes until segments are recycled.
func (g *loadGenerator) fillLog(recordCount int) {
	for g.store.GetStats().TruncatedSegmentCount < 2 {
		for range 8 {
			g.commit(recordCount)
		}
		g.flushCandidates()
	}
}

// evictPageCache makes the next reads of the log come from the device.
func (g *loadGenerator) evictPageCache() {
	g.b.StopTimer()
	defer g.b.StartTimer()
	names, err := g.options.FS.List(g.options.Directory)
	require.NoError(g.b, err)
	for _, name := range names {
		file, err := g.options.FS.Open(g.options.FS.PathJoin(g.options.Directory, name))
		require.NoError(g.b, err)
		require.NoError(g.b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(g.b, file.Close())
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkAppend commits one batch at a time into recycled segments, or into new
// ones while their successors are being filled with zeros.
func BenchmarkAppend(b *testing.B) {
	for _, recordCount := range []int{8, 100, 2000} {
		for _, variant := range []string{"direct", "buffered", "new"} {
			b.Run(fmt.Sprintf("records=%d/%s", recordCount, variant), func(b *testing.B) {
				options := Options{ReplayBudget: 256 << 20, RetentionBudget: 1, BufferedWrites: variant == "buffered"}
				if variant == "new" {
					options.RetentionBudget = DefaultRetentionBudget
				}
				g := newLoadGenerator(b, options)
				if variant != "new" {
					g.fillLog(2000)
				}
				var latencies []time.Duration
				before, cpuBefore := g.store.GetStats(), getCPUTime(b)
				b.ReportAllocs()
				for b.Loop() {
					start := time.Now()
					g.commit(recordCount)
					if latencies = append(latencies, time.Since(start)); len(latencies)%16 == 0 {
						g.flushCandidates()
					}
				}
				after, entryCount := g.store.GetStats(), float64(b.N*recordCount)
				slices.Sort(latencies)
				b.ReportMetric(entryCount/b.Elapsed().Seconds(), "entries/s")
				b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-us")
				b.ReportMetric(float64(getCPUTime(b)-cpuBefore)/entryCount, "cpu-ns/entry")
				b.ReportMetric(float64(after.PayloadBytes-before.PayloadBytes)/entryCount, "payload-B/entry")
				b.ReportMetric(float64(after.PaddingBytes-before.PaddingBytes)/entryCount, "padding-B/entry")
				b.ReportMetric(float64(after.OverheadBytes-before.OverheadBytes)/entryCount, "overhead-B/entry")
			})
		}
	}
}

// BenchmarkFullLog reads a log that fills its budgets, with a cold page cache.
func BenchmarkFullLog(b *testing.B) {
	g := newLoadGenerator(b, Options{RetentionBudget: *benchmarkRetention})
	g.fillLog(2000)
	for g.store.GetStats().ReplayBytes < DefaultReplayBudget-DefaultSegmentSize {
		g.commit(2000)
	}
	b.Run("Open", func(b *testing.B) {
		for g.b = b; b.Loop(); {
			require.NoError(b, g.store.Close())
			g.evictPageCache()
			g.open()
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
	})
	b.Run("Replay", func(b *testing.B) {
		entryCount := 0
		for g.b = b; b.Loop(); {
			g.evictPageCache()
			require.NoError(b, g.store.Replay(g.flushedIndexes, func(uint32, uint64, uint64, raftpb.EntryType, []byte) error {
				entryCount++
				return nil
			}))
		}
		b.ReportMetric(float64(entryCount/b.N), "entries")
	})
	for _, shardCount := range []uint32{1, 33, benchmarkShardCount} {
		b.Run(fmt.Sprint("ReadEntries/shards=", shardCount), func(b *testing.B) {
			entryCount, cpuBefore := 0, getCPUTime(b)
			for g.b = b; b.Loop(); {
				g.evictPageCache()
				for id := range shardCount {
					entryCount += g.readShard(id)
				}
			}
			b.ReportMetric(float64(entryCount)/b.Elapsed().Seconds(), "entries/s")
			b.ReportMetric(float64(getCPUTime(b)-cpuBefore)/float64(entryCount), "cpu-ns/entry")
		})
	}
}

// readShard reads a shard's whole log as a follower's catch-up does.
func (g *loadGenerator) readShard(id uint32) (entryCount int) {
	for low := g.store.GetShards()[id].TruncatedIndex + 1; low+uint64(entryCount) <= g.lastIndexes[id]; {
		entries, err := g.store.ReadEntries(id, low+uint64(entryCount), g.lastIndexes[id]+1, 1<<20)
		require.NoError(g.b, err)
		entryCount += len(entries)
	}
	return entryCount
}
