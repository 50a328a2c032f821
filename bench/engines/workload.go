//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// One node of 45 holds a ninth of the 1,500 shards, and normally leads all of those or none.
const (
	nodeShardCount    = 167
	shardStride       = 9
	clusterShardCount = 1500
	// maxFlushRoundSize is the engine's bound of the memtable budget by which it sizes its levels.
	maxFlushRoundSize = 192 << 20
	startTimeMs       = 1_800_000_000_000
	tokenSize         = 100
	zipfExponent      = 0.99
)

// workload follows the one of "onelog bench" with that name.
type workload struct {
	// nodeRate is a node's writes per second.
	nodeRate float64
	// logBytes is what a real node's log writes per write at that rate, padding included.
	logBytes            int64
	isKeyed, authorizes bool
}

var workloads = map[string]workload{
	"payments":  {nodeRate: 27_800, logBytes: 222},
	"keyed":     {nodeRate: 27_800, logBytes: 270, isKeyed: true},
	"authorize": {nodeRate: 7_000, logBytes: 2486, isKeyed: true, authorizes: true},
}

func getSpan(shard int) keyspace.Span {
	return keyspace.GetSpan(uint32(shard*shardStride+1), clusterShardCount)
}

// write is one effect. Its slices are valid until the next call of generator.
type write struct {
	shard       int
	key, record []byte
	expiresAt   uint64
}

// generator produces the keys and values of the payments workload.
type generator struct {
	config
	random             *rand.Rand
	firstSlots         [nodeShardCount]uint16
	key, value, record []byte
}

func newGenerator(c config) *generator {
	g := &generator{config: c, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
	for shard := range g.firstSlots {
		g.firstSlots[shard] = binary.BigEndian.Uint16(getSpan(shard).Start)
	}
	return g
}

// drawAccount inverts the continuous Zipf density. The node holds every ninth
// rank of the cluster, so its rank r has the weight (r+0.5)^-zipfExponent.
func (g *generator) drawAccount() uint64 {
	if g.uniformRanks {
		return g.random.Uint64N(g.accountCount)
	}
	const power = 1 - zipfExponent
	low, high := math.Pow(0.5, power), math.Pow(float64(g.accountCount)+0.5, power)
	rank := uint64(max(math.Pow(low+g.random.Float64()*(high-low), 1/power)-0.5, 0))
	return (rank + 1) * 2654435761 % g.accountCount
}

func (g *generator) getSlot(account uint64) uint16 {
	const slotsPerShard = 43
	return g.firstSlots[account%g.shardCount] + uint16(account/g.shardCount%slotsPerShard)
}

func (g *generator) makeKey(account uint64, suffix string) []byte {
	g.key = append(keyspace.AppendKey(g.key[:0], g.getSlot(account), keyspace.KindData, nil), "{acct:"...)
	g.key = append(strconv.AppendUint(g.key, account*shardStride, 10), suffix...)
	return g.key
}

func (g *generator) fillValue(size int) []byte {
	for g.value = g.value[:0]; len(g.value) < size; {
		g.value = binary.LittleEndian.AppendUint64(g.value, g.random.Uint64())
	}
	return g.value[:size]
}

func (g *generator) makeWrite(account uint64, key []byte, record keyspace.Record) write {
	g.record = keyspace.AppendRecord(g.record[:0], record)
	return write{int(account % g.shardCount), key, g.record, record.ExpiresAt}
}

func (g *generator) makeBalance(account, version uint64) write {
	g.value = strconv.AppendInt(g.value[:0], 1_000_000_000_000+g.random.Int64N(2000)-1000, 10)
	return g.makeWrite(account, g.makeKey(account, "}/balance"), keyspace.Record{Version: version, Value: g.value})
}

func (g *generator) makeHold(account, version uint64) write {
	key := g.makeKey(account, "}/hold/5f3a9c0e71b2-0")
	return g.makeWrite(account, key, keyspace.Record{Version: version, Value: g.fillValue(g.holdSize)})
}

func (g *generator) makeToken(account, version, shardTime uint64) write {
	g.key = hex.AppendEncode(g.makeKey(account, "}/token/"), g.fillValue(8))
	expiresAt, size := shardTime+uint64(g.tokenTTL.Milliseconds()), tokenSize
	if g.workload.authorizes {
		size += g.random.IntN(3901)
	}
	return g.makeWrite(account, g.key, keyspace.Record{Version: version, ExpiresAt: expiresAt, Value: g.fillValue(size)})
}

// makeResult returns an idempotency record with a random key of 16 characters.
func (g *generator) makeResult(account, version, shardTime uint64) write {
	g.value = strconv.AppendUint(append(g.value[:0], "acct:"...), account*shardStride, 10)
	g.key = wire.AppendBytes(keyspace.AppendKey(g.key[:0], g.getSlot(account), keyspace.KindIdempotency, nil), g.value)
	g.key = hex.AppendEncode(g.key, g.fillValue(8))
	value := binary.AppendUvarint(append(g.fillValue(request.FingerprintSize), 0x10, 1, 0x1a, 12, 0x10), version)
	value = binary.AppendUvarint(append(value, 0x28), 1_000_000_000_000+g.random.Uint64N(2000))
	const graceMs = 3_320_000
	return g.makeWrite(account, g.key, keyspace.Record{Version: 1 + graceMs, ExpiresAt: shardTime + uint64(g.retention.Milliseconds()), Value: value})
}

func getEngineOptions(c config) engine.Options {
	options := engine.Options{
		FS: disk.NewOS(), Directory: c.directory, Create: true, Tuning: c.tuning,
		CacheSize: c.cacheSize, RunFilterBudget: c.filterBudget, MemtableBudget: maxFlushRoundSize,
	}
	options.Tuning.OmitsRuns = c.variant != "ingest"
	// A smaller budget would also lower the threshold of a rewrite, which applies to each shard.
	options.Tuning.BaseLevelSize = c.tuning.BaseLevelFactor * min(c.memtableBudget, c.scaleSize(maxFlushRoundSize))
	for shard := range int(c.shardCount) {
		options.Spans = append(options.Spans, getSpan(shard))
	}
	return options
}

// preloadAccounts puts the same fully compacted tables under every variant.
func preloadAccounts(c config) error {
	tables, err := engine.Open(getEngineOptions(c))
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for shard := range int(c.shardCount) {
		group.Go(func() error {
			generator, table, span := newGenerator(c), memtable.New(), getSpan(shard)
			for account := uint64(shard); account < c.accountCount; account += c.shardCount {
				balance := generator.makeBalance(account, account+1)
				table.Put(balance.key, balance.record)
				hold := generator.makeHold(account, account+1)
				table.Put(hold.key, hold.record)
			}
			installer := tables.NewInstaller(span)
			defer installer.Abort()
			for cursor := table.NewCursor(span.Start, span.End); cursor.GetCount() > 0; cursor.Advance() {
				if err := installer.Add(cursor.GetEntry()); err != nil {
					return err
				}
			}
			return installer.Commit(context.Background(), &nodev1.AppliedState{Index: 1, ShardTimeMs: startTimeMs})
		})
	}
	return errors.Join(group.Wait(), tables.Close())
}
