package shard

import "github.com/dorellpay/onelog/internal/kv"

// getTime returns cluster time in Unix milliseconds, or 0 while it is unknown.
func (s *Shard) getTime() uint64 { return s.host.GetClusterTime() }

// GetTimeAhead returns how far deadline time is ahead of cluster time, unless the
// next entry would set it back.
func (s *Shard) GetTimeAhead() uint64 {
	shardTime, now := s.state.GetShardTime(), s.getTime()
	if now == 0 || kv.CanRewind(&shardTime, s.host) {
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
		s.leader.evaluator.OpenEntry(s.getTime())
		s.proposeEntry()
	}
}
