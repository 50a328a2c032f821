package router

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// MinSessionLifetime is the time for which a session write is retried, unless its
	// context's deadline is later. sessionMargin covers the error of cluster time.
	MinSessionLifetime = 2 * time.Minute
	sessionMargin      = 10 * time.Second
	// maxSessionSize bounds the encoded session field of a request.
	maxSessionSize = 55
	// maxRetryDeadlineSize bounds the encoded retry deadline and its epoch.
	maxRetryDeadlineSize = 22
	// callOverhead estimates the memory of a call apart from its encoded request.
	callOverhead = 512

	// never is the retryAt of a call that gets no further attempt.
	never = time.Duration(math.MaxInt64)

	immediateRetryCount   = 2
	minRetryDelay         = 10 * time.Millisecond
	maxRetryDelay         = 80 * time.Millisecond
	maxOverloadRetryCount = 5
	// The backoff after a locked key is at least lockedCallDelay for each call that has met one, up to maxLockedDelay.
	// A node refuses a transaction with a locked part at once, so the repeats of thousands would saturate it.
	lockedCallDelay, maxLockedDelay = 500 * time.Microsecond, 2 * time.Second
	// maxRenewalDelayCount bounds the wait for the responses to withdrawn attempts.
	maxRenewalDelayCount = uint8(2 * time.Second / maxRetryDelay)
	// throttledWriteInterval separates the writes that find out whether a shard is still throttled.
	throttledWriteInterval = 200 * time.Millisecond

	// A retry after a refusal for overload costs retryCost, and a successful
	// request earns 1. Such retries therefore add at most 10% to the load.
	retryCost          = 10
	initialRetryCredit = 20 * retryCost
	maxRetryCredit     = 1000 * retryCost
)

var (
	errSessionExpired = errors.New("session lifetime exceeded")
	errHoldsMemory    = errors.New("the connection has too many requests in progress")
)

// call is one request. All but the atomic fields is constant or guarded by shard.mutex.
type call struct {
	ctx   context.Context
	done  func(*onelogv1.Response)
	shard *shard
	// credits is nil, or counts the call until it finishes or waits for a failed shard.
	credits *credits
	// callerID is the request's own ID. Each attempt overrides it.
	callerID uint64
	// encoded is the request with its identity. Its bytes are constant while a sent attempt has no response.
	encoded []byte
	// requestSize is the part of encoded that precedes the router's session or retry deadline.
	requestSize int

	// state is twice the number of the current attempt, plus 1 once it is sent.
	// A link sends only after changing it, so a withdrawn attempt is never sent.
	state atomic.Uint64
	// link has the current attempt. It is nil while the call waits.
	link *link
	// slowLink is nil, or the replica that the next attempt of a follower read avoids.
	slowLink *link
	// certificateName is nil, or that of the connections on which a write with a session is sent.
	certificateName atomic.Pointer[string]

	previous, next *call
	// sequence is the shard's next sequence number when the call was added.
	sequence uint64
	// expiresAt is 0 unless the router supplies the session.
	expiresAt time.Duration
	// retryOrigin is the start of the caller's call, from which the retry deadline counts. It can be negative.
	retryOrigin time.Duration
	// clusterStartMs is the cluster time at Router.startTime from which the expiry or the retry deadline was computed.
	clusterStartMs int64
	// wallOriginMs is retryOrigin by the wall clock, in Unix milliseconds. It is immutable.
	wallOriginMs int64
	// priorAgeMs is the Request.call_age_ms at startedAt.
	priorAgeMs uint32
	// deadline is that of ctx, or 0.
	deadline           time.Duration
	startedAt, retryAt time.Duration
	dispatchedAt       time.Duration

	// response is the latest refusal, and finally the result.
	response                                  *onelogv1.Response
	failureCount, overloadCount, renewalCount int32
	// retryDurationMs is 0 unless the router supplies the retry deadline.
	retryDurationMs uint32
	// withdrawnCount is 0 unless isUnknown is set only because that many withdrawn attempts have no response yet.
	withdrawnCount int32

	slowShift, renewalDelayCount          uint8
	isRead, acceptsFollower, refusesRelay bool
	// hasSession is false for a forwarded request, whose session is already bound to a name.
	hasSession bool
	// isRepeatable is false for a write without identity.
	isRepeatable bool
	// isStep marks a step of a transaction, whose home decides about a repeat after a locked key.
	isStep bool
	// isUnknown is set while an attempt of a write may have taken effect.
	isUnknown  bool
	isFinished bool
	// isHeld is set while the call is beyond the shard's window.
	isHeld bool
	// hasMetLock is set while the call is part of Router.lockedCallCount.
	hasMetLock bool
}

