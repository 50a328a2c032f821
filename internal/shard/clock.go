package shard

import (
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/kv"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// clockBounds caches the bounds for one pair of readings and membership.
type clockBounds struct {
	clock.Bounds
	readings   *clock.Readings
	membership *nodev1.Membership
	voters     []clock.Voter
}

func (s *Shard) getClockBounds() *clock.Bounds {
	cached, readings, membership := &s.clockBounds, s.host.GetClockReadings(), s.GetMembership()
	if readings != nil && (readings != cached.readings || membership != cached.membership) {
		if membership != cached.membership {
			cached.voters = listVoters(membership)
		}
		cached.Bounds, cached.readings, cached.membership = readings.GetBounds(s.GetNodeID(), cached.voters), readings, membership
		cached.DelayExpiry(s.getExpiryDelay(cached.Bounds))
	}
	return &cached.Bounds
}

// getTime returns the time by which records expire, in Unix milliseconds, or 0 while it is unknown.
func (s *Shard) getTime() uint64 {
	now, bounds := s.host.GetClusterTime(), s.getClockBounds()
	// A follower logs no time, and may be connected to its leader only.
	if now == 0 || bounds.LacksMajority && s.leader != nil {
		return 0
	}
	return uint64(max(int64(now)+bounds.Expiry, 0))
}

func (s *Shard) observeRewind() {
	if version := s.state.GetShardTime().RewindBound.GetLastVersion(); version != s.lastRewind.LastVersion {
		s.lastRewind = kv.ObservedRewind{LastVersion: version, Elapsed: s.host.GetElapsedMilli()}
	}
}

// GetTimeAhead returns how far deadline time is ahead of cluster time, unless the
// next entry would set it back.
func (s *Shard) GetTimeAhead() uint64 {
	shardTime, now := s.state.GetShardTime(), s.getTime()
	if now == 0 || kv.CanRewind(&shardTime) {
		return 0
	}
	return shardTime.Deadline - min(shardTime.Deadline, now)
}

// GetNextRetentionTime returns the retention time that this replica can flush: that of the
// last entry or, on a leader, about that of the next.
func (s *Shard) GetNextRetentionTime() uint64 {
	shardTime := s.state.GetShardTime()
	if !s.IsReadyLeader() {
		return shardTime.GetRetention()
	}
	return shardTime.ToRetention(max(shardTime.Deadline, s.getTime()))
}

// ProposeTime makes a leader that can take writes propose an entry that only advances shard time.
func (s *Shard) ProposeTime() {
	if s.IsReadyLeader() && !s.mustWait() {
		s.leader.evaluator.OpenEntry(s.getEntryTime())
		s.proposeEntry()
	}
}

// getEntryTime returns the time for the next entry of a leader that can take writes. After a step back
// it first proposes the time that was reached, and opens the entry that sets shard time back.
func (s *Shard) getEntryTime() uint64 {
	evaluator, now := s.leader.evaluator, s.getTime()
	evaluator.SetObservedRewind(s.lastRewind)
	if reachedTime := evaluator.ObserveClusterTime(now); reachedTime != 0 {
		s.proposeEntry()
		evaluator.OpenEntry(reachedTime)
		s.proposeEntry()
		evaluator.ConfirmStepBack()
		evaluator.OpenEntry(now)
	}
	return now
}

// tickTime logs a step back, and the expiry of records, if no request does.
func (s *Shard) tickTime() (busy bool) {
	l, now, sealedCount := s.leader, s.getTime(), s.leader.sealedCount
	if s.IsReadyLeader() && (l.evaluator.ObserveClusterTime(now) != 0 || l.appliedCount == sealedCount && s.state.HasUnloggedExpiry(now)) {
		s.ProposeTime()
	}
	return l.sealedCount != sealedCount
}
