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
	key, body     []byte
	query         url.Values
	header        http.Header
	preconditions preconditions
}

// parseQuery refuses what it would otherwise ignore, because a misspelled ttl changes
// the meaning of a write. The timeout is 0 unless the query names one.
func (r *route) parseQuery(rawQuery string) (url.Values, time.Duration, *onelogv1.Error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, 0, request.NewInvalidError("invalid query: %v", err)
	}
	for name, values := range query {
		if name != "timeout" && !slices.Contains(r.parameters, name) || len(values) > 1 {
			return nil, 0, request.NewInvalidError("query parameter %.40q is unknown or repeated; expected one of %q", name, append([]string{"timeout"}, r.parameters...))
		}
	}
	var timeoutMs uint64
	var failure *onelogv1.Error
	if query.Has("timeout") {
		if timeoutMs, failure = jsonapi.ParseDuration("timeout", query.Get("timeout")); failure != nil {
			return nil, 0, failure
		}
	}
	return query, time.Duration(min(timeoutMs, uint64(maxTimeout.Milliseconds()))) * time.Millisecond, nil
}

// decodeRequest refuses a condition that it would otherwise drop.
func (r *route) decodeRequest(httpRequest *http.Request, query url.Values, body []byte) (*onelogv1.Request, *onelogv1.Error) {
	// The escaped path starts with r.path, so the decoded path does too.
	input := httpInput{key: []byte(httpRequest.URL.Path[len(r.path):]), body: body, query: query, header: httpRequest.Header}
	failure := r.checkHeaders(input.header)
	if failure == nil {
		input.preconditions, failure = parsePreconditions(input.header)
	}
	if failure != nil {
		return nil, failure
	}
	return r.decode(input)
}

func (r *route) checkHeaders(header http.Header) *onelogv1.Error {
	switch {
	case len(header[idempotencyKeyHeader]) > 1 || len(header["Idempotency-Retention"]) > 1:
		return request.NewInvalidError("header Idempotency-Key or Idempotency-Retention is repeated")
	case r.path != recordPath && (header["If-Match"] != nil || header["If-None-Match"] != nil):
		return request.NewInvalidError("headers If-Match and If-None-Match apply only to %sKEY", recordPath)
	case header["Content-Range"] != nil:
		// RFC 9110, section 14.5: the part would replace the whole value.
		return request.NewInvalidError("header Content-Range is not supported: send the whole value")
	}
	return nil
}

// findContentCoding returns the first Content-Encoding other than identity, or "".
func findContentCoding(header http.Header) string {
	for coding := range strings.SplitSeq(strings.Join(header["Content-Encoding"], ","), ",") {
		if coding = strings.TrimSpace(coding); coding != "" && !strings.EqualFold(coding, "identity") {
			return coding
		}
	}
	return ""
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
	allowEmpty, allowEmptyFailure := input.parseBool("allow_empty")
	reverse, reverseFailure := input.parseBool("reverse")
	consistency, failure := input.parseConsistency()
	return &onelogv1.Request{Scan: &onelogv1.ScanRequest{
		Prefix: []byte(input.query.Get("prefix")), StartAfter: []byte(input.query.Get("start_after")), Limit: uint32(limit), Consistency: consistency,
		AllowEmpty: allowEmpty, Reverse: reverse, EndBefore: []byte(input.query.Get("end_before")),
	}}, cmp.Or(allowEmptyFailure, reverseFailure, failure)
}

func (i httpInput) parseBool(name string) (bool, *onelogv1.Error) {
	value, err := strconv.ParseBool(cmp.Or(i.query.Get(name), "false"))
	if err != nil {
		return false, request.NewInvalidError("%s %.40q is neither true nor false", name, i.query.Get(name))
	}
	return value, nil
}

func decodePut(input httpInput) (*onelogv1.Request, *onelogv1.Error) {
	return decodeValueWrite(request.Put, input)
}

func decodeAppend(input httpInput) (*onelogv1.Request, *onelogv1.Error) {
	return decodeValueWrite(request.Append, input)
}

func decodeResolve(input httpInput) (*onelogv1.Request, *onelogv1.Error) {
	return input.newWrite(nil, &onelogv1.Operation{Type: request.Resolve, Key: input.key})
}

func decodeErase(input httpInput) (*onelogv1.Request, *onelogv1.Error) {
	return input.newWrite(nil, &onelogv1.Operation{Type: request.Erase, Key: input.key})
}

// decodeValueWrite decodes an operation whose value is the body.
func decodeValueWrite(operationType onelogv1.OperationType, input httpInput) (*onelogv1.Request, *onelogv1.Error) {
	operation := &onelogv1.Operation{Type: operationType, Key: input.key, Value: input.body}
	input.addCondition(operation)
	var failure *onelogv1.Error
	if input.query.Has("ttl") {
		operation.TtlMs, failure = jsonapi.ParseDuration("ttl", input.query.Get("ttl"))
	}
	return input.newWrite(failure, operation)
}

func decodeDelete(input httpInput) (*onelogv1.Request, *onelogv1.Error) {
	operation := &onelogv1.Operation{Type: request.Delete, Key: input.key}
	input.addCondition(operation)
	return input.newWrite(nil, operation)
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

// newWrite adds the identity headers to operations, unless decoding them ended in failure.
func (i httpInput) newWrite(failure *onelogv1.Error, operations ...*onelogv1.Operation) (*onelogv1.Request, *onelogv1.Error) {
	message := &onelogv1.Request{Operations: operations}
	if failure == nil {
		message.Idempotency, failure = i.parseIdentity()
	}
	return message, failure
}
