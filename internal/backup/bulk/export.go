package bulk

import (
	"context"
	"fmt"
	"io"
	"sync"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/wire"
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

// Export writes a version_counter line, one line per record in no particular
// order, and the last line. onProgress may be nil.
func (e *Exporter) Export(ctx context.Context, admin *cluster.Client, onProgress cluster.ProgressFunc) (ExportSummary, error) {
	topology := admin.GetTopology()
	var shardIDs []uint32
	for id := 1; id < len(topology.Shards); id++ {
		shardIDs = append(shardIDs, uint32(id))
	}
	getLeader := func(shardID uint32) []uint32 { return topology.Shards[shardID].NodeIds[:1] }
	err := cluster.ForEachShard(ctx, shardIDs, getLeader, shardsPerNode, onProgress, func(ctx context.Context, shardID uint32) error {
		return e.exportShard(ctx, admin, shardID)
	})
	if err == nil {
		err = e.writeBoundary(exportEnd)
	}
	return e.summary, err
}

func (e *Exporter) exportShard(ctx context.Context, admin *cluster.Client, shardID uint32) error {
	var block []byte
	var counts ExportSummary
	err := backup.StreamRecords(ctx, admin, shardID, e.writeVersionCounter, func(kind keyspace.Kind, key []byte, stored keyspace.Record) error {
		if kind.IsKnown() && !kind.IsExported() {
			return nil
		}
		exported := record{key: key, value: stored.Value, version: stored.Version, expiresAtMs: stored.ExpiresAt}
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
