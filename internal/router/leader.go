package router

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// After wideSearchCount attempts of a search, an election is overdue, and the placement is suspected to be stale.
	wideSearchCount = 8
	// Its backoff then grows linearly to maxSearchDelay.
	maxSearchDelay = 250 * time.Millisecond
	// standbyRedialDelay is the downtime after which a link is dialed only to receive pushes. A node
	// at its connection limit closes idle connections, and each redial would close another client's.
	standbyRedialDelay = 10 * time.Second
	maxStandbyDelay    = 10 * time.Second
	// relayDelay is how long a leader must be unusable before another node is asked to forward to it.
	relayDelay = 450 * time.Millisecond
	// relayTimeout bounds one attempt through a relay, which may have lost the leader too.
	relayTimeout = 5 * time.Second
)

// route is what a shard knows of its leader. The shard's mutex guards it.
//
// Nodes push the winner of each election. Besides the leader's connection, the router keeps one to a standby replica,
// which names the successor of a leader that has failed. While no leader is usable, the calls wait, and a search sends
// one read and one write per backoff to another replica. That is the fallback for a lost push, and for older nodes.
//
// Invariants:
//   - Every field is a hint. Only the true leader serves a request, so a wrong one costs time alone.
//   - Calls are repeated together only at a node that another has named, or that has served a call. So a slow
//     or saturated leader causes no further load beyond the attempts of the search.
type route struct {
	// leader is nil while unknown.
	leader *link
	// pushedTerm is the highest term that a node has pushed. standby is nil or the last choice of keepStandby.
	pushedTerm uint64
	standby    *link
	// standbyVersion is that of the table in which keepStandby last looked for standby.
	standbyVersion uint64
	// searchCount counts the attempts since the leader was last known.
	searchCount int32
	// The next attempts of the search are due at these times. A leader that refuses writes may still serve reads.
	readSearchAt, writeSearchAt time.Duration
}

