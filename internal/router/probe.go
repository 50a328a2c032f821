package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// The interval between a shard's probes is a fraction of the time that its
	// oldest call has waited: 1/urgentProbeDivisor without a usable leader, and
	// 1/slowProbeDivisor when the leader's node responds but the call is slow.
	urgentProbeDivisor     = 16
	slowProbeDivisor       = 4
	maxUrgentProbeInterval = 250 * time.Millisecond
	maxSlowProbeInterval   = time.Second
	// Slow answers to probes indicate saturation, of the nodes or of this process,
	// rather than a failure. Delays grow with them, so probing does not add to it.
	probeLatencyFactor = 4
	relayLatencyFactor = 16
	// maxProbeBackoff limits that delay until pings are late too.
	maxProbeBackoff = 125 * time.Millisecond
	// wideSearchDelay is the wait after which an election is overdue, and the placement is suspected to be stale.
	wideSearchDelay = 500 * time.Millisecond
	// Until a leader is disputed, its shards share the probes of one. A dispute lasts for disputeDuration.
	disputeDuration = time.Second
	// maxSharedProbeTime bounds how long a shard relies on the probes of others.
	maxSharedProbeTime = 2 * time.Second
	// replaySpeed paces the calls that waited for a leader, and replayInterval separates the sweeps that send them: see adoptLeader.
	replaySpeed    = 2
	replayInterval = sweepInterval / 4
	// relayDelay is how long a leader must be unusable before another node is
	// asked to forward to it. relayDuration is how long that decision holds.
	relayDelay    = 450 * time.Millisecond
	relayDuration = time.Second
	// relayTimeout bounds one attempt through a relay, which may have lost the leader too.
	relayTimeout = 5 * time.Second
)

// probeReplicas asks the next replica who leads the shard, if a probe is due.
// The shard has at least one call.
func (s *shard) probeReplicas(now time.Duration, isUrgent bool) {
	waited := now - s.head.startedAt
	if !isUrgent && s.expectsPush() && waited < s.router.saturation.scaleTimeout(pushTimeout, now) {
		return
	}
	interval := min(waited/slowProbeDivisor, maxSlowProbeInterval)
	// A candidate holds probes during its election, so only late pings prove saturation.
	backoff := min(probeLatencyFactor*s.probeLatency, maxSlowProbeInterval, s.router.saturation.scaleTimeout(maxProbeBackoff, now))
	if isUrgent && waited <= wideSearchDelay {
		// An election is about to end, so each sweep probes.
		interval = sweepInterval / 2
	} else if isUrgent {
		interval = min(waited/urgentProbeDivisor, maxUrgentProbeInterval)
	}
	interval = max(interval, backoff)
	if s.probedAt != 0 && now-s.probedAt < interval {
		return
	}
	s.probeDueAt = now
	isDisputed := s.leader.isDisputed(now)
	if !isDisputed && min(waited, now-s.probedAt) < s.router.saturation.scaleTimeout(maxSharedProbeTime, now) && !s.leader.takeProbeTurn(now, interval) {
		return
	}
	s.probedAt = now
	s.probeCursor++
	table := s.router.table.Load()
	isCandidate := func(l *link) bool { return l != s.leader && l.acceptsProbe(now) }
	s.sendProbe(table.findUsableLink(table.getReplicas(s.id), s.probeCursor, isCandidate), false, now)
	if isUrgent && isDisputed && waited > wideSearchDelay {
		// While a shard moves, its leader can be outside its placement.
		s.router.reportStaleRouting()
		s.sendProbe(table.findUsableLink(table.nodeIDs, s.probeCursor, isCandidate), false, now)
	}
}

// isDisputed reports whether more than a delay suggests that the node no longer leads. It is true for a nil link.
// A client among thousands has each call in another shard, so a probe per shard would multiply its load.
func (l *link) isDisputed(now time.Duration) bool {
	return l == nil || now < time.Duration(l.disputedUntil.Load()) || l.getDowntime(now) >= l.router.saturation.scaleTimeout(relayDelay, now)
}

func (l *link) disputeLeadership(now time.Duration) {
	if l != nil && time.Duration(l.disputedUntil.Swap(int64(now+disputeDuration))) <= now {
		l.router.requestSweep(now)
	}
}

// takeProbeTurn reports whether interval has passed since the last probe for one of the node's shards.
func (l *link) takeProbeTurn(now, interval time.Duration) bool {
	probedAt := l.probedAt.Load()
	return (probedAt == 0 || now-time.Duration(probedAt) >= interval) && l.probedAt.CompareAndSwap(probedAt, int64(now))
}

func (s *shard) sendProbe(target *link, followsHint bool, now time.Duration) {
	if target == nil {
		return
	}
	encoded, _ := (&onelogv1.Request{ProbeShardId: s.id}).MarshalVT()
	s.router.probeCount.Add(1)
	target.startLink()
	// The probe serves as a ping. Its answer clears pingedAt, and may arrive before enqueueAttempt returns.
	target.pingedAt.CompareAndSwap(0, int64(now))
	target.enqueueAttempt(attempt{call: &call{shard: s, startedAt: now, isProbe: true, followsHint: followsHint}, encoded: encoded})
}

