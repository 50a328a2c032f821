package node

import "time"

const (
	// maxDeferralMs is the age of a sync at which output no longer waits for it.
	// A leader with a slow disk then commits through its followers.
	maxDeferralMs = 8
	// minCyclePause is the resolution of the runtime's timers.
	minCyclePause  = time.Millisecond
	maxPacingDelay = 20 * time.Millisecond
	// pauseFactor is the length of a pause, in durations of the cycle before it.
	pauseFactor = 2
	// A worker is short of CPU if it worked for over busyPercent of a busyWindow.
	busyWindow  = 20 * time.Millisecond
	busyPercent = 75
	// spareRotationMs is how long the same nodes are spare, which evens out wear.
	spareRotationMs = 60_000
)

// pacer decides when a worker's cycle ends. Normally that is after each batch of
// input: appends that arrive during a sync share the next one.
//
// A worker that is short of CPU trades latency for fewer cycles. It holds its
// output while its last submission is being synced, so that appends,
// acknowledgements and read confirmations share one frame per peer. With
// Config.MaxCyclePause it always does, and also pauses after a long cycle.
type pacer struct {
	// maxPause is Config.MaxCyclePause.
	maxPause time.Duration

	ticket     uint64
	submitTime int64

	// inputTime is the start of the latest work. busyDuration is the work of the
	// current cycle, and windowDuration that since windowStart.
	inputTime, windowStart       time.Time
	busyDuration, windowDuration time.Duration
	// isBusy is set if the worker was busy for over busyPercent of the last window.
	isBusy bool
	// hasPaused is set from a pause until the next input has been taken.
	hasPaused bool

	// needsSync is set if a commit may be waiting for the unsubmitted batch.
	// Otherwise the batch waits until syncDeadline, if that is not 0.
	needsSync    bool
	syncDeadline int64
	syncTimer    *time.Timer
}

func (p *pacer) beginInput() { p.inputTime = time.Now() }

// recordWork counts the time since the last call or beginInput, which includes
// the time for which other processes had the core.
func (p *pacer) recordWork() {
	now := time.Now()
	duration := now.Sub(p.inputTime)
	p.inputTime, p.busyDuration, p.windowDuration = now, p.busyDuration+duration, p.windowDuration+duration
	if elapsed := now.Sub(p.windowStart); elapsed >= busyWindow {
		p.isBusy = p.windowDuration > elapsed/100*busyPercent
		p.windowStart, p.windowDuration = now, 0
	}
}

func (p *pacer) recordSubmission(ticket uint64, now int64) { p.ticket, p.submitTime = ticket, now }

func (p *pacer) isSyncing(w *worker) bool { return p.ticket > w.store.log.GetDurableTicket() }

// defersOutput reports whether the cycle goes on. A sync or a read job then wakes the worker.
func (p *pacer) defersOutput(w *worker) bool {
	if p.maxPause == 0 && !p.isBusy {
		return false
	}
	p.recordWork()
	// After a pause, the requests that need a read would otherwise wait for the next one.
	awaitsReads := p.hasPaused && len(w.fetches) > 0
	p.hasPaused = false
	return awaitsReads || (p.isSyncing(w) && w.now < p.submitTime+maxDeferralMs)
}

// endCycle pauses in proportion to the cycle's duration. Queued tasks postpone the pause.
func (p *pacer) endCycle(w *worker) {
	if p.recordWork(); len(w.runnable) > 0 {
		return
	}
	pause := min(pauseFactor*p.busyDuration, p.maxPause)
	if p.busyDuration, p.hasPaused = 0, pause >= minCyclePause; p.hasPaused {
		time.Sleep(pause)
	}
}

// delaysSync reports whether the batch can wait, because it holds only appends
// that a majority of other nodes sync at once. Each sync pads to a block, and
// at low load that padding is most of the disk's wear.
func (p *pacer) delaysSync(w *worker) bool {
	delay := w.store.config.SpareSyncDelay
	if p.needsSync || delay <= 0 || w.batch.IsEmpty() {
		return false
	}
	if p.syncDeadline == 0 {
		p.syncDeadline = w.now + delay.Milliseconds()
		p.syncTimer.Reset(delay)
	}
	return w.now < p.syncDeadline
}

func (p *pacer) endDelay() {
	if p.syncDeadline != 0 {
		p.syncTimer.Stop()
	}
	p.needsSync, p.syncDeadline = false, 0
}
