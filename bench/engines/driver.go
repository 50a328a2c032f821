//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/dorellpay/onelog/internal/keyspace"
)

// store is one variant. Only getRecord and getCounters are called concurrently.
type store interface {
	applyWrite(write write, index, shardTime uint64) error
	// isBehind reports whether compaction or expiry lags. The driver then waits,
	// since a real node writes far more slowly and so has no backlog.
	isBehind() bool
	// isAnsweredInMemory reports whether a worker could answer a lookup by itself.
	isAnsweredInMemory(shard int, key []byte) bool
	getRecord(key []byte) ([]byte, error)
	getCounters() counters
	close() error
}

type counters struct{ wal, flush, compaction, expiry, runMerge, manifest, tableBytes, level0Depth, runCount, filterBytes uint64 }

// report has bytes and microseconds per replica write, unless a name says otherwise.
type report struct {
	Variant    string  `json:"variant"`
	WAL        float64 `json:"wal"`
	Flush      float64 `json:"flush"`
	Compaction float64 `json:"compaction"`
	Expiry     float64 `json:"expiry"`
	RunMerge   float64 `json:"run_merge"`
	Manifest   float64 `json:"manifest"`
	// Device is the kernel's count of the process's output.
	Device float64 `json:"device"`
	// WithLog adds the bytes that a real node's log writes for the workload.
	WithLog float64 `json:"with_log"`
	// ReadsPerNewKey is the share of new idempotency keys whose lookup reaches the tables.
	ReadsPerNewKey float64 `json:"table_reads_per_new_key"`
	MaxFilterMB    float64 `json:"max_filter_mb"`
	MeanRunCount   float64 `json:"mean_run_count"`
	// WriteCPU excludes the lookup threads, and includes the workload generator.
	WriteCPU        float64 `json:"write_cpu_us"`
	LookupsPerWrite float64 `json:"lookups_per_write"`
	CPUPerLookup    float64 `json:"cpu_us_per_lookup"`
	MeanTableMB     float64 `json:"mean_table_mb"`
	MaxTableMB      float64 `json:"max_table_mb"`
	MeanLevel0Depth float64 `json:"mean_level0_depth"`
	WritesPerSecond float64 `json:"writes_per_second"`
}

type lookup struct {
	key       []byte
	mustExist bool
}

type driver struct {
	config
	store     store
	generator *generator
	index     uint64
}

func newDriver(c config, store store) *driver {
	return &driver{config: c, store: store, generator: newGenerator(c), index: 1}
}

func getUsage(who int) (cpu time.Duration, outputBytes uint64) {
	var usage unix.Rusage
	_ = unix.Getrusage(who, &usage) // Fails only for an invalid who.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), uint64(usage.Oublock) * 512
}

