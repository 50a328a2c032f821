package kv

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const refundKey = "{p}/balance"

func buildHold(t require.TestingT, key string, ttlMs uint64, refund int64) *onelogv1.Request {
	message := buildPut(key, []byte("0"), ttlMs)
	require.Nil(t, request.SetOnExpiry(message.Operations[0], []*onelogv1.Operation{{Type: request.Increment, Key: []byte(refundKey), Delta: refund}}))
	return message
}

func (s *testShard) readRecord(key string) *onelogv1.Result {
	return s.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{buildGet(key)}}).Results[0]
}

// listRecords returns the applied records.
func (s *testShard) listRecords() mapEngine {
	records := maps.Clone(s.engine)
	tables := s.state.GetMemtables()
	for index := len(tables) - 1; index >= 0; index-- {
		if tables[index] != nil {
			for key, record := range tables[index].ListEntries() {
				records[string(key)] = append([]byte{}, record...)
			}
		}
	}
	return records
}

// scanTimers returns nil unless a sweep is due.
func (s *testShard) scanTimers() *Task {
	if !s.state.MayNeedSweep() || !s.evaluator.IsSweepDue(s.now) {
		return nil
	}
	task, view := &Task{}, &boundedView{records: s.listRecords()}
	// Each step of an erasure takes the least that it can.
	limit := s.entrySizeLimit
	s.entrySizeLimit = 1
	s.evaluator.BeginSweep(task, s.now)
	s.entrySizeLimit, view.isReverse = limit, task.Request.Scan.Reverse
	view.lower, view.upper = task.GetScanBounds()
	_, _, err := task.ScanRecords(view, s.state.time, s.now)
	require.NoError(s.t, err)
	return task
}

// resumeSweep reports whether the sweep has ended.
func (s *testShard) resumeSweep(task *Task) bool {
	if !s.evaluator.ExpireRecords(task, s.now, &s.scratch) {
		s.fetchRecords(task)
		return false
	}
	s.evaluator.FinishSweep(task)
	return true
}

func (s *testShard) sweepAll() {
	s.applyAll()
	for task := s.scanTimers(); task != nil; task = s.scanTimers() {
		for isDone := false; !isDone; {
			isDone = s.resumeSweep(task)
		}
		s.applyAll()
	}
}

func TestSweep_EndsAtAFullEntryAndTheNextContinues(t *testing.T) {
	const holdCount, limit = 100, 16 << 10
	shard := newTestShard(t)
	for index := range holdCount {
		hold := buildHold(t, fmt.Sprint("{p}/hold/", index), 100, 0)
		onExpiry := []*onelogv1.Operation{
			{Type: request.Increment, Key: []byte(refundKey), Delta: 1}, {Type: request.Put, Key: fmt.Append(nil, "{p}/receipt/", index), Value: make([]byte, 4000)},
		}
		hold.Operations[0].Type, hold.Operations[0].OnExpiry = request.Put, nil
		require.Nil(t, request.SetOnExpiry(hold.Operations[0], onExpiry))
		shard.executeRequest(hold)
	}
	shard.flushAll()
	firstEntryIndex := len(shard.log)
	shard.now, shard.entrySizeLimit = shard.now+100, limit
	shard.sweepAll()
	for _, entry := range shard.log[firstEntryIndex:] {
		require.Less(t, len(entry), limit+5000)
	}
	require.Equal(t, fmt.Sprint(holdCount), string(shard.readRecord(refundKey).Value))
}

// A check would wait for as long as the holder's home is down, in the budget of other transactions.
func TestSweep_ChecksNoRecordWhoseExpiryMeetsAStuckHolder(t *testing.T) {
	shard, prepare := newTestShard(t), buildPut(refundKey, []byte("0"), 0)
	shard.executeRequest(buildHold(t, "{p}/hold", 5, 25))
	prepare.Session, prepare.Step = nil, &onelogv1.Step{Type: request.Prepare, AttemptId: 1}
	intentID := shard.executeRequest(prepare).IntentId
	shard.now += 10
	require.Len(t, shard.runSweep().lockedKeys, 1)
	shard.sweepAll()
	locks := shard.evaluator.GetLocks()
	locks.MarkStuck(locks.FindHolder(1))
	shard.now += lockedRetryIntervalMs
	sweep := shard.runSweep()
	require.Equal(t, 1, sweep.foundCount)
	require.Empty(t, sweep.lockedKeys)

	shard.executeRequest(&onelogv1.Request{Step: &onelogv1.Step{Type: request.Commit, AttemptId: 1, IntentId: intentID}})
	shard.now += lockedRetryIntervalMs
	shard.sweepAll()
	require.Equal(t, "25", string(shard.readRecord(refundKey).Value))
}

