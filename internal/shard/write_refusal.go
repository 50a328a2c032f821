package shard

import nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"

// getWriteRefusal returns why a ready leader refuses a client's put, in the order of routeTask and startWrite.
// ReplicaStatus.lacks_space covers full disks.
func (s *Shard) getWriteRefusal() nodev1.ReplicaStatus_WriteRefusal {
	switch l := s.leader; {
	case !s.HasLiveMajority():
		return nodev1.ReplicaStatus_WRITE_REFUSAL_NO_MAJORITY
	case s.LacksWriteQuorum():
		return nodev1.ReplicaStatus_WRITE_REFUSAL_TOO_FEW_VOTERS
	case l.isStalled():
		return nodev1.ReplicaStatus_WRITE_REFUSAL_COMMIT_STALLED
	case !s.mustWait() || l.blockedTicks <= maxWaitingTicks:
		return nodev1.ReplicaStatus_WRITE_REFUSAL_NONE
	case s.IsThrottled():
		return nodev1.ReplicaStatus_WRITE_REFUSAL_THROTTLED
	case s.getTime() == 0:
		return nodev1.ReplicaStatus_WRITE_REFUSAL_NO_CLUSTER_TIME
	default:
		return nodev1.ReplicaStatus_WRITE_REFUSAL_LEADER_CHANGE
	}
}

// tickBlockedWrites measures how long a write would have waited, also while there is none.
func (s *Shard) tickBlockedWrites() (busy bool) {
	l := s.leader
	if l.blockedTicks++; !s.mustWait() {
		l.blockedTicks = 0
	}
	return l.blockedTicks > 0 && l.blockedTicks <= maxWaitingTicks
}