// GetLeaderNodeID returns the node that gets the next write of a shard, or 0 if that needs a search or a relay.
func (r *Router) GetLeaderNodeID(shardID uint32) uint32 {
	s := r.getShard(shardID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.leader.isUsable() {
		return 0
	}
	return s.leader.nodeID
}

// IsWaitingForLeader reports whether a shard has calls, but no leader to send them to.
func (r *Router) IsWaitingForLeader(shardID uint32) bool {
	s := r.getShard(shardID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.callCount > 0 && !s.leader.isUsable()
}

// adoptPushedLeaders skips entries that name no shard or have no term.
func (l *link) adoptPushedLeaders(pushed []*onelogv1.Leadership) {
	r := l.router
	for _, leadership := range pushed {
		leader, now := r.findLink(leadership.NodeId), r.getNow()
		for index, shardID := range leadership.ShardIds {
			if leader != nil && shardID >= 1 && shardID <= uint32(len(r.shards)) && index < len(leadership.Terms) {
				r.getShard(shardID).adoptPushedLeader(l, leader, leadership.Terms[index], now)
			}
		}
	}
}

// adoptPushedLeader ignores a term that is not the highest so far, so the order of pushes from several nodes does not matter.
func (s *shard) adoptPushedLeader(source, leader *link, term uint64, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if term <= s.pushedTerm || s.router.isClosed.Load() {
		return
	}
	if s.pushedTerm != 0 && leader != s.leader {
		s.router.delayStandbyDials(now)
	}
	s.pushedTerm = term
	s.requestVisit()
	switch {
	case leader == s.leader && leader.isUsable():
	case !leader.isUsable():
		// The push can be older than the failure of that link. Sweeps move the calls once it is usable.
		s.leader = leader
		leader.skipReconnectBackoff()
	case source == s.leader:
		// The previous leader is alive, and answers the attempts that it has.
		s.leader = leader
	default:
		for c := s.head; c != nil; c = c.next {
			if c.overloadCount == 0 && c.retryAt != never {
				c.retryAt = 0
			}
		}
		s.adoptLeader(leader, now)
	}
}

// delayStandbyDials follows a change of a leader, at which all clients would dial a new standby while their backlogs need the CPU.
func (r *Router) delayStandbyDials(now time.Duration) {
	if now >= time.Duration(r.standbyDialAt.Load()) {
		r.standbyDialAt.Store(int64(now + maxStandbyDelay - rand.N(maxStandbyDelay*9/10)))
	}
}

// adoptLeader dispatches the waiting calls, and moves those at other nodes for which another attempt is safe.
func (s *shard) adoptLeader(leader *link, now time.Duration) {
	if s.pushedTerm != 0 && leader == s.standby {
		s.router.delayStandbyDials(now)
	}
	s.route = route{leader: leader, pushedTerm: s.pushedTerm, standby: s.standby}
	s.moveCalls(now, func(current *link) bool { return current != leader })
}

func (s *shard) moveCalls(now time.Duration, shouldLeave func(*link) bool) {
	for c := s.head; c != nil; c = c.next {
		if c.link != nil && !c.acceptsFollower && shouldLeave(c.link) {
			s.withdrawIfSafe(c)
		}
		if c.link == nil && c.getEndReason(now) == nil {
			s.dispatchCall(c, now)
		}
	}
}

// withdrawIfSafe leaves a sent write without an identity where it is.
func (s *shard) withdrawIfSafe(c *call) {
	if !c.withdrawUnsent() && c.isRepeatable {
		c.withdrawUnanswered()
		s.router.retryCount.Add(1)
	}
}

// keepStandby keeps a connection to the first responsive replica other than the leader. That is the likely
// successor, so a failover needs no dial. In a spread copyset, each replica already has a connection.
func (s *shard) keepStandby(now time.Duration) {
	table := s.router.table.Load()
	if s.router.isIsolated.Load() || s.standby != s.leader && (s.standby.isResponsive() || s.standby.isDialing()) && s.standbyVersion == table.version {
		return
	}
	replicas := table.getReplicas(s.id)
	s.standbyVersion = table.version
	if s.standby != s.leader && s.standby.isResponsive() && slices.Contains(replicas, s.standby.nodeID) {
		return
	}
	s.standby = nil
	for _, id := range replicas {
		switch l := table.links[id]; {
		case l == s.leader:
		case !l.isStarted.Load() && s.leader.isResponsive() && now < time.Duration(s.router.standbyDialAt.Load()):
		case l.isResponsive() || l.isDialing():
			s.standby = l
			l.startLink()
			return
		case l.getDowntime(now) >= standbyRedialDelay:
			l.requestConnection()
		}
	}
}

func (s *shard) getSearchTime(c *call) *time.Duration {
	if c.isRead {
		return &s.readSearchAt
	}
	return &s.writeSearchAt
}

// takeSearchTurn returns the node that gets c as the next attempt of the search, or nil.
func (s *shard) takeSearchTurn(c *call, now time.Duration) (target *link) {
	searchAt := s.getSearchTime(c)
	// An attempt that is unanswered at the deadline would make the outcome unknown.
	if now < *searchAt || c.failureCount > 0 && c.deadline != 0 && c.deadline-now < minRetryDelay {
		return nil
	}
	// A push will end the wait, unless only this client has lost the leader. One of the leader's shards finds that out for all.
	if s.router.isIsolated.Load() || s.searchCount > 0 && s.leader != nil && s.pushedTerm != 0 && s.standby.isResponsive() && !s.leader.takeSharedSearchTurn(now) {
		*searchAt = now + maxSearchDelay
		return nil
	}
	*searchAt = now + s.router.path.getRoundTrip(now) + getBackoff(s.searchCount, min(max(maxRetryDelay, time.Duration(s.searchCount)*minRetryDelay), maxSearchDelay))
	s.searchCount++
	table := s.router.table.Load()
	nodeIDs, start := table.getReplicas(s.id), uint32(s.searchCount)
	if s.keepStandby(now); s.searchCount <= wideSearchCount && s.standby != nil && s.pushedTerm != 0 {
		// Each other replica would cost a dial, and a push is about to come.
		target = s.standby
	} else if s.searchCount > wideSearchCount {
		s.router.reportStaleRouting()
		if start /= 2; s.searchCount%2 == 0 {
			// While a shard moves, its leader can be outside its placement.
			nodeIDs = table.nodeIDs
		}
	}
	if target == nil {
		target = table.findUsableLink(nodeIDs, start, (*link).isResponsive)
	}
	if target != nil {
		s.router.searchCount.Add(1)
	}
	return target
}

func (l *link) takeSharedSearchTurn(now time.Duration) bool {
	searchAt := l.searchAt.Load()
	return now >= time.Duration(searchAt) && l.searchAt.CompareAndSwap(searchAt, int64(now+maxRetryDelay))
}

// getRelay returns nil, or the node that forwards to this one, which has long been unusable. It returns nil for a nil link.
func (l *link) getRelay(now time.Duration) *link {
	if l == nil || l.getDowntime(now) < relayDelay {
		return nil
	}
	return l.relay.Load()
}

// confirmLeader follows a response to an attempt of the search.
func (s *shard) confirmLeader(source *link, response *onelogv1.Response, now time.Duration) {
	failure := response.GetError()
	if failure == nil || failure.Reason == request.ReasonThrottled || concernsOnlyItsCall(failure) ||
		!request.IsTransient(response) && failure.Code != onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
		s.adoptLeader(source, now)
	}
}

// concernsOnlyItsCall reports whether a transient failure comes from the leader, and is about the call's own keys.
func concernsOnlyItsCall(failure *onelogv1.Error) bool {
	return failure.Reason == request.ReasonReadFailed || failure.Reason == request.ReasonKeyLocked || failure.Reason == request.ReasonParticipantFailed
}

// handleRefusal updates the route after source could not serve a call. It returns nil, or the node to which
// that call alone goes next. So two nodes that name each other cause no loop of all calls.
func (s *shard) handleRefusal(a attempt, source *link, hint uint32, now time.Duration) (next *link) {
	if s.router.config.AllowsForwarding {
		// A node that forwards every request stays the target, whichever node leads.
		return nil
	}
	if a.allowsForwarding && s.leader != nil {
		s.leader.relay.CompareAndSwap(source, nil)
	}
	var hinted *link
	if hint != 0 && hint != source.nodeID {
		hinted = s.router.findLink(hint)
	}
	// A leader whose link has failed stays until another is named, because its shards share their search.
	if s.leader == source && (hinted != nil || source.isUsable()) {
		if s.leader = nil; a.call.failureCount < immediateRetryCount {
			s.leader = hinted
		}
	}
	switch {
	case hinted == nil || s.leader.isUsable():
	case hinted.isUsable():
		if a.isSearch && !a.followsHint {
			return hinted
		}
	default:
		hinted.skipReconnectBackoff()
		// A node's own replica may hear the leader although its router cannot reach it.
		isLocal := source.address == s.router.config.Dialer.Caller.RegisteredAddress
		if s.leader = cmp.Or(s.leader, hinted); !isLocal && hinted.getDowntime(now) >= relayDelay && !s.leader.getRelay(now).isUsable() {
			s.leader = hinted
			hinted.relay.Store(source)
			s.moveCalls(now, func(current *link) bool { return !current.isUsable() })
		}
	}
	return nil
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
