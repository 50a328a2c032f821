package kv

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/shardtime"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func buildIncrement(sequence, firstUnanswered, expiresAt uint64) *onelogv1.Request {
	return &onelogv1.Request{
		Operations: []*onelogv1.Operation{{Type: onelogv1.OperationType_OPERATION_TYPE_INCREMENT, Key: []byte("counter"), Delta: 1}},
		Session:    &onelogv1.Session{ClientId: 7, Sequence: sequence, FirstUnanswered: firstUnanswered, ExpiresAtMs: expiresAt},
	}
}

func buildPut(key string, value []byte, ttl uint64) *onelogv1.Request {
	return &onelogv1.Request{Operations: []*onelogv1.Operation{
		{Type: onelogv1.OperationType_OPERATION_TYPE_PUT, Key: []byte(key), Value: value, TtlMs: ttl},
	}}
}

func buildGet(key string) *onelogv1.Operation {
	return &onelogv1.Operation{Type: onelogv1.OperationType_OPERATION_TYPE_GET, Key: []byte(key)}
}

func requireError(t *testing.T, response *onelogv1.Response, outcome onelogv1.Outcome, code onelogv1.ErrorCode) {
	t.Helper()
	require.Equal(t, outcome, response.Outcome)
	require.Equal(t, code, response.Error.GetCode())
}

func TestSession_RefusesLateDuplicateAfterItsResultIsDropped(t *testing.T) {
	for name, later := range map[string]func(*testShard){
		"answered": func(shard *testShard) { shard.executeRequest(buildIncrement(2, 2, 5000)) },
		"expired": func(shard *testShard) {
			shard.now = 50_000
			shard.executeRequest(buildIncrement(2, 1, 60_000))
		},
	} {
		t.Run(name, func(t *testing.T) {
			shard := newTestShard(t)
			shard.executeRequest(buildIncrement(1, 1, 5000))
			shard.applyAll()
			later(shard)
			shard.flushAll()
			shard.restartShard()
			shard.now = 1000

			requireError(t, shard.executeRequest(buildIncrement(1, 1, 5000)), onelogv1.Outcome_OUTCOME_UNKNOWN, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED)
			require.EqualValues(t, 3, shard.executeRequest(buildIncrement(3, 3, 60_000)).Results[0].Counter)
		})
	}
}

func TestSession_KeepsOnlyUnansweredResults(t *testing.T) {
	shard := newTestShard(t)
	const window, count = 10, 5000
	for sequence := uint64(1); sequence <= count; sequence++ {
		shard.executeRequest(buildIncrement(sequence, max(sequence, window)-window+1, 5000))
		shard.applyAll()
	}
	current := shard.state.sessions.sessions[7]
	require.Len(t, current.results, window)
	require.Less(t, len(current.responses), 1000)
	require.Equal(t, current.getSize(), shard.state.sessions.size)
	for sequence := uint64(count - window + 1); sequence <= count; sequence++ {
		require.EqualValues(t, sequence, shard.executeRequest(buildIncrement(sequence, 1, 5000)).Results[0].Counter)
	}
}

func TestIdempotencyKey_RefusesOtherParametersUntilItExpires(t *testing.T) {
	shard := newTestShard(t)
	send := func(value string) *onelogv1.Response {
		request := buildPut("key", []byte(value), 0)
		request.Idempotency = &onelogv1.Idempotency{Key: []byte("payment"), RetentionMs: 100}
		return shard.executeRequest(request)
	}
	require.EqualValues(t, 1, send("first").Results[0].Version)
	requireError(t, send("second"), onelogv1.Outcome_OUTCOME_NOT_APPLIED, onelogv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_MISMATCH)
	shard.flushAll()
	shard.now += 100 + minExtensionMs
	require.EqualValues(t, 2, send("second").Results[0].Version)
}

