package engine

import (
	"time"

	"github.com/dorellpay/onelog/internal/clock"
)

const (
	// compactionCategory is what Pebble passes to Create for the output of a compaction.
	compactionCategory = "pebble-compaction"
	// rewriteCategory marks the tables that replace those of a shard, and so reduce level 0 like a compaction.
	rewriteCategory = "onelog-rewrite"
	// maxPauseFactor is the length of a pause, in durations of the work before it.
	maxPauseFactor = 15
	maxPause       = 2 * time.Second
	// removalStepSize is the size of the blocks whose discard takes about as long as a few syncs.
	removalStepSize = 1 << 20
	// maxCongestionPause lets maintenance progress on a disk that stays congested.
	maxCongestionPause = 10 * time.Second
)

// pauseMaintenance follows a piece of compaction or rewriting that began at startTime.
//
// The shards of a node flush at equal rates, so they all need a compaction at once, and
// at full speed those would delay the log's syncs. The pauses spread them out. They
// shorten as level 0 deepens, and end at twice its target, well before flushes stall.
// A pause also outlasts a congestion of the disk.
func (e *Engine) pauseMaintenance(startTime time.Time) {
	e.mutex.Lock()
	depth := e.stats.Level0Depth
	e.mutex.Unlock()
	e.pauseWork(startTime, 2-float64(depth)/float64(e.tuning.Level0Depth))
}

// pauseRunTask follows a piece of a run's copy. All shards need the same task at about the same time, and wait for each other.
// So the pauses end when, during one pass over them, each has flushed as many runs as its next merge takes.
func (e *Engine) pauseRunTask(startTime time.Time) {
	startCount := e.passFlushCount.Load()
	flushCount, shardCount := e.GetStats().FlushCount-startCount, max(len(*e.runSets.Load()), 1)
	e.pauseWork(startTime, 1-float64(flushCount)/float64(shardCount*e.tuning.RunFanIn))
}

// pauseWork takes the full pause at a headroom of 1 or more, and none at 0 or less.
func (e *Engine) pauseWork(startTime time.Time, headroom float64) {
	if headroom <= 0 || e.isShortOfSpace.Load() || e.tuning.SkipsPauses {
		return
	}
	scaleDuration := func(full time.Duration) time.Duration { return time.Duration(float64(full) * min(headroom, 1)) }
	pauseStart := time.Now()
	pause := min(scaleDuration(pauseStart.Sub(startTime)*maxPauseFactor), maxPause)
	for pause > 0 && clock.Sleep(e.ctx, pause) == nil {
		pause = min(e.options.Congestion.GetRemainingTime(), scaleDuration(maxCongestionPause)-time.Since(pauseStart))
	}
}

// pauseRemoval follows the removal or truncation of a file, which began at startTime. With online discard, a removal can block the
// device for about 0.5 ms per MiB, so the files of a compaction would together stall the log's syncs.
// It ignores congestion, because Pebble's queue of removals is bounded. See journal/thirty-minutes.md.
func (e *Engine) pauseRemoval(startTime time.Time) {
	if !e.isShortOfSpace.Load() && !e.tuning.SkipsPauses {
		_ = clock.Sleep(e.ctx, min(time.Since(startTime)*maxPauseFactor, maxPause))
	}
}
