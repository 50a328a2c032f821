package router

import (
	"time"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// newSession returns the identity of a call. clusterStartMs is the cluster time at Router.startTime.
func (s *shard) newSession(c *call, clusterStartMs int64, epoch uint64) *onelogv1.Session {
	return &onelogv1.Session{
		ClientId:        s.router.clientID,
		Sequence:        c.sequence,
		FirstUnanswered: s.head.sequence,
		ExpiresAtMs:     uint64(clusterStartMs + (c.expiresAt + sessionMargin).Milliseconds()),
		TimeEpoch:       epoch,
	}
}

// appendExpiry completes the encoded request with what makes a shard refuse its late attempts.
func (s *shard) appendExpiry(c *call) {
	isConfirmed, clusterStartMs := s.router.hasConfirmedTime.Load(), s.router.clusterStartMs.Load()
	if clusterStartMs == s.refusedStartMs {
		clusterStartMs = s.renewedStartMs
	} else if !isConfirmed && c.retryDurationMs != 0 {
		// A wall clock that is ahead would let the call outlast the result of its repeat. The shard refuses this, and tells its time.
		clusterStartMs = 0
	}
	s.appendExpiryFrom(c, clusterStartMs, s.timeEpoch)
}

func (s *shard) appendExpiryFrom(c *call, clusterStartMs int64, epoch uint64) {
	if c.clusterStartMs = clusterStartMs; c.expiresAt != 0 {
		c.appendSession(s.newSession(c, clusterStartMs, epoch))
	} else if c.retryDurationMs != 0 {
		c.encoded = appendVarintField(c.encoded, rpc.RequestRetryDeadlineField, uint64(max(clusterStartMs+c.retryOrigin.Milliseconds(), 0))+uint64(c.retryDurationMs))
		c.encoded = appendVarintField(c.encoded, rpc.RequestRetryTimeEpochField, epoch)
	}
}

// isUndated reports whether the retry deadline counts from the time 0, so that no attempt can have taken effect.
func (c *call) isUndated() bool { return c.retryDurationMs != 0 && c.clusterStartMs == 0 }

// includeSuspension adds to the call's age the time for which this machine was suspended, which only its wall clock shows.
func (c *call) includeSuspension(now time.Duration, wallMs int64) {
	if c.retryDurationMs != 0 || c.expiresAt != 0 {
		c.retryOrigin = min(c.retryOrigin, now-c.getWallAge(wallMs))
	}
}

func (c *call) getWallAge(wallMs int64) time.Duration {
	return time.Duration(wallMs-c.wallOriginMs) * time.Millisecond
}

// getAgeMs returns the Request.call_age_ms of an attempt. It includes a suspension if this router has dated the call. It needs no lock.
func (c *call) getAgeMs(now time.Duration, wallMs int64) uint32 {
	age := now - c.startedAt
	if c.retryDurationMs != 0 {
		age = max(age, c.getWallAge(wallMs))
	}
	return request.AddCallAge(c.priorAgeMs, age)
}

// renewExpiry repeats a call with an expiry from the shard's own time, after cluster
// time has stepped. That is safe only if no earlier attempt may have taken effect,
// because the shard may have dropped its result.
func (s *shard) renewExpiry(c *call, shardTime *onelogv1.ShardTime, now time.Duration) (isRenewed bool) {
	if shardTime == nil || c.expiresAt == 0 && c.retryDurationMs == 0 || c.isUnknown && !c.isUndated() || c.renewalCount == request.MaxRenewalCount {
		return false
	}
	c.renewalCount++
	s.timeEpoch = max(s.timeEpoch, shardTime.Epoch)
	if c.isUnknown {
		c.detachEncoding()
	}
	c.encoded = c.encoded[:c.requestSize]
	s.refusedStartMs, s.renewedStartMs = s.router.clusterStartMs.Load(), int64(shardTime.TimeMs)-now.Milliseconds()
	s.appendExpiryFrom(c, s.renewedStartMs, s.timeEpoch)
	s.dispatchCall(c, now)
	return true
}

// repeatUndated asks for the shard's time again, which a relay omits after it has lost an attempt.
func (s *shard) repeatUndated(c *call, response *onelogv1.Response, now time.Duration) (isRepeated bool) {
	if !c.isUndated() || response.GetError().GetCode() != onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED || c.renewalCount == request.MaxRenewalCount {
		return false
	}
	c.renewalCount++
	s.dispatchCall(c, now)
	return true
}

// detachEncoding copies the request without its expiry, because a link may still be writing an earlier attempt.
func (c *call) detachEncoding() {
	c.encoded = append(make([]byte, 0, cap(c.encoded)), c.encoded[:c.requestSize]...)
}

// delayRenewal schedules another attempt with the same expiry, if the responses to withdrawn attempts may still allow renewExpiry.
func (c *call) delayRenewal(response *onelogv1.Response, now time.Duration) (isDelayed bool) {
	if response.GetError().GetShardTime() == nil || c.withdrawnCount == 0 || c.renewalDelayCount == maxRenewalDelayCount {
		return false
	}
	c.renewalDelayCount++
	c.response, c.retryAt = response, now+maxRetryDelay
	return true
}

// renewEpoch repeats a call that has begun after the shard's time was set back, with its previous expiry. The
// shard has dropped no result of it before that expiry, so an earlier attempt may have taken effect.
func (s *shard) renewEpoch(c *call, response *onelogv1.Response, now time.Duration) (isRenewed bool) {
	epoch := request.GetCallEpoch(response, now-c.retryOrigin)
	if epoch == 0 || c.expiresAt == 0 && c.retryDurationMs == 0 || c.renewalCount == request.MaxRenewalCount {
		return false
	}
	c.renewalCount++
	s.timeEpoch = max(s.timeEpoch, epoch)
	c.detachEncoding()
	s.appendExpiryFrom(c, c.clusterStartMs, epoch)
	s.dispatchCall(c, now)
	return true
}
