package router

import (
	"cmp"
	"slices"
	"time"
)

const (
	// sweepInterval is the resolution of all timeouts and backoffs. One periodic
	// sweep replaces a timer per request.
	sweepInterval = 20 * time.Millisecond
	// A late sweep shows that the process is short of CPU. It delays the next by lateSweepFactor times as much, up to maxSweepDelay,
	// because the sweeps of thousands of clients would otherwise starve the handshakes and responses for which their calls wait.
	lateSweepFactor, maxSweepDelay = 4, 500 * time.Millisecond
	// maxSweptStep bounds what one sweep adds to Router.sweptTime.
	maxSweptStep = 3 * sweepInterval / 2
	// A sweep visits at least minSweptCount calls of a shard, and every call is
	// visited at least once in about sweepsPerCycle sweeps.
	minSweptCount  = 8
	sweepsPerCycle = 16
	// After slowReadDelay a follower read tries another replica, and waits four times as long for each further one.
	slowReadDelay               = 500 * time.Millisecond
	slowShiftStep, maxSlowShift = 2, 6
	// maxHeldTime lets a forwarded call outlast a failover, however short of memory its connection is.
	maxHeldTime = time.Second
)

// activeShard is a shard that has had calls since its last visit.
//
// With many clients nearly every call is alone in its shard. Visiting each in every sweep would cost the rate times
// the latency, so a slow cluster would take the CPU of its clients. A shard is therefore left out while it is quiet:
// all its calls wait for a usable leader or for their backoff, none is at its deadline, and nothing has called requestVisit.
// Deciding that reads neither the shard nor its calls.
type activeShard struct {
	shard *shard
	// leader is nil unless the shard can be quiet until quietUntil.
	leader, standby *link
	// dispatchedAt is that of the oldest attempt, or never.
	quietUntil, dispatchedAt time.Duration
	id                       uint32
	// isSearching is set if all calls wait for a leader, which was not usable.
	isSearching bool
}

// skipVisit reports whether the shard is still quiet, after it has checked the links as a visit would.
func (r *Router) skipVisit(active activeShard, now time.Duration) (isQuiet bool) {
	if active.leader == nil || now >= active.quietUntil || r.needsVisit[active.id-1].Load() {
		return false
	}
	if active.isSearching {
		return !active.leader.isUsable() && active.leader.getRelay(now) == nil
	}
	if active.dispatchedAt != never {
		active.leader.checkAnswers(active.standby, now-active.dispatchedAt, now)
	}
	return active.leader.isUsable() && (active.leader.pingedAt.Load() == 0 || active.standby.isResponsive())
}

// checkAnswers pings a link on which an attempt has waited, if it is silent.
func (l *link) checkAnswers(standby *link, waited, now time.Duration) {
	if waited >= l.getPingDelay(now) || l.pingedAt.Load() != 0 {
		l.checkLiveness(now)
		// If the standby has failed too, no push would come. A node that is only slow answers before the next sweep.
		if l.getPingAge() > 0 {
			standby.checkLiveness(now)
		}
	}
}

// requestVisit follows a new attempt, the end of one without a result, and a change of the leader. It requires s.mutex.
func (s *shard) requestVisit() {
	if flag := &s.router.needsVisit[s.id-1]; !flag.Load() {
		flag.Store(true)
	}
}

// describeActivity ends a visit. Only a visit notices a cancellation, so the shard stays quiet for
// no longer than its newest call has waited.
func (s *shard) describeActivity(now time.Duration) activeShard {
	s.router.needsVisit[s.id-1].Store(false)
	active := activeShard{shard: s, id: s.id, standby: s.standby, dispatchedAt: never}
	if s.callCount > minSweptCount {
		return active
	}
	active.quietUntil = now + min(now-s.tail.startedAt, sweepsPerCycle*sweepInterval)
	active.isSearching = !s.leader.isUsable()
	for c := s.head; c != nil; c = c.next {
		switch {
		case active.isSearching && c.link != nil:
			return active
		case active.isSearching:
			active.quietUntil = min(active.quietUntil, max(c.retryAt, *s.getSearchTime(c)))
		case c.link == nil && now < c.retryAt:
			active.quietUntil = min(active.quietUntil, c.retryAt)
		case c.link == s.leader && !c.acceptsFollower:
			active.dispatchedAt = min(active.dispatchedAt, c.dispatchedAt)
		default:
			return active
		}
		active.quietUntil = min(active.quietUntil, cmp.Or(c.deadline, never), cmp.Or(c.expiresAt, never))
	}
	active.leader = s.leader
	return active
}

func (r *Router) activateShard(s *shard, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.activeShards = append(r.activeShards, activeShard{shard: s, id: s.id}); r.sweepDueAt == 0 {
		r.scheduleSweep(now, sweepInterval)
	}
}

// watchLink makes sweeps check l until it owes no answer. Otherwise the connection of a partition would stay in
// TCP's retransmission backoff after its calls have left, and delay those that follow the partition.
func (r *Router) watchLink(l *link) {
	if l.isWatched.Load() || l.isWatched.Swap(true) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.watchedLinks = append(r.watchedLinks, l); r.sweepDueAt == 0 {
		r.scheduleSweep(r.getNow(), sweepInterval)
	}
}

