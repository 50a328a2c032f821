package router

import (
	"cmp"
	"runtime"
	"time"
)

const (
	// sweepInterval is the resolution of all timeouts and backoffs. One periodic
	// sweep replaces a timer per request.
	sweepInterval = 20 * time.Millisecond
	// The cost of sweeps per request would grow with the latency, so the interval does instead,
	// unless a shard has longQueueCount calls, whose limiter needs frequent updates.
	longQueueCount = 32
	// A sweep visits at least minSweptCount calls of a shard, and every call is
	// visited at least once in about sweepsPerCycle sweeps.
	minSweptCount  = 8
	sweepsPerCycle = 16
	// slowCallDelay is when a call on a responsive node starts to cause probes.
	slowCallDelay = 500 * time.Millisecond
	// A slow follower read then tries another replica, and waits four times as long for each further one.
	slowShiftStep, maxSlowShift = 2, 6
)

func (r *Router) activateShard(s *shard, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.activeShards = append(r.activeShards, s); r.sweepDueAt == 0 {
		r.scheduleSweep(now, r.sweepDelay)
	}
}

// scheduleSweep requires r.mutex.
func (r *Router) scheduleSweep(now, delay time.Duration) {
	r.sweepDueAt = now + delay
	r.sweepTimer.Reset(delay)
}

// requestSweep follows an event that calls may be waiting for.
func (r *Router) requestSweep(now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.sweepDueAt == 0 || r.sweepDueAt > now {
		r.scheduleSweep(now, 0)
	}
}

// runSweeps sweeps the shards that have calls. An idle router does not wake.
func (r *Router) runSweeps() {
	defer r.sweepTimer.Stop()
	var shards []*shard
	for {
		select {
		case <-r.sweepTimer.C:
		case <-r.ctx.Done():
			return
		}
		// A timer's goroutine runs next. After the yield it has waited as long as one that a socket wakes.
		runtime.Gosched()
		now := r.getNow()
		r.mutex.Lock()
		r.saturation.recordSchedulingDelay(now - cmp.Or(r.sweepDueAt, now))
		shards = append(shards, r.activeShards...)
		r.activeShards, r.sweepDueAt = r.activeShards[:0], 0
		r.mutex.Unlock()

		remaining, hasLongQueue, hasReplay := shards[:0], false, false
		for _, s := range shards {
			ended, isActive, isReplaying := s.sweepShard(now)
			deliverResponses(ended)
			hasReplay = hasReplay || isReplaying
			hasLongQueue = hasLongQueue || s.readLimiter.callCount.Load()+s.writeLimiter.callCount.Load() >= longQueueCount
			if isActive {
				remaining = append(remaining, s)
			}
		}
		r.mutex.Lock()
		if r.sweepDelay = sweepInterval; hasReplay {
			r.sweepDelay = r.saturation.scaleTimeout(replayInterval, now)
		} else if !hasLongQueue {
			r.sweepDelay = r.saturation.scaleByLatency(sweepInterval)
		}
		if shards = remaining; len(shards) > 0 && r.sweepDueAt == 0 {
			r.scheduleSweep(r.getNow(), r.sweepDelay)
		}
		r.mutex.Unlock()
	}
}

// sweepShard ends expired calls, dispatches waiting ones and probes for slow ones.
//
// Visiting all calls would make an overloaded client slower still. The oldest
// calls are the first to expire or be late, so a sweep starts there, and then
// visits the next part of the list.
func (s *shard) sweepShard(now time.Duration) (ended []*call, isActive, isReplaying bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.router.isClosed.Load() {
		return nil, false, false
	}
	if successor := s.guessSuccessor(); successor != nil {
		s.adoptLeader(successor, now)
	}
	s.keepStandby(now)
	s.replayCalls(now)
	ended, resumption := s.sweepCalls(s.head, minSweptCount, now, nil)
	if resumption != nil {
		ended, s.sweepCursor = s.sweepCalls(cmp.Or(s.sweepCursor, resumption), max(s.callCount/sweepsPerCycle, minSweptCount), now, ended)
	}
	if !s.router.config.IgnoresOverload {
		s.readLimiter.publishLimit(now)
		s.writeLimiter.publishLimit(now)
	}
	if s.head == nil {
		s.throttledRefusal = nil
	}
	s.isActive = s.head != nil || s.readLimiter.HasBacklog() || s.writeLimiter.HasBacklog()
	return ended, s.isActive, s.replayCursor != nil
}

// sweepCalls visits calls from next on until idleLimit of them needed no action,
// and returns the call that follows. It appends expired calls to ended.
func (s *shard) sweepCalls(next *call, idleLimit int, now time.Duration, ended []*call) ([]*call, *call) {
	for next != nil && idleLimit > 0 {
		c, previousLink := next, next.link
		next = c.next
		if reason := c.getEndReason(now); reason != nil {
			ended = append(ended, s.abandonCall(c, reason))
			continue
		}
		if s.shedCall(c) {
			ended = append(ended, c)
			continue
		}
		if c.link != nil {
			s.checkAttempt(c, now)
		}
		if c.link == nil {
			s.dispatchCall(c, now)
		}
		if c.link == previousLink {
			idleLimit--
		}
	}
	return ended, next
}

// checkAttempt withdraws an attempt that another node can take over at no risk,
// or else looks for another leader if the attempt is late.
func (s *shard) checkAttempt(c *call, now time.Duration) {
	waited := now - c.dispatchedAt
	if waited >= s.router.saturation.getPingDelay() {
		c.link.checkLiveness(now)
	}
	slowDelay := max(s.router.saturation.scaleTimeout(slowCallDelay, now), s.router.saturation.scaleByLatency(slowCallDelay))
	switch isUsable := c.link.isUsable(); {
	case isUsable && waited < slowDelay:
		// A node that was silent may send, but not receive: its refusals do not end the
		// search, even if they or an outdated hint have brought the call back to it.
		if now-c.startedAt >= pingDelay && s.probeDueAt > c.startedAt {
			s.probeReplicas(now, true)
		}
	case c.acceptsFollower && (!isUsable || waited >= slowDelay<<c.slowShift && !c.link.isTransferring(now)):
		if isUsable {
			c.slowLink, c.slowShift = c.link, min(c.slowShift+slowShiftStep, maxSlowShift)
		}
		c.withdrawAttempt()
		c.failureCount++
		s.router.retryCount.Add(1)
	case !isUsable && c.withdrawUnsent():
	case c.link != s.leader && s.leader.isUsable() && c.isRepeatable && !c.acceptsFollower:
		c.withdrawUnanswered()
		s.router.retryCount.Add(1)
	default:
		s.probeReplicas(now, !isUsable)
	}
}
