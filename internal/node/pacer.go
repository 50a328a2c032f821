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
	// spareRotationMs is how long the same nodes are spare, which evens out wear.
	spareRotationMs = 60_000
)

// pacer decides when a worker's cycle ends. By default that is after each batch
// of input: appends that arrive during a sync share the next one.
//
// With Config.MaxCyclePause, the worker trades latency for fewer cycles. It holds
// its output while its last submission is being synced, so that appends,
// acknowledgements and read confirmations share one frame per peer, and it pauses
// after a long cycle.
type pacer struct {
	// maxPause is Config.MaxCyclePause.
	maxPause time.Duration

	ticket     uint64
	submitTime int64

	// inputTime and busyDuration measure the current cycle.
	inputTime    time.Time
	busyDuration time.Duration
	// hasPaused is set from a pause until the next input has been taken.
	hasPaused bool

	// needsSync is set if a commit may be waiting for the unsubmitted batch.
	// Otherwise the batch waits until syncDeadline, if that is not 0.
	needsSync    bool
	syncDeadline int64
	syncTimer    *time.Timer
}

func (p *pacer) beginInput() {
	if p.maxPause > 0 {
		p.inputTime = time.Now()
	}
}

func (p *pacer) recordSubmission(ticket uint64, now int64) { p.ticket, p.submitTime = ticket, now }

func (p *pacer) isSyncing(w *worker) bool { return p.ticket > w.store.log.GetDurableTicket() }

// defersOutput reports whether the cycle goes on. A sync or a read job then wakes the worker.
func (p *pacer) defersOutput(w *worker) bool {
	if p.maxPause == 0 {
		return false
	}
	p.busyDuration += time.Since(p.inputTime)
	p.inputTime = time.Now()
	// After a pause, the requests that need a read would otherwise wait for the next one.
	awaitsReads := p.hasPaused && len(w.fetches) > 0
	p.hasPaused = false
	return awaitsReads || (p.isSyncing(w) && w.now < p.submitTime+maxDeferralMs)
}

// endCycle pauses in proportion to the cycle's duration, which includes the
// time for which other processes had the core.
// Queued tasks postpone the pause.
func (p *pacer) endCycle(w *worker) {
	if p.maxPause == 0 || len(w.runnable) > 0 {
		return
	}
	pause := min(pauseFactor*(p.busyDuration+time.Since(p.inputTime)), p.maxPause)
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