func TestSweep_RetriesBehindAStuckHolderBeforeABlockedRecord(t *testing.T) {
	shard, prepare := newTestShard(t), buildPut("{p}/stuck", []byte("0"), 0)
	shard.executeRequest(buildPut(refundKey, []byte("text"), 0))
	shard.executeRequest(buildHold(t, "{p}/blocked", 5, 25))
	hold := buildPut("{p}/hold", []byte("0"), 6)
	require.Nil(t, request.SetOnExpiry(hold.Operations[0], []*onelogv1.Operation{{Type: request.Increment, Key: prepare.Operations[0].Key, Delta: 25}}))
	shard.executeRequest(hold)
	prepare.Session, prepare.Step = nil, &onelogv1.Step{Type: request.Prepare, AttemptId: 1}
	intentID := shard.executeRequest(prepare).IntentId
	locks := shard.evaluator.GetLocks()
	locks.MarkStuck(locks.FindHolder(1))
	shard.now += 10
	shard.sweepAll()
	require.Equal(t, "{p}/blocked", string(shard.evaluator.GetBlockedExpiryKey()))

	shard.executeRequest(&onelogv1.Request{Step: &onelogv1.Step{Type: request.Commit, AttemptId: 1, IntentId: intentID}})
	shard.now += lockedRetryIntervalMs
	shard.sweepAll()
	require.Equal(t, "25", string(shard.readRecord("{p}/stuck").Value))
}

func TestOnExpiry_RunsBeforeTheFirstReadAtItsDeadline(t *testing.T) {
	shard := newTestShard(t)
	shard.executeRequest(buildHold(t, "{p}/hold", 100, 25))
	shard.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Increment, Key: []byte("{p}/hold"), Delta: 1}}})
	shard.flushAll()
	shard.now += 99
	shard.sweepAll()
	require.EqualValues(t, 1100, shard.readRecord("{p}/hold").ExpiresAtMs)
	shard.now++
	message := &onelogv1.Request{Operations: []*onelogv1.Operation{buildGet(refundKey), buildGet("{p}/hold")}}
	task := newTask(message)
	_, status := shard.state.ReadRecords(task, shard.now, &shard.scratch)
	for status == ReadNeedsFetch {
		shard.fetchRecords(task)
		_, status = shard.state.ReadRecords(task, shard.now, &shard.scratch)
	}
	require.Equal(t, ReadNeedsExpiry, status)
	results := shard.executeRequest(message).Results
	require.Equal(t, "25", string(results[0].Value))
	require.Zero(t, results[1].Version)
	shard.sweepAll()
	require.Equal(t, "25", string(shard.readRecord(refundKey).Value))
}

func TestOnExpiry_KeepsTheRecordUntilItsOperationsCanApply(t *testing.T) {
	shard := newTestShard(t)
	shard.executeRequest(buildPut(refundKey, []byte("text"), 0))
	shard.executeRequest(buildHold(t, "{p}/hold", 100, 25))
	shard.now += 100
	shard.sweepAll()
	require.Equal(t, "{p}/hold", string(shard.evaluator.GetBlockedExpiryKey()))
	require.NotZero(t, shard.readRecord("{p}/hold").Version)

	shard.executeRequest(buildPut(refundKey, []byte("1"), 0))
	shard.flushAll()
	shard.restartShard()
	shard.now += expiryRetryIntervalMs
	shard.sweepAll()
	require.Equal(t, "26", string(shard.readRecord(refundKey).Value))
}

func TestOnExpiry_DoesNotWaitForTheRetriesOfAllBlockedRecords(t *testing.T) {
	const blockedCount = 8 * maxExpiryCount
	shard := newTestShard(t)
	shard.executeRequest(buildPut(refundKey, []byte("text"), 0))
	for index := range blockedCount {
		shard.executeRequest(buildHold(t, fmt.Sprint("{p}/hold/", index), 100, 1))
	}
	shard.now += 100
	shard.sweepAll()
	shard.executeRequest(buildPut(refundKey, []byte("0"), 0))
	shard.now = expiryRetryIntervalMs
	for refundCount := maxExpiryCount; refundCount <= blockedCount; refundCount += maxExpiryCount {
		shard.sweepAll()
		require.Equal(t, fmt.Sprint(refundCount), string(shard.readRecord(refundKey).Value))
		shard.now += retrySpacingMs
	}
}

