package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// importHold returns the version that the record gets. It expires after 5 ms.
func (s *testShard) importHold(importID uint64, key string, version uint64) uint64 {
	message := buildPut(key, fmt.Append(nil, importID, version), 0)
	require.Nil(s.t, request.SetOnExpiry(message.Operations[0], []*onelogv1.Operation{
		{Type: request.Increment, Key: []byte(refundKey), Delta: 1}, {Type: request.Put, Key: []byte(key), TtlMs: 5},
	}))
	message.Operations[0].ImportId = importID
	message.Operations[0].Imported, message.Operations[0].ExpiresAtMs = &onelogv1.Imported{Version: version, ImportId: importID}, s.now+5
	return s.executeRequest(message).Results[0].Version
}

func (s *testShard) resumeShard() {
	s.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Resume, Key: []byte("{p}")}}})
}

func TestImportedPut_WaitsForAResumeAfterAnyNumberOfImports(t *testing.T) {
	const importCount = 40
	shard := newTestShard(t)
	for importID := uint64(1); importID <= importCount; importID++ {
		shard.importHold(importID, fmt.Sprint("{p}/hold/", importID), importID)
	}
	shard.executeRequest(buildHold(t, "{p}/live", 5, 1000))
	shard.now += 10
	shard.sweepAll()
	require.Equal(t, "1000", string(shard.readRecord(refundKey).Value))
	require.Len(t, shard.evaluator.suspension.ImportIds, 1)
	shard.resumeShard()
	shard.sweepAll()
	require.Equal(t, fmt.Sprint(1000+importCount), string(shard.readRecord(refundKey).Value))
}

func TestSweep_OfANewTermRunsRecentTimersBeforeItHasPassedTheSuspendedOnes(t *testing.T) {
	const suspendedCount = 4 * maxExpiryCount
	shard := newTestShard(t)
	for index := range uint64(suspendedCount) {
		shard.importHold(1, fmt.Sprint("{p}/imported/", index), 1+index)
	}
	shard.executeRequest(buildHold(t, "{p}/overdue", 10, 10_000))
	shard.executeRequest(buildHold(t, "{p}/recent", 60_000, 100_000))
	shard.applyAll()
	shard.restartShard()
	shard.now += 60_000
	shard.runSweep()
	shard.runSweep()
	require.Equal(t, "100000", string(shard.readRecord(refundKey).Value))
	shard.sweepAll()
	require.Equal(t, "110000", string(shard.readRecord(refundKey).Value))
	shard.resumeShard()
	shard.sweepAll()
	require.Equal(t, fmt.Sprint(110_000+suspendedCount), string(shard.readRecord(refundKey).Value))
}

func TestSweep_OfANewTermRunsAnOverdueTimerBeforeTheSuspendedOnes(t *testing.T) {
	const suspendedCount, sweepCount = 8 * maxExpiryCount, 3
	for _, overdueMs := range []uint64{recentTimerAgeMs - 1000, recentTimerAgeMs + 1000, 3_600_000} {
		shard := newTestShard(t)
		for index := range uint64(suspendedCount) {
			shard.importHold(1, fmt.Sprint("{p}/imported/", index), 1+index)
		}
		shard.executeRequest(buildHold(t, "{p}/live", 60_000, 10_000))
		shard.applyAll()
		shard.restartShard()
		shard.now += 60_000 + overdueMs
		for range sweepCount {
			shard.runSweep()
		}
		require.Equal(t, "10000", string(shard.readRecord(refundKey).Value), "overdue by %d ms", overdueMs)
		shard.sweepAll()
		require.Equal(t, "10000", string(shard.readRecord(refundKey).Value))
	}
}

func TestSweeps_FromBothEndsOfTheOldTimersOmitNone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard, liveCount := newTestShard(t), 0
		shard.importHold(1, "{p}/imported", 1)
		for index := range rapid.IntRange(1, 100).Draw(t, "holdCount") {
			key := fmt.Sprint("{p}/hold/", index)
			shard.now += rapid.Uint64Range(0, 1).Draw(t, "intervalMs")
			switch rapid.SampledFrom([]string{"suspended", "live", "deleted"}).Draw(t, "kind") {
			case "suspended":
				shard.importHold(1, key, 1)
			case "live":
				shard.executeRequest(buildHold(t, key, 5, 1))
				liveCount++
			default:
				shard.executeRequest(buildHold(t, key, 5, 1000))
				shard.deleteRecord(key)
			}
		}
		shard.executeRequest(buildHold(t, "{p}/last", 5, 1))
		shard.applyAll()
		shard.restartShard()
		shard.now += 60_000
		shard.entrySizeLimit = rapid.SampledFrom([]int{0, 1, 300}).Draw(t, "entrySizeLimit")
		shard.sweepAll()
		require.Equal(t, fmt.Sprint(liveCount+1), string(shard.readRecord(refundKey).Value))
	})
}

