package bulk

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/wire"
)

const (
	// blockSize is the amount of one shard's lines that is written at once.
	blockSize = 64 << 10
	// localShardCount does the same for the shards of a backup.
	localShardCount = 32
	// exportVersionGap separates the versions that an export assigns from those of its source. The time passes it in
	// about 4 s, so an import can wait until the counter of a new history is no longer ahead of the time.
	exportVersionGap = 1 << 32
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
	// ReplayDirectory is the parameter of backup.NewReplayOptions.
	ReplayDirectory string
	// Prefix selects the data records whose keys begin with it, and no idempotency record, unless it is empty.
	Prefix []byte
	// OnProgress may be nil.
	OnProgress cluster.ProgressFunc
	// InspectSource may be nil. It precedes the first record.
	InspectSource func(context.Context, *archive.Source) error
}

func (o *ExportOptions) selectsRecord(kind keyspace.Kind, key []byte) bool {
	return len(o.Prefix) == 0 || kind.IsUserData() && bytes.HasPrefix(key, o.Prefix)
}

// recordSource visits the records of one shard, as backup.VisitRecords does.
type recordSource func(ctx context.Context, shardID uint32, visit func(keyspace.Kind, []byte, keyspace.Record) error) error

// Export writes a version_counter line, one line per record in no particular order, and the last line.
// The records are those of one cut.
func (e *Exporter) Export(ctx context.Context, admin *cluster.Client, options ExportOptions) (ExportSummary, error) {
	// No record is final before the cut, which follows all snapshots.
	copyOptions := backup.CopyOptions{OnProgress: options.OnProgress, IsTemporary: true}
	if len(options.Prefix) > 0 {
		copyOptions.KeepsKey = func(key []byte) bool {
			return len(key) < keyspace.PrefixSize || options.selectsRecord(keyspace.GetKind(key), key[keyspace.PrefixSize:])
		}
	}
	if _, err := backup.CopyAtCut(ctx, admin, options.Scratch, copyOptions); err != nil {
		return e.summary, err
	}
	options.OnProgress = nil
	return e.ExportBackup(ctx, options.Scratch, time.Time{}, options)
}

// ExportBackup is Export for the restore point of directory that until selects, as in archive.FindPoint.
func (e *Exporter) ExportBackup(ctx context.Context, directory backup.Directory, until time.Time, options ExportOptions) (ExportSummary, error) {
	source, err := directory.OpenSource(ctx, until, backup.NewReplayOptions(options.ReplayDirectory))
	if err != nil {
		return e.summary, err
	}
	defer source.Close()
	e.summary.CutTime = source.Point.CutTime
	if options.InspectSource != nil {
		if err := options.InspectSource(ctx, source); err != nil {
			return e.summary, err
		}
	}
	cut := kv.NewCut()
	for _, file := range source.Point.Shards {
		state, err := source.ReadState(ctx, file.ShardID)
		if err != nil {
			return e.summary, err
		}
		cut.AddShard(file.ShardID, state)
	}
	readRecords := func(ctx context.Context, shardID uint32, visit func(keyspace.Kind, []byte, keyspace.Record) error) error {
		readStored := func(visit kv.RecordVisitor) error {
			return backup.VisitRecords(ctx, source, shardID, e.writeVersionCounter, visit)
		}
		return cut.VisitRecords(shardID, exportVersionGap, readStored, visit)
	}
	return e.exportShards(ctx, len(source.Point.Shards), readRecords, &options)
}

// exportShards reads localShardCount shards at a time, and ends the export.
func (e *Exporter) exportShards(ctx context.Context, shardCount int, readRecords recordSource, options *ExportOptions) (ExportSummary, error) {
	getNodeIDs := func(uint32) []uint32 { return []uint32{0} }
	shardIDs := make([]uint32, shardCount)
	for index := range shardIDs {
		shardIDs[index] = uint32(index + 1)
	}
	err := cluster.ForEachShard(ctx, shardIDs, getNodeIDs, localShardCount, options.OnProgress, func(ctx context.Context, shardID uint32) error {
		return e.exportShard(ctx, shardID, readRecords, options)
	})
	if err == nil {
		err = e.writeBoundary(exportEnd)
	}
	return e.summary, err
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
// least exportVersionGap. It is rounded up, so one line normally covers all shards.
func (e *Exporter) writeVersionCounter(lastVersion uint64) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	counter := (lastVersion/exportVersionGap + 2) * exportVersionGap
	if counter <= e.versionCounter {
		return nil
	}
	var mark string
	if counter > request.MaxVersionCounter {
		return fmt.Errorf("a shard has reached version %d, and no import accepts a version_counter above %d: use backup", lastVersion, uint64(request.MaxVersionCounter))
	} else if counter > request.MaxInputCounter {
		mark = fmt.Sprintf(`,"export":%q`, exportContinue)
	}
	e.versionCounter = counter
	size, err := fmt.Fprintf(e.output, "{\"version_counter\":\"%d\"%s}\n", counter, mark)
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
