package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/priority"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/wakeup"
)

const (
	// valueFanInFactor multiplies Tuning.RunFanIn for the runs of large values. Those cost more to copy, and no lookup of an absent key tests them.
	valueFanInFactor = 5
)

// hasExpired reports whether the run can be dropped at now.
func (s *runSummary) hasExpired(now uint64) bool { return s.lastExpiry <= now }

// isYoung reports whether at most a third of the run's lifetime has passed. An older run is not worth a merge, which
// would also keep its records for as long as those of the newest input.
func (s *runSummary) isYoung(now uint64) bool {
	return s.lastExpiry > now && (s.lastExpiry-now)/2 >= now-min(s.startTime, now)
}

// isHalfExpired reports whether half of the run has expired, and the rest has more than a quarter of its lifetime left.
func (s *runSummary) isHalfExpired(now uint64) bool {
	return s.medianExpiry <= now && s.lastExpiry > now && s.lastExpiry-now > (s.lastExpiry-min(s.startTime, now))/4
}

// getTier returns a number that rises by one when fanIn runs of equal size are merged.
func (s *runSummary) getTier(fanIn int) (tier int) {
	for count := s.keyCount; count >= uint64(fanIn); count /= uint64(fanIn) {
		tier++
	}
	return tier
}

// runTask replaces inputs, which have one kind, with a run of their live records.
type runTask struct {
	inputs []*run
	// shardTime was the flushed time when all inputs existed, so it applies to their records even after a rewind.
	shardTime *shardtime.Time
	// dropsOldVersions also leaves out the idempotency records of which another run has a newer version.
	dropsOldVersions bool
}

// planRunTask returns the most urgent task for runs of one kind at shardTime. It has no inputs if none is due.
func (e *Engine) planRunTask(runs []*run, shardTime *shardtime.Time) runTask {
	var expired, halfExpired []*run
	tiers := map[int][]*run{}
	fanIn := e.tuning.RunFanIn
	if len(runs) > 0 && runs[0].getKind() == keyspace.KindData {
		fanIn *= valueFanInFactor
	}
	for _, member := range runs {
		switch summary, now := member.summary.Load(), getRunTime(member.getKind(), shardTime); {
		case summary == nil:
		case summary.hasExpired(now):
			expired = append(expired, member)
		case summary.isHalfExpired(now) && summary.size >= 2*e.getMinRewriteGain() || summary.earlyExpiry <= now && e.isShortOfSpace.Load():
			halfExpired = []*run{member}
		case summary.isYoung(now):
			tiers[summary.getTier(fanIn)] = append(tiers[summary.getTier(fanIn)], member)
		}
	}
	task := runTask{inputs: expired, shardTime: shardTime}
	for tier := 0; task.inputs == nil && len(tiers) > 0; tier++ {
		if inputs := tiers[tier]; len(inputs) >= fanIn {
			task.inputs = inputs[:min(len(inputs), 2*fanIn)]
		}
		delete(tiers, tier)
	}
	if task.inputs == nil {
		task.inputs = halfExpired
	}
	return task
}

// hasRunTask reports whether a flush at shardTime would make a task due.
func (e *Engine) hasRunTask(owner *shard, shardTime *shardtime.Time) bool {
	set := e.getRunSet(owner)
	return e.planRunTask(set.results, shardTime).inputs != nil || e.planRunTask(set.values, shardTime).inputs != nil
}

// addRunCandidate follows each change of a shard's runs or flushed time.
func (e *Engine) addRunCandidate(owner *shard) {
	if !e.getRunSet(owner).isEmpty() {
		e.runCandidates.addShard(owner)
		wakeup.Signal(e.runMaintainer.wakeup)
	}
	wakeup.Signal(e.filterLoader.wakeup)
}

// backgroundJob is work that follows each wakeup, and is retried after an error.
type backgroundJob struct {
	wakeup chan struct{}
	// problem is nil unless the last attempt has failed.
	problem atomic.Pointer[string]
}

func (j *backgroundJob) getProblem() string { return *cmp.Or(j.problem.Load(), new("")) }

// runJob returns when the engine stops.
func (e *Engine) runJob(job *backgroundJob, work func() error) {
	priority.LowerPermanently()
	for retryDelay := time.Duration(0); e.ctx.Err() == nil; {
		if err := work(); err == nil {
			job.problem.Store(nil)
			retryDelay = 0
			select {
			case <-job.wakeup:
			case <-e.ctx.Done():
			}
		} else if e.ctx.Err() == nil {
			e.options.Logger.Warn("the maintenance of runs failed and will be retried", "error", err)
			job.problem.Store(new(err.Error()))
			retryDelay = min(max(2*retryDelay, maintenanceRetryDelay), maxMaintenanceRetryDelay)
			_ = clock.Sleep(e.ctx, retryDelay)
		}
	}
}