func TestReadRecords_NeedsTimeWhenExpiryIsAheadOfShardTime(t *testing.T) {
	shard := newTestShard(t)
	shard.executeRequest(buildPut("token", []byte("value"), 100))
	shard.applyAll()
	read := func(now uint64, consistency onelogv1.Consistency) (*onelogv1.Response, ReadStatus) {
		request := &onelogv1.Request{Operations: []*onelogv1.Operation{buildGet("token")}, Consistency: consistency}
		return shard.state.ReadRecords(newTask(request), now, &shard.scratch)
	}
	response, _ := read(1099, onelogv1.Consistency_CONSISTENCY_LINEARIZABLE)
	require.Equal(t, "value", string(response.Results[0].Value))
	_, status := read(1100, onelogv1.Consistency_CONSISTENCY_LINEARIZABLE)
	require.Equal(t, ReadNeedsTime, status)
	_, status = read(1100, onelogv1.Consistency_CONSISTENCY_STALE)
	require.Equal(t, ReadNeedsTime, status)

	shard.evaluator.OpenEntry(1100)
	shard.applyAll()
	response, _ = read(1000, onelogv1.Consistency_CONSISTENCY_LINEARIZABLE)
	require.Zero(t, response.Results[0].Version, "a slower clock must not revive the record")
}

func TestEvaluateRequest_RefusesOversizedResponse(t *testing.T) {
	shard := newTestShard(t)
	shard.executeRequest(buildPut("large", bytes.Repeat([]byte{1}, 1<<20), 0))
	request := buildPut("large", nil, 0)
	for range 5 {
		request.Operations = append([]*onelogv1.Operation{buildGet("large")}, request.Operations...)
	}
	requireError(t, shard.executeRequest(request), onelogv1.Outcome_OUTCOME_NOT_APPLIED, onelogv1.ErrorCode_ERROR_CODE_TOO_LARGE)
	require.Len(t, shard.executeRequest(&onelogv1.Request{Operations: request.Operations[:1]}).Results[0].Value, 1<<20)
}

func TestScanRecords_PagesThroughPrefix(t *testing.T) {
	shard := newTestShard(t)
	for _, key := range []string{"{p}/\xfe", "{p}/\xff", "{p}/\xff\x00", "{p}/\xff\xff", "{p}0"} {
		shard.executeRequest(buildPut(key, nil, 0))
	}
	shard.flushAll()
	scan := func(startAfter string) (keys []string, more bool) {
		task := newTask(&onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: []byte("{p}/\xff"), StartAfter: []byte(startAfter), Limit: 2}})
		lower, upper := task.GetScanBounds()
		response, _, err := task.ScanRecords(&boundedView{records: shard.engine, lower: lower, upper: upper}, shardtime.Time{Deadline: shard.now}, shard.now)
		require.NoError(t, err)
		for _, result := range response.Results {
			keys = append(keys, string(result.Key))
		}
		return keys, response.More
	}
	keys, more := scan("")
	require.Equal(t, []string{"{p}/\xff", "{p}/\xff\x00"}, keys)
	require.True(t, more)
	keys, more = scan(keys[1])
	require.Equal(t, []string{"{p}/\xff\xff"}, keys)
	require.False(t, more)
	keys, _ = scan("{q}")
	require.Empty(t, keys)
}

func FuzzApplyEntry(f *testing.F) {
	shard := newTestShard(f)
	shard.executeRequest(buildIncrement(1, 1, 5000))
	shard.applyAll()
	f.Add(shard.log[0], shard.state.Export().Sessions)
	f.Fuzz(func(t *testing.T, entry, sessions []byte) {
		state, err := NewState(&nodev1.AppliedState{Sessions: sessions})
		if err != nil {
			return
		}
		if _, err := state.ApplyEntry(entry); err != nil {
			return
		}
		reloaded, err := NewState(state.Export())
		require.NoError(t, err)
		require.True(t, state.Export().EqualVT(reloaded.Export()))
	})
}