func TestImportedPut_DoesNotSuspendAResumedRecordAgain(t *testing.T) {
	shard := newTestShard(t)
	shard.importHold(1, "{p}/resumed", 1)
	shard.resumeShard()
	shard.importHold(1, "{p}/later", 2)
	shard.now += 10
	shard.sweepAll()
	require.Equal(t, "1", string(shard.readRecord(refundKey).Value))
	require.Equal(t, "{p}/later", string(shard.evaluator.GetSuspendedExpiryKey()))
}

func TestImportedPut_KeepsVersionsAndRunsNoOnExpiryBeforeItsResume(t *testing.T) {
	shard := newTestShard(t)
	for index, version := range []uint64{100, 7, 1, 300, 8} {
		require.Equal(t, version, shard.importHold(1, fmt.Sprint("{p}/hold/", index), version))
		shard.now += 10
		shard.sweepAll()
	}
	require.Zero(t, shard.readRecord(refundKey).Version)
	require.NotEmpty(t, shard.evaluator.GetSuspendedExpiryKey())
	shard.resumeShard()
	shard.sweepAll()
	require.Equal(t, "5", string(shard.readRecord(refundKey).Value))
	require.Empty(t, shard.evaluator.GetSuspendedExpiryKey())
}

func TestImportedPut_NeverReusesAVersionThatOnExpiryHasRemoved(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard, highestVersions, isListed := newTestShard(t), map[string]uint64{}, map[string]bool{}
		drawKey := func(t *rapid.T) string { return rapid.SampledFrom([]string{"{p}/a", "{p}/b"}).Draw(t, "key") }
		requireHigher := func(t *rapid.T, key string, version uint64) {
			require.Greater(t, version, highestVersions[key], "key %s", key)
			highestVersions[key] = version
		}
		t.Repeat(map[string]func(*rapid.T){
			"import": func(t *rapid.T) {
				key, importID, version := drawKey(t), rapid.Uint64Range(1, 4).Draw(t, "importID"), rapid.Uint64Range(1, 12).Draw(t, "version")
				line := fmt.Sprint(importID, key)
				switch {
				case isListed[line]:
				case rapid.Bool().Draw(t, "hasOnExpiry"):
					requireHigher(t, key, shard.importHold(importID, key, version))
				default:
					requireHigher(t, key, shard.importRecord(importID, key, version, 0))
				}
				isListed[line] = true
			},
			"put": func(t *rapid.T) {
				key := drawKey(t)
				message := buildPut(key, nil, 5)
				require.Nil(t, request.SetOnExpiry(message.Operations[0], []*onelogv1.Operation{
					{Type: rapid.SampledFrom([]onelogv1.OperationType{request.Delete, request.Put}).Draw(t, "type"), Key: []byte(drawKey(t))},
				}))
				requireHigher(t, key, shard.executeRequest(message).Results[0].Version)
			},
			"resume": func(*rapid.T) { shard.resumeShard() },
			"expire": func(*rapid.T) { shard.now += 10; shard.sweepAll() },
		})
	})
}

func TestImportedPut_ReusesNoVersionOfAnExpiredPutWithOnExpiry(t *testing.T) {
	shard := newTestShard(t)
	shard.importRecord(1, "{p}/other", 100, 0)
	version := shard.executeRequest(buildHold(t, "{p}/hold", 5, 1)).Results[0].Version
	shard.now += 10
	shard.sweepAll()
	require.Greater(t, shard.importRecord(1, "{p}/hold", version, 0), version)
}

func TestImportedPut_ReusesNoVersionThatAnEarlierRecordDeletesAtItsExpiry(t *testing.T) {
	shard, message := newTestShard(t), buildPut("{p}/hold", nil, 5)
	require.Nil(t, request.SetOnExpiry(message.Operations[0], []*onelogv1.Operation{{Type: request.Delete, Key: []byte("{p}/other")}}))
	shard.executeRequest(message)
	require.EqualValues(t, 100, shard.importRecord(1, "{p}/other", 100, 0))
	shard.now += 10
	shard.sweepAll()
	require.Greater(t, shard.importRecord(2, "{p}/other", 100, 0), uint64(100))
}
