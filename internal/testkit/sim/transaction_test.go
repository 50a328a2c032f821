package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/txn"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// settleTime lets the requests that a test has started come as far as they can.
const settleTime = 100 * time.Millisecond

// newTransactionOptions returns two copysets, so that the shards of a transaction can fail separately.
func newTransactionOptions() options {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 6, 3, 4
	options.workload.GroupCount, options.workload.MeanInterval = 1, 200*time.Millisecond
	return options
}

func TestTransactions_AreStrictlySerializableAndNeverDeadlockUnderContention(t *testing.T) {
	t.Parallel()
	runSimulation(t, newTransactionOptions(), func(s *simulation) {
		s.waitUntilBalanced()
		load := s.startTransactions(5, 8, 2*time.Millisecond)
		time.Sleep(3 * time.Second)
		load.healAndCheck()
		require.Greater(s.t, load.transferCount, 100)
		require.Positive(s.t, load.declinedCount)
		require.Positive(s.t, s.monitor.sumCounters()["transaction_aborts"])
		require.Less(s.t, load.maxLatency, txn.CallTimeout, "only a timeout has ended a wait")
	})
}

func TestTransactions_AreStrictlySerializableWithLostLateAndRepeatedSteps(t *testing.T) {
	t.Parallel()
	runSimulation(t, newTransactionOptions(), func(s *simulation) {
		load := s.startTransactions(8, 6, 10*time.Millisecond)
		s.injectStepFaults(15)
		time.Sleep(30 * time.Second)
		load.healAndCheck()
		require.Greater(s.t, load.transferCount, 100)
	})
}

func TestTransactions_AreStrictlySerializableUnderFaultsOfTwoCopysets(t *testing.T) {
	runWithFaultSeeds(t, func(t *testing.T, options options, random *rand.Rand) {
		options.nodeCount, options.replicaCount, options.shardCount = 6, 3, 4
		options.workload.GroupCount, options.workload.MeanInterval = 1, 200*time.Millisecond
		runSimulation(t, options, func(s *simulation) {
			defer s.startLoadSchedule()()
			load := s.startTransactions(6, 6, 40*time.Millisecond)
			s.injectStepFaults(3)
			s.runFaultSchedule(random)
			load.healAndCheck()
			require.Positive(s.t, load.transferCount)
		})
	})
}

// shardPair is a home and a participant without a common node, with one account in each.
type shardPair struct {
	*simulation
	callSource
	homeKey, remoteKey []byte
	identityCount      int
}

func runShardPair(t *testing.T, scenario func(p *shardPair)) {
	runCallScenario(t, func(s *simulation, source callSource) {
		s.stopWorkload()
		p := &shardPair{simulation: s, callSource: source}
		p.homeKey, p.remoteKey = fmt.Appendf(nil, "{%s}", s.getKey(source.shard, "home")), fmt.Appendf(nil, "{%s}", s.getKey(source.remoteShard, "remote"))
		scenario(p)
		s.healAll()
		s.waitUntil(recoveryTimeout, "the end of all transactions", s.checkTransactionsEnded)
	})
}

func newDelta(key []byte, delta int64) *onelogv1.Operation {
	return &onelogv1.Operation{Type: request.Increment, Key: key, Delta: delta, OmitsResults: true}
}

// startRequest sends operations with a new idempotency key, and returns a function that waits for the response.
func (p *shardPair) startRequest(operations ...*onelogv1.Operation) (waitForResponse func() *onelogv1.Response) {
	p.identityCount++
	return p.startMessage(&onelogv1.Request{Operations: operations, Idempotency: &onelogv1.Idempotency{Key: fmt.Append(nil, p.identityCount)}})
}

func (p *shardPair) startMessage(message *onelogv1.Request) (waitForResponse func() *onelogv1.Response) {
	responses := make(chan *onelogv1.Response, 1)
	go func() { responses <- p.sendThroughClient(message, recoveryTimeout) }()
	return func() *onelogv1.Response { return <-responses }
}

func (p *shardPair) startTransfer(amount int64) (waitForResponse func() *onelogv1.Response) {
	return p.startRequest(newDelta(p.homeKey, -amount), newDelta(p.remoteKey, amount))
}