func TestOnExpiry_StaysSuspendedAfterAnIncrementOfItsRecord(t *testing.T) {
	shard := newTestShard(t)
	shard.executeRequest(buildHold(t, "{p}/hold", 100, 25))
	shard.flushAll()
	BeginHistory(shard.flushedState, shard.flushedState.LastVersion, 0)
	shard.restartShard()
	for range 2 {
		shard.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Increment, Key: []byte("{p}/hold"), Delta: 1}}})
	}
	shard.executeRequest(buildHold(t, "{p}/later", 100, 3))
	shard.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Increment, Key: []byte("{p}/later"), Delta: 1}}})
	shard.now += 100
	shard.sweepAll()
	require.Equal(t, "2", string(shard.readRecord("{p}/hold").Value))
	require.Equal(t, "3", string(shard.readRecord(refundKey).Value))
	shard.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Resume, Key: []byte("p")}}})
	shard.sweepAll()
	require.Equal(t, "28", string(shard.readRecord(refundKey).Value))
}

func TestOnExpiry_LosesItsTimerAtACaptureAndKeepsThatOfAReplacement(t *testing.T) {
	shard := newTestShard(t)
	capture := &onelogv1.Operation{Type: request.Delete, Key: []byte("{p}/hold"), Condition: onelogv1.Condition_CONDITION_PRESENT}
	shard.executeRequest(buildHold(t, "{p}/hold", 100, 25))
	shard.applyAll()
	shard.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{capture}})
	shard.applyAll()
	require.Empty(t, shard.listLiveKeys())

	// Both records have the same deadline, and so the same timer.
	shard.executeRequest(buildHold(t, "{p}/hold", 100, 25))
	replacement := buildHold(t, "{p}/hold", 100, 3)
	replacement.Operations[0].Condition = onelogv1.Condition_CONDITION_PRESENT
	shard.executeRequest(replacement)
	shard.now += 100
	shard.sweepAll()
	require.Equal(t, "3", string(shard.readRecord(refundKey).Value))
}

// Otherwise a read of several shards would be repeated until its timeout, for as long as the record stays.
func TestUnlockRead_AcceptsARecordThatHasStayedPastItsDeadline(t *testing.T) {
	for name, keepRecord := range map[string]func(*testShard){
		"failing":   func(shard *testShard) { shard.executeRequest(buildPut(refundKey, []byte("text"), 0)) },
		"suspended": func(shard *testShard) { shard.evaluator.suspension = &nodev1.Suspension{MaxVersion: 1} },
	} {
		shard := newTestShard(t)
		shard.executeRequest(buildHold(t, "{p}/hold", 100, 25))
		keepRecord(shard)
		shard.now += 100
		step := &onelogv1.Step{Type: request.Lock, AttemptId: 1}
		vote := shard.executeRequest(&onelogv1.Request{Step: step, Operations: []*onelogv1.Operation{buildGet("{p}/hold")}})
		require.NotZero(t, vote.Results[0].Version, name)
		step.Type, step.IntentId = request.Unlock, vote.IntentId
		require.True(t, shard.evaluator.UnlockRead(step, shard.now), name)
	}
}

func TestOnExpiry_KeepsATimerWhenTheTimeFallsDuringItsSweep(t *testing.T) {
	shard := newTestShard(t)
	shard.executeRequest(buildHold(t, "{p}/hold", 100, 25))
	shard.applyAll()
	shard.now += 100
	sweep := shard.scanTimers()
	shard.now--
	require.True(t, shard.resumeSweep(sweep))
	shard.now++
	shard.sweepAll()
	require.Equal(t, "25", string(shard.readRecord(refundKey).Value))
}

func TestOnExpiry_IgnoresTheTimerOfAReplacedRecord(t *testing.T) {
	shard := newTestShard(t)
	shard.executeRequest(buildHold(t, "{p}/hold", 100, 25))
	shard.executeRequest(buildHold(t, "{p}/hold", 200, 7))
	shard.now += 100
	shard.sweepAll()
	require.NotZero(t, shard.readRecord("{p}/hold").Version)
	require.Zero(t, shard.readRecord(refundKey).Version)
}

func TestOnExpiry_RunsTheOperationsOfTheRecordThatReplacedOneDuringAFetch(t *testing.T) {
	shard := newTestShard(t)
	shard.scratch.MayContain = nil
	shard.executeRequest(buildHold(t, "{p}/hold", 100, 25))
	shard.applyAll()
	shard.now += 100
	sweep := shard.scanTimers()
	require.False(t, shard.resumeSweep(sweep))
	shard.executeRequest(buildHold(t, "{p}/hold", 1, 7))
	shard.now++
	for isDone := false; !isDone; {
		isDone = shard.resumeSweep(sweep)
	}
	require.Equal(t, "7", string(shard.readRecord(refundKey).Value))
}

