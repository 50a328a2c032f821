//go:build external

package conformance_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// farTimeMs is a shard time in 2096.
const farTimeMs = 4_000_000_000_000

func newRefusal(code onelogv1.ErrorCode) action {
	return action{answer: request.NewRefusal(0, &onelogv1.Error{Code: code, Message: "injected"})}
}

func newExpiry(shardTime *onelogv1.ShardTime, epoch *onelogv1.TimeEpoch) action {
	return action{answer: &onelogv1.Response{Outcome: request.Unknown, Error: &onelogv1.Error{
		Code: onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED, Message: "injected", ShardTime: shardTime, TimeEpoch: epoch,
	}}}
}

var (
	lostReply    = action{losesReply: true}
	silence      = action{losesReply: true, isSilent: true}
	denied       = newRefusal(onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
	overloaded   = newRefusal(onelogv1.ErrorCode_ERROR_CODE_OVERLOADED)
	notLeader    = newRefusal(onelogv1.ErrorCode_ERROR_CODE_NOT_LEADER)
	unknownReply = action{isExecuted: true, answer: &onelogv1.Response{Outcome: request.Unknown, Error: &onelogv1.Error{Code: onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE}}}
	accepted     = action{answer: &onelogv1.Response{Outcome: request.Applied, Results: []*onelogv1.Result{{Version: 1, Counter: 1}}}}
	outdated     = action{answer: &onelogv1.Response{Outcome: request.Applied, Results: accepted.answer.Results, IsPastRetention: true}}
	newTime      = newExpiry(&onelogv1.ShardTime{TimeMs: farTimeMs, Epoch: 3}, nil)
)

// retryScripts has the actions for all attempts of one increment, and the call's expected outcome.
var retryScripts = []struct {
	name     string
	actions  []action
	expected onelogv1.Outcome
	// epoch is 0, or that of the last attempt. Later calls have it too, so these scripts come last.
	epoch        uint64
	renewsExpiry bool
}{
	{name: "lost replies", actions: []action{lostReply, lostReply, {}}, expected: request.Applied},
	{name: "a silent connection", actions: []action{silence, {}}, expected: request.Applied},
	{name: "a connection that only pushes", actions: []action{{stallsRequests: true}, {}}, expected: request.Applied},
	{name: "elections", actions: []action{notLeader, unknownReply, notLeader, newRefusal(onelogv1.ErrorCode_ERROR_CODE_TIMEOUT), {}}, expected: request.Applied},
	{name: "a final refusal", actions: []action{notLeader, denied}, expected: request.NotApplied},
	{name: "a refusal after a lost reply", actions: []action{lostReply, denied}, expected: request.Unknown},
	{name: "a refusal after an unknown outcome", actions: []action{unknownReply, notLeader, denied}, expected: request.Unknown},
	{name: "a refusal of all attempts", actions: []action{unknownReply, newRefusal(onelogv1.ErrorCode_ERROR_CODE_OVERFLOW)}, expected: request.NotApplied},
	{name: "short overload", actions: []action{overloaded, overloaded, {}}, expected: request.Applied},
	{name: "lasting overload", actions: slices.Repeat([]action{overloaded}, 6), expected: request.NotApplied},
	{name: "overload after an unknown outcome", actions: slices.Concat([]action{unknownReply}, slices.Repeat([]action{overloaded}, 7), []action{{}}), expected: request.Applied},
	{name: "a result past its retention", actions: []action{unknownReply, outdated}, expected: request.Unknown},
	{name: "a new time after an unknown outcome", actions: []action{unknownReply, newTime}, expected: request.Unknown},
	{name: "an epoch that is younger than the call", actions: []action{unknownReply, newExpiry(nil, &onelogv1.TimeEpoch{Epoch: 2, AgeMs: 1})}, expected: request.Unknown},
	{name: "an older epoch", actions: []action{unknownReply, newExpiry(nil, &onelogv1.TimeEpoch{Epoch: 2, AgeMs: 1e9}), accepted}, expected: request.Applied, epoch: 2},
	{name: "a new time", actions: []action{newTime, accepted}, expected: request.Applied, epoch: 3, renewsExpiry: true},
	{name: "four new times", actions: slices.Repeat([]action{newTime}, 4), expected: request.Unknown, epoch: 3, renewsExpiry: true},
}

// runScript executes the requests of newMessage until one runs undisturbed: the node refuses no attempt, and the client replaces no connection on its own.
func runScript(d driver, proxies *proxyGroup, actions []action, newMessage func() *onelogv1.Request) (attempts []*onelogv1.Request, response *onelogv1.Response) {
	countDisturbances := func() int64 {
		return proxies.connectionCount.Load() - proxies.lossCount.Load() + proxies.refusalCount.Load()
	}
	devtest.WaitUntil(d.t, "the script runs undisturbed", func() bool {
		d.requireApplied(newGet("connected"))
		attempts = nil
		proxies.setActions(func(attempt *onelogv1.Request) action {
			if attempts = append(attempts, attempt); len(attempts) > len(actions) {
				return denied
			}
			return actions[len(attempts)-1]
		})
		disturbanceCount := countDisturbances()
		response = d.execute(newMessage())
		proxies.clearActions()
		return countDisturbances() == disturbanceCount && (len(attempts) > 0 || !isOverloaded(response))
	})
	return attempts, response
}

func TestRetryLoop_FollowsTheProtocol(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})
	runForEachLibrary(t, func(t *testing.T, current library) {
		var group sync.WaitGroup
		for _, identity := range []string{"session", "key"} {
			group.Go(func() {
				t.Run(identity, func(t *testing.T) { checkRetryScripts(t, current, newTarget(cluster).addProxies(t), identity == "key") })
			})
		}
		group.Wait()
	})
}

