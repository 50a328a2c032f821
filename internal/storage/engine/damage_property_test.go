package engine_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	propertyKeyCount = 60
	// entryIntervalMs is the shard time between two entries.
	entryIntervalMs = 100
)

var damageSeedCount = flag.Int("engine.damage-seeds", 24, "number of random histories with damage")

var propertySpans = []keyspace.Span{keyspace.GetSpan(1, 2), keyspace.GetSpan(2, 2)}

// damageProperty applies one history to replicas that flush, restart and are repaired and damaged independently.
type damageProperty struct {
	t        *testing.T
	random   *rand.Rand
	span     keyspace.Span
	replicas []*propertyReplica
	index    uint64
	// records has the last version of each key, also if that has expired.
	records map[string]string
	// counts has the number of each event, by its name.
	counts map[string]int
}

type propertyReplica struct {
	device    *simdisk.Disk
	options   engine.Options
	tables    *engine.Engine
	unflushed *memtable.Table
	// isUnloaded is set if its last start could not read its state.
	isUnloaded bool
}

func (p *damageProperty) getState() *nodev1.AppliedState {
	return &nodev1.AppliedState{Index: p.index, ShardTimeMs: p.index * entryIntervalMs}
}

// getLiveRecord returns "" for an absent or expired record.
func (p *damageProperty) getLiveRecord(encoded string) string {
	if record, err := keyspace.DecodeRecord([]byte(encoded)); err == nil && record.IsExpired(p.getState().ShardTimeMs) {
		return ""
	}
	return encoded
}

func (p *damageProperty) listLiveRecords() map[string]string {
	live := maps.Clone(p.records)
	maps.DeleteFunc(live, func(_, record string) bool { return p.getLiveRecord(record) == "" })
	return live
}

func (p *damageProperty) makeKey(kind keyspace.Kind, number int) []byte {
	return keyspace.AppendKey(nil, uint16(number%3), kind, fmt.Appendf(nil, "%03d", number))
}

func (p *damageProperty) addReplica(sharesFirstTable bool) {
	r := &propertyReplica{device: simdisk.New(1), unflushed: memtable.New()}
	tuning := engine.GetDefaultTuning()
	tuning.BlockSize, tuning.MinValueRunSize, tuning.MinMissCount, tuning.SkipsPauses = 1<<10, 1, 1, true
	tuning.Level0Depth, tuning.RunFanIn = 3+p.random.IntN(10), 2+p.random.IntN(10)
	if sharesFirstTable {
		// This is the layout of a node with more than 256 shards, in which compactions copy the runs.
		tuning.MaxCreatedTableCount = 1
	}
	r.options = engine.Options{Directory: "/tables", Create: true, Tuning: tuning, Spans: propertySpans}
	p.restartReplica(r)
	p.t.Cleanup(func() { require.NoError(p.t, r.tables.Close()) })
	require.NoError(p.t, r.tables.CreateShards(p.t.Context(), []engine.EmptyShard{{Span: propertySpans[0], State: p.getState()}, {Span: propertySpans[1], State: p.getState()}}))
	p.restartReplica(r)
	p.replicas = append(p.replicas, r)
}

// restartReplica keeps the memtable, as a replay of the log does.
func (p *damageProperty) restartReplica(r *propertyReplica) {
	if r.tables != nil {
		require.NoError(p.t, r.tables.Close())
	}
	var err error
	r.options.FS = r.device.Mount()
	r.tables, err = engine.Open(r.options)
	require.NoError(p.t, err)
	if _, err = r.tables.LoadState(p.span); err != nil {
		require.ErrorIs(p.t, err, engine.ErrDamaged)
	}
	r.isUnloaded = err != nil
	synctest.Wait()
}

// repairReplica keeps the memtable, whose changes the next flush writes again.
func (p *damageProperty) repairReplica(r *propertyReplica) {
	installer, live := r.tables.NewInstaller(p.span), p.listLiveRecords()
	for _, key := range slices.Sorted(maps.Keys(live)) {
		require.NoError(p.t, installer.Add([]byte(key), []byte(live[key])))
	}
	require.NoError(p.t, installer.Commit(p.t.Context(), p.getState()))
	r.isUnloaded = false
	synctest.Wait()
}

