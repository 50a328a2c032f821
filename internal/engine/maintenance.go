package engine

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/wakeup"
)

// maintenanceRetryDelay follows a failed compaction or rewrite. Pebble's own
// scheduler retries at once, and polls every 100 ms when idle.
const maintenanceRetryDelay = time.Second

// scheduler is the pebble.CompactionScheduler and the work queue of
// runMaintenance, which alone starts compactions and rewrites.
type scheduler struct {
	db           pebble.DBForCompaction
	wakeup       chan struct{}
	runningCount atomic.Int32
	hasFailed    atomic.Bool
	// isIdle is false from a wakeup until no work remains.
	isIdle atomic.Bool

	mutex sync.Mutex
	// expiryCandidates may need a rewrite. Each shard occurs at most once.
	expiryCandidates []*shard
}

func newScheduler() *scheduler { return &scheduler{wakeup: make(chan struct{}, 1)} }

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

func (s *scheduler) Started()                                          {}
func (s *scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (s *scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}

func (s *scheduler) Done() {
	s.runningCount.Add(-1)
	s.notify()
}

func (s *scheduler) startCompactions() {
	for int(s.runningCount.Load()) < s.db.GetAllowedWithoutPermission() && !s.hasFailed.Load() {
		s.runningCount.Add(1)
		if !s.db.Schedule(s) {
			s.runningCount.Add(-1)
			return
		}
	}
}

func (s *scheduler) addExpiryCandidate(shard *shard) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Contains(s.expiryCandidates, shard) {
		s.expiryCandidates = append(s.expiryCandidates, shard)
	}
	s.notify()
}

func (s *scheduler) countExpiryCandidates() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.expiryCandidates)
}

func (s *scheduler) takeExpiryCandidate() *shard {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shard := s.expiryCandidates[0]
	s.expiryCandidates = s.expiryCandidates[1:]
	return shard
}

// runMaintenance runs compactions and rewrites until the engine stops. The two
// never overlap, because a rewrite would cancel a compaction of its range.
// Rewrites come first, since they make compactions unnecessary. When level 0 is
// twice as deep as its target the two alternate, so that neither starves.
func (e *Engine) runMaintenance() {
	s := e.scheduler
	var current *shard // The shard whose rewrite has begun.
	mayCompact := true
	for e.ctx.Err() == nil {
		e.refreshStats()
		if s.hasFailed.Swap(false) {
			select {
			case <-time.After(maintenanceRetryDelay):
			case <-e.ctx.Done():
				return
			}
		}
		hasRewrite := current != nil || s.countExpiryCandidates() > 0
		if !hasRewrite || mayCompact && e.GetStats().Level0Depth >= uint64(2*e.tuning.Level0Depth) {
			s.startCompactions()
			mayCompact = false
		}
		if s.runningCount.Load() == 0 && !s.hasFailed.Load() {
			if hasRewrite {
				current, mayCompact = e.continueRewrite(current), true
				continue
			}
			if len(s.wakeup) == 0 {
				e.updateStats(func(*Stats) { s.isIdle.Store(true) })
			}
		}
		select {
		case <-s.wakeup:
			s.isIdle.Store(false)
		case <-e.ctx.Done():
		}
	}
}

// continueRewrite processes one chunk of shard, or else of the next candidate,
// and returns the shard to continue with.
func (e *Engine) continueRewrite(shard *shard) *shard {
	if shard == nil {
		shard = e.scheduler.takeExpiryCandidate()
	}
	hasMore, err := e.reclaimExpired(shard)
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
	err = e.checkError(err)
	e.scheduler.hasFailed.Store(true)
	// A failed compaction has discarded nothing.
	for _, shard := range *e.shards.Load() {
		shard.discardedBytes.Store(0)
	}
	if e.ctx.Err() == nil {
		e.options.Logger.Warn("table maintenance failed and will be retried", "error", err)
	}
}