func checkRetryScripts(t *testing.T, current library, to target, hasKey bool) {
	d, keyCount := current.startDriver(t, to), 0
	attempts, response := runScript(d, to.proxies, []action{lostReply, denied}, func() *onelogv1.Request { return newRequest(newGet("read")) })
	assert.Len(t, attempts, 2)
	assert.Equal(t, request.NotApplied, response.Outcome, "a failed read is never unknown")

	getExpiry := func(attempt *onelogv1.Request) uint64 {
		return attempt.RetryDeadlineMs + attempt.Session.GetExpiresAtMs()
	}
	for _, script := range retryScripts {
		attempts, response := runScript(d, to.proxies, script.actions, func() *onelogv1.Request {
			keyCount++
			increment := newIncrement(fmt.Sprint(t.Name(), keyCount), 1)
			if hasKey {
				return newKeyedRequest("identity", increment)
			}
			return newRequest(increment)
		})
		require.Equal(t, script.expected, response.Outcome, "%s: %v", script.name, response)
		require.Len(t, attempts, len(script.actions), script.name)
		if script.expected == request.Applied {
			assert.EqualValues(t, 1, response.Results[0].Counter, script.name)
		}
		first, last := attempts[0], attempts[len(attempts)-1]
		assert.NotZero(t, getExpiry(first), script.name)
		assert.Equal(t, first.Session.GetClientId(), last.Session.GetClientId(), script.name)
		assert.Equal(t, first.Session.GetSequence(), last.Session.GetSequence(), script.name)
		assert.Equal(t, script.epoch, last.RetryTimeEpoch+last.Session.GetTimeEpoch(), script.name)
		if script.renewsExpiry {
			assert.InDelta(t, farTimeMs, getExpiry(last), 3600_000, script.name)
		} else {
			// A client may date the call earlier, by the rounding of its two clocks.
			assert.LessOrEqual(t, getExpiry(last), getExpiry(first), script.name)
			assert.InDelta(t, getExpiry(first), getExpiry(last), 1000, script.name)
		}
	}
}