func TestOnExpiry_RunsInBatchesBeforeAScanShowsItsRange(t *testing.T) {
	const holdCount = maxExpiryCount + 10
	shard := newTestShard(t)
	for index := range holdCount {
		shard.executeRequest(buildHold(t, fmt.Sprint("{p}/hold/", index), 100, 1))
	}
	shard.executeRequest(buildHold(t, "{p}/hold/later", 101, 1))
	shard.flushAll()
	shard.now += 100
	task := newTask(&onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: []byte("{p}/hold/"), Limit: 1000}})
	scanPage := func() (*onelogv1.Response, ReadStatus) {
		// The engine's steps pass far more deleted records than those of boundedView.
		view := &boundedView{records: shard.listRecords()}
		maps.DeleteFunc(view.records, func(_ string, record []byte) bool { return len(record) == 0 })
		view.lower, view.upper = task.GetScanBounds()
		response, status, err := task.ScanRecords(view, shard.state.time, shard.now)
		require.NoError(t, err)
		return response, status
	}
	for range 2 {
		_, status := scanPage()
		require.Equal(t, ReadNeedsExpiry, status)
		for !shard.evaluator.ExpireRecords(task, shard.now, &shard.scratch) {
			shard.fetchRecords(task)
		}
		shard.applyAll()
	}
	response, status := scanPage()
	require.Equal(t, ReadDone, status)
	require.Len(t, response.Results, 1)
	require.EqualValues(t, 1101, response.Results[0].ExpiresAtMs)
	require.Equal(t, fmt.Sprint(holdCount), string(shard.readRecord(refundKey).Value))
}

func TestOnExpiry_IsPartOfTheFingerprint(t *testing.T) {
	var scratch Scratch
	require.NotEqual(t, computeFingerprint(buildHold(t, "{p}", 1, 1).Operations, &scratch), computeFingerprint(buildHold(t, "{p}", 1, 2).Operations, &scratch))
}

// Each hold refunds another power of two, so the balance shows which have run, and how often.
func TestOnExpiry_RunsOnceUnlessItsRecordIsReplacedOrDeleted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type hold struct {
			refund   int64
			deadline uint64
		}
		shard, holds, nextRefund, expectedBalance := newTestShard(t), map[string]hold{}, int64(1), int64(0)
		var sweep *Task
		drawKey := func(t *rapid.T) string { return fmt.Sprint("{p}/hold/", rapid.IntRange(0, 3).Draw(t, "key")) }
		readBalance := func() int64 {
			return shard.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Increment, Key: []byte(refundKey)}}}).Results[0].Counter
		}
		// A write without a condition cancels a due hold that has not run.
		endHold := func(key string) {
			if ended := holds[key]; readBalance()&ended.refund != 0 {
				expectedBalance += ended.refund
			}
			delete(holds, key)
		}
		t.Repeat(map[string]func(*rapid.T){
			"hold": func(t *rapid.T) {
				if key, ttlMs := drawKey(t), rapid.Uint64Range(1, 3).Draw(t, "ttl")*10; nextRefund < 1<<60 {
					endHold(key)
					shard.executeRequest(buildHold(t, key, ttlMs, nextRefund))
					holds[key], nextRefund = hold{nextRefund, shard.now + ttlMs}, 2*nextRefund
				}
			},
			"replace": func(t *rapid.T) {
				key := drawKey(t)
				endHold(key)
				operationType := rapid.SampledFrom([]onelogv1.OperationType{request.Put, request.Delete}).Draw(t, "type")
				shard.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{{Type: operationType, Key: []byte(key)}}})
			},
			"read": func(t *rapid.T) {
				key := drawKey(t)
				if current, found := holds[key]; found {
					isDue := current.deadline <= shard.now
					require.Equal(t, isDue, shard.readRecord(key).Version == 0)
					require.Equal(t, isDue, readBalance()&current.refund != 0)
				}
			},
			"sweep": func(*rapid.T) {
				if sweep == nil {
					sweep = shard.scanTimers()
				} else if shard.resumeSweep(sweep) {
					sweep = nil
				}
			},
			"clock": func(t *rapid.T) { shard.now += rapid.Uint64Range(1, 2).Draw(t, "step") * 10 },
			"seal":  func(*rapid.T) { shard.sealEntry() },
			"apply": func(*rapid.T) { shard.applyAll() },
			"flush": func(*rapid.T) { shard.advanceFlush() },
			"restart": func(*rapid.T) {
				shard.applyAll()
				shard.restartShard()
				sweep = nil
			},
		})
		shard.now += 100
		shard.sweepAll()
		for _, remaining := range holds {
			expectedBalance += remaining.refund
		}
		require.Equal(t, expectedBalance, readBalance())
		for key, record := range shard.listRecords() {
			require.False(t, keyspace.GetKind([]byte(key)) == keyspace.KindTimer && len(record) > 0, "timer %q remains", key)
		}
	})
}
