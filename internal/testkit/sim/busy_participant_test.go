package sim

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// newSplitPayment has a home that depends on index, a participant beside it, and busyOperation in the remote shard.
func (p *shardPair) newSplitPayment(index int, busyOperation *onelogv1.Operation) *onelogv1.Request {
	shards := slices.DeleteFunc(p.listDataShards(), func(shard uint32) bool { return shard == p.remoteShard })
	name := fmt.Sprint("payment", index)
	return &onelogv1.Request{
		Operations:  []*onelogv1.Operation{newDelta(p.getKey(shards[index%len(shards)], name), -1), busyOperation, newDelta(p.getKey(shards[(index+1)%len(shards)], name), 1)},
		Idempotency: &onelogv1.Idempotency{Key: []byte(name)},
	}
}

// The simulated CPU has no limit. So each payment locks the shared account exclusively, which admits one per round trip.
func TestTransactions_WithASharedAccountKeepTheirGoodputUnderOverload(t *testing.T) {
	const callerTimeout, attemptCount, callerCount, duration = 500 * time.Millisecond, 3, 8, 4 * time.Second
	runShardPair(t, func(p *shardPair) {
		var paymentCount, appliedCount, unknownCount atomic.Int64
		sendPayment := func() {
			message := p.newSplitPayment(int(paymentCount.Add(1)), newDelta(p.remoteKey, 1))
			message.Operations = append(message.Operations, newOperation(request.Put, string(p.remoteKey), "/latest"))
			isUnknown := false
			for range attemptCount {
				outcome := p.sendThroughClient(message, callerTimeout).Outcome
				if outcome == request.Applied {
					appliedCount.Add(1)
					return
				}
				isUnknown = isUnknown || outcome == request.Unknown
			}
			if isUnknown {
				unknownCount.Add(1)
			}
		}
		var callers sync.WaitGroup
		endTime := time.Now().Add(duration)
		for range callerCount {
			callers.Go(func() {
				for time.Now().Before(endTime) {
					sendPayment()
				}
			})
		}
		callers.Wait()
		capacity := appliedCount.Load()
		sendOverload := func() (goodput int64) {
			initialCount := appliedCount.Load()
			for range 3 * capacity {
				callers.Go(sendPayment)
				time.Sleep(duration / time.Duration(3*capacity))
			}
			return appliedCount.Load() - initialCount
		}
		sendOverload()
		goodput := sendOverload()
		callers.Wait()
		require.GreaterOrEqual(p.t, float64(goodput), 0.9*float64(capacity))

		startTime := time.Now()
		sendPayment()
		require.Less(p.t, time.Since(startTime), normalLatencyLimit)
		balance, err := strconv.ParseInt(p.readValue(p.remoteKey), 10, 64)
		require.NoError(p.t, err)
		require.GreaterOrEqual(p.t, balance, appliedCount.Load())
		require.LessOrEqual(p.t, balance, appliedCount.Load()+unknownCount.Load())
	})
}

func TestTransaction_ThatAParticipantRefusesIsNotPreparedAgainAndTheNextAsksThatOneFirst(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		var refusedCount, otherCount atomic.Int32
		p.interceptSteps(func(call *stepCall) {
			switch {
			case call.Type != request.Prepare:
			case call.shard == p.remoteShard:
				refusedCount.Add(1)
				call.answer(request.NewRefusal(0, request.NewRefusalError(request.ReasonShardLimit, "the simulation has refused the step")))
				return
			default:
				otherCount.Add(1)
			}
			call.pass()
		})
		message := p.newSplitPayment(0, newDelta(p.remoteKey, 1))
		leader := p.monitor.findLatestLeader(slices.DeleteFunc(p.listDataShards(), func(shard uint32) bool { return shard == p.remoteShard })[0])
		for index := range 3 {
			require.Equal(p.t, request.ReasonShardLimit, leader.sendRequest(message, time.Second).Error.GetReason())
			require.EqualValues(p.t, index+1, refusedCount.Load())
			require.EqualValues(p.t, 1, otherCount.Load())
		}
	})
}

func TestPrepare_WhoseCallerHasLeftLogsNoIntent(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		put := newOperation(request.Put, string(p.remoteKey), "/latest")
		waitForCommit := p.captureStep(request.Commit)
		p.requireOutcome(request.Applied, p.startRequest(newDelta(p.homeKey, 1), put)())
		commit, waitForPrepare := waitForCommit(), p.captureStep(request.Prepare)
		go p.sendThroughClient(&onelogv1.Request{Operations: []*onelogv1.Operation{newDelta(p.homeKey, 1), put}}, settleTime)
		prepare := waitForPrepare()
		time.AfterFunc(2*settleTime, commit.pass)
		vote := prepare.deliver()
		prepare.answer(vote)
		p.requireOutcome(request.NotApplied, vote)
		time.Sleep(2 * settleTime)
	})
}

func TestTransfer_IsAdmittedWhileLargeTransactionsFillTheBudgetForCalls(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		leader := p.monitor.findLatestLeader(p.shard)
		sendTransaction := func(name string, remoteOperation *onelogv1.Operation, timeout time.Duration) *onelogv1.Response {
			operations := []*onelogv1.Operation{newDelta(p.homeKey, -1), remoteOperation}
			return leader.sendRequest(&onelogv1.Request{Operations: operations, Idempotency: &onelogv1.Idempotency{Key: []byte(name)}}, timeout)
		}
		const holdTime = 10 * time.Second
		p.interceptSteps(func(call *stepCall) { time.AfterFunc(holdTime, call.pass) })
		large, largeCount := newPut(fmt.Appendf(nil, "%s/large", p.remoteKey), string(make([]byte, request.MaxValueSize))).Operations[0], 0
		for ; sendTransaction(fmt.Sprint(largeCount), large, settleTime).Error.GetReason() != request.ReasonWorkerLimit; largeCount++ {
			require.Less(p.t, time.Duration(largeCount)*settleTime, holdTime/2, "no large transaction is refused")
		}
		p.stepInterceptor.Store(nil)
		p.requireOutcome(request.Applied, sendTransaction("transfer", newDelta(p.remoteKey, 1), time.Second))
		time.Sleep(holdTime)
	})
}