// runWrites applies writeCount writes, with the leader's share of lookups.
func (d *driver) runWrites(writeCount uint64) (*report, error) {
	const lookupThreadCount, lookupBatchSize, sampleCount = 4, 64, 200
	group, ctx := errgroup.WithContext(context.Background())
	batches := make(chan []lookup, lookupThreadCount)
	var lookupCPU, evictionCPU atomic.Int64
	for range lookupThreadCount {
		group.Go(func() error { return measureThread(&lookupCPU, func() error { return d.runLookups(batches) }) })
	}
	done := make(chan struct{})
	if d.evictPageCache {
		group.Go(func() error {
			return measureThread(&evictionCPU, func() error { return evictTables(d.directory, done) })
		})
	}
	result := &report{Variant: d.variant}
	before, startTime := d.store.getCounters(), time.Now()
	cpuBefore, outputBefore := getUsage(unix.RUSAGE_SELF)
	var batch []lookup
	var lookupCount, executedCount, resultLookupCount uint64
	addLookup := func(write write) {
		if d.store.isAnsweredInMemory(write.shard, write.key) {
			return
		}
		if keyspace.GetKind(write.key) == keyspace.KindIdempotency {
			resultLookupCount++
		}
		if lookupCount++; d.lookupSampling == 0 || lookupCount%d.lookupSampling != 0 {
			return
		}
		if batch = append(batch, lookup{bytes.Clone(write.key), write.expiresAt == 0}); len(batch) == lookupBatchSize {
			select {
			case batches <- batch:
			case <-ctx.Done():
			}
			batch, executedCount = nil, executedCount+lookupBatchSize
		}
	}
	group.Go(func() error {
		defer close(batches)
		defer close(done)
		for i := uint64(0); i < writeCount && ctx.Err() == nil; i++ {
			if err := d.applyNextWrite(addLookup); err != nil {
				return err
			}
			for i%512 == 0 && d.store.isBehind() {
				time.Sleep(time.Millisecond)
			}
			if i*sampleCount/writeCount != (i+1)*sampleCount/writeCount {
				sample := d.store.getCounters()
				fmt.Fprintf(os.Stderr, "writes=%d %+v\n", d.index, sample)
				result.MeanTableMB += float64(sample.tableBytes) / 1e6 / sampleCount
				result.MaxTableMB = max(result.MaxTableMB, float64(sample.tableBytes)/1e6)
				result.MaxFilterMB = max(result.MaxFilterMB, float64(sample.filterBytes)/1e6)
				result.MeanRunCount += float64(sample.runCount) / sampleCount
				result.MeanLevel0Depth += float64(sample.level0Depth) / sampleCount
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	after := d.store.getCounters()
	cpuAfter, outputAfter := getUsage(unix.RUSAGE_SELF)
	getPerWrite := func(count uint64) float64 { return float64(count) / float64(max(writeCount, 1)) }
	result.WAL, result.Flush = getPerWrite(after.wal-before.wal), getPerWrite(after.flush-before.flush)
	result.Compaction, result.Expiry = getPerWrite(after.compaction-before.compaction), getPerWrite(after.expiry-before.expiry)
	result.Manifest, result.Device = getPerWrite(after.manifest-before.manifest), getPerWrite(outputAfter-outputBefore)
	result.RunMerge, result.ReadsPerNewKey = getPerWrite(after.runMerge-before.runMerge), getPerWrite(resultLookupCount)
	result.WithLog = result.Device + float64(d.workload.logBytes)
	result.WriteCPU = getPerWrite(uint64(int64(cpuAfter-cpuBefore)-lookupCPU.Load()-evictionCPU.Load())) / 1000
	result.LookupsPerWrite = getPerWrite(lookupCount)
	if executedCount > 0 {
		result.CPUPerLookup = float64(lookupCPU.Load()) / 1000 / float64(executedCount)
	}
	result.WritesPerSecond = float64(writeCount) / time.Since(startTime).Seconds()
	return result, nil
}

// applyNextWrite applies one write. A leader looks its keys up first.
func (d *driver) applyNextWrite(addLookup func(write)) error {
	g := d.generator
	d.index++
	shardTime, version := startTimeMs+uint64(float64(d.index)*1000/d.getWriteRate()), d.accountCount+d.index/d.shardCount
	account := g.drawAccount()
	applyRecord := func(next write) error {
		addLookup(next)
		return d.store.applyWrite(next, d.index, shardTime)
	}
	var err error
	switch {
	case d.workload.authorizes:
		err = cmp.Or(applyRecord(g.makeBalance(account, version)), applyRecord(g.makeToken(account, version, shardTime)))
	case d.index%4 == 0:
		// One read accompanies four writes.
		addLookup(g.makeBalance(g.drawAccount(), version))
		err = applyRecord(g.makeHold(account, version))
	case d.index%4 == 1:
		err = applyRecord(g.makeToken(account, version, shardTime))
	default:
		err = applyRecord(g.makeBalance(account, version))
	}
	if err == nil && d.workload.isKeyed {
		err = applyRecord(g.makeResult(account, version, shardTime))
	}
	return err
}

func (d *driver) runLookups(batches <-chan []lookup) error {
	for batch := range batches {
		for _, lookup := range batch {
			record, err := d.store.getRecord(lookup.key)
			if err != nil {
				return err
			}
			// The write of a token may overtake its lookup.
			if lookup.mustExist && record == nil {
				return fmt.Errorf("key %q is missing", lookup.key)
			}
		}
	}
	return nil
}

// measureThread runs work on a thread of its own and adds its CPU time to total.
func measureThread(total *atomic.Int64, work func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before, _ := getUsage(unix.RUSAGE_THREAD)
	err := work()
	after, _ := getUsage(unix.RUSAGE_THREAD)
	total.Add(int64(after - before))
	return err
}

func evictTables(directory string, done <-chan struct{}) error {
	for {
		// The pattern matches tables (.sst) and blob files (.blob).
		paths, err := filepath.Glob(filepath.Join(directory, "[0-9]*.[sb]*"))
		if err != nil {
			return err
		}
		for _, path := range paths {
			// A table may have been deleted since the listing.
			if file, err := os.Open(path); err == nil {
				_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
				_ = file.Close()
			}
		}
		select {
		case <-done:
			return nil
		case <-time.After(2 * time.Second):
		}
	}
}
