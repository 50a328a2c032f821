package router

import (
	"cmp"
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
	// wideSearchDelay is the wait after which the placement is suspected to be stale.
	wideSearchDelay = 500 * time.Millisecond
	// relayDelay is how long a leader must be unusable before another node is
	// asked to forward to it. relayDuration is how long that decision holds.
	relayDelay    = 450 * time.Millisecond
	relayDuration = time.Second
)

// probeReplicas asks the next replica who leads the shard, if a probe is due.
// The shard has at least one call.
func (s *shard) probeReplicas(now time.Duration, isUrgent bool) {
	waited := now - s.head.startedAt
	interval := min(waited/slowProbeDivisor, maxSlowProbeInterval)
	// A candidate holds probes during its election, so only late pings prove saturation.
	backoff := min(probeLatencyFactor*s.probeLatency, maxSlowProbeInterval, s.router.saturation.scaleTimeout(maxProbeBackoff, now))
	if isUrgent {
		interval = min(max(waited/urgentProbeDivisor, sweepInterval/2), maxUrgentProbeInterval)
	}
	interval = max(interval, backoff)
	if s.probedAt != 0 && now-s.probedAt < interval {
		return
	}
	s.probedAt = now
	s.probeCursor++
	table := s.router.table.Load()
	isCandidate := func(l *link) bool { return l != s.leader && l.acceptsProbe(now) }
	s.sendProbe(table.findUsableLink(table.getReplicas(s.id), s.probeCursor, isCandidate), false, now)
	if isUrgent && waited > wideSearchDelay {
		// While a shard moves, its leader can be outside its placement.
		s.router.reportStaleRouting()
		s.sendProbe(table.findUsableLink(table.nodeIDs, s.probeCursor, isCandidate), false, now)
	}
}

func (s *shard) sendProbe(target *link, followsHint bool, now time.Duration) {
	if target == nil {
		return
	}
	encoded, _ := (&onelogv1.Request{ProbeShardId: s.id}).MarshalVT()
	s.router.probeCount.Add(1)
	target.startLink()
	target.enqueueAttempt(attempt{call: &call{shard: s, encoded: encoded, startedAt: now, isProbe: true, followsHint: followsHint}})
	// The probe serves as a ping.
	target.pingedAt.CompareAndSwap(0, int64(now))
}

func (s *shard) handleProbeResponse(probe *call, source *link, response *onelogv1.Response, now time.Duration) {
	failure := response.GetError()
	if response != nil {
		// One slow answer may come from a candidate that held the probe during its election.
		latency := now - probe.startedAt
		s.probeLatency, s.lastProbeLatency = min(latency, cmp.Or(s.lastProbeLatency, latency)), max(latency, 1)
	}
	if response.GetOutcome() == request.Applied || probe.followsHint && failure.GetCode() == onelogv1.ErrorCode_ERROR_CODE_OVERLOADED {
		s.leader, s.relay = source, nil
		s.moveCalls(now, func(current *link) bool { return current != source })
		return
	}
	if failure.GetLeaderNodeId() == 0 || probe.followsHint {
		return
	}
	switch hinted := s.router.findLink(failure.LeaderNodeId); {
	case hinted == nil:
	case hinted.isUsable():
		if hinted != s.leader && hinted.acceptsProbe(now) {
			s.sendProbe(hinted, true, now)
		}
	default:
		hinted.skipReconnectBackoff(now)
		if !s.router.config.IsForwarder && !s.leader.isUsable() && hinted.getDowntime(now) >= relayDelay+relayLatencyFactor*s.probeLatency {
			s.leader, s.relay, s.relayUntil = hinted, source, now+relayDuration
			s.moveCalls(now, func(current *link) bool { return !current.isUsable() })
		}
	}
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
		if l := t.links[nodeIDs[(start%count+offset)%count]]; l.isUsable() && isCandidate(l) {
			return l
		}
	}
	return nil
}
