package request_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestValidate_AcceptsRequestAtEveryLimit(t *testing.T) {
	key := append([]byte("{a}"), make([]byte, request.MaxKeySize-3)...)
	message := &onelogv1.Request{Idempotency: &onelogv1.Idempotency{Key: make([]byte, request.MaxIdempotencyKeySize)}}
	remainingSize := request.MaxRequestSize - request.MaxOperationCount*request.MaxKeySize
	for range request.MaxOperationCount {
		value := make([]byte, min(remainingSize, request.MaxValueSize))
		remainingSize -= len(value)
		message.Operations = append(message.Operations, &onelogv1.Operation{Type: request.Put, Key: key, Value: value, TtlMs: uint64(request.MaxTTL.Milliseconds())})
	}
	slot, failure := request.Validate(message)
	require.Nil(t, failure)
	require.Equal(t, keyspace.GetSlot([]byte("a")), slot)

	message.Operations[request.MaxOperationCount-1].Value = []byte{0}
	_, failure = request.Validate(message)
	require.Equal(t, onelogv1.ErrorCode_ERROR_CODE_TOO_LARGE, failure.GetCode())
}

func TestValidate_RefusesFieldsThatDoNotFit(t *testing.T) {
	session := &onelogv1.Session{ClientId: 1, Sequence: 1, ExpiresAtMs: 1}
	for message, modify := range map[string]func(*onelogv1.Request, *onelogv1.Operation){
		"operation type 99": func(_ *onelogv1.Request, o *onelogv1.Operation) { o.Type = 99 },
		"import_position applies only": func(r *onelogv1.Request, o *onelogv1.Operation) {
			r.ImportPosition, o.Type = &onelogv1.ImportPosition{ImportId: 1}, request.Delete
		},
		"import_position index 2048": func(r *onelogv1.Request, _ *onelogv1.Operation) {
			r.ImportPosition = &onelogv1.ImportPosition{ImportId: 1, Index: request.MaxImportBatchSize}
		},
		"ends_import excludes": func(r *onelogv1.Request, o *onelogv1.Operation) {
			r.ImportPosition, o.Imported = &onelogv1.ImportPosition{ImportId: 1, EndsImport: true}, &onelogv1.Imported{Version: 1}
		},
		"only to a put":             func(_ *onelogv1.Request, o *onelogv1.Operation) { o.Type, o.TtlMs = request.Delete, 1 },
		"only to an increment":      func(_ *onelogv1.Request, o *onelogv1.Operation) { o.Delta = 1 },
		"expires_at_ms exclude":     func(_ *onelogv1.Request, o *onelogv1.Operation) { o.TtlMs, o.ExpiresAtMs = 1, 1 },
		"100 years":                 func(_ *onelogv1.Request, o *onelogv1.Operation) { o.TtlMs = math.MaxUint64 },
		"expires_at_ms 184":         func(_ *onelogv1.Request, o *onelogv1.Operation) { o.ExpiresAtMs = math.MaxUint64 },
		"condition -1":              func(_ *onelogv1.Request, o *onelogv1.Operation) { o.Condition = -1 },
		"a put, delete or check":    func(_ *onelogv1.Request, o *onelogv1.Operation) { o.Type, o.Condition = request.Get, 1 },
		"CONDITION_VERSION":         func(_ *onelogv1.Request, o *onelogv1.Operation) { o.ExpectedVersion = 1 },
		"CONDITION_VALUE":           func(_ *onelogv1.Request, o *onelogv1.Operation) { o.ExpectedValue = o.Key },
		"needs an identity":         func(r *onelogv1.Request, _ *onelogv1.Operation) { r.Operations = slices.Repeat(r.Operations, 2) },
		"operation 1: key is empty": func(r *onelogv1.Request, _ *onelogv1.Operation) { r.Operations = append(r.Operations, nil) },
		"only to reads":             func(r *onelogv1.Request, _ *onelogv1.Operation) { r.Consistency = 1 },
		"consistency 9":             func(r *onelogv1.Request, o *onelogv1.Operation) { r.Consistency, o.Type = 9, request.Get },
		"a scan excludes":           func(r *onelogv1.Request, _ *onelogv1.Operation) { r.Scan = &onelogv1.ScanRequest{} },
		"nonzero client_id":         func(r *onelogv1.Request, _ *onelogv1.Operation) { r.Session = &onelogv1.Session{} },
		"idempotency exclude": func(r *onelogv1.Request, _ *onelogv1.Operation) {
			r.Session, r.Idempotency = session, &onelogv1.Idempotency{}
		},
		"first_unanswered 2": func(r *onelogv1.Request, _ *onelogv1.Operation) {
			r.Session = session.CloneVT()
			r.Session.FirstUnanswered = 2
		},
	} {
		operation := &onelogv1.Operation{Type: request.Put, Key: []byte("key")}
		invalid := &onelogv1.Request{Operations: []*onelogv1.Operation{operation}}
		_, failure := request.Validate(invalid)
		require.Nil(t, failure)
		modify(invalid, operation)
		_, failure = request.Validate(invalid)
		require.Equal(t, onelogv1.ErrorCode_ERROR_CODE_INVALID, failure.GetCode(), message)
		require.Contains(t, failure.Message, message)
	}
}

func TestConvertDuration_RoundsUpWithoutOverflow(t *testing.T) {
	for duration, expected := range map[time.Duration]uint64{1: 1, time.Millisecond: 1, time.Millisecond + 1: 2, math.MaxInt64: math.MaxInt64/1_000_000 + 1} {
		actual, failure := request.ConvertDuration("ttl", duration)
		require.Nil(t, failure)
		require.Equal(t, expected, actual)
	}
}

func TestValidate_BoundsIgnoredAndUnknownFields(t *testing.T) {
	padding := make([]byte, 2*request.MaxRequestSize)
	ignored := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Get, Key: []byte("key")}}, Idempotency: &onelogv1.Idempotency{Key: padding}}
	unknown := &onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: []byte("{a}")}}
	unknown.Scan.ProtoReflect().SetUnknown(padding)
	for _, message := range []*onelogv1.Request{ignored, unknown} {
		_, failure := request.Validate(message)
		require.Equal(t, onelogv1.ErrorCode_ERROR_CODE_TOO_LARGE, failure.GetCode())
	}
}
