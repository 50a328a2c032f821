package shard

import (
	"fmt"
	"time"
)

const (
	// maxStaleAge bounds a stale read: it sees every write that was acknowledged
	// more than this long before it was sent.
	maxStaleAge = 10 * time.Second
	// refreshInterval leaves the rest of maxStaleAge for an idle tick and an election.
	refreshInterval = maxStaleAge / 2
)

// refresh is a request for a read index, which a leader sends to itself. A replica
// that has applied the index has every write that was acknowledged before startTime.
// The age counts from the request, so no delay of a message or a process lowers it.
type refresh struct {
	startTime time.Time
	// period is the result of getRefreshPeriod at startTime, or 0 if there is no refresh.
	period         int64
	term, sequence uint64
	// index is 0 until the response.
	index uint64
	// maxIntentID is set at the completion. An intent with a higher ID had not committed at startTime.
	maxIntentID uint64
}

// isRecent reports whether the refresh started less than maxStaleAge before now.
func (r *refresh) isRecent(now time.Time) bool {
	// The monotonic clock stops while the machine is suspended. The wall clock can only raise the age.
	return max(now.Sub(r.startTime), now.Round(0).Sub(r.startTime)) < maxStaleAge
}

// freshness bounds the age of the applied state. See journal/stale-read-bound.md.
type freshness struct {
	previous, completed, pending refresh
	// maxOldIntentID is set by checkFreshness. The transaction of a later intent was not acknowledged maxStaleAge before that call.
	maxOldIntentID uint64
}

// getRefreshPeriod is equal for all replicas of a worker, so their requests share frames.
func (s *Shard) getRefreshPeriod() int64 {
	return 1 + s.host.GetElapsedMilli()/refreshInterval.Milliseconds()
}

// completeRefresh runs on demand, so that applying an entry does not pay for it.
func (s *Shard) completeRefresh() {
	if f := &s.freshness; f.pending.index != 0 && f.pending.index <= s.GetAppliedIndex() {
		f.pending.maxIntentID = s.state.GetMaxIntentID()
		f.previous, f.completed, f.pending = f.completed, f.pending, refresh{}
	}
}

func (s *Shard) needsRefresh() bool {
	s.completeRefresh()
	return s.freshness.pending.index == 0 && s.freshness.completed.period != s.getRefreshPeriod()
}

// startRefresh notes a request for a read index. A repeated
// request keeps the first one pending, because the response to either completes it.
func (s *Shard) startRefresh(sequence uint64) {
	pending, period := &s.freshness.pending, s.getRefreshPeriod()
	if s.needsRefresh() && (pending.period != period || pending.term != s.GetTerm()) {
		*pending = refresh{startTime: time.Now(), period: period, term: s.GetTerm(), sequence: sequence}
	}
}

func (f *freshness) recordReadIndex(sequence, index uint64) {
	if pending := &f.pending; pending.period != 0 && pending.index == 0 && pending.sequence <= sequence {
		pending.index = index
	}
}

// tickLeaderRefresh requests once per refresh, because a leader repeats its rounds until its term ends.
func (s *Shard) tickLeaderRefresh() (busy bool) {
	if pending := &s.freshness.pending; !s.IsReadyLeader() || !s.needsRefresh() || pending.term == s.GetTerm() {
		return false
	}
	s.RequestReadIndex()
	return true
}

// checkFreshness reports whether a stale read may use the applied state, and
// otherwise makes a refresh due. It reads the clock itself, because the host's
// time is that of the cycle's start, and the process may have been paused since.
func (s *Shard) checkFreshness() bool {
	s.completeRefresh()
	switch f, now := &s.freshness, time.Now(); {
	case f.previous.isRecent(now):
		f.maxOldIntentID = f.previous.maxIntentID
	case f.completed.isRecent(now):
		f.maxOldIntentID = f.completed.maxIntentID
	default:
		f.completed.period = 0
		return false
	}
	return true
}

// IsCurrent reports whether the replica follows a leader, and so will soon apply what commits.
func (s *Shard) IsCurrent() bool {
	return s.IsActive() && s.GetLeaderNodeID() != 0 && !s.IsLagging() && s.checkFreshness()
}

// refuseStaleRead redirects, so that routers try another replica.
func (s *Shard) refuseStaleRead(task *Task) {
	response := NewRedirect(s.GetLeaderNodeID())
	response.Error.Message = fmt.Sprintf("the replica of shard %d on node %d may be more than %v behind", s.GetShard(), s.GetNodeID(), maxStaleAge)
	s.finishTask(task, response)
}
