package server

import (
	"context"
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/router"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// retryDeadline gives all attempts that this node makes for a request the same
// Request.retry_deadline_ms, unless the caller has set one.
type retryDeadline struct {
	// The deadline counts from the arrival.
	arrival
	// sentAgeMs is the Request.call_age_ms with which the request was sent.
	sentAgeMs             uint32
	remainingRenewalCount uint8
	// isUndated is set while the deadline counts from the time 0, so that no attempt can have taken effect.
	isUndated bool
}

// getCallTime returns the cluster time from which calls are dated, or 0 while it is unknown. A wall clock that is ahead
// would let a call outlast the result of its repeat. A shard refuses a call that is dated 0, and tells its own time.
func (s *Server) getCallTime() uint64 {
	if !s.config.Node.HasClusterTime() {
		return 0
	}
	return s.config.Node.GetClusterTime()
}

func (d *retryDeadline) initializeDeadline(message *onelogv1.Request, s *Server, view *clusterView, shard uint32) {
	if request.NeedsRetryDeadline(message) {
		d.remainingRenewalCount = request.MaxRenewalCount
		nowMs := s.getCallTime()
		d.setDeadline(message, d.getClusterAge(s, nowMs), nowMs, view.timeEpochs[shard].Load())
	}
	d.sentAgeMs = message.CallAgeMs
}

// updateCallAge precedes each attempt. It adds the time for which the request has waited in front of this node and in it.
func (d *retryDeadline) updateCallAge(message *onelogv1.Request, now time.Duration) {
	if message.RetryDeadlineMs != 0 {
		message.CallAgeMs = request.AddCallAge(d.sentAgeMs, now-d.arrivedAt)
	}
}

// checkDelay refuses the first attempt for a sender's retry deadline if only its delay has made it too old. That delay
// can be overestimated after a pause or a suspension, so the sender must retry with its own age instead of ending as unknown.
// transitDelay is the part that sent_at_ms shows.
func (d *retryDeadline) checkDelay(message *onelogv1.Request, transitDelay time.Duration) *onelogv1.Error {
	if message.Idempotency == nil {
		return nil
	}
	for _, limitMs := range [...]uint64{uint64(request.GetRetryDurationMs(message.Idempotency)), request.GetMaxResultAgeMs(message.Idempotency)} {
		if uint64(d.sentAgeMs) < limitMs && limitMs <= uint64(message.CallAgeMs) {
			text := fmt.Sprintf("a delay may have raised call_age_ms from %d to %d, the limit is %d", d.sentAgeMs, message.CallAgeMs, limitMs)
			// Only this reason makes a sender correct sent_at_ms. A call without a deadline would take it for an overload.
			if limitMs <= uint64(request.AddCallAge(d.sentAgeMs, transitDelay)) {
				return request.NewRefusalError(request.ReasonAbandoned, text)
			}
			return request.NewError(onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s", text)
		}
	}
	return nil
}

// renewDeadline reports whether the shard has refused the deadline, and message now has one from the shard's time.
// response must have passed router.KeepUnknown if an earlier attempt may have taken effect.
func (d *retryDeadline) renewDeadline(message *onelogv1.Request, response *onelogv1.Response, s *Server, view *clusterView, shard uint32) bool {
	shardTime := response.Error.GetShardTime()
	if shardTime == nil && d.isUndated && response.Error.GetCode() == onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED {
		// An attempt without a response has hidden the shard's time.
		shardTime = &onelogv1.ShardTime{TimeMs: s.getCallTime(), Epoch: view.timeEpochs[shard].Load()}
	}
	if shardTime == nil || d.remainingRenewalCount == 0 {
		return false
	}
	d.remainingRenewalCount--
	view.timeEpochs[shard].Store(shardTime.Epoch)
	d.setDeadline(message, d.getMaxAge(s), shardTime.TimeMs, shardTime.Epoch)
	return true
}

// renewEpoch reports whether the request has arrived after the shard's time was set back, and message now has
// that epoch. The deadline stays, so an earlier attempt may have taken effect.
func (d *retryDeadline) renewEpoch(message *onelogv1.Request, response *onelogv1.Response, s *Server, view *clusterView, shard uint32) bool {
	epoch := request.GetCallEpoch(response, d.getMaxAge(s))
	if epoch == 0 || d.remainingRenewalCount == 0 {
		return false
	}
	d.remainingRenewalCount--
	view.timeEpochs[shard].Store(epoch)
	message.RetryTimeEpoch = epoch
	return true
}

// getClusterAge returns the age at this node's cluster time nowMs. It includes a suspension as far as that time has made up
// for it. A step of only the wall clock, or only cluster time, does not count.
func (d *retryDeadline) getClusterAge(s *Server, nowMs uint64) time.Duration {
	elapsed := time.Duration(nowMs)*time.Millisecond - (d.arrivedAt + d.clusterLead)
	return max(s.getUptime()-d.arrivedAt, min(elapsed, d.getMaxAge(s)))
}

// getMaxAge includes a suspension of this machine, which the shard's time has counted. A forward step of the wall clock looks the same.
func (d *retryDeadline) getMaxAge(s *Server) time.Duration {
	return s.getUptime() - d.arrivedAt + max(s.getWallLead()-d.wallLead, 0)
}

func (d *retryDeadline) setDeadline(message *onelogv1.Request, age time.Duration, nowMs, epoch uint64) {
	d.isUndated = nowMs == 0
	ageMs := uint64(age.Milliseconds())
	message.RetryDeadlineMs, message.RetryTimeEpoch = nowMs-min(nowMs, ageMs)+uint64(request.GetRetryDurationMs(message.Idempotency)), epoch
}

// addHistory returns the context in which the router continues the call of message.
func (d *retryDeadline) addHistory(ctx context.Context, message *onelogv1.Request, s *Server, isUnknown bool) context.Context {
	if message.Idempotency == nil {
		return ctx
	}
	return router.WithHistory(ctx, router.History{StartTime: s.startTime.Add(d.arrivedAt), IsUnknown: isUnknown})
}

// coverUndatedRetries keeps the result of a stream's request for as long as its client may retry it. Without a retry
// deadline, which a third-party client may omit, each retry looks like a new call.
func coverUndatedRetries(message *onelogv1.Request) {
	if !request.NeedsRetryDeadline(message) {
		return
	}
	retryMs := uint64(request.MaxRetryDuration.Milliseconds())
	if message.TimeoutMs != 0 {
		retryMs = min(retryMs, uint64(message.TimeoutMs))
	}
	if graceMs := uint64(request.GetRetryDurationMs(message.Idempotency)); retryMs > graceMs {
		message.Idempotency.RetentionMs += retryMs - graceMs
	}
}
