package node

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/dorellpay/onelog/internal/storage/engine"
)

const (
	// phaseCount is the number of groups of shards that take turns to flush.
	phaseCount = 32
	// maxDelayedPhaseCount keeps a delayed turn within three quarters of the replay budget.
	maxDelayedPhaseCount = 4
	// maxFlushCount bounds the shards of one ingestion.
	maxFlushCount = 32
	// behindPercent of a worker's limit is about halfway from the trigger of its flushes to its throttling.
	behindPercent = 85
	// flushRetryMs follows a flush that failed.
	flushRetryMs = 500
	// maxMemtableSize bounds the time to sort or copy one memtable.
	maxMemtableSize = 32 << 20
)

// usage is what a replica holds until it flushes, in bytes.
type usage struct {
	memtable, log int64
}

func (u usage) add(other usage) usage { return usage{u.memtable + other.memtable, u.log + other.log} }

func (u usage) subtract(other usage) usage {
	return usage{u.memtable - other.memtable, u.log - other.log}
}

func (u usage) divide(divisor int64) usage { return usage{u.memtable / divisor, u.log / divisor} }

func (u usage) exceeds(limit usage) bool { return u.memtable > limit.memtable || u.log > limit.log }

func (u usage) exceedsPercent(limit usage, percent int64) bool {
	return 100*u.memtable > percent*limit.memtable || 100*u.log > percent*limit.log
}

// flushState is the flush bookkeeping of one replica.
type flushState struct {
	flushedIndex, flushedBytes uint64
	usage                      usage
	// request is not nil while a memtable is frozen. frozenBytes is the applied bytes at that moment.
	request     *engine.FlushRequest
	frozenBytes uint64
	// done is not nil while the request is being written, and is closed afterwards.
	done chan struct{}
	// retryTime is 0 unless the last attempt has failed.
	retryTime int64
	// isHeld is set while a repair reads its sources. No memtable is frozen meanwhile.
	isHeld bool
	// isStalled is set from the end of a job in which the flush failed or was overdue, until it succeeds.
	isStalled bool
	// timelyTableCount is that of the store when isStalled was set.
	timelyTableCount uint64
}

// flusher decides when a worker's replicas flush, and which must stop taking entries.
//
// Shards flush in turn as the log grows, so that the disk sees a steady flow
// and no entry gets older than the replay budget. Memory pressure, and a shard
// that is large by itself, flush earlier.
type flusher struct {
	// stalled is the part of total that stalled replicas hold.
	total, stalled usage
	// A trigger starts a flush, and a limit throttles. A shard's limit is a fraction of the worker's,
	// and so is the limit that stalled shards share. So shards that cannot flush throttle only themselves.
	totalLimit, shardTrigger, shardLimit usage
	// phaseBytes is the log growth between two turns, and phase the last turn.
	phaseBytes, phase uint64
	// logBytes is the log's growth so far, of which delayedBytes do not count for the turns yet.
	logBytes, delayedBytes uint64

	// running is set while a job runs. Its overdue flushes outlast it.
	running, hasLargeShard bool
	// isLate is set while the flushes are behind, or a job has delayed a whole turn. Jobs read it.
	isLate atomic.Bool
	// problem is what this worker has last reported to the health monitor, or nil.
	problem *string
}

func (f *flusher) initialize(config *Config) {
	workerCount := int64(config.WorkerCount)
	f.totalLimit = usage{config.MemtableBudget / workerCount, config.LogReplayBudget / workerCount}
	f.shardLimit = usage{min(f.totalLimit.memtable/2, 3*maxMemtableSize), f.totalLimit.log / 3}
	f.shardTrigger = usage{f.shardLimit.memtable / 3, f.shardLimit.log / 3}
	f.phaseBytes = uint64(config.LogReplayBudget) * 2 / 3 / phaseCount
}

func (f *flusher) updateUsage(hosted *hostedReplica) {
	f.releaseUsage(hosted)
	state := &hosted.flush
	if hosted.GetAppliedIndex() > state.flushedIndex {
		state.usage = usage{int64(hosted.GetState().GetMemtableSize()), int64(hosted.GetAppliedBytes() - state.flushedBytes)}
	}
	if f.total = f.total.add(state.usage); state.isStalled {
		f.stalled = f.stalled.add(state.usage)
	}
	f.hasLargeShard = f.hasLargeShard || f.isLarge(state.usage)
}

func (f *flusher) releaseUsage(hosted *hostedReplica) {
	if f.total = f.total.subtract(hosted.flush.usage); hosted.flush.isStalled {
		f.stalled = f.stalled.subtract(hosted.flush.usage)
	}
	hosted.flush.usage = usage{}
}

