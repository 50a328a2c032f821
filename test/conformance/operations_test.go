//go:build external

package conformance_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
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

// internalTypes are the operations that only the command line and the nodes send.
var internalTypes = []onelogv1.OperationType{
	onelogv1.OperationType_OPERATION_TYPE_UNSPECIFIED, onelogv1.OperationType_OPERATION_TYPE_RESUME, onelogv1.OperationType_OPERATION_TYPE_END_WAITING_PARTS,
}

func TestOperations_AreAllSupported(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3})
	runForEachLibrary(t, func(t *testing.T, current library) {
		to, sentTypes := newTarget(cluster).addProxies(t), map[onelogv1.OperationType]bool{}
		to.proxies.setActions(func(attempt *onelogv1.Request) action {
			for _, operation := range attempt.Operations {
				sentTypes[operation.Type] = true
			}
			assert.True(t, request.IsRead(attempt) || request.HasIdentity(attempt), "a write has no identity")
			return action{}
		})
		d := current.startDriver(t, to)
		for index, check := range []func(driver, string){
			checkRecords, checkConditions, checkCounters, checkTransactions, checkIdempotencyKeys, checkErasure, checkExpiry, checkScans, checkLimits,
		} {
			check(d, fmt.Sprintf("{%s:%d:é𝄞}/", current.name, index))
		}
		to.proxies.clearActions()
		for number, name := range onelogv1.OperationType_name {
			kind := onelogv1.OperationType(number)
			assert.True(t, sentTypes[kind] || slices.Contains(internalTypes, kind), "add %s to the libraries in clients/ and this test, or to internalTypes", name)
		}
	})
}

func (d driver) requireError(expected onelogv1.ErrorCode, message *onelogv1.Request) {
	d.t.Helper()
	failure := d.requireOutcome(request.NotApplied, message).Error
	require.Equal(d.t, expected, failure.Code, failure.Message)
	require.NotEmpty(d.t, failure.Message)
}

func (d driver) requireValue(expected, key string) {
	d.t.Helper()
	require.Equal(d.t, expected, string(d.requireApplied(newGet(key))[0].Value))
}

func checkRecords(d driver, prefix string) {
	key, value := prefix+"a", strings.Repeat("\x00\xff\xc3binary\n", 100_000)
	require.Zero(d.t, d.requireApplied(newGet(key))[0].Version)
	version := d.requireApplied(newOperation(request.Put, key, value))[0].Version
	for consistency := range onelogv1.Consistency_name {
		read := &onelogv1.Request{Operations: []*onelogv1.Operation{newGet(key)}, Consistency: onelogv1.Consistency(consistency)}
		devtest.WaitUntil(d.t, "the record is read", func() bool {
			result := d.requireOutcome(request.Applied, read).Results[0]
			isCurrent := result.Version == version && string(result.Value) == value
			require.True(d.t, isCurrent || read.Consistency == onelogv1.Consistency_CONSISTENCY_STALE)
			return isCurrent
		})
	}
	d.requireApplied(newOperation(request.Put, key, ""))
	require.Greater(d.t, d.requireApplied(newGet(key))[0].Version, version)
	d.requireApplied(newOperation(request.Delete, key, ""))
	require.Zero(d.t, d.requireApplied(newGet(key))[0].Version)
}

func checkConditions(d driver, prefix string) {
	for _, kind := range []onelogv1.OperationType{request.Put, request.Delete, request.Check} {
		// Version 0 and the empty value are conditions too.
		for _, test := range []struct {
			condition     onelogv1.Condition
			versionFactor uint64
			value         string
			holds         bool
		}{
			{onelogv1.Condition_CONDITION_ABSENT, 0, "", false}, {onelogv1.Condition_CONDITION_PRESENT, 0, "", true},
			{onelogv1.Condition_CONDITION_VERSION, 1, "", true}, {onelogv1.Condition_CONDITION_VERSION, 0, "", false},
			{onelogv1.Condition_CONDITION_VERSION, math.MaxUint64, "", false},
			{onelogv1.Condition_CONDITION_VALUE, 0, "old", true}, {onelogv1.Condition_CONDITION_VALUE, 0, "", false},
		} {
			version := d.requireApplied(newOperation(request.Put, prefix, "old"))[0].Version
			operation := newOperation(kind, prefix, "")
			operation.Condition, operation.ExpectedVersion, operation.ExpectedValue = test.condition, test.versionFactor*version, []byte(test.value)
			if test.holds {
				d.requireApplied(operation)
			} else {
				require.Equal(d.t, version, d.requireOutcome(request.ConditionFailed, newRequest(operation)).Results[0].Version)
			}
		}
	}
}