func (p *shardPair) requireOutcome(expected onelogv1.Outcome, response *onelogv1.Response) {
	p.t.Helper()
	require.Equal(p.t, expected, response.Outcome, "%v", response)
}

func (p *shardPair) requireTransferred(amount int) {
	p.t.Helper()
	require.Equal(p.t, []string{strconv.Itoa(-amount), strconv.Itoa(amount)}, []string{p.readValue(p.homeKey), p.readValue(p.remoteKey)})
}

func (p *shardPair) listHomeNodes() []*simNode { return p.getOtherNodes(p.remoteNodes...) }

func TestTransaction_AppliesOnceAfterACrashOfEitherShardAtEveryStep(t *testing.T) {
	// Each point takes a step until the crash, and returns what ends that step.
	points := map[string]func(call *stepCall) (finish func()){
		"before":   func(call *stepCall) func() { return call.answerUnknown },
		"delayed":  func(call *stepCall) func() { return call.pass },
		"received": func(call *stepCall) func() { call.pass(); time.Sleep(time.Millisecond); return func() {} },
		"logged": func(call *stepCall) func() {
			response := call.deliver()
			return func() { call.answer(response) }
		},
		"answered to stalled disks": func(call *stepCall) func() {
			response := call.deliver()
			for _, machine := range call.source.simulation.nodes {
				if findReplica(machine.requireStatus(), call.shard) == nil {
					machine.stallDisk(settleTime, isLogFile)
				}
			}
			call.answer(response)
			time.Sleep(settleTime / 2)
			return func() {}
		},
		"answered": func(call *stepCall) func() { call.answer(call.deliver()); return func() {} },
		"just after answers": func(call *stepCall) func() {
			call.answer(call.deliver())
			time.Sleep(time.Millisecond)
			return func() {}
		},
	}
	for _, victim := range []string{"home leader", "participant leader", "home", "participant"} {
		t.Run(victim, func(t *testing.T) {
			runShardPair(t, func(p *shardPair) {
				transferCount := 0
				for _, stepType := range []onelogv1.Step_Type{request.Prepare, request.Commit} {
					for _, name := range slices.Sorted(maps.Keys(points)) {
						leaders := p.waitUntilBalanced().leaders
						machines := map[string][]*simNode{
							"home leader": {leaders[p.shard]}, "participant leader": {leaders[p.remoteShard]}, "home": p.listHomeNodes(), "participant": p.remoteNodes,
						}[victim]
						p.logEvent("crash at %v, %s", stepType, name)
						waitForStep := p.captureStep(stepType)
						waitForResponse := p.startTransfer(1)
						finishStep := points[name](waitForStep())
						p.crashNodes(simdisk.PowerLoss, machines...)
						time.Sleep(settleTime)
						finishStep()
						p.healAll()
						p.requireOutcome(request.Applied, waitForResponse())
						p.waitUntil(recoveryTimeout, "the end of all transactions", p.checkTransactionsEnded)
						transferCount++
						p.requireTransferred(transferCount)
					}
				}
			})
		})
	}
}

func TestTransaction_CreditsOnceIfItsPrepareAndCommitAreRepeated(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		waitForPrepare, waitForCommit := p.captureStep(request.Prepare), p.captureStep(request.Commit)
		waitForResponse := p.startTransfer(5)
		prepare := waitForPrepare()
		prepare.pass()
		p.requireOutcome(request.Applied, waitForResponse())
		// The home keeps its decision, because it gets no acknowledgement.
		commit := waitForCommit()
		acknowledgement := commit.deliver()
		p.requireOutcome(request.Applied, prepare.deliver())
		p.requireOutcome(request.Applied, commit.deliver())
		p.requireTransferred(5)
		commit.answer(acknowledgement)
	})
}

