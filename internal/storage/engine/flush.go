package engine

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// FlushRequest is a frozen memtable and the state after its last entry. Table
// may be nil.
type FlushRequest struct {
	Span  keyspace.Span
	Table *memtable.Table
	State *nodev1.AppliedState
}

// Flush writes one table per request and ingests them atomically and durably.
// It waits while level 0 is too deep. After an error the caller may retry:
// nothing changed, unless the error was also passed to OnFailure.
func (e *Engine) Flush(ctx context.Context, requests []FlushRequest) error {
	// Shards are locked in ascending order.
	requests = slices.SortedFunc(slices.Values(requests), func(a, b FlushRequest) int {
		return cmp.Compare(a.Span.Shard, b.Span.Shard)
	})
	for i := 1; i < len(requests); i++ {
		if shard := requests[i].Span.Shard; shard == requests[i-1].Span.Shard {
			return fmt.Errorf("flush shard %d: expected one request", shard)
		}
	}
	if err := e.WaitForCapacity(ctx, requests); err != nil {
		return err
	}
	var flushes []*StagedFlush
	for _, request := range requests {
		staged, err := e.StageFlush(ctx, request)
		if err != nil {
			releaseFlushes(flushes...)
			return err
		}
		flushes = append(flushes, staged)
	}
	return e.IngestFlushes(ctx, flushes)
}

// StagedFlush is the written table of one FlushRequest. It holds the shard's lock until IngestFlushes.
type StagedFlush struct {
	request   FlushRequest
	shard     *shard
	histogram *expiryHistogram
	writer    tableWriter
}

func releaseFlushes(flushes ...*StagedFlush) {
	for _, staged := range flushes {
		staged.writer.removeTables()
		staged.shard.unlock()
	}
}

// StageFlush is the part of Flush that waits for the shard's lock and reads its tables. It delays no other shard.
func (e *Engine) StageFlush(ctx context.Context, request FlushRequest) (*StagedFlush, error) {
	if err := e.beginCall(); err != nil {
		return nil, err
	}
	defer e.calls.Done()
	if request.State == nil {
		return nil, fmt.Errorf("flush shard %d: expected a state", request.Span.Shard)
	}
	request.Table = cmp.Or(request.Table, memtable.New())
	shard, err := e.lockShard(ctx, request.Span)
	if err != nil {
		return nil, err
	}
	staged := &StagedFlush{request: request, shard: shard, writer: tableWriter{engine: e}}
	if err := cmp.Or(ctx.Err(), e.writeStagedTable(staged)); err != nil {
		releaseFlushes(staged)
		return nil, fmt.Errorf("flush shard %d: %w", request.Span.Shard, err)
	}
	return staged, nil
}

func (e *Engine) writeStagedTable(staged *StagedFlush) error {
	shard, request := staged.shard, staged.request
	if shard.histogram == nil {
		stored, err := e.readState(request.Span)
		if err != nil {
			return err
		}
		shard.histogram = stored.histogram
	}
	shardTime := shardtime.FromState(request.State)
	if len(shardTime.Rewinds) > 0 {
		// The new table can have live records that have expired at the previous time.
		shard.flushedTime.Store(nil)
	}
	staged.histogram = shard.histogram.cloneAt(&shardTime)
	if err := e.writeMemtable(&staged.writer, shard, request, staged.histogram); err != nil {
		return err
	}
	shard.unmergedBytes.Add(staged.writer.size)
	return nil
}

// IngestFlushes ends the flushes atomically and durably, or with an error as that of Flush.
func (e *Engine) IngestFlushes(ctx context.Context, flushes []*StagedFlush) error {
	defer releaseFlushes(flushes...)
	if err := e.beginCall(); err != nil {
		return err
	}
	defer e.calls.Done()
	if len(flushes) == 0 {
		return nil
	}
	var paths []string
	var size uint64
	for _, staged := range flushes {
		paths, size = append(paths, staged.writer.paths...), size+staged.writer.size
	}
	if err := e.ingestTables(ctx, paths, pebble.KeyRange{}); err != nil {
		return fmt.Errorf("flush: %w", err)
	}
	for _, staged := range flushes {
		staged.writer.paths = nil
		staged.shard.mayLackState.Store(false)
		e.removeUnreadableKeys(staged.shard, staged.request.Table)
		e.setExpiryState(staged.shard, staged.histogram, staged.request.State)
		e.setPosition(staged.request.Span.Shard, staged.request.State)
	}
	e.updateStats(func(stats *Stats) {
		stats.FlushCount += uint64(len(flushes))
		stats.FlushBytes += size
	})
	return nil
}