func checkCounters(d driver, prefix string) {
	for _, delta := range []int64{math.MaxInt64, math.MinInt64, 1<<53 + 1} {
		key := fmt.Sprint(prefix, delta)
		require.Equal(d.t, delta, d.requireApplied(newIncrement(key, delta))[0].Counter)
		d.requireValue(fmt.Sprint(delta), key)
	}
	d.requireError(onelogv1.ErrorCode_ERROR_CODE_OVERFLOW, newRequest(newIncrement(fmt.Sprint(prefix, math.MaxInt64), 1)))
	d.requireApplied(newOperation(request.Put, prefix+"text", "1.5"), newIncrement(prefix, 5))
	d.requireError(onelogv1.ErrorCode_ERROR_CODE_NOT_INTEGER, newRequest(newIncrement(prefix+"text", 1)))
	below, above, absent := newIncrement(prefix, -6), newIncrement(prefix, 1), newIncrement(prefix+"absent", 1)
	below.Min, above.Max, absent.Condition = new(int64(0)), new(int64(0)), onelogv1.Condition_CONDITION_PRESENT
	require.EqualValues(d.t, 5, d.requireOutcome(request.ConditionFailed, newRequest(below)).Results[0].Counter)
	d.requireOutcome(request.ConditionFailed, newRequest(above))
	d.requireOutcome(request.ConditionFailed, newRequest(absent))
}

func checkTransactions(d driver, prefix string) {
	results := d.requireApplied(newIncrement(prefix+"a", 7), newGet(prefix+"a"), newOperation(request.Append, prefix+"log/", "entry"), newGet(prefix+"b"))
	require.Equal(d.t, "7", string(results[1].Value))
	require.Equal(d.t, fmt.Sprintf("%slog/%020d", prefix, results[2].Version), string(results[2].Key))
	require.Zero(d.t, results[3].Version)
	debit := newIncrement(prefix+"a", -8)
	debit.Min = new(int64(0))
	require.EqualValues(d.t, 1, d.requireOutcome(request.ConditionFailed, newRequest(newIncrement(prefix+"b", 8), debit)).FailedIndex)
	d.requireValue("", prefix+"b")

	other := "{other:" + prefix[1:]
	debit.Delta, debit.OmitsResults = -2, true
	results = d.requireApplied(debit, newIncrement(other, 2), newGet(prefix+"b"))
	require.Zero(d.t, results[0].Counter)
	require.Equal(d.t, []bool{true, true, false}, []bool{results[0].IsOmitted, results[1].IsOmitted, results[2].IsOmitted})
	debit.Delta = -6
	require.True(d.t, d.requireOutcome(request.ConditionFailed, newRequest(debit)).Results[0].IsOmitted)
	results = d.requireApplied(newGet(other), newGet(prefix+"a"))
	require.Equal(d.t, "2 5", fmt.Sprintf("%s %s", results[0].Value, results[1].Value))
}

func checkErasure(d driver, prefix string) {
	credit := newKeyedRequest("credit", newIncrement(prefix+"a", 3))
	require.False(d.t, d.requireOutcome(request.Applied, credit).Results[0].IsErased)
	d.requireApplied(newOperation(request.Erase, prefix, ""))
	require.True(d.t, d.requireOutcome(request.Applied, credit).Results[0].IsErased)
	d.requireValue("", prefix+"a")
}

func checkIdempotencyKeys(d driver, prefix string) {
	resolve := func(key string) *onelogv1.Response {
		return d.requireOutcome(request.Applied, newKeyedRequest(key, newOperation(request.Resolve, prefix, "")))
	}
	credit, debit := newKeyedRequest("credit", newIncrement(prefix, 3)), newKeyedRequest("debit", newIncrement(prefix, -4))
	credit.Idempotency.RetentionMs, debit.Operations[0].Min = 3600_000, new(int64(0))
	for range 2 {
		require.EqualValues(d.t, 3, d.requireOutcome(request.Applied, credit).Results[0].Counter)
	}
	d.requireOutcome(request.ConditionFailed, debit)
	d.requireError(onelogv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_MISMATCH, newKeyedRequest("credit", newIncrement(prefix, 4)))
	d.requireError(onelogv1.ErrorCode_ERROR_CODE_INVALID, newKeyedRequest("", newIncrement(prefix, 4)))
	require.Equal(d.t, request.Applied, resolve("credit").Resolution.Outcome)
	require.EqualValues(d.t, 3, resolve("credit").Results[0].Counter)
	require.Equal(d.t, request.ConditionFailed, resolve("debit").Resolution.Outcome)
	require.Equal(d.t, onelogv1.ErrorCode_ERROR_CODE_CANCELLED, resolve("late").Resolution.Error.Code)
	d.requireError(onelogv1.ErrorCode_ERROR_CODE_CANCELLED, newKeyedRequest("late", newIncrement(prefix, 1)))
}

