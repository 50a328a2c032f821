package router

import (
	"cmp"
	"time"

	"github.com/dorellpay/onelog/internal/wakeup"
)

const (
	// sweepInterval is the resolution of all timeouts and backoffs. One periodic
	// sweep replaces a timer per request.
	sweepInterval = 20 * time.Millisecond
	// A sweep visits at least minSweptCount calls of a shard, and every call is
	// visited at least once in about sweepsPerCycle sweeps.
	minSweptCount  = 8
	sweepsPerCycle = 16
	// slowCallDelay is when a call on a responsive node starts to cause probes.
	slowCallDelay = 500 * time.Millisecond
)

func (r *Router) activateShard(s *shard) {
	r.mutex.Lock()
	r.activeShards = append(r.activeShards, s)
	isFirst := len(r.activeShards) == 1
	r.mutex.Unlock()
	if isFirst {
		wakeup.Signal(r.activated)
	}
}

// runSweeps sweeps the shards that have calls. An idle router does not wake.
func (r *Router) runSweeps() {
	timer := time.NewTimer(sweepInterval)
	defer timer.Stop()
	var shards []*shard
	for {
		if len(shards) == 0 {
			select {
			case <-r.activated:
			case <-r.ctx.Done():
				return
			}
		}
		timer.Reset(sweepInterval)
		select {
		case <-timer.C:
		case <-r.ctx.Done():
			return
		}
		r.mutex.Lock()
		shards = append(shards, r.activeShards...)
		r.activeShards = r.activeShards[:0]
		r.mutex.Unlock()

		now, remaining := r.getNow(), shards[:0]
		for _, s := range shards {
			ended, isActive := s.sweepShard(now)
			deliverResponses(ended)
			if isActive {
				remaining = append(remaining, s)
			}
		}
		shards = remaining
	}
}

// sweepShard ends expired calls, dispatches waiting ones and probes for slow ones.
//
// Visiting all calls would make an overloaded client slower still. The oldest
// calls are the first to expire or be late, so a sweep starts there, and then
// visits the next part of the list.
func (s *shard) sweepShard(now time.Duration) (ended []*call, isActive bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.router.isClosed.Load() {
		return nil, false
	}
	ended, resumption := s.sweepCalls(s.head, minSweptCount, now, nil)
	if resumption != nil {
		ended, s.sweepCursor = s.sweepCalls(cmp.Or(s.sweepCursor, resumption), max(s.callCount/sweepsPerCycle, minSweptCount), now, ended)
	}
	s.readLimiter.publishLimit(now)
	s.writeLimiter.publishLimit(now)
	s.isActive = s.head != nil || s.readLimiter.HasBacklog() || s.writeLimiter.HasBacklog()
	return ended, s.isActive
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
	if waited >= pingDelay {
		c.link.checkLiveness(now)
	}
	switch isUsable := c.link.isUsable(); {
	case isUsable && waited < s.router.saturation.scaleTimeout(slowCallDelay, now):
	case c.acceptsFollower && (!isUsable || c.failureCount == 0):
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
