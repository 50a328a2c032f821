package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/request"
	jsonv1 "github.com/dorellpay/onelog/proto/onelog/json/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// connectHTTP needs the administrator role, to read the nodes' HTTP addresses.
func (c *Connection) connectHTTP(ctx context.Context, options ConnectOptions) (Execute, error) {
	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	admin, err := cluster.ConnectExpecting(ctx, c.dialer.Dial, options.Client.Endpoints, options.Client.ClusterID)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	topology := admin.GetTopology()
	scheme := "http://"
	if c.dialer.TLS != nil {
		scheme = "https://"
	}
	transport := &http.Transport{TLSClientConfig: c.dialer.TLS, MaxIdleConnsPerHost: max(defaultWorkerCount, options.PoolSize), DisableCompression: true}
	c.closers = append(c.closers, transport.CloseIdleConnections)
	return newRetryingExecute(len(topology.Nodes), func(ctx context.Context, nodeIndex int, message *onelogv1.Request, identity *onelogv1.Idempotency) *onelogv1.Response {
		response, err := sendHTTP(ctx, transport, scheme+topology.Nodes[nodeIndex].HttpAddress, message, identity)
		if err != nil {
			return NewFailure(request.Unknown, onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, err)
		}
		return response
	}), nil
}

func sendHTTP(ctx context.Context, transport http.RoundTripper, origin string, message *onelogv1.Request, identity *onelogv1.Idempotency) (*onelogv1.Response, error) {
	header := http.Header{}
	if identity != nil {
		header.Set("Idempotency-Key", string(identity.Key))
		header.Set("Idempotency-Retention", fmt.Sprintf("%dms", identity.RetentionMs))
	}
	method, path, body := encodeHTTP(message, header)
	httpRequest, err := http.NewRequestWithContext(ctx, method, origin+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	// Without GetBody, the transport does not replay a write, so transmission_outcome is that of the attempt.
	httpRequest.Header, httpRequest.GetBody = header, nil
	httpResponse, err := transport.RoundTrip(httpRequest)
	if err != nil {
		return nil, err
	}
	defer httpResponse.Body.Close()
	if body, err = io.ReadAll(httpResponse.Body); err != nil {
		return nil, err
	}
	return decodeHTTP(message, httpResponse, body)
}

// encodeHTTP covers the requests of the workloads.
func encodeHTTP(message *onelogv1.Request, header http.Header) (method, path string, body []byte) {
	if scan := message.Scan; scan != nil {
		return http.MethodGet, fmt.Sprintf("/v1/scan?prefix=%s&limit=%d", url.QueryEscape(string(scan.Prefix)), scan.Limit), nil
	}
	first := message.Operations[0]
	key := url.PathEscape(string(first.Key))
	switch {
	case len(message.Operations) > 1:
		transaction := new(jsonv1.Transaction)
		for _, operation := range message.Operations {
			transaction.Operations = append(transaction.Operations, encodeOperation(operation))
		}
		body, _ = protojson.Marshal(transaction) // the keys are valid UTF-8
		return http.MethodPost, "/v1/txn", body
	case first.Type == request.Get:
		return http.MethodGet, "/v1/kv/" + key, nil
	case first.Type == request.Increment:
		body, _ = protojson.Marshal(&jsonv1.Parameters{Delta: &first.Delta, Min: first.Min})
		return http.MethodPost, "/v1/increment/" + key, body
	case first.ExpectedVersion != 0:
		header.Set("If-Match", fmt.Sprintf(`"%d"`, first.ExpectedVersion))
	default:
		header.Set("If-None-Match", "*")
	}
	if first.TtlMs == 0 {
		return http.MethodPut, "/v1/kv/" + key, first.Value
	}
	return http.MethodPut, fmt.Sprintf("/v1/kv/%s?ttl=%dms", key, first.TtlMs), first.Value
}

// encodeOperation covers a get, an increment, a delete of a version, and a put without a version.
func encodeOperation(operation *onelogv1.Operation) *jsonv1.Operation {
	parameters := &jsonv1.Parameters{KeyEncoding: &jsonv1.Parameters_Key{Key: string(operation.Key)}}
	switch operation.Type {
	case request.Get:
		return &jsonv1.Operation{Type: &jsonv1.Operation_Get{Get: parameters}}
	case request.Increment:
		parameters.Delta, parameters.Min, parameters.OmitResult = &operation.Delta, operation.Min, operation.OmitsResults
		return &jsonv1.Operation{Type: &jsonv1.Operation_Increment{Increment: parameters}}
	case request.Delete:
		parameters.Expected = &jsonv1.Parameters_IfVersion{IfVersion: operation.ExpectedVersion}
		return &jsonv1.Operation{Type: &jsonv1.Operation_Delete{Delete: parameters}}
	}
	parameters.ValueEncoding = &jsonv1.Parameters_ValueBase64{ValueBase64: operation.Value}
	parameters.IfAbsent = operation.Condition == onelogv1.Condition_CONDITION_ABSENT
	for _, nested := range request.DecodeOnExpiry(operation.OnExpiry) {
		parameters.OnExpiry = append(parameters.OnExpiry, encodeOperation(nested))
	}
	if operation.TtlMs != 0 {
		parameters.Ttl = new(fmt.Sprintf("%dms", operation.TtlMs))
	}
	return &jsonv1.Operation{Type: &jsonv1.Operation_Put{Put: parameters}}
}

func decodeHTTP(message *onelogv1.Request, httpResponse *http.Response, body []byte) (*onelogv1.Response, error) {
	response, status := &onelogv1.Response{Outcome: request.Applied}, httpResponse.StatusCode
	if isGet := message.Scan == nil && request.IsRead(message); isGet && status == http.StatusNotFound {
		response.Results = []*onelogv1.Result{{}}
		return response, nil
	} else if isGet && status == http.StatusOK {
		version, err := strconv.ParseUint(strings.Trim(httpResponse.Header.Get("ETag"), `"`), 10, 64)
		response.Results = []*onelogv1.Result{{Version: version, Value: body}}
		return response, err
	}
	var document struct {
		jsonapi.Error
		jsonapi.Transaction
		jsonapi.Page
	}
	if err := json.Unmarshal(body, &document); err != nil {
		return nil, fmt.Errorf("decode the body of HTTP status %d: %w", status, err)
	}
	switch status {
	case http.StatusOK:
	case http.StatusPreconditionFailed:
		response.Outcome = request.ConditionFailed
	default:
		response.Outcome = request.NotApplied
		if cmp.Or(document.TransmissionOutcome, document.Outcome) != request.FormatOutcome(request.NotApplied) {
			response.Outcome = request.Unknown
		}
		response.Error = &onelogv1.Error{Code: onelogv1.ErrorCode(onelogv1.ErrorCode_value["ERROR_CODE_"+strings.ToUpper(document.Code)]), Message: document.Message}
		return response, nil
	}
	records := append(document.Results, document.Records...) //nolint:gocritic // at most one of them is set
	if document.Record != nil {
		records = append(records, *document.Record)
	} else if response.Outcome == request.ConditionFailed {
		// The failed operation omits its result, which the other interfaces return as an empty one.
		records = append(records, jsonapi.Record{})
	}
	for _, record := range records {
		response.Results = append(response.Results, decodeRecord(record))
	}
	return response, nil
}

func decodeRecord(record jsonapi.Record) *onelogv1.Result {
	result := &onelogv1.Result{Key: record.KeyBase64, Value: record.ValueBase64}
	if record.Version != nil {
		result.Version = *record.Version
	}
	if expiry, err := time.Parse(time.RFC3339Nano, record.ExpiresAt); err == nil {
		result.ExpiresAtMs = uint64(expiry.UnixMilli())
	}
	if record.Key != nil {
		result.Key = []byte(*record.Key)
	}
	if record.Value != nil {
		result.Value = []byte(*record.Value)
		result.Counter, _ = strconv.ParseInt(*record.Value, 10, 64) // 0 unless it is a counter
	}
	return result
}