func (s *shard) handleProbeResponse(probe *call, source *link, response *onelogv1.Response, now time.Duration) {
	failure := response.GetError()
	if response != nil {
		// One slow answer may come from a candidate that held the probe during its election.
		latency := now - probe.startedAt
		s.probeLatency, s.lastProbeLatency = min(latency, cmp.Or(s.lastProbeLatency, latency)), max(latency, 1)
		if s.leader != nil && source != s.leader && failure.GetLeaderNodeId() != s.leader.nodeID {
			s.leader.disputeLeadership(now)
		}
	}
	if response.GetOutcome() == request.Applied || probe.followsHint && failure.GetCode() == onelogv1.ErrorCode_ERROR_CODE_OVERLOADED {
		s.adoptLeader(source, now)
		return
	}
	if failure.GetLeaderNodeId() == 0 || probe.followsHint {
		return
	}
	switch hinted := s.router.findLink(failure.LeaderNodeId); {
	case hinted == nil:
	case hinted.isUsable() && !s.leader.isUsable() && s.head != nil && s.head.failureCount < immediateRetryCount:
		// The calls have no other node to go to, and a probe would queue behind the backlogs of other shards.
		s.adoptLeader(hinted, now)
	case hinted.isUsable():
		if hinted != s.leader && hinted.acceptsProbe(now) {
			s.sendProbe(hinted, true, now)
		}
	default:
		hinted.skipReconnectBackoff()
		// A node's own replica may hear the leader although its router cannot reach it.
		isLocal := source.address == s.router.config.Dialer.Caller.RegisteredAddress
		if !isLocal && !s.leader.isUsable() && hinted.getDowntime(now) >= relayDelay+relayLatencyFactor*s.probeLatency {
			s.leader, s.relay, s.relayUntil = hinted, source, now+relayDuration
			s.moveCalls(now, func(current *link) bool { return !current.isUsable() })
		}
	}
}

// adoptLeader moves the calls to leader. Those that waited leave at replaySpeed times the rate of their
// arrival. Otherwise the last shard's oldest call would wait for the backlogs of all other shards.
func (s *shard) adoptLeader(leader *link, now time.Duration) {
	for c := s.head; c != nil && s.leader != leader; c = c.next {
		if delay := min(c.startedAt-s.head.startedAt, wideSearchDelay)/replaySpeed - replayInterval; delay > 0 {
			c.retryAt = max(c.retryAt, now+delay)
			s.replayCursor, s.replayStartedAt = cmp.Or(s.replayCursor, c), now
		}
	}
	if s.leader != nil && !s.leader.isUsable() && s.leader.successor.Swap(leader) == nil {
		s.router.requestSweep(now)
	}
	s.leader, s.relay = leader, nil
	s.moveCalls(now, func(current *link) bool { return current != leader })
}

// replayCalls sends the delayed calls that are due. A sweep alone visits only a part of a long list.
func (s *shard) replayCalls(now time.Duration) {
	for c := s.replayCursor; c != nil && c.startedAt <= s.replayStartedAt; c = c.next {
		if c.retryAt > now {
			s.replayCursor = c
			return
		}
		if c.link == nil && c.getEndReason(now) == nil {
			s.dispatchCall(c, now)
		}
	}
	s.replayCursor = nil
}

// guessSuccessor returns the leader that another shard of the failed node has found, once per failure, or nil. That saves
// a probe, which would queue behind backlogs. The shards of a copyset have one successor, and a wrong guess costs one redirect.
func (s *shard) guessSuccessor() *link {
	if s.leader == nil || s.relay != nil {
		return nil
	}
	successor, failedAt := s.leader.successor.Load(), s.leader.unusableSince.Load()
	if !successor.isUsable() || failedAt == 0 || failedAt == s.guessedFailureAt || !slices.Contains(s.router.table.Load().getReplicas(s.id), successor.nodeID) {
		return nil
	}
	s.guessedFailureAt = failedAt
	return successor
}

// moveCalls dispatches the waiting calls, and those on a link that shouldLeave
// selects, where another attempt is safe.
func (s *shard) moveCalls(now time.Duration, shouldLeave func(*link) bool) {
	for c := s.head; c != nil; c = c.next {
		if c.link != nil && !c.acceptsFollower && shouldLeave(c.link) && !c.withdrawUnsent() && c.isRepeatable {
			c.withdrawUnanswered()
			s.router.retryCount.Add(1)
		}
		if c.link == nil {
			s.dispatchCall(c, now)
		}
	}
}

// findLink returns the link to a node that a hint names, or nil.
func (r *Router) findLink(nodeID uint32) *link {
	l := r.table.Load().links[nodeID]
	if l == nil {
		r.reportStaleRouting()
	}
	return l
}

// findUsableLink returns the first usable link that isCandidate accepts,
// searching nodeIDs cyclically from start, or nil.
func (t *table) findUsableLink(nodeIDs []uint32, start uint32, isCandidate func(*link) bool) *link {
	count := uint32(len(nodeIDs))
	for offset := range count {
		if l := t.links[nodeIDs[(start%count+offset)%count]]; !l.isUsable() {
			l.requestConnection()
		} else if isCandidate(l) {
			return l
		}
	}
	return nil
}