func (p *damageProperty) flushReplica(r *propertyReplica) {
	if !r.isUnloaded {
		require.NoError(p.t, r.tables.Flush(p.t.Context(), []engine.FlushRequest{{Span: p.span, Table: r.unflushed, State: p.getState()}}))
		r.unflushed = memtable.New()
		synctest.Wait()
	}
}

// applyEntry changes one key: an idempotency record, a large value with a TTL, a small value, or a deletion.
func (p *damageProperty) applyEntry() {
	p.index++
	key, now := p.makeKey(keyspace.KindData, p.random.IntN(propertyKeyCount)), p.getState().ShardTimeMs
	record, size := keyspace.Record{Version: p.index}, 40
	switch choice := p.random.IntN(10); {
	case choice < 3:
		key, record.ExpiresAt = p.makeKey(keyspace.KindIdempotency, p.random.IntN(propertyKeyCount)), now+200*entryIntervalMs
	case choice < 7:
		record.ExpiresAt, size = now+entryIntervalMs*(1+p.random.Uint64N(400)), 300
	case choice == 7:
		size = 0
	}
	var encoded []byte
	if size > 0 {
		for range size {
			record.Value = append(record.Value, byte(p.random.Uint32()))
		}
		encoded = keyspace.AppendRecord(nil, record)
	}
	p.records[string(key)] = string(encoded)
	for _, r := range p.replicas {
		r.unflushed.Put(key, encoded)
	}
}

// listOwnTables omits a table that has the second shard's state too, because its damage is not confined.
func (p *damageProperty) listOwnTables(r *propertyReplica) (paths []string) {
	report, err := engine.Inspect(r.device.Clone().Mount(), r.options.Directory)
	require.NoError(p.t, err)
	for _, table := range report.Tables {
		if bytes.Compare(keyspace.AppendKey(nil, table.LastSlot, keyspace.KindState, nil), p.span.End) < 0 {
			paths = append(paths, r.options.Directory+"/"+table.File)
		}
	}
	return paths
}

// damageReplica flips a bit in the newest copy of record, and one anywhere in some tables.
func (p *damageProperty) damageReplica(r *propertyReplica, record string) {
	for _, path := range slices.Backward(slices.Sorted(slices.Values(p.listOwnTables(r)))) {
		data, err := disk.ReadBytes(r.device.Mount(), path)
		require.NoError(p.t, err)
		if offset := strings.Index(string(engine.RemoveSalt(path, data)), record[len(record)/2:]); record != "" && offset >= 0 {
			require.NoError(p.t, r.device.FlipBit(path, 8*int64(offset)))
			record = ""
		} else if p.random.IntN(12) == 0 {
			require.NoError(p.t, r.device.FlipBit(path, p.random.Int64N(8*int64(len(data)))))
		}
	}
	p.restartReplica(r)
}

func (p *damageProperty) checkLookups(r *propertyReplica) {
	for _, kind := range []keyspace.Kind{keyspace.KindData, keyspace.KindIdempotency} {
		for number := range propertyKeyCount {
			key := p.makeKey(kind, number)
			if _, isUnflushed := r.unflushed.Get(key); isUnflushed {
				continue
			}
			reader, err := r.tables.NewReader()
			require.NoError(p.t, err)
			var value []byte
			if r.tables.MayContain(key) {
				value, err = reader.Get(key)
			}
			if _ = reader.Close(); err != nil {
				require.ErrorIs(p.t, err, engine.ErrDamaged)
				p.counts["failed lookup"]++
			} else {
				require.Equal(p.t, p.getLiveRecord(p.records[string(key)]), p.getLiveRecord(string(value)), "key %q", key)
			}
		}
	}
	synctest.Wait()
}

