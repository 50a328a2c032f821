package engine

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/priority"
	"github.com/dorellpay/onelog/internal/wakeup"
)

const (
	// maintenanceRetryDelay follows a failed compaction or rewrite, and doubles while
	// they keep failing. Pebble's own scheduler retries at once, and polls every 100 ms when idle.
	maintenanceRetryDelay    = time.Second
	maxMaintenanceRetryDelay = 16 * time.Second
	// obsoleteRefreshInterval bounds the time for which Stats.ObsoleteBytes is too high.
	obsoleteRefreshInterval = time.Second
	// Beyond behindDepthFactor times Tuning.Level0Depth, maintenance gets a normal priority, and bulk writes wait.
	// The room up to fullDepthFactor, at which flushes wait, is for all other writes. See journal/compaction-debt.md.
	behindDepthFactor, fullDepthFactor = 2, 5
)

// scheduler is the pebble.CompactionScheduler and the work queue of
// runMaintenance, which alone starts compactions and rewrites.
type scheduler struct {
	db           pebble.DBForCompaction
	wakeup       chan struct{}
	runningCount atomic.Int32
	// failure is the latest error for which no retry delay has begun.
	failure atomic.Pointer[error]
	// blockingShard has the damaged table at which the latest compaction or rewrite has failed, or is nil.
	blockingShard atomic.Pointer[shard]
	// retryWakeup ends a retry delay.
	retryWakeup chan struct{}
	// isIdle is false from a wakeup until no work remains.
	isIdle atomic.Bool
	// isBehind is set while level 0 is deeper than behindDepthFactor allows, and isLevel0Full while flushes wait.
	isBehind, isLevel0Full atomic.Bool
	// expiryCandidates may need a rewrite.
	expiryCandidates shardQueue
}

func newScheduler() *scheduler {
	return &scheduler{wakeup: make(chan struct{}, 1), retryWakeup: make(chan struct{}, 1)}
}

func (s *scheduler) notify() {
	s.isIdle.Store(false)
	wakeup.Signal(s.wakeup)
}

func (s *scheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }
func (s *scheduler) Unregister()                               {}
func (s *scheduler) UpdateGetAllowedWithoutPermission()        { s.notify() }

func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.notify()
	return false, nil
}

// The scheduler is also the grant of every compaction.

// Started lowers the priority of a compaction or a rewrite, unless maintenance is behind. Other processes could starve it until flushes stall.
func (s *scheduler) Started() {
	if !s.isBehind.Load() {
		priority.LowerPermanently()
	}
}

