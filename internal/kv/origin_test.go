package kv

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// loseEntries restarts the shard as a recovery does.
func (s *testShard) loseEntries() {
	s.flushAll()
	BeginHistory(s.flushedState, s.flushedState.LastVersion, AnyLossTime)
	s.restartShard()
}

func TestReviseAbort_DecidesOnlyWhatTheHomeProves(t *testing.T) {
	const attemptID, intentID, partSlot, historyNumber, retentionMs = 7, 30, 500, 11, 60_000
	commits, waits := &onelogv1.Response{Outcome: request.Applied, IntentId: intentID}, &onelogv1.Response{Outcome: request.ConditionFailed}
	aborts, presumesAbort := &onelogv1.Response{Outcome: request.Applied, IsAbortProven: true}, &onelogv1.Response{Outcome: request.Applied}
	for name, test := range map[string]struct {
		storedAttemptID, storedIntentID, elapsedMs, historyNumber uint64
		isErased, hasLoss                                         bool
		expected                                                  *onelogv1.Response
	}{
		"stored":               {storedAttemptID: attemptID, storedIntentID: intentID, expected: commits},
		"erased":               {storedAttemptID: attemptID, storedIntentID: intentID, isErased: true, expected: commits},
		"stored before a loss": {storedAttemptID: attemptID, storedIntentID: intentID, hasLoss: true, historyNumber: 12, expected: commits},
		"repeated request":     {storedAttemptID: attemptID + 1, storedIntentID: intentID, expected: aborts},
		"repeated prepare":     {storedAttemptID: attemptID, storedIntentID: intentID - 1, expected: aborts},
		"absent":               {expected: aborts},
		"past its retention":   {elapsedMs: retentionMs + 1, expected: presumesAbort},
		"begun before a loss":  {hasLoss: true, historyNumber: 12, expected: waits},
		"begun after a loss":   {hasLoss: true, historyNumber: historyNumber, expected: aborts},
	} {
		t.Run(name, func(t *testing.T) {
			home, message := newTestShard(t), buildPut("{p}/balance", nil, 0)
			message.Idempotency = &onelogv1.Idempotency{Key: []byte("payment"), RetentionMs: retentionMs}
			origin := append(appendSlot(nil, partSlot), home.evaluator.EncodeOrigin(newTask(message), historyNumber)...)
			slot := keyspace.GetSlot([]byte("p"))
			if test.storedAttemptID != 0 {
				decision := &nodev1.Decision{Parts: []*nodev1.Decision_Part{{Slot: partSlot + 1, IntentId: intentID}, {Slot: partSlot, IntentId: test.storedIntentID}}}
				value := appendResponse(make([]byte, fingerprintSize), &onelogv1.Response{
					Outcome: request.Applied, Decision: appendDecision(binary.LittleEndian.AppendUint64(nil, test.storedAttemptID), decision),
				})
				if test.isErased {
					value = eraseResult(value)
				}
				home.engine[string(appendResultKey(nil, slot, []byte("p"), []byte("payment")))] = keyspace.AppendRecord(nil, keyspace.Record{Version: 1, Value: value})
			}
			home.now += test.elapsedMs
			home.executeRequest(buildPut("other", nil, 0))
			if home.applyAll(); test.hasLoss {
				home.loseEntries()
			}
			query := newTask(&onelogv1.Request{Step: &onelogv1.Step{
				Type: request.Query, AttemptId: attemptID, IntentId: intentID, Slot: uint32(slot), PreparedAtMs: 1, Origin: origin,
			}})
			response := &onelogv1.Response{Outcome: request.Applied}
			for !home.state.ReviseAbort(query, response, test.historyNumber, &home.scratch) {
				home.fetchRecords(query)
			}
			require.True(t, test.expected.EqualVT(response), response)
		})
	}
}

func TestResume_RunsNoOnExpiryWhileAPartWaits(t *testing.T) {
	shard := newTestShard(t)
	shard.executeRequest(buildHold(t, "{p}/hold", 100, 25))
	intentID := shard.executeRequest(&onelogv1.Request{
		Step: &onelogv1.Step{Type: request.Prepare, AttemptId: 1}, Operations: []*onelogv1.Operation{{Type: request.Delete, Key: []byte("{p}/hold")}},
	}).IntentId
	shard.loseEntries()
	shard.now += 200
	resume := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Resume, Key: []byte("p")}}}
	require.Contains(t, shard.executeRequest(resume).Error.GetMessage(), "--end-parts")
	require.True(t, shard.state.MayHaveLostResolution(1))

	shard.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.EndWaitingParts, Key: []byte("p")}}})
	shard.applyAll()
	require.False(t, shard.state.MayHaveLostResolution(1))
	shard.executeRequest(&onelogv1.Request{Step: &onelogv1.Step{Type: request.Abort, AttemptId: 1, IntentId: intentID}})
	shard.sweepAll()
	require.Zero(t, shard.readRecord(refundKey).Version)

	require.Equal(t, request.Applied, shard.executeRequest(resume).Outcome)
	shard.sweepAll()
	require.Equal(t, "25", string(shard.readRecord(refundKey).Value))
}
