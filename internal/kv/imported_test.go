package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestImportedPut_KeepsVersionUnlessThatLowersOrReusesIt(t *testing.T) {
	shard := newTestShard(t)
	importRecord := func(key, value string, version uint64) uint64 {
		message := buildPut(key, []byte(value), 0)
		message.Operations[0].Imported = &onelogv1.Imported{Version: version}
		defer shard.flushAll()
		return shard.executeRequest(message).Results[0].Version
	}
	require.EqualValues(t, 100, importRecord("a", "x", 100))
	require.EqualValues(t, 7, importRecord("b", "x", 7), "a version below the shard's counter")
	require.EqualValues(t, 100, importRecord("a", "x", 100), "a repeat")
	require.EqualValues(t, 101, importRecord("a", "y", 100), "another value at the same version")
	require.EqualValues(t, 102, importRecord("a", "x", 100), "an older record")
	require.EqualValues(t, 102, importRecord("a", "x", 100), "a repeat of the older record")
	require.EqualValues(t, 500, importRecord("b", "z", 500))
	require.EqualValues(t, 8, importRecord("c", "z", 8))
	shard.restartShard()
	require.EqualValues(t, 501, shard.executeRequest(buildPut("c", nil, 0)).Results[0].Version)
}

// importRecord returns the version that the record gets.
func (s *testShard) importRecord(importID uint64, key string, version, expiresAtMs uint64) uint64 {
	message := buildPut(key, fmt.Append(nil, importID, version), 0)
	message.Operations[0].Imported, message.Operations[0].ExpiresAtMs = &onelogv1.Imported{Version: version, ImportId: importID}, expiresAtMs
	return s.executeRequest(message).Results[0].Version
}

func (s *testShard) deleteRecord(key string) {
	s.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{{Type: onelogv1.OperationType_OPERATION_TYPE_DELETE, Key: []byte(key)}}})
}

func TestImportedPut_KeepsVersionsInAnyOrderWhileItsOwnRecordsExpire(t *testing.T) {
	shard := newTestShard(t)
	for index, version := range []uint64{100, 7, 1, 300, 8, 2} {
		for range 2 {
			require.Equal(t, version, shard.importRecord(1, fmt.Sprint("key", index), version, shard.now+1))
		}
		shard.executeRequest(buildPut("unrelated", nil, 0))
		if shard.applyAll(); index%2 == 0 {
			shard.flushAll()
		}
		shard.restartShard()
		shard.now += 10
	}
}

func TestImportedPut_KeepsVersionsOfSeveralImportsWithoutExpiry(t *testing.T) {
	shard := newTestShard(t)
	require.EqualValues(t, 100, shard.importRecord(1, "a", 100, 0))
	require.EqualValues(t, 7, shard.importRecord(2, "b", 7, 0))
}

func TestImportedCounter_RaisesNewVersionsAndKeepsImportedOnes(t *testing.T) {
	shard := newTestShard(t)
	for _, counter := range []uint64{5_000_000, 10} {
		message := buildPut("a", nil, 0)
		message.Operations[0].Imported = &onelogv1.Imported{VersionCounter: counter}
		shard.executeRequest(message)
	}
	shard.applyAll()
	shard.restartShard()
	require.EqualValues(t, 7, shard.importRecord(1, "a", 7, 0))
	require.EqualValues(t, 5_000_001, shard.executeRequest(buildPut("b", nil, 0)).Results[0].Version)
}

// Each import lists a key once, as an export does, and imports interleave.
func TestImportedPut_NeverGivesAKeyAVersionAtOrBelowAnEarlierOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard, highestVersions, isListed := newTestShard(t), map[string]uint64{}, map[string]bool{}
		drawKey := func(t *rapid.T) string { return rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "key") }
		requireHigher := func(t *rapid.T, key string, version uint64) {
			require.Greater(t, version, highestVersions[key], "key %s", key)
			highestVersions[key] = version
		}
		t.Repeat(map[string]func(*rapid.T){
			"import": func(t *rapid.T) {
				key, importID := drawKey(t), rapid.Uint64Range(1, 4).Draw(t, "importID")
				if line := fmt.Sprint(importID, key); !isListed[line] {
					isListed[line] = true
					expiresAtMs := rapid.SampledFrom([]uint64{0, shard.now + 5}).Draw(t, "expiresAtMs")
					requireHigher(t, key, shard.importRecord(importID, key, rapid.Uint64Range(1, 12).Draw(t, "version"), expiresAtMs))
				}
			},
			"put": func(t *rapid.T) {
				key := drawKey(t)
				requireHigher(t, key, shard.executeRequest(buildPut(key, nil, 5*rapid.Uint64Range(0, 1).Draw(t, "hasTTL"))).Results[0].Version)
			},
			"delete":  func(t *rapid.T) { shard.deleteRecord(drawKey(t)) },
			"expire":  func(*rapid.T) { shard.now += 10 },
			"flush":   func(*rapid.T) { shard.flushAll() },
			"restart": func(*rapid.T) { shard.applyAll(); shard.restartShard() },
		})
	})
}