// attempt is one transmission of a call. It is stale once the call withdraws it.
type attempt struct {
	call   *call
	number uint64
	// encoded is call.encoded at the dispatch. A link has no lock, and a renewal replaces that field.
	encoded []byte
	// sentAt is 0 until the attempt is in flight.
	sentAt time.Duration
	// id is the request ID on the stream.
	id               uint64
	allowsForwarding bool
	// isSearch marks an attempt that looks for the leader, and followsHint one that goes where the previous one was told.
	isSearch, followsHint bool
	// largeSize is 0 for a request below minLargeSize.
	largeSize int32
}

func (a attempt) markSent() bool  { return a.call.state.CompareAndSwap(2*a.number, 2*a.number+1) }
func (a attempt) isCurrent() bool { return a.call.state.Load()/2 == a.number }

func (r *Router) newCall(ctx context.Context, message *onelogv1.Request, done func(*onelogv1.Response), now time.Duration) *call {
	c := &call{ctx: ctx, done: done, callerID: message.Id, startedAt: now, priorAgeMs: message.CallAgeMs, isRead: request.IsRead(message)}
	c.acceptsFollower = request.GetConsistency(message) != onelogv1.Consistency_CONSISTENCY_LINEARIZABLE
	c.isRepeatable, c.isStep = c.isRead || request.HasIdentity(message), message.Step != nil
	if deadline, ok := ctx.Deadline(); ok {
		// A deadline without a monotonic reading counts from the present wall clock, which may have stepped since the start.
		present := time.Now()
		c.deadline = max(present.Sub(r.startTime)+min(deadline.Sub(present), math.MaxInt64/2), 1)
	}
	c.refusesRelay = r.config.IsForwarder && ctx.Value(relayedKey{}) != nil
	c.hasSession = !c.isRead && message.Idempotency == nil && !r.config.IsForwarder
	size := message.SizeVT()
	capacity := size
	if !c.isRepeatable && !r.config.IsForwarder {
		c.isRepeatable, c.expiresAt = true, now+min(max(c.deadline-now, MinSessionLifetime), request.MaxRetryDuration)
		c.retryOrigin, c.wallOriginMs = now, time.Now().UnixMilli()
		capacity += maxSessionSize
	} else if !r.config.IsForwarder && request.NeedsRetryDeadline(message) {
		c.retryDurationMs = request.GetRetryDurationMs(message.Idempotency)
		capacity += maxRetryDeadlineSize
	}
	if message.Idempotency != nil && !c.isRead {
		history, found := ctx.Value(historyKey{}).(History)
		if !found {
			history = History{StartTime: time.Now()}
		}
		c.retryOrigin, c.wallOriginMs, c.isUnknown = history.StartTime.Sub(r.startTime), history.StartTime.UnixMilli(), history.IsUnknown
	}
	c.encoded, c.requestSize = make([]byte, size, capacity), size
	// Marshaling into a buffer of the right size cannot fail.
	_, _ = message.MarshalToSizedBufferVT(c.encoded)
	return c
}

// appendSession adds the session field to the encoded request.
func (c *call) appendSession(session *onelogv1.Session) {
	size := session.SizeVT()
	encoded := protowire.AppendVarint(protowire.AppendTag(c.encoded, rpc.RequestSessionField, protowire.BytesType), uint64(size))
	c.encoded = encoded[:len(encoded)+size]
	_, _ = session.MarshalToSizedBufferVT(c.encoded)
}