// getRemainder returns the part of the worker's limit that no stalled replica holds.
func (f *flusher) getRemainder() usage { return f.totalLimit.subtract(f.stalled) }

func (f *flusher) getTotalTrigger() usage {
	return f.totalLimit.subtract(f.getRemainder().divide(4))
}

// isLarge lowers a shard's trigger with the remainder, so that a further shard that stalls takes only a fraction of it.
func (f *flusher) isLarge(u usage) bool {
	return u.exceeds(f.shardTrigger) || u.exceeds(f.getRemainder().divide(6))
}

func (f *flusher) isOverLimit(hosted *hostedReplica, percent int64) bool {
	return f.isOverOwnLimit(hosted, percent) || f.total.exceedsPercent(f.totalLimit, percent) && hosted.flush.usage != usage{}
}

// isOverOwnLimit reports whether a replica exceeds a limit that the flushes of other shards do not relieve.
func (f *flusher) isOverOwnLimit(hosted *hostedReplica, percent int64) bool {
	state := &hosted.flush
	return state.usage.exceedsPercent(f.shardLimit, percent) || state.isStalled && f.stalled.exceedsPercent(f.totalLimit.divide(2), percent)
}

func (f *flusher) isUrgent() bool {
	return !f.running && (f.hasLargeShard || f.total.exceeds(f.getTotalTrigger()))
}

// computePhase stops the turns while the disk is congested. They then catch up at 1.25 times their rate.
func (f *flusher) computePhase(logBytes uint64, isCongested bool) uint64 {
	if growth := logBytes - f.logBytes; isCongested {
		f.delayedBytes = min(f.delayedBytes+growth, maxDelayedPhaseCount*f.phaseBytes)
	} else {
		f.delayedBytes -= min(f.delayedBytes, growth/4)
	}
	f.logBytes = logBytes
	return (logBytes - f.delayedBytes) / f.phaseBytes
}

// hasMissedTurn reports whether two turns have begun since the last selection.
func (f *flusher) hasMissedTurn(logBytes uint64) bool {
	return (logBytes-f.delayedBytes)/f.phaseBytes > f.phase+1
}

// selectFlushes returns the replicas to flush now. pinning are the shards whose
// entries the log wants to drop.
func (w *worker) selectFlushes(pinning []uint32) (selected []*hostedReplica) {
	f, s := &w.flusher, w.store
	phase := f.computePhase(s.log.GetAppendedBytes(), s.congestion.GetRemainingTime() > 0)
	// The node ID keeps the replicas of one shard from flushing together.
	firstPhase, turnCount := f.phase+1+uint64(s.identity.NodeId)*7, phase-f.phase
	f.phase, f.hasLargeShard = phase, false

	trigger := f.getTotalTrigger()
	exceedsTrigger := f.total.exceeds(trigger)
	var others []*hostedReplica
	for index, hosted := range w.replicas {
		state := &hosted.flush
		isDue := state.request != nil || s.engine.MayLackState(hosted.span)
		hasTurn := (uint64(index)-firstPhase)%phaseCount < turnCount
		isSelected := hasTurn || isDue || f.isLarge(state.usage) || slices.Contains(pinning, hosted.span.Shard)
		// Most replicas end here, before their own state is loaded.
		if !isSelected && !exceedsTrigger {
			continue
		}
		if hosted.suspended || hosted.GetAppliedIndex() == state.flushedIndex && !isDue || state.isHeld && state.request == nil ||
			state.done != nil || w.now < state.retryTime || (s.config.HoldFlush != nil && s.config.HoldFlush(hosted.GetShard())) {
			continue
		}
		if isSelected {
			selected = append(selected, hosted)
		} else {
			others = append(others, hosted)
		}
	}
	if len(selected) > 0 || !exceedsTrigger {
		return selected
	}

	// The largest shards free the most per table.
	getSize := func(u usage) int64 { return u.log }
	if f.total.memtable > trigger.memtable {
		getSize = func(u usage) int64 { return u.memtable }
	}
	slices.SortFunc(others, func(a, b *hostedReplica) int { return cmp.Compare(getSize(b.flush.usage), getSize(a.flush.usage)) })
	excess := getSize(f.total) - getSize(trigger) + getSize(f.getRemainder())/16
	for ; excess > 0 && len(selected) < min(len(others), maxFlushCount); excess -= getSize(selected[len(selected)-1].flush.usage) {
		selected = others[:len(selected)+1]
	}
	return selected
}