// Let A = H = 0, T1 = (A - 10 with min 0, H + 10) and T2 = (A + 10, H + 1). T1 prepares on H, and a read of H arrives.
// If T2 could then commit before T1, a read that only excludes T2 would return 10, which H never was.
func TestTransaction_DoesNotPassAWaitingRead(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		debit := newDelta(p.homeKey, -10)
		debit.Min = new(int64)
		waitForPrepare, waitForCommit := p.captureStep(request.Prepare), p.captureStep(request.Commit)
		waitForFirst := p.startRequest(debit, newDelta(p.remoteKey, 10))
		prepare := waitForPrepare()
		vote := prepare.deliver()
		waitForRead := p.startMessage(newGet(p.remoteKey, linearizable))
		time.Sleep(settleTime / 2)
		waitForSecond := p.startRequest(newDelta(p.homeKey, 10), newDelta(p.remoteKey, 1))
		time.Sleep(settleTime / 2)
		prepare.answer(vote)
		first, read := waitForFirst(), waitForRead()
		waitForCommit().pass()
		require.Empty(p.t, string(read.Results[0].Value))
		p.requireOutcome(request.ConditionFailed, first)
		p.requireOutcome(request.Applied, waitForSecond())
	})
}

func TestTransaction_IsVisibleToEveryLinearizableReadBeforeItsCommitArrives(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		prefix := append(slices.Clip(p.remoteKey), "entries/"...)
		for round, consistency := range []onelogv1.Consistency{linearizable, follower, follower, follower} {
			for _, read := range []*onelogv1.Request{
				newGet(p.remoteKey, consistency), {Scan: &onelogv1.ScanRequest{Prefix: prefix, Consistency: consistency, Reverse: true, Limit: 1}},
			} {
				waitForCommit, value := p.captureStep(request.Commit), fmt.Append(nil, round, read.Scan != nil)
				p.requireOutcome(request.Applied, p.startRequest(newDelta(p.homeKey, 1),
					&onelogv1.Operation{Type: request.Put, Key: p.remoteKey, Value: value}, &onelogv1.Operation{Type: request.Append, Key: prefix, Value: value})())
				results := p.applyRequest(read).Results
				require.Len(p.t, results, 1)
				require.Equal(p.t, value, results[0].Value)
				waitForCommit().pass()
			}
		}
	})
}

func TestTransaction_SharesACounterInEscrowUntilItsFloorIsInDoubt(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		p.applyRequest(newPut(p.remoteKey, "10"))
		startDebit := func(amount int64) func() *onelogv1.Response {
			debit := newDelta(p.remoteKey, -amount)
			debit.Min = new(int64)
			return p.startRequest(newDelta(p.homeKey, amount), debit)
		}
		waitForPrepare := p.captureStep(request.Prepare)
		waitForFirst := startDebit(6)
		prepare := waitForPrepare()
		vote := prepare.deliver()
		p.requireOutcome(request.Applied, startDebit(2)())
		p.requireOutcome(request.ConditionFailed, startDebit(11)())
		// The next leader knows the floor from the log.
		leader := p.monitor.findLatestLeader(p.remoteShard)
		leader.crashProcess(simdisk.ProcessCrash)
		p.applyRequest(newPut(p.getKey(p.remoteShard, "other"), ""))
		p.requireOutcome(request.Applied, p.startRequest(newDelta(p.remoteKey, -1))())
		// This one has no floor, but would break that of the first.
		waitForFee := p.startRequest(newDelta(p.remoteKey, -2))
		time.Sleep(settleTime)
		require.Equal(p.t, "7", string(p.applyRequest(newGet(p.remoteKey, stale)).Results[0].Value))
		prepare.answer(vote)
		p.requireOutcome(request.Applied, waitForFirst())
		p.requireOutcome(request.Applied, waitForFee())
		require.Equal(p.t, "-1", p.readValue(p.remoteKey))
	})
}

func TestResolve_CancelsATransactionThatHasItsVotesOutstanding(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		waitForPrepare := p.captureStep(request.Prepare)
		waitForResponse := p.startTransfer(5)
		prepare := waitForPrepare()
		vote := prepare.deliver()
		resolution := p.applyRequest(&onelogv1.Request{
			Operations: []*onelogv1.Operation{{Type: request.Resolve, Key: p.homeKey}}, Idempotency: &onelogv1.Idempotency{Key: []byte("1")},
		}).Resolution
		prepare.answer(vote)
		require.Equal(p.t, onelogv1.ErrorCode_ERROR_CODE_CANCELLED, resolution.Error.GetCode())
		require.Equal(p.t, onelogv1.ErrorCode_ERROR_CODE_CANCELLED, waitForResponse().Error.GetCode())
		require.Empty(p.t, p.readValue(p.remoteKey)+p.readValue(p.homeKey))
	})
}

