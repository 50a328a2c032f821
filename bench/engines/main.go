//go:build linux

// Command engines drives one node's share of a workload into the ingestion engine, or into conventional Pebble
// batches with the WAL on or off. It prints the bytes, reads and CPU per write as JSON, with cumulative counters on
// standard error. It is not part of the product.
//
// With -shards it runs a few of the node's shards, and scales the accounts and all budgets in proportion. Each shard
// keeps its real size, flush size and retention, so a day of shard time takes minutes. See bench/README.md.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime/pprof"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/dorellpay/onelog/internal/storage/engine"
)

type config struct {
	variant, directory, profilePath                       string
	workload                                              workload
	shardCount                                            uint64
	accountCount, warmupCount, writeCount                 uint64
	memtableBudget, cacheSize, filterBudget, replayBudget int64
	tokenTTL, retention                                   time.Duration
	lookupSampling                                        uint64
	evictPageCache, keepExpired, uniformRanks             bool
	separateValues                                        bool
	holdSize                                              int
	tuning                                                engine.Tuning
}

func parseFlags() (config, error) {
	c := config{tuning: engine.GetDefaultTuning()}
	flag.StringVar(&c.variant, "variant", "ingest", "ingest, noruns (ingest with every record under its main key), wal (batches, WAL on) or nowal (batches, WAL off)")
	flag.StringVar(&c.directory, "dir", "", "parent of the temporary data directory; must be on a real disk")
	flag.StringVar(&c.profilePath, "cpu-profile", "", "file for a CPU profile of the measured writes")
	workloadName := flag.String("workload", "payments", "payments, keyed (the same with an idempotency key on every write) or authorize")
	flag.Uint64Var(&c.shardCount, "shards", nodeShardCount, "shards that run; the accounts and budgets are those of a node with 167")
	flag.Uint64Var(&c.accountCount, "accounts", 1_100_000, "preloaded accounts, each with a balance and a hold (75 bytes plus -hold-size)")
	warmup := flag.Duration("warmup", 20*time.Minute, "shard time before the measurement")
	duration := flag.Duration("duration", 30*time.Minute, "measured shard time")
	flag.Int64Var(&c.memtableBudget, "memtable-budget", 800<<20, "bytes")
	flag.Int64Var(&c.replayBudget, "replay-budget", 512<<20, "ingest and noruns: log bytes of which two thirds pass between two flushes of a shard")
	flag.Int64Var(&c.cacheSize, "cache-size", 680<<20, "bytes")
	flag.Int64Var(&c.filterBudget, "filter-budget", 1<<30, "bytes for the filters of the runs")
	flag.DurationVar(&c.tokenTTL, "token-ttl", 2*time.Minute, "in shard time")
	flag.DurationVar(&c.retention, "retention", 24*time.Hour, "of the idempotency records, in shard time")
	flag.Uint64Var(&c.lookupSampling, "lookup-sampling", 1, "execute one in this many lookups; 0: none")
	flag.BoolVar(&c.evictPageCache, "evict-page-cache", false, "evict the tables from the page cache every 2 s, to model a node with little memory")
	flag.BoolVar(&c.keepExpired, "keep-expired", false, "never reclaim expired tokens")
	flag.BoolVar(&c.separateValues, "separate-values", false, "wal and nowal: keep holds and tokens in blob files")
	flag.IntVar(&c.holdSize, "hold-size", 200, "bytes of a hold's value")
	flag.BoolVar(&c.uniformRanks, "uniform", false, "draw accounts uniformly")
	flag.IntVar(&c.tuning.Level0Depth, "level0-depth", c.tuning.Level0Depth, "see engine.Tuning")
	flag.Int64Var(&c.tuning.BaseLevelFactor, "base-level-factor", c.tuning.BaseLevelFactor, "see engine.Tuning")
	flag.Int64Var(&c.tuning.TableSize, "table-size", c.tuning.TableSize, "see engine.Tuning")
	flag.IntVar(&c.tuning.BlockSize, "block-size", c.tuning.BlockSize, "see engine.Tuning")
	flag.Uint64Var(&c.tuning.ExpiredPercent, "expired-percent", c.tuning.ExpiredPercent, "see engine.Tuning")
	flag.Uint64Var(&c.tuning.MinExpiredBytes, "min-expired-bytes", c.tuning.MinExpiredBytes, "see engine.Tuning")
	flag.IntVar(&c.tuning.RunFanIn, "run-fan-in", c.tuning.RunFanIn, "see engine.Tuning")
	flag.IntVar(&c.tuning.MinSeparatedSize, "min-separated-size", c.tuning.MinSeparatedSize, "see engine.Tuning")
	compression := flag.String("compression", c.tuning.Compression.Name, "name of a Pebble compression profile")
	flag.Parse()
	if c.tuning.Compression = block.CompressionProfileByName(*compression); c.tuning.Compression == nil {
		return c, fmt.Errorf("unknown compression %q", *compression)
	}
	var isKnown bool
	if c.workload, isKnown = workloads[*workloadName]; !isKnown {
		return c, fmt.Errorf("unknown workload %q", *workloadName)
	}
	if c.directory == "" || c.shardCount == 0 || c.shardCount > nodeShardCount || c.accountCount < nodeShardCount || c.holdSize < 0 {
		return c, fmt.Errorf("expected -dir, -shards of 1 to %d, -accounts of at least that, and a -hold-size of at least 0", nodeShardCount)
	}
	if *warmup < 0 || *duration < time.Second {
		return c, fmt.Errorf("-warmup is %v and -duration %v, expected at least 0 and 1s", *warmup, *duration)
	}
	c.accountCount = c.accountCount * c.shardCount / nodeShardCount
	c.warmupCount, c.writeCount = uint64(warmup.Seconds()*c.getWriteRate()), uint64(duration.Seconds()*c.getWriteRate())
	for _, size := range []*int64{&c.memtableBudget, &c.replayBudget, &c.cacheSize, &c.filterBudget} {
		*size = c.scaleSize(*size)
	}
	return c, nil
}

// scaleSize returns the share of a node's budget that belongs to the shards that run.
func (c *config) scaleSize(size int64) int64 { return size * int64(c.shardCount) / nodeShardCount }

// getWriteRate returns the writes per second of shard time.
func (c *config) getWriteRate() float64 {
	return c.workload.nodeRate * float64(c.shardCount) / nodeShardCount
}

func main() {
	if err := runCommand(); err != nil {
		fmt.Fprintln(os.Stderr, "engines:", err)
		os.Exit(1)
	}
}

func runCommand() error {
	c, err := parseFlags()
	if err != nil {
		return err
	}
	if c.directory, err = os.MkdirTemp(c.directory, "engines-"); err != nil {
		return err
	}
	defer os.RemoveAll(c.directory)
	report, err := runBenchmark(c)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(report)
}

func runBenchmark(c config) (_ *report, err error) {
	if err := preloadAccounts(c); err != nil {
		return nil, err
	}
	var store store
	switch c.variant {
	case "ingest", "noruns":
		store, err = openIngestStore(c)
	case "wal", "nowal":
		store, err = openBatchStore(c)
	default:
		err = fmt.Errorf("unknown variant %q", c.variant)
	}
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, store.close()) }()
	driver := newDriver(c, store)
	if _, err := driver.runWrites(c.warmupCount); err != nil {
		return nil, err
	}
	if c.profilePath != "" {
		file, err := os.Create(c.profilePath)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return nil, err
		}
		defer pprof.StopCPUProfile()
	}
	return driver.runWrites(c.writeCount)
}
