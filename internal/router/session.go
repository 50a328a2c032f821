package router

import (
	"time"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// maxRenewalCount bounds the sessions of one call while cluster time steps.
const maxRenewalCount = 3

// newSession returns the identity of a call. clusterStartMs is the cluster time at Router.startTime.
func (s *shard) newSession(c *call, clusterStartMs int64) *onelogv1.Session {
	return &onelogv1.Session{
		ClientId:        s.router.clientID,
		Sequence:        c.sequence,
		FirstUnanswered: s.head.sequence,
		ExpiresAtMs:     uint64(clusterStartMs + (c.expiresAt + sessionMargin).Milliseconds()),
		TimeEpoch:       s.timeEpoch,
	}
}

// renewSession repeats a call with an expiry from the shard's own time, after cluster
// time has stepped. That is safe only if no earlier attempt may have taken effect,
// because the shard may have dropped its result.
func (s *shard) renewSession(c *call, shardTime *onelogv1.ShardTime, now time.Duration) (isRenewed bool) {
	if shardTime == nil || c.expiresAt == 0 || c.isUnknown || c.renewalCount == maxRenewalCount {
		return false
	}
	c.renewalCount++
	s.timeEpoch = max(s.timeEpoch, shardTime.Epoch)
	c.encoded = c.encoded[:c.requestSize]
	c.appendSession(s.newSession(c, int64(shardTime.TimeMs)-now.Milliseconds()))
	s.dispatchCall(c, now)
	return true
}
