package engine

import (
	"cmp"
	"context"
	"errors"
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

// StagedFlush is the written tables of one FlushRequest. It holds the shard's lock until IngestFlushes.
type StagedFlush struct {
	request      FlushRequest
	shard        *shard
	histogram    *expiryHistogram
	hiddenValues hiddenValues
	stagedTables
}

func releaseFlushes(flushes ...*StagedFlush) {
	for _, staged := range flushes {
		staged.removeTables()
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
	staged := &StagedFlush{request: request, shard: shard, stagedTables: stagedTables{writer: tableWriter{engine: e}}}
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
	if err := e.writeMemtable(staged, &shardTime); err != nil {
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
	runChanges := runSets{}
	for _, staged := range flushes {
		shardPaths, shardSize := staged.listPaths()
		paths, size = append(paths, shardPaths...), size+shardSize
		if len(staged.router.runs) > 0 {
			runChanges[getLastSlot(staged.shard.span)] = e.getRunSet(staged.shard).replaceRuns(nil, staged.router.runs...)
		}
	}
	if err := e.ingestTables(ctx, paths, pebble.KeyRange{}, runChanges); err != nil {
		return fmt.Errorf("flush: %w", err)
	}
	for _, staged := range flushes {
		staged.markIngested()
		staged.hiddenValues.addToRuns()
		staged.shard.mayLackState.Store(false)
		e.removeUnreadableKeys(staged.shard, staged.request.Table)
		e.setExpiryState(staged.shard, staged.histogram, staged.request.State)
		e.countFlush(staged.shard)
		e.setPosition(staged.request.Span.Shard, staged.request.State)
	}
	e.updateStats(func(stats *Stats) {
		stats.FlushCount += uint64(len(flushes))
		stats.FlushBytes += size
	})
	return nil
}

// writeMemtable writes the main table and any runs. An expired record under
// a main key becomes a tombstone, because an older value of that key may exist.
func (e *Engine) writeMemtable(staged *StagedFlush, shardTime *shardtime.Time) error {
	shard, request, writer, router := staged.shard, staged.request, &staged.writer, &staged.router
	cursor := request.Table.NewCursor(request.Span.Start, getRunsStart(request.Span))
	if count := request.Table.GetCount() - cursor.GetCount(); count > 0 {
		return fmt.Errorf("%d keys are outside the span", count)
	}
	*router = e.makeFlushRouter(shard, request)
	// The state key sorts first and holds the histogram, hence two passes.
	discardableCount, err := e.countRecords(staged, *cursor, shardTime)
	if err != nil {
		return err
	}
	staged.hiddenValues = e.findHiddenValues(shard, *cursor, shardTime)
	usesOperands := shard.chooseOperands(discardableCount)
	stored := storedState{
		applied: request.State, histogram: staged.histogram, lostRanges: e.getLostRanges(request.Span.Shard),
		lacksMainResults: e.getRunSet(shard).lacksMainResults, hiddenSizes: e.listHiddenSizes(shard, staged.hiddenValues),
	}
	if err := writer.addState(request.Span, stored); err != nil {
		return err
	}
	for ; cursor.GetCount() > 0 && err == nil; cursor.Advance() {
		key, value := cursor.GetEntry()
		expiresAt, isLive := getExpiry(key, value, shardTime)
		if !isLive {
			if !router.isSeparatedResult(key) {
				err = writer.addEntry(key, nil)
			}
			continue
		}
		if value, err = router.routeRecord(key, value); value == nil || err != nil {
			continue
		}
		if e.addFilterKey(shard, key); usesOperands && isDiscardable(key, value, expiresAt) {
			err = writer.addOperand(key, value)
		} else {
			err = writer.addEntry(key, value)
		}
	}
	if err != nil {
		return err
	}
	return cmp.Or(writer.finishTable(), router.finishRuns(shardTime, request.State.Index))
}

// makeFlushRouter leaves a few large values under their main keys, because a run costs a file.
func (e *Engine) makeFlushRouter(shard *shard, request FlushRequest) recordRouter {
	if !e.allowsRuns(e.getRunSet(shard)) {
		return recordRouter{}
	}
	router, size := e.newRecordRouter(shard.span, request.State.Index+1), 0
	for key, value := range request.Table.ListEntries() {
		if router.makeStub(key, value) != nil {
			size += len(value)
		}
		if size >= e.tuning.MinValueRunSize {
			return router
		}
	}
	router.values = nil
	return router
}

// countRecords adds what a flush writes under main keys to its histogram, and returns the number of discardable records.
func (e *Engine) countRecords(staged *StagedFlush, cursor memtable.Cursor, shardTime *shardtime.Time) (discardableCount uint64, _ error) {
	histogram := staged.histogram
	var tombstones tombstoneSample
	var lastResultExpiry uint64
	for ; cursor.GetCount() > 0; cursor.Advance() {
		key, value := cursor.GetEntry()
		switch expiresAt, isLive := getExpiry(key, value, shardTime); {
		case staged.router.isSeparatedResult(key):
			if lastResultExpiry = max(lastResultExpiry, expiresAt); len(value) == 0 {
				return 0, errors.New("an idempotency record is deleted, expected that it expires")
			}
		case !isLive:
			histogram.expiredBytes += uint64(len(key))
			if cursor.IsShortLived() {
				// Few of these keys are in the tables, and each lookup would read all levels.
				tombstones.expired.addKey(key)
			} else {
				tombstones.addTombstone(key, value)
			}
		case expiresAt != 0:
			if encoded := staged.router.makeStub(key, value); encoded != nil {
				value = encoded
			}
			histogram.addRecord(key, value, expiresAt, shardTime)
			if isDiscardable(key, value, expiresAt) {
				discardableCount++
			}
		}
	}
	if lastResultExpiry != 0 {
		// The empty bucket is for GetLastExpiry.
		histogram.retentions.addRecord(0, lastResultExpiry, shardTime.GetRetention())
	}
	histogram.expiredBytes += e.estimateHiddenBytes(&tombstones, shardTime)
	return discardableCount, nil
}

// getExpiry returns whether an encoded record or stub is neither a tombstone nor expired at
// shardTime, and the retention time at which a live one expires, or 0. A malformed
// record is live, so that it reaches a reader that reports it.
func getExpiry(key, value []byte, shardTime *shardtime.Time) (expiresAt uint64, isLive bool) {
	// Records and stubs start with their expiry time.
	if len(value) == 0 || value[0] == 0 {
		return 0, len(value) > 0
	}
	record, err := decodeHeader(value)
	if err != nil || record.ExpiresAt == 0 {
		return 0, true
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

// GetCompactionProgress is 0 unless compactions are behind. It then grows while compactions or rewrites write tables.
// Flushes do not count, because they continue while a compaction hangs.
func (e *Engine) GetCompactionProgress() uint64 {
	if !e.scheduler.isBehind.Load() || e.scheduler.isIdle.Load() {
		return 0
	}
	return 1 + e.fs.maintenanceBytes.Load()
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
		isDeep, changed := e.scheduler.isLevel0Full.Load(), e.statsChanged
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
