package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

var errInstallerDone = errors.New("installer is already committed or aborted")

// Installer replaces the content of a span. It is used by one goroutine, and
// every call fails after the first error.
type Installer struct {
	span keyspace.Span
	stagedTables
	lastKey []byte
	// maxSize is 0 unless ForbidGrowth has set it.
	maxSize uint64
	// spaceCheck is nil unless SetSpaceCheck has set it.
	spaceCheck func() error
	// The expiry times of data records and of idempotency records.
	deadlines, retentions stagedHistogram
	err                   error
}

// NewInstaller returns an installer for span. It does no I/O.
func (e *Engine) NewInstaller(span keyspace.Span) *Installer {
	installer := &Installer{span: span, stagedTables: stagedTables{writer: tableWriter{engine: e, tableSize: uint64(e.tuning.TableSize)}}}
	if e.allowsRuns(runSet{}) {
		installer.router = e.newRecordRouter(span, installationTag)
	}
	return installer
}

// Add stages an encoded record. Keys must ascend and be inside the span.
func (i *Installer) Add(key, record []byte) error {
	if i.err != nil {
		return i.err
	}
	if err := i.addRecord(key, record); err != nil {
		i.err = fmt.Errorf("install shard %d: %w", i.span.Shard, err)
	}
	return i.err
}

// GetLastKey returns the key of the last record, or nil. It is valid until the next Add.
func (i *Installer) GetLastKey() []byte { return i.lastKey }

func (i *Installer) addRecord(key, value []byte) error {
	if len(key) < keyspace.PrefixSize || bytes.Compare(key, i.span.Start) < 0 || bytes.Compare(key, i.span.End) >= 0 {
		return fmt.Errorf("key with the prefix %.*x is outside the span [%x, %x)", keyspace.PrefixSize, key, i.span.Start, i.span.End)
	}
	if !keyspace.GetKind(key).IsKnown() {
		return fmt.Errorf("key %.3x has a kind that this release lacks", key)
	}
	if bytes.Compare(key, i.lastKey) <= 0 {
		return fmt.Errorf("key with the prefix %x is not above the previous key", key[:keyspace.PrefixSize])
	}
	record, err := keyspace.DecodeRecord(value)
	if err != nil || record.Version == 0 {
		return fmt.Errorf("record of a key with the prefix %x is malformed or empty", key[:keyspace.PrefixSize])
	}
	i.lastKey = append(i.lastKey[:0], key...)
	tableCount, size := i.countTables(), 0
	if value, err = i.router.routeRecord(key, value); value != nil && err == nil {
		size, err = len(key)+len(value), i.writer.addEntry(key, value)
	}
	switch {
	case record.ExpiresAt == 0:
	case keyspace.GetKind(key).UsesRetentionTime():
		i.retentions.addRecord(size, record.ExpiresAt)
	default:
		i.deadlines.addRecord(size, record.ExpiresAt)
	}
	if err != nil || i.countTables() == tableCount {
		return err
	}
	return i.checkSpace()
}

// Commit atomically and durably replaces the whole span with state and the
// added records. Without records it erases or creates a shard, and may use the
// free-space reserve.
func (i *Installer) Commit(ctx context.Context, state *nodev1.AppliedState) error {
	defer i.Abort()
	if i.err != nil {
		return i.err
	}
	if err := i.commitTables(ctx, state); err != nil {
		return fmt.Errorf("install shard %d: %w", i.span.Shard, err)
	}
	return nil
}

func (i *Installer) commitTables(ctx context.Context, state *nodev1.AppliedState) error {
	e, writer := i.writer.engine, &i.writer
	if state == nil {
		return errors.New("state is nil")
	}
	if err := e.beginCall(); err != nil {
		return err
	}
	defer e.calls.Done()
	shardTime := shardtime.FromState(state)
	staged := expiryHistogram{deadlines: i.deadlines.buckets, retentions: i.retentions.buckets, retentionLag: shardTime.RetentionLag}
	histogram := staged.cloneAt(&shardTime)
	writer.logIndex = state.Index
	runs := runSet{lacksMainResults: i.router.results != nil}
	if err := writer.addStateTable(i.span, storedState{applied: state, histogram: histogram, lacksMainResults: runs.lacksMainResults}); err != nil {
		return err
	}
	if err := i.router.finishRuns(&shardTime, state.Index); err != nil {
		return err
	}
	shard, err := e.lockShard(ctx, i.span)
	if err != nil {
		return err
	}
	defer shard.unlock()
	paths, size := i.listPaths()
	if err := e.replaceSpan(ctx, shard, paths, runs.replaceRuns(nil, i.router.runs...)); err != nil {
		return err
	}
	i.markIngested()
	shard.mayLackState.Store(false)
	e.setExpiryState(shard, histogram, state)
	if e.getLostRanges(i.span.Shard) != nil {
		e.setLostRanges(i.span.Shard, nil)
		if err := e.options.FS.RemoveAll(e.getSalvagePath(i.span.Shard)); err != nil {
			e.options.Logger.Warn("cannot remove the salvaged tables of a replaced replica", "shard", i.span.Shard, "error", err)
		}
	}
	e.setPosition(i.span.Shard, state)
	_ = e.StorePositions() // The file has no position of this shard, which is valid.
	e.refreshDamage()
	e.updateStats(func(stats *Stats) { stats.SnapshotBytes += size })
	return nil
}

// replaceSpan replaces all tables of a locked shard with those at paths, which have runs.
func (e *Engine) replaceSpan(ctx context.Context, shard *shard, paths []string, runs runSet) error {
	e.setPosition(shard.span.Shard, nil)
	if err := e.StorePositions(); err != nil {
		return err
	}
	shard.filter.Store(nil)
	shard.flushedHashes = nil
	shard.flushedTime.Store(nil)
	excise := pebble.KeyRange{Start: shard.span.StateKey, End: shard.span.End}
	if err := e.ingestTables(ctx, paths, excise, runSets{getLastSlot(shard.span): runs}); err != nil {
		return err
	}
	shard.rewrite, shard.hasMainResults = nil, false
	e.removeUnreadableKeys(shard, nil)
	shard.discardedBytes.Store(0)
	shard.unmergedBytes.Store(0)
	return nil
}

// Abort deletes the staged tables. It is harmless after Commit.
func (i *Installer) Abort() {
	i.removeTables()
	if i.err == nil {
		i.err = errInstallerDone
	}
}