func TestImportedIdempotencyRecord_IsRefusedWhenItsResponseDoesNotFit(t *testing.T) {
	shard, retry := newTestShard(t), buildPut("a", nil, 0)
	retry.Idempotency = &onelogv1.Idempotency{Key: []byte("payment")}
	fingerprint := computeFingerprint(retry.Operations, &Scratch{})
	damaged := newResponse(onelogv1.Outcome_OUTCOME_CONDITION_FAILED, 1)
	damaged.FailedIndex = 1
	message := buildPut("a", appendResponse(fingerprint[:], damaged), 1000)
	message.Operations[0].Imported = &onelogv1.Imported{Version: 1, IdempotencyKey: retry.Idempotency.Key}
	shard.executeRequest(message)
	requireError(t, shard.executeRequest(retry), onelogv1.Outcome_OUTCOME_NOT_APPLIED, onelogv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_MISMATCH)
}

func TestImportedIdempotencyRecord_IsNotReturnedWithAnErrorThatNoEvaluationStores(t *testing.T) {
	const overflow = onelogv1.ErrorCode_ERROR_CODE_OVERFLOW
	for _, failure := range []*onelogv1.Error{
		{Code: overflow, Reason: 99}, {Code: overflow, RequiredResultSize: 1}, {Code: overflow, ShardTime: &onelogv1.ShardTime{}},
		{Code: onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE},
	} {
		shard, retry := newTestShard(t), buildPut("a", nil, 0)
		retry.Idempotency = &onelogv1.Idempotency{Key: []byte("payment")}
		fingerprint := computeFingerprint(retry.Operations, &Scratch{})
		message := buildPut("a", appendResponse(fingerprint[:], request.NewRefusal(0, failure)), 0)
		message.Operations[0].Imported, message.Operations[0].ExpiresAtMs = &onelogv1.Imported{Version: 1, IdempotencyKey: retry.Idempotency.Key}, 1_000_000
		_, refusal := request.ValidateContent(message)
		require.Contains(t, refusal.GetMessage(), "not an exported idempotency record", failure)
		// An earlier release has stored it.
		shard.executeRequest(message)
		requireError(t, shard.executeRequest(retry), request.NotApplied, onelogv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_MISMATCH)
	}
}

func TestImportedResult_KeepsItsExpiryWhileMeasuredTimeIsAhead(t *testing.T) {
	const expiresAtMs = 50_000
	shard := newTestShard(t)
	shard.executeRequest(buildPut("a", nil, 0))
	shard.applyAll()
	shard.steppedMs -= 5
	message := buildPut("a", []byte("result"), 0)
	message.Operations[0].Imported, message.Operations[0].ExpiresAtMs = &onelogv1.Imported{Version: 1, IdempotencyKey: []byte("payment")}, expiresAtMs
	shard.executeRequest(message)
	shard.flushAll()

	stored, err := keyspace.DecodeRecord(shard.engine[string(newTask(message).appendKey(nil, 0))])
	require.NoError(t, err)
	require.EqualValues(t, expiresAtMs, shard.state.time.ToDeadline(stored.ExpiresAt))
}

func TestImportedPut_IsAbsentIfOnlyAnExpiryDelayWouldKeepIt(t *testing.T) {
	shard, bounds := newTestShard(t), &clock.Bounds{}
	bounds.DelayExpiry(clock.MaxDeviationMs)
	shard.evaluator.SetClockBounds(bounds)
	shard.importRecord(1, "expired", 7, shard.now+clock.MaxDeviationMs)
	shard.importRecord(1, "live", 8, shard.now+clock.MaxDeviationMs+1)
	unversioned := buildPut("unversioned", nil, 0)
	unversioned.Operations[0].ExpiresAtMs = shard.now + clock.MaxDeviationMs
	shard.executeRequest(unversioned)
	require.False(t, shard.isPresent("expired"))
	require.False(t, shard.isPresent("unversioned"))
	require.True(t, shard.isPresent("live"))
}