// maintainCandidates handles each candidate once. One that fails, or may have another task, is a candidate again.
func (e *Engine) maintainCandidates() (err error) {
	e.passFlushCount.Store(e.GetStats().FlushCount)
	for _, owner := range e.runCandidates.takeShards() {
		if shardError := e.ignoreDamage(e.maintainRuns(owner)); shardError != nil {
			e.runCandidates.addShard(owner)
			err = fmt.Errorf("shard %d: %w", owner.span.Shard, shardError)
		}
		e.runCandidates.finishShard()
	}
	return err
}

// ignoreDamage returns nil for the damage of a shard, whose repair starts the work again.
func (e *Engine) ignoreDamage(err error) error {
	if err = e.checkError(err); errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

// captureRuns returns the set and the flushed time of a shard, which match. The time is nil if it is unknown.
func (e *Engine) captureRuns(ctx context.Context, owner *shard) (runSet, *shardtime.Time, error) {
	if err := e.acquireLock(ctx, owner.lock); err != nil {
		return runSet{}, nil, err
	}
	defer owner.unlock()
	e.replaceDamagedSummaries(owner)
	err := e.searchMainResults(owner)
	return e.getRunSet(owner), owner.flushedTime.Load(), err
}

// replaceDamagedSummaries lets each run of a locked shard whose summary is unreadable expire with the last stored record of its kind.
func (e *Engine) replaceDamagedSummaries(owner *shard) {
	for _, member := range e.getRunSet(owner).listRuns() {
		if owner.histogram != nil && member.summary.Load() == nil && member.trailerDamage.Load() != nil {
			lastExpiry := owner.histogram.getLastExpiryOfKind(member.getKind())
			member.summary.Store(&runSummary{earlyExpiry: lastExpiry, medianExpiry: lastExpiry, lastExpiry: lastExpiry})
		}
	}
}

// searchMainResults sets lacksMainResults of a locked shard with runs of idempotency records, if that has become true.
// It is for a shard from before format version 5, or one that a salvage or ForbidGrowth has left without runs.
func (e *Engine) searchMainResults(owner *shard) error {
	set := e.getRunSet(owner)
	// LoadState reads the stored result.
	if owner.histogram == nil || set.lacksMainResults || len(set.results) == 0 || owner.hasMainResults || e.isDamaged(owner) {
		return nil
	}
	pinned, err := e.pinTables(&pebble.IterOptions{LowerBound: owner.span.Start, UpperBound: getRunsStart(owner.span)})
	if err != nil {
		return err
	}
	// Each seek goes to the next key at which such a record can be.
	for target := owner.span.Start; pinned.iterator.SeekGE(target); {
		key := pinned.iterator.Key()
		if owner.hasMainResults = keyspace.GetKind(key) == keyspace.KindIdempotency; owner.hasMainResults {
			break
		}
		target = append(bytes.Clone(key[:keyspace.PrefixSize-1]), byte(keyspace.KindIdempotency))
		if keyspace.GetKind(key) > keyspace.KindIdempotency {
			target[keyspace.PrefixSize-1] = byte(keyspace.KindRun)
		}
	}
	if err = pinned.Close(); err == nil && !owner.hasMainResults {
		e.markLackOfMainResults(owner)
	}
	return err
}

func (e *Engine) isDamaged(owner *shard) bool {
	return e.hasDamagedTable(owner) || e.getLostRanges(owner.span.Shard) != nil
}

// maintainRuns does at most one task per kind.
func (e *Engine) maintainRuns(owner *shard) error {
	if err := e.acquireLock(e.ctx, e.runLock); err != nil {
		return err
	}
	defer func() { <-e.runLock }()
	set, shardTime, err := e.captureRuns(e.ctx, owner)
	if err != nil || shardTime == nil {
		return err
	}
	for _, runs := range [][]*run{set.results, set.values} {
		task := e.planRunTask(runs, shardTime)
		if task.inputs == nil || e.hasDamagedTable(owner) && !task.hasExpired() {
			continue
		}
		if err := e.replaceRuns(e.ctx, owner, task); err != nil {
			return err
		}
		e.addRunCandidate(owner)
	}
	return e.reclaimHiddenValues(owner)
}

// rewriteRuns leaves only the newest versions of live records in each of runs. It requires e.runLock.
func (e *Engine) rewriteRuns(ctx context.Context, owner *shard, runs []*run, shardTime *shardtime.Time) error {
	defer e.addRunCandidate(owner)
	for _, member := range runs {
		if err := e.replaceRuns(ctx, owner, runTask{inputs: []*run{member}, shardTime: shardTime, dropsOldVersions: true}); err != nil {
			return err
		}
	}
	return nil
}
