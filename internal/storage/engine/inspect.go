package engine

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

// Report is the result of Inspect.
type Report struct {
	FormatVersion int           `json:"format_version"`
	TableBytes    uint64        `json:"table_bytes"`
	Shards        []ShardReport `json:"shards"`
	Tables        []TableReport `json:"tables"`
	// Problems lists the damage that was found.
	Problems []string `json:"problems"`
}

// ShardReport is the flushed state of one shard.
type ShardReport struct {
	Shard        uint32 `json:"shard"`
	FirstSlot    uint16 `json:"first_slot"`
	FlushedIndex uint64 `json:"flushed_index"`
	Term         uint64 `json:"term"`
	ReplicaID    uint64 `json:"replica_id"`
	ShardTimeMs  uint64 `json:"shard_time_ms"`
	Erased       bool   `json:"erased"`
	// ExpiredBytes estimates the expired records that await a rewrite.
	ExpiredBytes uint64 `json:"expired_bytes"`
}

// TableReport describes one live table, which may be a part of its file.
type TableReport struct {
	File      string `json:"file"`
	Level     int    `json:"level"`
	SizeBytes uint64 `json:"size_bytes"`
	FirstSlot uint16 `json:"first_slot"`
	LastSlot  uint16 `json:"last_slot"`
	// HighestLogIndex is 0 for a table without the property, such as the output of a compaction.
	HighestLogIndex uint64 `json:"highest_log_index,omitempty"`
	ChecksumsValid  bool   `json:"checksums_valid"`
}

// Inspect reads a stopped engine and verifies every table checksum. It changes
// no data. Damaged tables are listed in the report, and are not an error.
func Inspect(fs disk.FS, directory string) (*Report, error) {
	_, err := disk.ReadFile(fs, fs.PathJoin(directory, formatFileName), formatVersion)
	if err == nil {
		err = verifyManifest(fs, directory)
	}
	e := newReadOnlyEngine(fs, directory)
	defer e.cancel(ErrClosed)
	if err == nil {
		err = e.saltedFS.loadSalts(directory)
	}
	if err == nil {
		err = e.openPebble()
	}
	if err != nil {
		return nil, fmt.Errorf("inspect tables %s: %w", directory, markCorruption(err))
	}
	defer e.db.Close()
	levels, err := e.db.SSTables()
	if err != nil {
		return nil, fmt.Errorf("inspect tables %s: %w", directory, markCorruption(err))
	}
	report := &Report{FormatVersion: formatVersion, Shards: []ShardReport{}, Tables: []TableReport{}, Problems: []string{}}
	for level, tables := range levels {
		for _, table := range tables {
			entry := TableReport{
				File:      e.getStoredName(getFileName(table)),
				Level:     level,
				SizeBytes: table.Size,
				FirstSlot: binary.BigEndian.Uint16(table.Smallest.UserKey),
				LastSlot:  binary.BigEndian.Uint16(table.Largest.UserKey),
			}
			entry.HighestLogIndex, err = e.verifyTable(getFileName(table))
			if entry.ChecksumsValid = err == nil; err != nil {
				report.Problems = append(report.Problems, fmt.Sprintf("%s: %v", entry.File, err))
			}
			report.TableBytes += table.Size
			report.Tables = append(report.Tables, entry)
		}
	}
	if err := e.inspectShards(report); err != nil {
		report.Problems = append(report.Problems, fmt.Sprintf("read shard states: %v", err))
	}
	return report, nil
}

func newReadOnlyEngine(fs disk.FS, directory string) *Engine {
	e := newEngine(Options{FS: fs, Directory: directory})
	e.pebbleOptions.ReadOnly, e.pebbleOptions.DisableConsistencyCheck = true, true
	return e
}

func getFileName(table pebble.SSTableInfo) string { return table.BackingSSTNum.String() + ".sst" }

// getStoredPath returns the path of a table on the disk, which has its salt.
func (e *Engine) getStoredPath(name string) string {
	return e.saltedFS.getStoredPath(e.fs.PathJoin(e.options.Directory, name))
}

// getStoredName returns the name by which an operator finds a table.
func (e *Engine) getStoredName(name string) string { return e.fs.PathBase(e.getStoredPath(name)) }

// openTable returns a reader of a table file that bypasses the database and its cache. The reader closes the file.
func (e *Engine) openTable(name string) (*sstable.Reader, checkedFile, error) {
	return e.openTableThrough(e.fs.openPrefetching, name)
}

func (e *Engine) openTableThrough(open func(string, ...vfs.OpenOption) (vfs.File, error), name string) (*sstable.Reader, checkedFile, error) {
	opened, err := open(e.fs.PathJoin(e.options.Directory, name))
	file := checkedFile{opened}
	if err != nil {
		return nil, file, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, file, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, e.pebbleOptions.MakeReaderOptions())
	if err != nil {
		return nil, file, errors.Join(err, readable.Close())
	}
	return reader, file, nil
}

// verifyTable checks every block of a table file on the device, and returns its log index property.
func (e *Engine) verifyTable(name string) (uint64, error) {
	reader, _, err := e.openTableThrough(disk.BypassPageCache(e.options.FS, deviceReadSize).Open, name)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	return getLogIndex(reader), reader.ValidateBlockChecksums()
}

// getLogIndex returns a table's logIndexProperty, or 0.
func getLogIndex(reader *sstable.Reader) (logIndex uint64) {
	// Pebble prefixes a property with one byte that identifies its collector.
	if property := reader.UserProperties[logIndexProperty]; property != "" {
		logIndex, _ = binary.Uvarint([]byte(property[1:]))
	}
	return logIndex
}

// inspectShards seeks to the start of each stored slot, where a state key would be.
func (e *Engine) inspectShards(report *Report) error {
	iterator, err := e.db.NewIter(nil)
	if err != nil {
		return err
	}
	defer iterator.Close()
	for isValid := iterator.First(); isValid; {
		slot := binary.BigEndian.Uint16(iterator.Key())
		if isStateKey(iterator.Key()) {
			stored, err := decodeState(iterator.Value())
			if err != nil {
				return err
			}
			for _, lost := range stored.lostRanges {
				report.Problems = append(report.Problems, fmt.Sprintf("shard %d: the records %v are lost", stored.shard, lost))
			}
			report.Shards = append(report.Shards, ShardReport{
				Shard: stored.shard, FirstSlot: slot, FlushedIndex: stored.applied.Index, Term: stored.applied.Term,
				ReplicaID: stored.applied.ReplicaId, ShardTimeMs: stored.applied.ShardTimeMs,
				Erased: stored.applied.Erased, ExpiredBytes: stored.histogram.expiredBytes,
			})
		}
		isValid = slot < keyspace.MetadataSlot && iterator.SeekGE(keyspace.AppendKey(nil, slot+1, keyspace.KindState, nil))
	}
	return iterator.Error()
}