// requirePrefix requires that records are the live ones up to lastKey, or all of them if isComplete is set.
func (p *damageProperty) requirePrefix(records map[string]string, lastKey []byte, isComplete bool) {
	expected := p.listLiveRecords()
	maps.DeleteFunc(expected, func(key, _ string) bool { return !isComplete && key > string(lastKey) })
	require.Equal(p.t, slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(records)))
	require.True(p.t, maps.Equal(expected, records), "a record has an earlier version")
}

func (p *damageProperty) checkWalk(r *propertyReplica) {
	view, err := r.tables.NewView(p.span.Start, p.span.End, r.unflushed)
	require.NoError(p.t, err)
	var lastKey []byte
	records := map[string]string{}
	err = view.Walk(shardtime.FromState(p.getState()), func(key, record []byte) bool {
		lastKey, records[string(key)] = bytes.Clone(key), string(record)
		return true
	})
	require.True(p.t, err == nil || errors.Is(err, engine.ErrDamaged), "error %v", err)
	_ = view.Close()
	p.requirePrefix(records, lastKey, err == nil)
	synctest.Wait()
}

func (p *damageProperty) checkMerge(sources []*propertyReplica) {
	var position []byte
	for records := map[string]string{}; ; {
		var pages []*nodev1.RepairPage
		for _, r := range sources {
			page, err := r.tables.ReadRepairPage(p.t.Context(), p.span, 8<<10, func() (*nodev1.AppliedState, *engine.View, error) {
				firstKey := slices.MaxFunc([][]byte{p.span.Start, slices.Concat(position, []byte{0})}, bytes.Compare)
				view, err := r.tables.NewView(firstKey, p.span.End, r.unflushed)
				return p.getState(), view, err
			})
			require.NoError(p.t, err)
			pages = append(pages, page)
		}
		merged := snapshot.MergePages(pages, position)
		for _, entry := range merged.Entries {
			if position = entry.Key; len(entry.Record) > 0 {
				records[string(entry.Key)] = string(entry.Record)
			}
		}
		if merged.IsLast || len(merged.Entries) == 0 {
			p.requirePrefix(records, position, merged.IsLast)
			p.counts[fmt.Sprint("complete merge: ", merged.IsLast)]++
			return
		}
	}
}

// checkReplicas omits those that are not loaded, which serve no read.
func (p *damageProperty) checkReplicas() {
	loaded := slices.DeleteFunc(slices.Clone(p.replicas), func(r *propertyReplica) bool { return r.isUnloaded })
	for index, r := range loaded {
		p.checkLookups(r)
		p.checkWalk(r)
		p.checkMerge(loaded[:index+1])
	}
}

func (p *damageProperty) runRound() {
	for range 100 {
		p.applyEntry()
		for _, r := range p.replicas {
			if choice := p.random.IntN(100); choice < 4 {
				p.flushReplica(r)
			} else if choice == 4 {
				p.repairReplica(r)
			}
		}
	}
	p.checkReplicas()
	live := p.listLiveRecords()
	record := live[slices.Sorted(maps.Keys(live))[p.random.IntN(len(live))]]
	for _, r := range p.replicas {
		p.damageReplica(r, record)
	}
	p.checkReplicas()
	for _, r := range p.replicas {
		if p.random.IntN(3) == 0 && r.tables.CheckIntact(p.span.Shard) != nil {
			require.NoError(p.t, r.tables.SalvageShard(p.span))
			p.restartReplica(r)
			p.counts["salvage"]++
		}
	}
	p.checkReplicas()
}

func TestDamage_LeavesEachKeyRightOrFailing(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(*damageSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := &damageProperty{t: t, random: rand.New(rand.NewPCG(seed, 0)), span: propertySpans[0], index: 1, records: map[string]string{}, counts: counts}
				for range 3 {
					p.addReplica(seed%2 == 0)
				}
				for range 4 {
					p.runRound()
				}
			})
		})
	}
	require.Len(t, counts, 4, "each kind of event must occur")
	t.Log(counts)
}