func (s *scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (s *scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}

func (s *scheduler) Done() {
	s.runningCount.Add(-1)
	s.notify()
}

func (s *scheduler) startCompactions() (hasStarted bool) {
	for int(s.runningCount.Load()) < s.db.GetAllowedWithoutPermission() && s.failure.Load() == nil {
		s.runningCount.Add(1)
		if !s.db.Schedule(s) {
			s.runningCount.Add(-1)
			break
		}
		hasStarted = true
	}
	return hasStarted
}

func (s *scheduler) addExpiryCandidate(shard *shard) {
	s.expiryCandidates.addShard(shard)
	s.notify()
}

// runMaintenance runs compactions and rewrites until the engine stops. The two
// never overlap, because a rewrite would cancel a compaction of its range.
// Rewrites come first, since they make compactions unnecessary. When level 0 is
// twice as deep as its target the two alternate, so that neither starves.
func (e *Engine) runMaintenance() {
	priority.LowerPermanently()
	s := e.scheduler
	var current *shard // The shard whose rewrite has begun.
	mayCompact, retryDelay := true, time.Duration(0)
	var retryTime time.Time
	clearFailure := func(stats *Stats) { stats.MaintenanceProblem, retryDelay = "", 0 }
	for e.ctx.Err() == nil {
		e.refreshStats()
		if failure := s.failure.Swap(nil); failure != nil {
			retryDelay = min(max(2*retryDelay, maintenanceRetryDelay), maxMaintenanceRetryDelay)
			e.updateStats(func(stats *Stats) { stats.MaintenanceProblem = (*failure).Error() })
			e.waitForRetry(retryDelay)
			retryTime = time.Now()
			continue
		} else if retryDelay > 0 && time.Since(retryTime) > 4*maxMaintenanceRetryDelay {
			// Under sustained load the work may never run out.
			e.updateStats(clearFailure)
		}
		hasRewrite := current != nil || s.expiryCandidates.countShards() > 0
		if !hasRewrite || mayCompact && e.GetStats().Level0Depth >= uint64(2*e.tuning.Level0Depth) {
			if s.startCompactions() {
				// The output has no logIndexProperty. After an error the file has lower indexes, which are valid.
				_ = e.StorePositions()
			}
			mayCompact = false
		}
		if s.runningCount.Load() == 0 && s.failure.Load() == nil {
			if hasRewrite {
				// A goroutine cannot raise its priority again.
				var chunk sync.WaitGroup
				chunk.Go(func() {
					s.Started()
					current, mayCompact = e.continueRewrite(current), true
				})
				chunk.Wait()
				continue
			}
			if len(s.wakeup) == 0 {
				e.updateStats(func(stats *Stats) {
					clearFailure(stats)
					s.isIdle.Store(true)
				})
			}
		}
		e.waitForWork()
	}
}

// waitForWork refreshes the statistics meanwhile if iterators pin obsolete tables, because Pebble does not report their release.
func (e *Engine) waitForWork() {
	for {
		var refreshTime <-chan time.Time
		e.mutex.Lock()
		statsChanged := e.statsChanged
		if e.stats.ObsoleteBytes > 0 {
			refreshTime = time.After(obsoleteRefreshInterval)
		}
		e.mutex.Unlock()
		select {
		case <-statsChanged:
		case <-refreshTime:
			e.refreshStats()
		case <-e.scheduler.wakeup:
			e.scheduler.isIdle.Store(false)
			return
		case <-e.ctx.Done():
			return
		}
	}
}

// waitForRetry returns after delay, or once the damaged table that caused the failure is gone.
// It salvages that table's shard before level 0 is so deep that flushes wait.
func (e *Engine) waitForRetry(delay time.Duration) {
	blockingShard := e.scheduler.blockingShard.Swap(nil)
	for timeout := time.After(delay); ; {
		e.mutex.Lock()
		isDeep, statsChanged := e.stats.Level0Depth >= uint64(2*e.tuning.Level0Depth), e.statsChanged
		e.mutex.Unlock()
		var compactionEnded <-chan struct{}
		if blockingShard != nil && isDeep && e.scheduler.runningCount.Load() > 0 {
			compactionEnded = e.scheduler.wakeup
		} else if blockingShard != nil && isDeep {
			err := e.checkError(e.salvageShard(blockingShard))
			if blockingShard = nil; err == nil {
				return
			}
			e.options.Logger.Warn("removing a damaged table failed and will be retried", "error", err)
		}
		select {
		case <-statsChanged:
			continue
		case <-compactionEnded:
			continue
		case <-timeout:
		case <-e.scheduler.retryWakeup:
		case <-e.ctx.Done():
		}
		return
	}
}

// continueRewrite processes one chunk of shard, or else of the next candidate,
// and returns the shard to continue with.
func (e *Engine) continueRewrite(shard *shard) *shard {
	if shard == nil {
		shard = e.scheduler.expiryCandidates.takeFirstShard()
	}
	startTime := time.Now()
	hasMore, liveShare, err := e.reclaimExpired(shard)
	// A chunk holds its shard's lock, so the pause follows it. Only the copying
	// counts, or records with short TTLs would arrive faster than they are dropped.
	e.pauseMaintenance(time.Now().Add(-time.Duration(liveShare * float64(time.Since(startTime)))))
	if err != nil {
		// The retry goes last, so that a shard that fails does not block the others.
		e.handleMaintenanceError(err)
		e.scheduler.addExpiryCandidate(shard)
		return nil
	}
	if !hasMore {
		return nil
	}
	return shard
}

func (e *Engine) handleMaintenanceError(err error) {
	e.scheduler.blockingShard.Store(e.recordDamagedTable(pebble.ExtractDataCorruptionInfo(err)))
	err = e.checkError(err)
	e.scheduler.failure.Store(&err)
	// A failed compaction has discarded nothing.
	for _, shard := range e.listShards() {
		shard.discardedBytes.Store(0)
	}
	if e.ctx.Err() == nil {
		e.options.Logger.Warn("table maintenance failed and will be retried", "error", err)
	}
}