// startFlush freezes the selected memtables and writes them in the background.
func (w *worker) startFlush(pinning []uint32) {
	f, s := &w.flusher, w.store
	isBehind := f.total.exceedsPercent(f.totalLimit, behindPercent) || w.isLogThrottled()
	f.isLate.Store(isBehind || f.hasMissedTurn(s.log.GetAppendedBytes()))
	if w.clearFlushProblem(); f.running {
		return
	}
	selected := w.selectFlushes(pinning)
	if len(selected) == 0 {
		return
	}
	flushes := make([]*shardFlush, len(selected))
	for index, hosted := range selected {
		state := &hosted.flush
		if state.request == nil {
			state.request = &engine.FlushRequest{Span: hosted.span, State: hosted.ExportState(), Table: hosted.GetState().FreezeMemtable()}
			state.frozenBytes = hosted.GetAppliedBytes()
			// If the flushed index is unreadable at a start, only the stored commit index can release these entries.
			w.AppendLog(hosted.GetShard(), hosted.GetHardState(), nil)
		}
		state.done = make(chan struct{})
		flushes[index] = &shardFlush{hosted: hosted, request: *state.request, owner: hosted.GetState().GetCacheOwner(), done: state.done}
	}
	f.running = true
	// An entry can be applied before the local log has it. The tables must not get ahead of the log.
	ticket := w.submitBatch()
	s.startJob(func() {
		w.writeTables(ticket, flushes, isBehind)
		w.post(w.endFlushJob)
	})
}

func (w *worker) endFlushJob() {
	f := &w.flusher
	f.running = false
	for _, hosted := range w.replicas {
		if state := &hosted.flush; state.request != nil && !state.isStalled {
			state.isStalled, f.stalled = true, f.stalled.add(state.usage)
			state.timelyTableCount = w.store.timelyTableCount.Load()
		}
	}
}

// reportHangingFlushes counts an overdue flush as failed once a later table has been written in time.
// The disk is then not slow for all shards, so slower appends would not help that flush.
func (w *worker) reportHangingFlushes() {
	if w.flusher.stalled == (usage{}) {
		return
	}
	timelyTableCount := w.store.timelyTableCount.Load()
	for _, hosted := range w.replicas {
		if state := &hosted.flush; state.isStalled && state.timelyTableCount < timelyTableCount {
			w.store.log.RecordFlushFailure(hosted.GetShard())
		}
	}
}

func (w *worker) finishFlushes(flushes []*shardFlush, err error) {
	f, s := &w.flusher, w.store
	if err != nil {
		f.problem = new("flush failed: " + err.Error())
		isFirst := s.health.SetFlushProblem(f.problem)
		if isFirst {
			s.logger.Error("flush failed; retrying", "error", err)
		}
	}
	flushedIndexes := make(map[uint32]uint64, len(flushes))
	for _, flush := range flushes {
		hosted, state := flush.hosted, &flush.hosted.flush
		if state.done, state.retryTime = nil, 0; err != nil {
			state.retryTime = w.now + flushRetryMs
			s.log.RecordFlushFailure(hosted.GetShard())
			continue
		}
		f.releaseUsage(hosted)
		state.flushedIndex, state.flushedBytes, state.request, state.isStalled = state.request.State.Index, state.frozenBytes, nil, false
		hosted.GetState().DropFrozen()
		flushedIndexes[hosted.GetShard()] = state.flushedIndex
		f.updateUsage(hosted)
	}
	if err == nil {
		s.log.SetFlushedIndexes(flushedIndexes)
	}
	for _, hosted := range w.replicas {
		f.hasLargeShard = f.hasLargeShard || f.isLarge(hosted.flush.usage)
		if err == nil && !f.isOverOwnLimit(hosted, throttledPercent) {
			hosted.RecordFlushProgress()
		}
	}
	w.resumeWaiting()
}

// clearFlushProblem withdraws this worker's error once each replica whose flush has failed is flushed or removed.
func (w *worker) clearFlushProblem() {
	hasFailed := func(hosted *hostedReplica) bool { return hosted.flush.retryTime != 0 }
	if f := &w.flusher; f.problem != nil && !slices.ContainsFunc(w.replicas, hasFailed) {
		w.store.health.ClearFlushProblem(f.problem)
		f.problem = nil
	}
}

func (w *worker) resumeWaiting() {
	for _, hosted := range w.replicas {
		if hosted.ResumeWaiting() {
			w.markDirty(hosted)
		}
	}
}
