//go:build linux

// Command engines drives one node's share of the payments workload into the
// ingestion engine, or into conventional Pebble batches with the WAL on or off,
// and prints the bytes and CPU per write as JSON, with cumulative counters on
// standard error. It is not part of the product.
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
	variant, directory, profilePath           string
	accountCount, warmupCount, writeCount     uint64
	memtableBudget, cacheSize                 int64
	tokenTTL                                  time.Duration
	lookupSampling                            uint64
	evictPageCache, keepExpired, uniformRanks bool
	separateValues                            bool
	holdSize                                  int
	tuning                                    engine.Tuning
}

func parseFlags() (config, error) {
	c := config{tuning: engine.GetDefaultTuning()}
	flag.StringVar(&c.variant, "variant", "ingest", "ingest, wal (batches, WAL on) or nowal (batches, WAL off)")
	flag.StringVar(&c.directory, "dir", "", "parent of the temporary data directory; must be on a real disk")
	flag.StringVar(&c.profilePath, "cpu-profile", "", "file for a CPU profile of the measured writes")
	flag.Uint64Var(&c.accountCount, "accounts", 1_100_000, "preloaded accounts, each with a balance and a hold (75 bytes plus -hold-size)")
	flag.Uint64Var(&c.warmupCount, "warmup", 15_000_000, "writes before the measurement")
	flag.Uint64Var(&c.writeCount, "writes", 30_000_000, "measured writes")
	flag.Int64Var(&c.memtableBudget, "memtable-budget", 192<<20, "bytes")
	flag.Int64Var(&c.cacheSize, "cache-size", 256<<20, "bytes")
	flag.DurationVar(&c.tokenTTL, "token-ttl", 2*time.Minute, "in shard time, which advances at 27,800 writes/s")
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
	compression := flag.String("compression", c.tuning.Compression.Name, "name of a Pebble compression profile")
	flag.Parse()
	if c.tuning.Compression = block.CompressionProfileByName(*compression); c.tuning.Compression == nil {
		return c, fmt.Errorf("unknown compression %q", *compression)
	}
	if c.directory == "" || c.accountCount < shardCount || c.writeCount == 0 || c.holdSize < 0 {
		return c, fmt.Errorf("expected -dir, -accounts of at least %d, positive -writes and a -hold-size of at least 0", shardCount)
	}
	return c, nil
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
	case "ingest":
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