// After a partition, TCP's retransmission backoff would delay the next call on that connection.
func TestSilence_EndsAConnectionThatItsCallHasLeft(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})
	runForEachLibrary(t, func(t *testing.T, current library) {
		to := newTarget(cluster).addProxies(t)
		d, message := current.startDriver(t, to), newRequest(newIncrement(current.name, 1))
		d.requireApplied(newGet("connected"))
		var isStalled atomic.Bool
		to.proxies.setActions(func(*onelogv1.Request) action { return action{stallsRequests: !isStalled.Swap(true)} })
		message.TimeoutMs = 50
		devtest.WaitUntil(t, "an attempt is sent", func() bool { d.execute(message); return isStalled.Load() })
		devtest.WaitUntil(t, "the client closes the connection", func() bool { return to.proxies.lossCount.Load() > 0 })
		d.requireApplied(newGet("connected"))
	})
}

func TestDeadline_EndsAWriteAsUnknownOnlyIfItWasSent(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})
	runForEachLibrary(t, func(t *testing.T, current library) {
		to, write := newTarget(cluster).addProxies(t), newRequest(newIncrement(current.name, 1))
		d := current.startDriver(t, to)
		for _, test := range []struct {
			action   action
			expected onelogv1.Outcome
		}{{notLeader, request.NotApplied}, {silence, request.Unknown}} {
			// A busy machine can keep the first call from being sent, or leave a refused attempt unanswered at the deadline.
			write.TimeoutMs = 150
			devtest.WaitUntil(t, fmt.Sprint("a call ends as ", test.expected), func() bool {
				var attemptCount atomic.Int64
				to.proxies.setActions(func(attempt *onelogv1.Request) action {
					attemptCount.Add(1)
					assert.NotZero(t, attempt.TimeoutMs)
					return test.action
				})
				response := d.execute(write)
				require.Equal(t, onelogv1.ErrorCode_ERROR_CODE_TIMEOUT, response.Error.GetCode())
				if test.action.isSilent && attemptCount.Load() > 0 {
					require.Equal(t, request.Unknown, response.Outcome)
				}
				return attemptCount.Load() > 0 && response.Outcome == test.expected
			})
		}
	})
}

func TestConcurrentCalls_AreBatchedAndShedOnRequest(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})
	runForEachLibrary(t, func(t *testing.T, current library) {
		to := newTarget(cluster).addProxies(t)
		d := current.startDriver(t, to)
		var appliedCount, shedCount atomic.Int64
		sendBurst := func() {
			var group sync.WaitGroup
			for range 100 {
				group.Go(func() {
					if response := d.execute(newRequest(newIncrement(current.name+"-first", 1), newIncrement(current.name, 1))); response.Outcome == request.Applied {
						appliedCount.Add(1)
					} else if assert.True(t, isOverloaded(response), response) && response.Error.Reason == request.ReasonClientBacklog {
						shedCount.Add(1)
					}
				})
			}
			group.Wait()
		}
		// The first burst accumulates while the proxy delays the answer to the first ping.
		to.proxies.setBatchEditor(func(*onelogv1.ResponseBatch) { time.Sleep(100 * time.Millisecond) })
		devtest.WaitUntil(t, "calls share a batch", func() bool { sendBurst(); return to.proxies.maxBatchSize.Load() > 1 })
		to.proxies.setBatchEditor(func(batch *onelogv1.ResponseBatch) { batch.CreditCount, batch.PauseMs = 1, 1 })
		devtest.WaitUntil(t, "shed calls are reported", func() bool { sendBurst(); return to.proxies.shedCount.Load() > 0 })
		hotSlot := uint32(keyspace.GetSlot([]byte(current.name)))
		to.proxies.setBatchEditor(func(batch *onelogv1.ResponseBatch) {
			batch.HotSlot, batch.HotCreditCount, batch.HotPauseMs = hotSlot, 1, 1
		})
		devtest.WaitUntil(t, "shed calls of the hot slot are reported", func() bool { sendBurst(); return to.proxies.shedHotCount.Load() > 0 })
		require.LessOrEqual(t, to.proxies.shedCount.Load()+to.proxies.shedHotCount.Load(), shedCount.Load())
		endShedding := func() {
			to.proxies.setBatchEditor(func(batch *onelogv1.ResponseBatch) { batch.HotSlot, batch.HotCreditCount = hotSlot+1, 1 })
			devtest.WaitUntil(t, "no call is shed", func() bool { before := shedCount.Load(); sendBurst(); return shedCount.Load() == before })
		}
		endShedding()
		to.proxies.setBatchEditor(func(batch *onelogv1.ResponseBatch) {
			batch.HotSlot, batch.OtherHotSlots, batch.HotCreditCount, batch.HotPauseMs = hotSlot+1, []uint32{hotSlot + 2, hotSlot}, 1, 1
		})
		devtest.WaitUntil(t, "calls of another hot slot are shed", func() bool { before := shedCount.Load(); sendBurst(); return shedCount.Load() > before })
		endShedding()
		to.proxies.setBatchEditor(func(batch *onelogv1.ResponseBatch) { batch.CreditCount = 1 })
		for range 3 {
			require.Equal(t, request.Applied, d.execute(newRequest(newIncrement(current.name, 1))).Outcome, "each finished call returns its credit")
			appliedCount.Add(1)
		}
		before := shedCount.Load()
		devtest.WaitUntil(t, "calls beyond the count are shed without a pause", func() bool { sendBurst(); return shedCount.Load() > before })
		d.requireValue(fmt.Sprint(appliedCount.Load()), current.name)
	})
}

