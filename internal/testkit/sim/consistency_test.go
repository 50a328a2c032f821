package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// RedisRaft #18 returned empty reads after a restart.
func TestRead_ReturnsTheAcknowledgedValueOrAnErrorDuringRecovery(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
		key := s.getKey(testedShard, "key")
		s.applyRequest(newPut(key, "old"))
		s.applyRequest(newPut(key, "acknowledged"))
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		stopReads := s.watchReads(key, "acknowledged", s.nodes...)
		s.startNodes()
		s.waitUntilHealthy()
		time.Sleep(200 * time.Millisecond)
		s.crashNodes(simdisk.ProcessCrash, followers[:3]...)
		s.requireRefusal(key, s.getOtherNodes(followers[:3]...)...)
		require.Positive(s.t, stopReads())
	})
}

// etcd #7331: a new leader read at an outdated commit index.
func TestRead_SeesTheLastWriteOfAKilledLeader(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
		key := s.getKey(testedShard, "key")
		require.Equal(s.t, outcomeApplied, leader.sendRequest(newPut(key, "acknowledged"), time.Second).Outcome)
		leader.crashProcess(simdisk.PowerLoss)
		var answerCount int
		for startTime := time.Now(); answerCount < 20; time.Sleep(time.Millisecond) {
			require.Less(s.t, time.Since(startTime), rejoinLimit)
			for _, machine := range followers {
				for _, response := range machine.sendBatch([]*onelogv1.Request{newGet(key, linearizable), newGet(key, follower)}, time.Second) {
					if response.Outcome == outcomeApplied {
						require.Equal(s.t, "acknowledged", string(response.Results[0].Value))
						answerCount++
					}
				}
			}
		}
	})
}

func TestRestartedReplica_ServesNoReadBeforeItHasCaughtUp(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
		key, target := s.getKey(testedShard, "key"), followers[0]
		s.applyRequest(newPut(key, "old"))
		time.Sleep(3 * time.Second)
		require.Equal(s.t, "old", string(s.applyOnAny(newGet(key, stale), target).Results[0].Value))
		target.crashProcess(simdisk.ProcessCrash)
		time.Sleep(time.Second)
		s.applyRequest(newPut(key, "new"))

		s.isolateNodes(target)
		target.startProcess()
		stopReads := s.watchReads(key, "new", target)
		time.Sleep(3 * time.Second)
		require.False(s.t, target.requireStatus().Ready)
		// The latency separates the steps of catching up.
		s.fabric.SetLatency(10*time.Millisecond, 20*time.Millisecond)
		s.healNetwork()
		target.waitUntilReady()
		time.Sleep(200 * time.Millisecond)
		require.Positive(s.t, stopReads())
	})
}

// Every replica is throttled, and a new leader reads only after it has committed an entry.
func TestThrottledShard_ServesReadsAfterALeaderChange(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
		for _, machine := range s.nodes {
			machine.heldShard.Store(int64(testedShard))
		}
		key, value := s.getKey(testedShard, "key"), string(make([]byte, s.options.memtableBudget))
		s.applyRequest(newPut(key, value))
		time.Sleep(time.Second)
		require.True(s.t, findReplica(leader.requireStatus(), testedShard).Throttled)
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		s.startNodes()
		require.Len(s.t, s.readValue(key), len(value))
		time.Sleep(2 * monitorInterval)
		s.monitor.findLatestLeader(testedShard).crashProcess(simdisk.PowerLoss)
		require.Len(s.t, s.readValue(key), len(value))
	})
}

func TestTwoOfFiveReplicas_AnswerNoWriteAndNoLinearizableRead(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
		key := s.getKey(testedShard, "key")
		s.applyRequest(newPut(key, "old"))
		s.isolateNodes(leader, followers[0])
		// The first requests arrive before the leader can notice the partition.
		s.requireRefusal(key, leader, followers[0])
		s.applyOnAny(newPut(key, "new"), followers[1:]...)
		s.requireRefusal(key, leader, followers[0])
	})
}

// etcd #18424: automatic retries executed writes twice. The test keeps the
// original responses only to compare them; the servers cannot tell whether a
// response arrived.
func TestRetry_ReturnsTheFirstResultAfterLeaderChangeRestartAndSnapshot(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
		counterKey, holdKey, lagging := s.getKey(testedShard, "counter"), s.getKey(testedShard, "hold"), followers[0]
		lagging.crashProcess(simdisk.ProcessCrash)
		originals := map[*onelogv1.Request]*onelogv1.Response{}
		for index := range uint64(4) {
			request := newIncrement(counterKey)
			if index%2 == 1 {
				request = newPut(holdKey, "swapped")
				request.Operations[0].Condition = onelogv1.Condition_CONDITION_VERSION
				request.Operations[0].ExpectedVersion = s.applyRequest(newPut(holdKey, "initial")).Results[0].Version
			}
			if index < 2 {
				request.Idempotency = &onelogv1.Idempotency{Key: fmt.Appendf(nil, "request-%d", index)}
			} else {
				request.Session = &onelogv1.Session{ClientId: 7, Sequence: index, FirstUnanswered: 1, ExpiresAtMs: uint64(time.Now().Add(time.Hour).UnixMilli())}
			}
			originals[request] = s.applyOnAny(request, leader)
		}
		s.applyRequest(newIncrement(counterKey))
		s.applyRequest(newPut(holdKey, "changed"))
		requireFirstResults := func(machine *simNode) {
			for request, expected := range originals {
				expected.IsReplayed = request.Idempotency != nil
				require.Equal(s.t, expected.String(), s.applyAsLeader(machine, request).String())
			}
			require.Equal(s.t, "3", s.readValue(counterKey))
			require.Equal(s.t, "changed", s.readValue(holdKey))
		}
		requireFirstResults(followers[1])

		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		for _, machine := range s.getOtherNodes(lagging) {
			machine.startProcess()
		}
		requireFirstResults(followers[2])

		lagging.fallBehind()
		lagging.startProcess()
		lagging.waitUntilReady()
		lagging.requireCounterAtLeast(snapshotCounter, s.options.shardCount)
		requireFirstResults(lagging)
	})
}

