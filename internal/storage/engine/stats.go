package engine

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/wakeup"
)

// Stats describes the engine. Counters start at 0 on Open.
type Stats struct {
	// TableBytes and TableCount describe the live tables.
	TableBytes, TableCount uint64
	// ObsoleteBytes is the size of the replaced tables that views and readers keep on the disk.
	ObsoleteBytes uint64
	// Level0Depth is the highest number of overlapping tables in level 0.
	Level0Depth uint64
	// FlushCount counts flushed memtables, and FlushStallCount the calls of
	// Flush that waited for level 0.
	FlushCount, FlushStallCount uint64
	// Bytes written, by cause. WALBytes is Pebble's own count, and is always 0.
	FlushBytes, CompactionBytes, ExpiryBytes, RunMergeBytes, SnapshotBytes, ManifestBytes, WALBytes uint64
	// RewriteBacklog is the number of shards that wait for an expiry check or rewrite.
	RewriteBacklog uint64
	// FilterBytes is the memory of the key filters.
	FilterBytes uint64
	// RunBacklog is the number of shards whose runs wait for a check or a task.
	RunCount, RunBacklog uint64
	// RunFilterBytes is the memory of the runs' filters, and WideRunFilterBytes what they would take with enough budget.
	RunFilterBytes, WideRunFilterBytes uint64
	// ResultReadCount counts the searches of a run, or of the main tables, for an idempotency record.
	ResultReadCount uint64
	// The cache figures are those of the last flush or compaction.
	CacheBytes, CacheHitCount, CacheMissCount uint64
	// MaintenanceProblem is the error of a failed compaction or rewrite, until the retries have succeeded.
	MaintenanceProblem string
}

// GetStats returns the current figures. It never waits for I/O.
func (e *Engine) GetStats() Stats {
	e.mutex.Lock()
	stats := e.stats
	e.mutex.Unlock()
	stats.MaintenanceProblem = cmp.Or(stats.MaintenanceProblem, e.runMaintainer.getProblem(), e.filterLoader.getProblem())
	stats.ObsoleteBytes += e.fs.retained.getObsoleteSize()
	stats.RunBacklog, stats.ResultReadCount = uint64(e.runCandidates.countShards()), e.resultReadCount.Load()
	stats.RewriteBacklog, stats.FilterBytes = uint64(e.scheduler.expiryCandidates.countShards()), uint64(e.getFilterBytes())
	return stats
}

func (e *Engine) updateStats(update func(*Stats)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	update(&e.stats)
	close(e.statsChanged)
	e.statsChanged = make(chan struct{})
}

// refreshStats copies Pebble's metrics, which waits for a MANIFEST write in progress.
func (e *Engine) refreshStats() {
	// A compaction removes a damaged table whose block was in the cache.
	if len(e.GetDamage()) > 0 {
		wakeup.Signal(e.damage.wakeup)
	}
	dropPendingTableStats(e.db)
	refreshNumber := e.refreshCount.Add(1)
	e.storeMetrics(refreshNumber, e.db.Metrics())
}

// storeMetrics ignores metrics if a refresh that began later has ended, because that one has seen every earlier change.
func (e *Engine) storeMetrics(refreshNumber uint64, metrics *pebble.Metrics) {
	total := metrics.Total()
	e.updateStats(func(stats *Stats) {
		if refreshNumber < e.storedRefreshNumber {
			return
		}
		e.storedRefreshNumber = refreshNumber
		stats.TableBytes, stats.TableCount = metrics.Table.Local.LiveSize, uint64(total.TablesCount)
		stats.ObsoleteBytes = metrics.Table.Local.ZombieSize
		stats.Level0Depth = uint64(metrics.Levels[0].Sublevels)
		e.scheduler.isBehind.Store(stats.Level0Depth > uint64(behindDepthFactor*e.tuning.Level0Depth))
		e.scheduler.isLevel0Full.Store(stats.Level0Depth >= uint64(fullDepthFactor*e.tuning.Level0Depth))
		stats.CompactionBytes = max(stats.CompactionBytes, total.TableBytesCompacted)
		// WAL.BytesWritten is derived from the input of level 0, so it counts compactions within that level.
		stats.ManifestBytes, stats.WALBytes = e.fs.metadataBytes.Load(), metrics.WAL.BytesIn
		stats.CacheBytes = uint64(metrics.BlockCache.Size)
		stats.CacheHitCount, stats.CacheMissCount = uint64(metrics.BlockCache.Hits), uint64(metrics.BlockCache.Misses)
	})
}
