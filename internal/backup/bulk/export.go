package bulk

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// blockSize is the amount of one shard's lines that is written at once.
	blockSize = 64 << 10
	// shardsPerNode interleaves many shards, which an import then writes concurrently.
	shardsPerNode = cluster.MaxReadsPerNode
)

// ExportSummary counts what Export has written.
type ExportSummary struct {
	// RecordCount includes IdempotencyCount.
	RecordCount      uint64 `json:"record_count"`
	IdempotencyCount uint64 `json:"idempotency_count"`
	SizeBytes        uint64 `json:"size_bytes"`
	// CutTime is the cluster time of the cut. It is zero if each shard is at its own moment.
	CutTime time.Time `json:"cut_time,omitzero"`
}

// Exporter writes one export. It interleaves the blocks of concurrent shards.
type Exporter struct {
	mutex   sync.Mutex
	output  io.Writer
	summary ExportSummary
	// versionCounter is the highest one that has been written.
	versionCounter uint64
}

// BeginExport writes the first line, after which Import requires the last one. It
// needs no cluster, so the output of an export that fails to connect is incomplete too.
func BeginExport(output io.Writer) (*Exporter, error) {
	e := &Exporter{output: output, versionCounter: 1}
	return e, e.writeBoundary(exportBegin)
}

// writeBoundary includes version_counter, because readers take every other line for a record.
func (e *Exporter) writeBoundary(name string) error {
	return e.writeBlock(fmt.Appendf(nil, "{\"version_counter\":\"%d\",\"export\":%q}\n", e.versionCounter, name), ExportSummary{})
}

// ExportOptions describes an export.
type ExportOptions struct {
	// Scratch is an empty directory for a copy of the exported records. The caller deletes its files.
	Scratch backup.Directory
	// Prefix selects the data records whose keys begin with it, and no idempotency record, unless it is empty.
	Prefix []byte
	// OnProgress may be nil.
	OnProgress cluster.ProgressFunc
}

func (o *ExportOptions) selectsRecord(kind keyspace.Kind, key []byte) bool {
	return len(o.Prefix) == 0 || kind.IsUserData() && bytes.HasPrefix(key, o.Prefix)
}

// recordSource visits the records of one shard, as backup.StreamRecords does.
type recordSource func(ctx context.Context, shardID uint32, visit func(keyspace.Kind, []byte, keyspace.Record) error) error

// Export writes a version_counter line, one line per record in no particular order, and the last line.
// The records are those of one cut, if the cluster supports cuts.
func (e *Exporter) Export(ctx context.Context, admin *cluster.Client, options ExportOptions) (_ ExportSummary, err error) {
	topology, onProgress := admin.GetTopology(), options.OnProgress
	var readRecords recordSource = func(ctx context.Context, shardID uint32, visit func(keyspace.Kind, []byte, keyspace.Record) error) error {
		return backup.StreamRecords(ctx, admin, shardID, e.writeVersionCounter, visit)
	}
	if cluster.SupportsCuts(topology) {
		if readRecords, err = e.copyToScratch(ctx, admin, &options); err != nil {
			return e.summary, err
		}
		onProgress = nil
	}
	var shardIDs []uint32
	for id := 1; id < len(topology.Shards); id++ {
		shardIDs = append(shardIDs, uint32(id))
	}
	getLeader := func(shardID uint32) []uint32 { return topology.Shards[shardID].NodeIds[:1] }
	err = cluster.ForEachShard(ctx, shardIDs, getLeader, shardsPerNode, onProgress, func(ctx context.Context, shardID uint32) error {
		return e.exportShard(ctx, shardID, readRecords, &options)
	})
	if err == nil {
		err = e.writeBoundary(exportEnd)
	}
	return e.summary, err
}

// copyToScratch precedes the first record, because no record is final before the cut, which follows all snapshots.
func (e *Exporter) copyToScratch(ctx context.Context, admin *cluster.Client, options *ExportOptions) (_ recordSource, err error) {
	var keepsKey func([]byte) bool
	if len(options.Prefix) > 0 {
		keepsKey = func(key []byte) bool {
			return len(key) < keyspace.PrefixSize || options.selectsRecord(keyspace.GetKind(key), key[keyspace.PrefixSize:])
		}
	}
	_, e.summary.CutTime, err = backup.CopyAtCut(ctx, admin, options.Scratch, backup.CopyOptions{KeepsKey: keepsKey, OnProgress: options.OnProgress})
	cutTime, cut := e.summary.CutTime, kv.NewCut()
	for shardID := uint32(1); err == nil && int(shardID) < len(admin.GetTopology().Shards); shardID++ {
		var state *nodev1.AppliedState
		if state, err = options.Scratch.ReadState(ctx, shardID); err == nil {
			cut.AddShard(shardID, state)
		}
	}
	return func(ctx context.Context, shardID uint32, visit func(keyspace.Kind, []byte, keyspace.Record) error) error {
		readStored := func(visit kv.RecordVisitor) error {
			return options.Scratch.VisitRecords(ctx, shardID, cutTime, e.writeVersionCounter, visit)
		}
		if err := cut.VisitRecords(shardID, backup.VersionGap, readStored, visit); err != nil {
			return err
		}
		return options.Scratch.FS.Remove(options.Scratch.GetShardPath(shardID))
	}, err
}

func (e *Exporter) exportShard(ctx context.Context, shardID uint32, readRecords recordSource, options *ExportOptions) error {
	var block []byte
	var counts ExportSummary
	err := readRecords(ctx, shardID, func(kind keyspace.Kind, key []byte, stored keyspace.Record) error {
		if kind.IsKnown() && !kind.IsExported() || !options.selectsRecord(kind, key) {
			return nil
		}
		exported := record{key: key, value: stored.Value, version: stored.Version, expiresAtMs: stored.ExpiresAt}
		if err := exported.setExtension(stored.Extension); err != nil {
			return err
		}
		if !kind.IsUserData() {
			decoder := wire.NewDecoder(key)
			exported.key = decoder.ReadBytes()
			if exported.idempotencyKey = decoder.ReadRaw(decoder.Len()); kind != keyspace.KindIdempotency || decoder.Err() != nil {
				return fmt.Errorf("shard %d has key %q of kind %d, which this version cannot export", shardID, key, kind)
			}
			counts.IdempotencyCount++
		}
		counts.RecordCount++
		if block = appendLine(block, &exported); len(block) < blockSize {
			return nil
		}
		err := e.writeBlock(block, counts)
		block, counts = block[:0], ExportSummary{}
		return err
	})
	if err != nil {
		return err
	}
	return e.writeBlock(block, counts)
}

// writeVersionCounter writes a counter that exceeds a shard's lastVersion by at
// least VersionGap. It is rounded up, so one line normally covers all shards.
func (e *Exporter) writeVersionCounter(lastVersion uint64) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	counter := backup.SkipLostVersions(lastVersion)
	if counter <= e.versionCounter {
		return nil
	}
	e.versionCounter = counter
	size, err := fmt.Fprintf(e.output, "{\"version_counter\":\"%d\"}\n", counter)
	e.summary.SizeBytes += uint64(size)
	return err
}

func (e *Exporter) writeBlock(block []byte, counts ExportSummary) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.summary.RecordCount += counts.RecordCount
	e.summary.IdempotencyCount += counts.IdempotencyCount
	e.summary.SizeBytes += uint64(len(block))
	_, err := e.output.Write(block)
	return err
}