func (c *call) getCost() int64 { return int64(cap(c.encoded)) + callOverhead }

// withdrawAttempt makes the current attempt stale, and reports whether it was sent.
func (c *call) withdrawAttempt() (wasSent bool) {
	c.link = nil
	return c.state.Swap((c.state.Load()/2+1)*2)%2 == 1
}

// withdrawUnsent withdraws the current attempt only if it has not been sent.
func (c *call) withdrawUnsent() bool {
	state := c.state.Load()
	if state%2 == 1 || !c.state.CompareAndSwap(state, state+2) {
		return false
	}
	c.link = nil
	return true
}

// withdrawUnanswered withdraws the current attempt without its response.
func (c *call) withdrawUnanswered() {
	previous := c.link
	if !c.withdrawAttempt() {
		return
	}
	previous.router.watchLink(previous)
	if !c.isRead && (!c.isUnknown || c.withdrawnCount > 0) {
		c.isUnknown = true
		c.withdrawnCount++
	}
}

// endWithdrawnAttempt takes the response to a withdrawn attempt, which is nil if its stream has failed.
func (c *call) endWithdrawnAttempt(response *onelogv1.Response) {
	if c.withdrawnCount == 0 {
		return
	}
	isRefused := response.GetOutcome() == request.NotApplied && request.IsTransient(response) || response.GetError().GetShardTime() != nil
	if !isRefused {
		c.withdrawnCount = 0
		return
	}
	c.withdrawnCount--
	c.isUnknown = c.withdrawnCount > 0
}

// getEndReason returns why the call may not continue, or nil.
func (c *call) getEndReason(now time.Duration) error {
	if err := c.ctx.Err(); err != nil {
		return err
	}
	if c.expiresAt != 0 && now >= c.expiresAt {
		return errSessionExpired
	}
	return nil
}

// getBackoff returns a delay that doubles with each failure, with jitter.
func getBackoff(failureCount int32, limit time.Duration) time.Duration {
	delay := min(minRetryDelay<<min(failureCount, 10), limit)
	return delay/2 + rand.N(delay/2)
}

// recordLockedCall counts c until it finishes, and returns its least backoff, with jitter.
func (r *Router) recordLockedCall(c *call) time.Duration {
	if !c.hasMetLock {
		c.hasMetLock = true
		r.lockedCallCount.Add(1)
	}
	delay := min(time.Duration(r.lockedCallCount.Load()-1)*lockedCallDelay, maxLockedDelay)
	return delay/2 + rand.N(delay/2+1)
}

// KeepUnknown corrects the response to a write whose earlier attempt may have
// taken effect. A refusal describes its own attempt only, so it stays unknown
// unless every attempt gets the same refusal.
func KeepUnknown(response *onelogv1.Response) {
	if response.IsPastRetention {
		*response = onelogv1.Response{Id: response.Id, Outcome: request.Unknown, Error: request.NewPastRetentionError()}
	}
	if response.Error != nil {
		// The caller must not renew the session.
		response.Error.ShardTime = nil
	}
	switch response.GetError().GetCode() {
	case onelogv1.ErrorCode_ERROR_CODE_NOT_INTEGER, onelogv1.ErrorCode_ERROR_CODE_OVERFLOW,
		onelogv1.ErrorCode_ERROR_CODE_TOO_LARGE, onelogv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_MISMATCH, onelogv1.ErrorCode_ERROR_CODE_CANCELLED:
	default:
		if response.Outcome == request.NotApplied {
			response.Outcome = request.Unknown
		}
	}
}

// deliverResponses runs the callbacks of finished calls.
func deliverResponses(calls []*call) {
	for _, c := range calls {
		c.done(c.response)
	}
}

// retryBudget limits retries after overload to a share of successful requests.
type retryBudget struct{ credit atomic.Int64 }

func (b *retryBudget) addSuccesses(count int) {
	if b.credit.Load() < maxRetryCredit {
		b.credit.Add(int64(count))
	}
}

func (b *retryBudget) takeRetry() bool {
	if b.credit.Load() < retryCost {
		return false
	}
	b.credit.Add(-retryCost)
	return true
}
