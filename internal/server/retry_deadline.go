package server

import (
	"time"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// retryDeadline gives all attempts that this node makes for a request the same
// Request.retry_deadline_ms, unless the caller has set one.
type retryDeadline struct{ remainingRenewalCount uint8 }

func (d *retryDeadline) initializeDeadline(message *onelogv1.Request, node Node, view *clusterView, shard uint32) {
	if request.NeedsRetryDeadline(message) {
		d.remainingRenewalCount = request.MaxRenewalCount
		message.RetryDeadlineMs = node.GetClusterTime() + uint64(request.GetRetryDurationMs(message.Idempotency))
		message.RetryTimeEpoch = view.timeEpochs[shard].Load()
	}
}

// renewDeadline reports whether the shard has refused the deadline, and message now has one from the shard's time. elapsed is
// the age of the request. response must have passed router.KeepUnknown if an earlier attempt may have taken effect.
func (d *retryDeadline) renewDeadline(message *onelogv1.Request, response *onelogv1.Response, view *clusterView, shard uint32, elapsed time.Duration) bool {
	shardTime := response.Error.GetShardTime()
	if shardTime == nil || d.remainingRenewalCount == 0 {
		return false
	}
	d.remainingRenewalCount--
	view.timeEpochs[shard].Store(shardTime.Epoch)
	message.RetryDeadlineMs = shardTime.TimeMs - uint64(elapsed.Milliseconds()) + uint64(request.GetRetryDurationMs(message.Idempotency))
	message.RetryTimeEpoch = shardTime.Epoch
	return true
}