func TestTransaction_DelaysTheExpiryOfAHoldUntilItsOutcome(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		for _, isCaptured := range []bool{true, false} {
			hold := &onelogv1.Operation{Type: request.Put, Key: append(slices.Clip(p.remoteKey), "hold"...), TtlMs: 1000}
			require.Nil(p.t, request.SetOnExpiry(hold, []*onelogv1.Operation{{Type: request.Increment, Key: p.remoteKey, Delta: 1}}))
			p.requireOutcome(request.Applied, p.startRequest(hold)())
			credit := newDelta(p.homeKey, 1)
			credit.Max = new(int64(1))
			waitForPrepare := p.captureStep(request.Prepare)
			waitForResponse := p.startRequest(credit, &onelogv1.Operation{Type: request.Delete, Key: hold.Key, Condition: onelogv1.Condition_CONDITION_PRESENT})
			prepare := waitForPrepare()
			vote := prepare.deliver()
			time.Sleep(1800 * time.Millisecond)
			prepare.answer(vote)
			require.Equal(p.t, isCaptured, waitForResponse().Outcome == request.Applied)
			time.Sleep(2 * time.Second)
			require.Equal(p.t, isCaptured, p.readValue(p.remoteKey) == "")
		}
		require.Equal(p.t, "1 1", p.readValue(p.homeKey)+" "+p.readValue(p.remoteKey))
	})
}

func TestTransaction_PrecedesTheExpiryOfARecordThatItHasRead(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		for _, stepType := range []onelogv1.Step_Type{request.Prepare, request.Lock} {
			lease := newPut(p.remoteKey, "lease")
			lease.Operations[0].TtlMs = 1000
			p.applyRequest(lease)
			p.applyRequest(newPut(p.homeKey, "before the expiry"))
			operations := []*onelogv1.Operation{{Type: request.Get, Key: p.homeKey}, {Type: request.Get, Key: p.remoteKey}}
			if stepType == request.Prepare {
				operations = append(operations, newDelta(append(slices.Clip(p.homeKey), "count"...), 1))
			}
			waitForStep := p.captureStep(stepType)
			waitForResponse := p.startRequest(operations...)
			step := waitForStep()
			vote := step.deliver()
			time.Sleep(1300 * time.Millisecond)
			if read := p.sendThroughClient(newGet(p.remoteKey, linearizable), settleTime); read.Error == nil {
				require.Zero(p.t, read.Results[0].Version)
				p.applyRequest(newPut(p.homeKey, "after the expiry"))
			}
			step.answer(vote)
			results := waitForResponse().Results
			require.NotEqual(p.t, "after the expiry, lease", fmt.Sprintf("%s, %s", results[0].Value, results[1].Value))
		}
	})
}

func TestReadOfSeveralShards_WritesNoLogAndIsRepeatedIfItsLockIsLost(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		p.requireOutcome(request.Applied, p.startTransfer(1)())
		p.waitUntil(recoveryTimeout, "the end of all transactions", p.checkTransactionsEnded)
		leader := p.monitor.findLatestLeader(p.remoteShard)
		getIndexSum := func() uint64 {
			return findReplica(leader.requireStatus(), p.remoteShard).LastIndex + findReplica(p.requireStatus(), p.shard).LastIndex
		}
		audit, indexSum := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Get, Key: p.homeKey}, {Type: request.Get, Key: p.remoteKey}}}, getIndexSum()
		p.applyRequest(audit)
		require.Equal(p.t, indexSum, getIndexSum())

		waitForLock := p.captureStep(request.Lock)
		waitForResponse := p.startMessage(audit)
		lock := waitForLock()
		vote := lock.deliver()
		leader.crashProcess(simdisk.ProcessCrash)
		p.requireOutcome(request.Applied, p.startTransfer(1)())
		lock.answer(vote)
		results := waitForResponse().Results
		require.Equal(p.t, "-2 2", fmt.Sprintf("%s %s", results[0].Value, results[1].Value))
	})
}