func TestCall_ThatRetriesForAFailedShardHoldsNoCredit(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})
	runForEachLibrary(t, func(t *testing.T, current library) {
		to := newTarget(cluster).addProxies(t)
		d := current.startDriver(t, to)
		to.proxies.setBatchEditor(func(batch *onelogv1.ResponseBatch) { batch.CreditCount = 1 })
		d.requireApplied(newGet("connected"))
		var attemptCount atomic.Int64
		to.proxies.setActions(func(attempt *onelogv1.Request) action {
			if string(attempt.Operations[0].Key) != "blocked" {
				return action{}
			}
			attemptCount.Add(1)
			return action{answer: request.NewRefusal(0, request.NewRefusalError(request.ReasonParticipantFailed, "injected"))}
		})
		var group sync.WaitGroup
		defer group.Wait()
		defer to.proxies.clearActions()
		group.Go(func() { assert.Equal(t, request.Applied, d.execute(newRequest(newIncrement("blocked", 1))).Outcome) })
		devtest.WaitUntil(t, "the call retries", func() bool { return attemptCount.Load() > 2 })
		response := d.execute(newRequest(newIncrement(current.name, 1)))
		require.Equal(t, request.Applied, response.Outcome, "%v", response)
	})
}

// Only one call per backoff is sent to a shard without a leader, so most of them wait without an attempt.
func TestCall_ThatWaitsForALeaderHoldsNoCredit(t *testing.T) {
	const shardCount, blockedCount, blockedKey = 2, 90, "blocked"
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: shardCount})
	healthyKey := findKeyOfAnotherShard(blockedKey, shardCount)
	runForEachLibrary(t, func(t *testing.T, current library) {
		to := newTarget(cluster).addProxies(t)
		d := current.startDriver(t, to)
		var attemptCount, creditCount atomic.Uint32
		to.proxies.setBatchEditor(func(batch *onelogv1.ResponseBatch) { batch.CreditCount = creditCount.Load() })
		d.requireApplied(newGet(healthyKey))
		to.proxies.setActions(func(attempt *onelogv1.Request) action {
			if string(attempt.Operations[0].Key) != blockedKey {
				return action{}
			}
			attemptCount.Add(1)
			return notLeader
		})
		var group sync.WaitGroup
		defer group.Wait()
		defer to.proxies.clearActions()
		for _, callCount := range []int{1, blockedCount} {
			expectedCount := attemptCount.Load() + 10
			for range callCount {
				group.Go(func() { d.execute(newRequest(newIncrement(blockedKey, 1))) })
			}
			devtest.WaitUntil(t, "the calls are repeated", func() bool { return attemptCount.Load() >= expectedCount })
		}
		creditCount.Store(blockedCount / 3)
		// The first response has the credits.
		for range 2 {
			response := d.execute(newRequest(newIncrement(healthyKey, 1)))
			require.Equal(t, request.Applied, response.Outcome, "%v", response)
		}
	})
}