func TestClient_AppliesAnIncrementOnceWhenItsResponsesAreLost(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
		key := s.getKey(testedShard, "key")
		s.applyRequest(newIncrement(key))
		s.fabric.Block(getHosts(leader), s.clientHosts)
		time.AfterFunc(100*time.Millisecond, func() { s.fabric.ResetConnections(leader.host, clientPort) })
		time.AfterFunc(200*time.Millisecond, s.healNetwork)
		require.EqualValues(s.t, 2, s.applyRequest(newIncrement(key)).Results[0].Counter)
		require.Equal(s.t, "2", s.readValue(key))
	})
}

// The leader's clock jumps while it runs, and is still wrong when it restarts.
func TestClockJump_ExpiresNothingEarlyOrLate(t *testing.T) {
	for name, offset := range map[string]time.Duration{"forward": 24 * time.Hour, "backward": -24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
				longKey, shortKey := s.getKey(testedShard, "long"), s.getKey(testedShard, "short")
				longPut, shortPut, increment := newPut(longKey, "value"), newPut(shortKey, "value"), newIncrement(s.getKey(testedShard, "counter"))
				longPut.Operations[0].TtlMs, shortPut.Operations[0].TtlMs = uint64(time.Hour.Milliseconds()), 1000
				increment.Idempotency = &onelogv1.Idempotency{Key: []byte("token"), RetentionMs: uint64(time.Hour.Milliseconds())}
				s.applyRequest(longPut)
				s.applyRequest(increment)
				leader.clockOffset.Store(int64(offset))
				stopReads := s.watchReads(longKey, "value", leader)
				for range 2 {
					s.applyAsLeader(leader, shortPut)
					require.Equal(s.t, "value", s.readValue(shortKey))
					time.Sleep(2 * time.Second)
					require.Empty(s.t, s.readValue(shortKey))
					require.EqualValues(s.t, 1, s.applyAsLeader(leader, increment).Results[0].Counter)
					leader.crashProcess(simdisk.ProcessCrash)
					leader.startProcess()
				}
				require.Positive(s.t, stopReads())
			})
		})
	}
}

// Only one of three clocks is wrong at a time, but the leader's last sample of
// the first one is wrong too.
func TestClockJumps_OfTwoNodesInTurnExpireNothing(t *testing.T) {
	for name, crashesWhileWrong := range map[string]bool{"corrected": false, "crashed": true} {
		t.Run(name, func(t *testing.T) {
			options := newOptions()
			options.nodeCount, options.replicaCount = 3, 3
			runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
				put := newPut(s.getKey(testedShard, "key"), "value")
				put.Operations[0].TtlMs = uint64(time.Hour.Milliseconds())
				s.applyRequest(put)
				followers[0].clockOffset.Store(int64(24 * time.Hour))
				time.Sleep(300 * time.Millisecond)
				if crashesWhileWrong {
					followers[0].crashProcess(simdisk.PowerLoss)
				}
				followers[0].clockOffset.Store(0)
				time.Sleep(clockSettleTime)
				followers[1].clockOffset.Store(int64(24 * time.Hour))
				time.Sleep(time.Second)
				require.Equal(s.t, "value", s.readValue(put.Operations[0].Key))
			})
		})
	}
}

// Two nodes restart without the third, so each knows one right and one wrong clock.
func TestClockJump_ExpiresNothingEarlyWhenOnlyTwoClocksAreKnown(t *testing.T) {
	options := newOptions().keepMarkers()
	options.nodeCount, options.replicaCount = 3, 3
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		followers[0].clockOffset.Store(int64(-24 * time.Hour))
		leader.startProcess()
		followers[0].startProcess()
		time.Sleep(10 * time.Second)
		require.Contains(s.t, leader.requireStatus().Problem, "clocks")

		put := newPut(s.getKey(testedShard, "key"), "value")
		put.Operations[0].TtlMs = 5000
		time.AfterFunc(time.Second, followers[1].startProcess)
		s.applyRequest(put)
		time.Sleep(2 * time.Second)
		require.Equal(s.t, "value", s.readValue(put.Operations[0].Key))
	})
}

// Three of five nodes restart first, so two wrong clocks are most of the known ones.
func TestClockJump_ExpiresNothingEarlyWhenMinorityIsMostOfKnownClocks(t *testing.T) {
	runScenario(t, newOptions().keepMarkers(), func(s *simulation, leader *simNode, followers []*simNode) {
		put := newPut(s.getKey(testedShard, "key"), "value")
		put.Operations[0].TtlMs = uint64(time.Hour.Milliseconds())
		s.applyRequest(put)
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		leader.startProcess()
		for _, follower := range followers[:2] {
			follower.clockOffset.Store(int64(24 * time.Hour))
			follower.startProcess()
		}
		for _, follower := range followers[2:] {
			time.AfterFunc(5*time.Second, follower.startProcess)
		}
		require.Equal(s.t, "value", s.readValue(put.Operations[0].Key))
	})
}