func checkExpiry(d driver, prefix string) {
	for _, operation := range []*onelogv1.Operation{newOperation(request.Put, prefix+"a", "v"), newIncrement(prefix+"b", 1), newOperation(request.Append, prefix+"c", "v")} {
		operation.TtlMs = uint64((48 * time.Hour).Milliseconds())
		key := string(operation.Key)
		if result := d.requireApplied(operation)[0]; operation.Type == request.Append {
			key = string(result.Key)
		}
		require.WithinDuration(d.t, time.Now().Add(48*time.Hour), time.UnixMilli(int64(d.requireApplied(newGet(key))[0].ExpiresAtMs)), time.Hour)
	}
	hold := newOperation(request.Put, prefix+"hold", "25")
	hold.TtlMs = 1
	require.Nil(d.t, request.SetOnExpiry(hold, []*onelogv1.Operation{newIncrement(prefix+"balance", 25)}))
	d.requireApplied(hold)
	devtest.WaitUntil(d.t, "the hold is refunded", func() bool { return string(d.requireApplied(newGet(prefix + "balance"))[0].Value) == "25" })
}

func checkScans(d driver, prefix string) {
	var keys []string
	for len(keys) < 1100 { // More than one page.
		var puts []*onelogv1.Operation
		for range 100 {
			keys = append(keys, fmt.Sprintf("%s%04d", prefix, len(keys)))
			puts = append(puts, newOperation(request.Put, keys[len(keys)-1], "v"))
		}
		d.requireApplied(puts...)
	}
	for _, isReverse := range []bool{false, true} {
		scanKeys := func(scan *onelogv1.ScanRequest) (found []string) {
			scan.Prefix, scan.Reverse = []byte(prefix), isReverse
			for _, result := range d.requireOutcome(request.Applied, &onelogv1.Request{Scan: scan}).Results {
				require.Equal(d.t, "v", string(result.Value))
				found = append(found, string(result.Key))
			}
			if isReverse {
				slices.Reverse(found)
			}
			return found
		}
		require.Equal(d.t, keys, scanKeys(&onelogv1.ScanRequest{}))
		require.Equal(d.t, keys[3:1090], scanKeys(&onelogv1.ScanRequest{StartAfter: []byte(keys[2]), EndBefore: []byte(keys[1090])}))
		require.Equal(d.t, map[bool][]string{false: keys[:1050], true: keys[50:]}[isReverse], scanKeys(&onelogv1.ScanRequest{Limit: 1050}))
	}
	require.Empty(d.t, d.requireOutcome(request.Applied, &onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: []byte(prefix + "x")}}).Results)
}

func checkLimits(d driver, prefix string) {
	d.requireError(onelogv1.ErrorCode_ERROR_CODE_INVALID, newRequest(newGet("")))
	d.requireError(onelogv1.ErrorCode_ERROR_CODE_INVALID, newRequest())
	d.requireError(onelogv1.ErrorCode_ERROR_CODE_TOO_LARGE, newRequest(newOperation(request.Put, prefix, strings.Repeat("x", 5<<20))))
	d.requireError(onelogv1.ErrorCode_ERROR_CODE_TOO_LARGE, newRequest(slices.Repeat([]*onelogv1.Operation{newIncrement(prefix, 1)}, 129)...))
}

// A wrong shard would cost only a redirect, but sequence numbers count within each shard.
func TestSessions_CountWithinTheShardOfEachKey(t *testing.T) {
	const shardCount = 23
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: shardCount})
	keys := []string{"acct:7", "{acct:7}/balance", "hold/{acct:7}/{x}", "{}/{a}", "{a", "{{a}}", "}{b}", "a}", "é"}
	for size := range 100 {
		keys = append(keys, strings.Repeat("0123456789abcdefé", 6)[:size/17*18]+strings.Repeat("x", size%17+1))
	}
	runForEachLibrary(t, func(t *testing.T, current library) {
		to, lastSessions := newTarget(cluster).addProxies(t), map[uint32]*onelogv1.Session{}
		to.proxies.setActions(func(attempt *onelogv1.Request) action {
			shardID := keyspace.GetShard(keyspace.GetSlot(attempt.Operations[0].Key), shardCount)
			assert.Equal(t, attempt.Session.Sequence, attempt.Session.FirstUnanswered)
			if !attempt.Session.EqualVT(lastSessions[shardID]) {
				assert.Equal(t, lastSessions[shardID].GetSequence()+1, attempt.Session.Sequence, "%s", attempt.Operations[0].Key)
			}
			lastSessions[shardID] = attempt.Session
			return action{answer: &onelogv1.Response{Outcome: request.Applied, Results: []*onelogv1.Result{{Version: 1}}}}
		})
		d := current.startDriver(t, to)
		for _, key := range keys {
			d.requireApplied(newOperation(request.Put, key, ""))
		}
	})
}