// sweepLink reports whether the link leaves the caller's list.
func (l *link) sweepLink(now time.Duration) (isRemoved bool) {
	// The flag is cleared first, so that no concurrent watchLink is lost.
	if l.isWatched.Store(false); !l.owesAnswer() || l.isWatched.Swap(true) {
		return true
	}
	l.checkLiveness(now)
	return false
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
	var shards []activeShard
	var links []*link
	for sweptAt, checkedAt := time.Duration(0), time.Duration(0); ; {
		select {
		case <-r.sweepTimer.C:
		case <-r.ctx.Done():
			return
		}
		now := r.getNow()
		r.sweptTime.Add(int64(float64(min(now-sweptAt, maxSweptStep)) / r.path.getSlowdown(now)))
		sweptAt = now
		r.mutex.Lock()
		lateness := now - cmp.Or(r.sweepDueAt, now)
		shards, links = append(shards, r.activeShards...), append(links, r.watchedLinks...)
		r.activeShards, r.watchedLinks, r.sweepDueAt = r.activeShards[:0], r.watchedLinks[:0], 0
		r.mutex.Unlock()

		links = slices.DeleteFunc(links, func(l *link) bool { return l.sweepLink(now) })
		if now-checkedAt >= redialInterval {
			checkedAt = now
			r.checkIsolation(now)
			r.path.updateTailDelay(r.table.Load().links, now)
		}
		remaining := shards[:0]
		for _, active := range shards {
			isQuiet := r.skipVisit(active, now)
			if !isQuiet {
				var ended []*call
				ended, active = active.shard.sweepShard(now)
				deliverResponses(ended)
			}
			if active.shard != nil {
				remaining = append(remaining, active)
			}
		}
		r.mutex.Lock()
		if shards = remaining; len(shards)+len(links) > 0 && r.sweepDueAt == 0 {
			r.scheduleSweep(r.getNow(), min(max(sweepInterval, lateSweepFactor*lateness), maxSweepDelay))
		}
		r.mutex.Unlock()
	}
}

// checkIsolation asks for connections and routing once, in place of the searches of all shards, which have no node to ask.
func (r *Router) checkIsolation(now time.Duration) {
	links := r.table.Load().links
	for _, l := range links {
		if l.getDowntime(now) < maxReconnectDelay {
			r.isIsolated.Store(false)
			return
		}
	}
	r.isIsolated.Store(true)
	for _, l := range links {
		l.requestConnection()
	}
	r.reportStaleRouting()
}

// sweepShard ends expired calls, dispatches waiting ones and checks the links of slow ones. active is zero if no call remains.
//
// Visiting all calls would make an overloaded client slower still. The oldest
// calls are the first to expire or be late, so a sweep starts there, and then
// visits the next part of the list.
func (s *shard) sweepShard(now time.Duration) (ended []*call, active activeShard) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.router.isClosed.Load() {
		return nil, active
	}
	s.keepStandby(now)
	ended, resumption := s.sweepCalls(s.head, minSweptCount, now, nil)
	if resumption != nil {
		ended, s.sweepCursor = s.sweepCalls(cmp.Or(s.sweepCursor, resumption), max(s.callCount/sweepsPerCycle, minSweptCount), now, ended)
	}
	if s.head == nil {
		s.throttledRefusal, s.isActive = nil, false
		return ended, active
	}
	return ended, s.describeActivity(now)
}

// sweepCalls visits calls from next on until idleLimit of them needed no action,
// and returns the call that follows. It appends expired calls to ended.
func (s *shard) sweepCalls(next *call, idleLimit int, now time.Duration, ended []*call) ([]*call, *call) {
	for next != nil && idleLimit > 0 {
		c, previousLink := next, next.link
		next = c.next
		if reason := cmp.Or(c.getEndReason(now), s.checkHeldMemory(c, now)); reason != nil {
			ended = append(ended, s.abandonCall(c, reason))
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

// checkHeldMemory returns errHoldsMemory if a forwarded call waits for a failed shard with memory that its connection needs.
func (s *shard) checkHeldMemory(c *call, now time.Duration) error {
	if s.router.config.IsForwarder && now-c.startedAt >= maxHeldTime && !s.leader.isUsable() {
		if isShortOfMemory, hasCheck := c.ctx.Value(memoryCheckKey{}).(func() bool); hasCheck && isShortOfMemory() {
			return errHoldsMemory
		}
	}
	return nil
}

// checkAttempt withdraws an attempt that another node can take over.
func (s *shard) checkAttempt(c *call, now time.Duration) {
	waited := now - c.dispatchedAt
	c.link.checkAnswers(s.standby, waited, now)
	switch isUsable := c.link.isUsable(); {
	case c.acceptsFollower:
		if c.link.isResponsive() {
			if waited < s.router.path.extendDelay(slowReadDelay<<c.slowShift, now) || c.link.isTransferring(now) {
				return
			}
			c.slowLink, c.slowShift = c.link, min(c.slowShift+slowShiftStep, maxSlowShift)
		}
		c.withdrawUnanswered()
		c.failureCount++
		s.router.retryCount.Add(1)
	case !isUsable && c.withdrawUnsent():
	case s.leader.isUsable():
		if c.link != s.leader && waited >= s.router.path.extendDelay(pingDelay, now) {
			s.withdrawIfSafe(c)
		}
	case !isUsable && now >= *s.getSearchTime(c) && (c.link != s.leader || !s.hasWaitingCall()):
		// The search needs a call. The others stay, because the node may only be saturated.
		s.withdrawIfSafe(c)
	}
}

// hasWaitingCall reports whether one of the oldest calls has no attempt.
func (s *shard) hasWaitingCall() bool {
	c := s.head
	for range minSweptCount {
		if c == nil || c.link == nil {
			return c != nil
		}
		c = c.next
	}
	return false
}