func TestIntent_ReachesANewLeaderInASnapshotWhileItsHomeHasNoMajority(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		waitForCommit := p.captureStep(request.Commit)
		p.requireOutcome(request.Applied, p.startTransfer(5)())
		commit := waitForCommit()
		p.loseAllSteps()
		commit.answerUnknown()
		for _, machine := range p.remoteNodes {
			storeID := machine.reserveDamage()
			machine.replaceDisk(simdisk.New(1))
			machine.startProcess()
			machine.waitUntilRebuilt(storeID)
			p.waitUntilHealthy()
			p.clearFaultRecordsIfHealthy()
		}
		successor := p.waitUntilBalanced().leaders[p.remoteShard]
		p.crashNodes(simdisk.PowerLoss, p.listHomeNodes()...)
		p.stepInterceptor.Store(nil)

		// Only requests that need the value of the held key wait.
		read := successor.sendRequest(newGet(p.remoteKey, linearizable), 2*txn.MaxWaitMs*time.Millisecond)
		require.Equal(p.t, request.ReasonKeyLocked, read.Error.GetReason(), "%v", read)
		require.EqualValues(p.t, 1, findReplica(successor.requireStatus(), p.remoteShard).IntentCount)
		stopProbes := p.startProbes(p.remoteShard)
		p.requireOutcome(request.Applied, p.startRequest(newDelta(p.remoteKey, 0))())
		refusal := p.sendThroughClient(&onelogv1.Request{Operations: []*onelogv1.Operation{newDelta(p.remoteKey, 1), newDelta(p.homeKey, -1)},
			Idempotency: &onelogv1.Idempotency{Key: []byte("refused")}}, 5*time.Second)
		require.Equal(p.t, request.ReasonParticipantFailed, refusal.Error.GetReason(), "%v", refusal)
		p.requireLatency(stopProbes(), normalLatencyLimit)
		time.Sleep(2 * txn.CallTimeout)
		p.startNodes()
		p.requireTransferred(5)
	})
}

func TestTransaction_IsRefusedAtAFullDiskButCompletesItsCommit(t *testing.T) {
	runShardPair(t, func(p *shardPair) {
		waitForCommit := p.captureStep(request.Commit)
		p.requireOutcome(request.Applied, p.startTransfer(5)())
		commit := waitForCommit()
		p.loseAllSteps()
		p.fillRemoteDisks()
		p.stepInterceptor.Store(nil)
		commit.pass()
		p.requireTransferred(5)
		require.Equal(p.t, request.ReasonDiskFull, p.startTransfer(1)().Error.GetReason())
		p.requireTransferred(5)
	})
}

func TestTransactions_WithACopysetWithoutAMajorityDelayNoOthers(t *testing.T) {
	const transfersPerTick, tickCount, healthyTickCount = 10, 600, 200
	runShardPair(t, func(p *shardPair) {
		stopProbes := p.startProbes(p.shard)
		var group sync.WaitGroup
		for tick := range tickCount {
			if tick == healthyTickCount {
				p.crashNodes(simdisk.ProcessCrash, p.remoteNodes...)
			}
			for index := range transfersPerTick {
				operations := []*onelogv1.Operation{newDelta(p.getKey(p.shard, fmt.Sprint(tick, index)), -1), newDelta(p.remoteKey, 1)}
				group.Go(func() { p.sendThroughClient(&onelogv1.Request{Operations: operations}, 3*time.Second) })
				if index%4 == 0 {
					group.Go(func() {
						if failure := p.sendThroughClient(&onelogv1.Request{Operations: operations[:1]}, normalLatencyLimit).Error; failure != nil {
							p.reportViolation("a write of tick %d in the home has failed: %v", tick, failure)
						}
					})
				}
			}
			time.Sleep(10 * time.Millisecond)
		}
		p.requireLatency(stopProbes(), normalLatencyLimit)
		group.Wait()
	})
}