// writeMemtable writes one table and adds its records to histogram. An expired
// record becomes a tombstone, because an older value of its key may exist.
func (e *Engine) writeMemtable(writer *tableWriter, shard *shard, request FlushRequest, histogram *expiryHistogram) error {
	shardTime := shardtime.FromState(request.State)
	cursor := request.Table.NewCursor(request.Span.Start, request.Span.End)
	if count := request.Table.GetCount() - cursor.GetCount(); count > 0 {
		return fmt.Errorf("%d keys are outside the span", count)
	}
	var discardableCount uint64
	var tombstones tombstoneSample
	// The state key sorts first and holds the histogram, hence two passes.
	for pass := *cursor; pass.GetCount() > 0; pass.Advance() {
		key, value := pass.GetEntry()
		switch expiresAt, isLive := getExpiry(key, value, &shardTime); {
		case !isLive:
			histogram.expiredBytes += uint64(len(key))
			tombstones.addTombstone(key, value)
		case expiresAt != 0:
			histogram.addRecord(key, value, expiresAt, &shardTime)
			if isDiscardable(key, value, expiresAt) {
				discardableCount++
			}
		}
	}
	histogram.expiredBytes += e.estimateHiddenBytes(&tombstones, &shardTime)
	usesOperands := shard.chooseOperands(discardableCount)
	stored := storedState{applied: request.State, histogram: histogram, lostRanges: e.getLostRanges(request.Span.Shard)}
	if err := writer.addState(request.Span, stored); err != nil {
		return err
	}
	for ; cursor.GetCount() > 0; cursor.Advance() {
		key, value := cursor.GetEntry()
		expiresAt, isLive := getExpiry(key, value, &shardTime)
		if isLive {
			e.addFilterKey(shard, key)
		} else {
			value = nil
		}
		var err error
		if usesOperands && isDiscardable(key, value, expiresAt) {
			err = writer.addOperand(key, value)
		} else {
			err = writer.addEntry(key, value)
		}
		if err != nil {
			return err
		}
	}
	return writer.finishTable()
}

// getExpiry returns whether an encoded record is neither a tombstone nor expired at
// shardTime, and the retention time at which a live one expires, or 0. A malformed
// record is live, so that it reaches a reader that reports it.
func getExpiry(key, value []byte, shardTime *shardtime.Time) (expiresAt uint64, isLive bool) {
	record, err := keyspace.DecodeRecord(value)
	if err != nil || record.ExpiresAt == 0 {
		return 0, len(value) > 0
	}
	kind := keyspace.GetKind(key)
	switch {
	case shardTime.HasExpired(kind, record):
		return 0, false
	case kind.UsesRetentionTime():
		return record.ExpiresAt, true
	default:
		return shardTime.ToRetention(record.ExpiresAt), true
	}
}

// WaitForCapacity precedes StageFlush. It waits until level 0 can take another table, and
// fails if the disk has no space for the requests. Pebble itself never stalls an ingestion.
func (e *Engine) WaitForCapacity(ctx context.Context, requests []FlushRequest) error {
	if err := e.beginCall(); err != nil {
		return err
	}
	defer e.calls.Done()
	var size uint64
	for _, request := range requests {
		if request.Table != nil {
			size += uint64(request.Table.GetSize())
		}
	}
	for hasStalled := false; ; hasStalled = true {
		e.mutex.Lock()
		isDeep, changed := e.stats.Level0Depth >= uint64(3*e.tuning.Level0Depth), e.statsChanged
		// Without pending maintenance, waiting would not reduce the depth.
		mustWait := isDeep && !e.scheduler.isIdle.Load()
		if mustWait && !hasStalled {
			e.stats.FlushStallCount++
		}
		e.mutex.Unlock()
		if err := e.checkFreeSpace(size); err != nil {
			return fmt.Errorf("flush: %w", err)
		} else if !mustWait {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-e.ctx.Done():
			return context.Cause(e.ctx)
		}
	}
}
