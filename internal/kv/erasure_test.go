package kv

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func (s *testShard) beginErasure() {
	s.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Erase, Key: []byte("p")}}})
}

// listLiveKeys returns the engine keys of the applied records, without their prefixes.
func (s *testShard) listLiveKeys() (keys []string) {
	for key, record := range s.listRecords() {
		if len(record) > 0 {
			keys = append(keys, key[keyspace.PrefixSize:])
		}
	}
	return keys
}

func TestErasure_RunsNoOnExpiryAndLeavesNoRecord(t *testing.T) {
	shard := newTestShard(t)
	shard.executeRequest(buildPut("{q}/other", nil, 0))
	shard.executeRequest(buildPut("{p}/name", nil, 0))
	shard.executeRequest(buildHold(t, "{p}/overdue", 5, 1))
	shard.executeRequest(buildHold(t, "{p}/pending", 5000, 1))
	shard.beginErasure()
	shard.now += 10
	shard.sweepAll()
	require.Equal(t, []string{"{q}/other"}, shard.listLiveKeys())
	require.Empty(t, shard.state.erasures)
}

func (s *testShard) listPartitionKeys() []string {
	return slices.DeleteFunc(s.listLiveKeys(), func(key string) bool { return !strings.Contains(key, "p") })
}

// runSweep runs and applies one sweep, and returns its range.
func (s *testShard) runSweep() *sweepRange {
	s.applyAll()
	task := s.scanTimers()
	for isDone := false; !isDone; {
		isDone = s.resumeSweep(task)
	}
	s.applyAll()
	return task.expiries.sweep
}

// eraseWithStaleTimer ends an erasure of a partition with a hold, and with the timer of one that was deleted without a read.
func (s *testShard) eraseWithStaleTimer() (sweeps []*sweepRange) {
	s.executeRequest(buildHold(s.t, "{p}/deleted", 1e6, 1))
	s.executeRequest(buildHold(s.t, "{p}/hold", 1e6, 1))
	s.deleteRecord("{p}/deleted")
	s.sweepAll()
	for s.beginErasure(); s.evaluator.HasErasure(); {
		sweeps = append(sweeps, s.runSweep())
	}
	return sweeps
}

func TestErasure_EndsWithoutReadingTheTimersOfItsShard(t *testing.T) {
	shard := newTestShard(t)
	for _, sweep := range shard.eraseWithStaleTimer() {
		require.NotEqual(t, keyspace.KindTimer, keyspace.GetKind(sweep.lower))
	}
}

func TestErasure_DeletesItsTimersItselfBeforeMarkers(t *testing.T) {
	shard := newTestShard(t)
	shard.formatVersion = markerFormatVersion - 1
	shard.eraseWithStaleTimer()
	require.Empty(t, shard.listPartitionKeys())
}

func TestTimerCleanup_DeletesAllTimersOfErasedPartitionsAndStartsAPurge(t *testing.T) {
	for stepCount := range 2 {
		for _, isRestarted := range []bool{false, true} {
			shard := newTestShard(t)
			shard.executeRequest(buildHold(t, "{q}/hold", 1e6, 1))
			shard.eraseWithStaleTimer()
			erasureEnd := shard.state.GetErasureEnd()
			for range stepCount {
				shard.runSweep()
			}
			if isRestarted {
				shard.restartShard()
			}
			shard.sweepAll()
			require.Empty(t, shard.listPartitionKeys())
			require.Len(t, shard.listLiveKeys(), 2, "the other hold and its timer")
			require.Greater(t, shard.state.GetErasureEnd(), erasureEnd)
		}
	}
}

func TestTimerCleanup_KeepsTheTimerOfAHoldFromAfterTheErasure(t *testing.T) {
	shard := newTestShard(t)
	shard.eraseWithStaleTimer()
	shard.executeRequest(buildHold(t, "{p}/hold", 1e6, 25))
	shard.sweepAll()
	shard.now += 1e6
	shard.sweepAll()
	require.Equal(t, []string{refundKey}, shard.listLiveKeys())
}

func TestTimerCleanup_RunsAgainForAPartitionThatIsErasedAgainMeanwhile(t *testing.T) {
	shard := newTestShard(t)
	// The tombstones of these timers take the cleanup many steps.
	for index := range 40 {
		hold := buildHold(t, fmt.Sprint("{q}/", index), 2e6, 1)
		shard.executeRequest(hold)
		shard.applyAll()
		removal := &onelogv1.Operation{Type: request.Delete, Key: hold.Operations[0].Key, Condition: onelogv1.Condition_CONDITION_PRESENT}
		shard.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{removal}})
	}
	shard.eraseWithStaleTimer()
	shard.runSweep()
	shard.executeRequest(buildHold(t, "{p}/early", 1e5, 1))
	shard.beginErasure()
	shard.sweepAll()
	require.NotEmpty(t, shard.listPartitionKeys())
	shard.now += cleanupIntervalMs
	shard.sweepAll()
	require.Empty(t, shard.listPartitionKeys())
}

// A cut waits for all erasures that have begun.
func TestErasure_WaitsForItsTurnUnlessThoseBeforeItWaitForTransactions(t *testing.T) {
	shard, prepare := newTestShard(t), buildPut("{p}/name", nil, 0)
	prepare.Session, prepare.Step = nil, &onelogv1.Step{Type: request.Prepare, AttemptId: 1}
	shard.executeRequest(prepare)
	shard.beginErasure()
	shard.sweepAll()
	for index := range maxRunnableErasureCount + 1 {
		erase := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Erase, Key: fmt.Append(nil, index)}}}
		require.Equal(t, index == maxRunnableErasureCount, shard.evaluator.MustAwaitErasure(newTask(erase)))
		shard.executeRequest(erase)
	}
}

// Otherwise a read of several shards could return an erased record beside a write that has followed the erasure.
func TestErasure_WaitsForTheReadLocksOfItsPartition(t *testing.T) {
	shard, step := newTestShard(t), &onelogv1.Step{Type: request.Lock, AttemptId: 1}
	shard.executeRequest(buildPut("{p}/name", []byte("secret"), 0))
	step.IntentId = shard.executeRequest(&onelogv1.Request{Step: step, Operations: []*onelogv1.Operation{buildGet("{p}/name")}}).IntentId
	shard.beginErasure()
	shard.sweepAll()
	require.Equal(t, []string{"{p}/name"}, shard.listLiveKeys())
	require.True(t, shard.evaluator.UnlockRead(step, shard.now))
	shard.sweepAll()
	require.Empty(t, shard.listLiveKeys())
}

func TestErasure_WaitsForTheIntentsOfItsPartition(t *testing.T) {
	shard, prepare := newTestShard(t), buildPut("{p}/name", []byte("secret"), 0)
	prepare.Session, prepare.Step = nil, &onelogv1.Step{Type: request.Prepare, AttemptId: 1}
	intentID := shard.executeRequest(prepare).IntentId
	shard.beginErasure()
	shard.sweepAll()
	require.Len(t, shard.state.erasures, 1)
	shard.executeRequest(&onelogv1.Request{Step: &onelogv1.Step{Type: request.Commit, AttemptId: 1, IntentId: intentID}})
	shard.sweepAll()
	require.Empty(t, shard.state.erasures)
	require.NotContains(t, strings.Join(shard.listLiveKeys(), " "), "{p}")
}
