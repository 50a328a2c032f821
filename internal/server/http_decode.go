package server

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const maxTimeout = 10 * time.Minute

// httpInput is an HTTP request to a known route.
type httpInput struct {
	key, body []byte
	query     url.Values
	header    http.Header
}

// decodeRequest refuses what it would otherwise ignore, because a misspelled ttl
// or a dropped condition changes the meaning of a write.
func (r *route) decodeRequest(httpRequest *http.Request, body []byte) (*onelogv1.Request, time.Duration, *onelogv1.Error) {
	query, err := url.ParseQuery(httpRequest.URL.RawQuery)
	if err != nil {
		return nil, 0, request.NewInvalidError("invalid query: %v", err)
	}
	for name, values := range query {
		if name != "timeout" && !slices.Contains(r.parameters, name) || len(values) > 1 {
			return nil, 0, request.NewInvalidError("query parameter %.40q is unknown or repeated; expected one of %q", name, append([]string{"timeout"}, r.parameters...))
		}
	}
	timeoutMs := uint64(defaultTimeout.Milliseconds())
	var failure *onelogv1.Error
	if query.Has("timeout") {
		if timeoutMs, failure = jsonapi.ParseDuration("timeout", query.Get("timeout")); failure != nil {
			return nil, 0, failure
		}
	}
	// The escaped path starts with r.path, so the decoded path does too.
	input := httpInput{key: []byte(httpRequest.URL.Path[len(r.path):]), body: body, query: query, header: httpRequest.Header}
	for _, name := range []string{"Idempotency-Key", "Idempotency-Retention", "If-Match", "If-None-Match"} {
		if len(input.header[name]) > 1 {
			return nil, 0, request.NewInvalidError("header %s is repeated", name)
		}
		if r.method == http.MethodPost && strings.HasPrefix(name, "If-") && input.header[name] != nil {
			return nil, 0, request.NewInvalidError("header %s applies only to PUT and DELETE", name)
		}
	}
	message, failure := r.decode(input)
	return message, time.Duration(min(timeoutMs, uint64(maxTimeout.Milliseconds()))) * time.Millisecond, failure
}

func (i httpInput) parseConsistency() (onelogv1.Consistency, *onelogv1.Error) {
	return jsonapi.ParseConsistency(cmp.Or(i.query.Get("consistency"), "linearizable"))
}

func decodeGet(input httpInput) (*onelogv1.Request, *onelogv1.Error) {
	consistency, failure := input.parseConsistency()
	return &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Get, Key: input.key}}, Consistency: consistency}, failure
}

func decodeScan(input httpInput) (*onelogv1.Request, *onelogv1.Error) {
	limit, err := strconv.ParseUint(cmp.Or(input.query.Get("limit"), "0"), 10, 32)
	if err != nil {
		return nil, request.NewInvalidError("limit %.40q is not an integer from 0 to %d", input.query.Get("limit"), request.MaxScanLimit)
	}
	consistency, failure := input.parseConsistency()
	return &onelogv1.Request{Scan: &onelogv1.ScanRequest{
		Prefix: []byte(input.query.Get("prefix")), StartAfter: []byte(input.query.Get("start_after")), Limit: uint32(limit), Consistency: consistency,
	}}, failure
}

func decodePut(input httpInput) (*onelogv1.Request, *onelogv1.Error) {
	operation := &onelogv1.Operation{Type: request.Put, Key: input.key, Value: input.body}
	failure := input.addCondition(operation)
	if failure == nil && input.query.Has("ttl") {
		operation.TtlMs, failure = jsonapi.ParseDuration("ttl", input.query.Get("ttl"))
	}
	return input.newWrite(failure, operation)
}

func decodeDelete(input httpInput) (*onelogv1.Request, *onelogv1.Error) {
	operation := &onelogv1.Operation{Type: request.Delete, Key: input.key}
	return input.newWrite(input.addCondition(operation), operation)
}

func decodeIncrement(input httpInput) (*onelogv1.Request, *onelogv1.Error) {
	operation, failure := jsonapi.DecodeIncrement(input.key, input.body)
	return input.newWrite(failure, operation)
}

func decodeCompareAndSet(input httpInput) (*onelogv1.Request, *onelogv1.Error) {
	operation, failure := jsonapi.DecodeCompareAndSet(input.key, input.body)
	return input.newWrite(failure, operation)
}

func decodeTransaction(input httpInput) (*onelogv1.Request, *onelogv1.Error) {
	operations, failure := jsonapi.DecodeTransaction(input.body)
	message, failure := input.newWrite(failure, operations...)
	if failure != nil {
		return nil, failure
	}
	return message, requireIdentity(message)
}

// addCondition applies If-Match and If-None-Match.
func (i httpInput) addCondition(operation *onelogv1.Operation) *onelogv1.Error {
	ifMatch, ifAbsent := i.header.Get("If-Match"), i.header["If-None-Match"] != nil
	if ifAbsent && i.header.Get("If-None-Match") != "*" {
		return request.NewInvalidError("If-None-Match is %.40q, expected *", i.header.Get("If-None-Match"))
	}
	if i.header["If-Match"] != nil && ifMatch != "*" {
		version, err := strconv.ParseUint(strings.Trim(ifMatch, `"`), 10, 64)
		if err != nil {
			return request.NewInvalidError(`If-Match is %.40q, expected * or one version such as "12"`, ifMatch)
		}
		operation.Condition, operation.ExpectedVersion = onelogv1.Condition_CONDITION_VERSION, version
	}
	return jsonapi.AddPresenceCondition(operation, ifAbsent, ifMatch == "*")
}

// newWrite adds the identity headers to operations, unless decoding them ended in failure.
func (i httpInput) newWrite(failure *onelogv1.Error, operations ...*onelogv1.Operation) (*onelogv1.Request, *onelogv1.Error) {
	message := &onelogv1.Request{Operations: operations}
	retention := i.header["Idempotency-Retention"]
	if i.header["Idempotency-Key"] != nil || retention != nil {
		message.Idempotency = &onelogv1.Idempotency{Key: []byte(i.header.Get("Idempotency-Key"))}
	}
	if failure == nil && retention != nil {
		message.Idempotency.RetentionMs, failure = jsonapi.ParseDuration("Idempotency-Retention", retention[0])
	}
	return message, failure
}
