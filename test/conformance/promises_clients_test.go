//go:build external && linux

package conformance_test

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/history"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// recordedClient gives the responses of a library or of HTTP one form, so that a repeat through another client is comparable.
type recordedClient struct {
	t    *testing.T
	name string
	// Only the Go client takes a request that has its own session.
	send, sendWithGo     func(*onelogv1.Request) *onelogv1.Response
	operationsByIdentity *sync.Map
}

func startAllClients(t *testing.T, c *faultyCluster) (clients []history.Client) {
	to := newTarget(c.Cluster.Cluster)
	sendWithGo, operations := libraries[0].startDriver(t, to).send, new(sync.Map)
	for _, current := range libraries {
		clients = append(clients, recordedClient{t, current.name, current.startDriver(t, to).send, sendWithGo, operations})
	}
	return append(clients, recordedClient{t, "http", newHTTPNodes(c).sendRequest, sendWithGo, operations})
}

// Do implements history.Client.
func (c recordedClient) Do(ctx context.Context, message *onelogv1.Request) *onelogv1.Response {
	deadline, _ := ctx.Deadline()
	sent, send := message.CloneVT(), c.send
	if sent.TimeoutMs = uint32(max(time.Until(deadline).Milliseconds(), 1)); sent.Session != nil {
		send = c.sendWithGo
	}
	if len(sent.Operations) > 1 && (c.name == "python" || c.name == "asyncio") {
		sent.Consistency = onelogv1.Consistency_CONSISTENCY_LINEARIZABLE // Python's transact has no other.
	}
	// The libraries do not show whether a scan has more records, so it asks for another one.
	limit := int(message.Scan.GetLimit())
	if limit != 0 && limit < request.MaxScanLimit {
		sent.Scan.Limit++
	}
	response := send(sent)
	if response.Outcome == onelogv1.Outcome_OUTCOME_UNSPECIFIED {
		c.t.Errorf("%s: %v has no outcome: %v", c.name, message, response)
		response.Outcome = request.Unknown
	}
	if response.More = limit != 0 && len(response.Results) > limit; response.More {
		response.Results = response.Results[:limit]
	}
	if response.Resolution != nil && response.Resolution.Outcome != request.NotApplied {
		response.Resolution.Error = nil
	}
	if isDefinite(response) {
		response.Error, response.IsRanged, response.IsReplayed = nil, false, false
	}
	operations, outcome := message.Operations, response.Outcome
	if message.Idempotency != nil {
		// A resolve returns the results of the first request with its identity.
		identity := fmt.Sprintf("%s %s", operations[0].Key, message.Idempotency.Key)
		if operations[0].Type != request.Resolve {
			c.operationsByIdentity.Store(identity, operations)
		} else if resolved, found := c.operationsByIdentity.Load(identity); found {
			operations, outcome = resolved.([]*onelogv1.Operation), response.Resolution.GetOutcome()
		}
	}
	for index, result := range response.Results {
		if outcome == request.ConditionFailed {
			index = int(response.FailedIndex)
		}
		if message.Scan == nil && index < len(operations) {
			normalizeResult(operations[index], result)
		}
	}
	return response
}

// normalizeResult removes the key that a library adds, and turns the text of an increment's value into its counter.
func normalizeResult(operation *onelogv1.Operation, result *onelogv1.Result) {
	if operation.Type != request.Append || result.Version == 0 {
		result.Key = nil
	}
	if operation.Type == request.Increment && len(result.Value) != 0 {
		result.Counter, _ = strconv.ParseInt(string(result.Value), 10, 64)
		result.Value = nil
	} else if operation.Type != request.Increment {
		result.Counter = 0
	}
}

func isDefinite(response *onelogv1.Response) bool {
	return response.Outcome == request.Applied || response.Outcome == request.ConditionFailed
}

// httpNodes sends each request to a random node's HTTP API, once.
type httpNodes []devtest.HTTPClient

func newHTTPNodes(c *faultyCluster) (nodes httpNodes) {
	for _, node := range c.GetNodes() {
		nodes = append(nodes, devtest.NewHTTPClient(node.HTTPAddress, nil))
	}
	return nodes
}

// httpReply has the fields of all replies.
type httpReply struct {
	jsonapi.Record
	Results, Records       []jsonapi.Record
	Outcome, Code, Message string
	FailedIndex            uint32 `json:"failed_index,string"`
}

func (nodes httpNodes) sendRequest(message *onelogv1.Request) *onelogv1.Response {
	timeout := time.Duration(message.TimeoutMs) * time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), timeout+100*time.Millisecond)
	defer cancel()
	method, path, body, query := http.MethodPost, "/v1/txn", []byte(nil), url.Values{"timeout": {timeout.String()}}
	var headers []string
	if !request.IsRead(message) {
		headers = []string{devtest.IdempotencyKeyHeader, cmp.Or(string(message.Idempotency.GetKey()), cryptorand.Text())}
	}
	switch scan := message.Scan; {
	case scan != nil:
		method, path = http.MethodGet, "/v1/scan"
		query.Set("prefix", string(scan.Prefix))
		query.Set("reverse", fmt.Sprint(scan.Reverse))
		query.Set("limit", fmt.Sprint(cmp.Or(scan.Limit, 100)))
		query.Set("consistency", strings.ToLower(strings.TrimPrefix(scan.Consistency.String(), "CONSISTENCY_")))
	case message.Operations[0].Type == request.Resolve:
		path = "/v1/resolve/" + url.PathEscape(string(message.Operations[0].Key))
	default:
		body, _ = json.Marshal(map[string]any{"operations": encodeOperations(message.Operations)})
	}
	received, err := nodes[rand.IntN(len(nodes))].SendOnce(ctx, method, path+"?"+query.Encode(), bytes.NewReader(body), headers...)
	if err != nil {
		return &onelogv1.Response{Outcome: request.Unknown, Error: &onelogv1.Error{Code: onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: err.Error()}}
	}
	var reply httpReply
	if err := json.Unmarshal([]byte(received.Body), &reply); err != nil {
		return &onelogv1.Response{Error: &onelogv1.Error{Message: fmt.Sprint(err, ": ", received.Body)}}
	}
	return reply.convertToResponse(received.Status)
}

func (r httpReply) convertToResponse(status int) *onelogv1.Response {
	if r.Outcome == "cancelled" {
		r.Outcome, r.Code = "not_applied", "cancelled"
	}
	response := &onelogv1.Response{
		Outcome: onelogv1.Outcome(onelogv1.Outcome_value["OUTCOME_"+strings.ToUpper(cmp.Or(r.Outcome, "applied"))]), FailedIndex: r.FailedIndex,
		Error: &onelogv1.Error{Code: onelogv1.ErrorCode(onelogv1.ErrorCode_value["ERROR_CODE_"+strings.ToUpper(r.Code)]), Message: r.Message},
	}
	records := append(r.Results, r.Records...) //nolint:gocritic // At most one of them has elements.
	if status == http.StatusPreconditionFailed {
		records = []jsonapi.Record{r.Record}
	} else if status == http.StatusOK && r.Outcome != "" {
		response.Resolution = &onelogv1.Resolution{Outcome: response.Outcome, Error: response.Error}
		response.Outcome = request.Applied
	}
	for _, record := range records {
		result := &onelogv1.Result{Key: []byte(getOrZero(record.Key)), Value: []byte(getOrZero(record.Value)), Version: getOrZero(record.Version)}
		result.ExpiresAtMs, result.IsOmitted = parseExpiry(record.ExpiresAt), record.Version == nil
		response.Results = append(response.Results, result)
	}
	return response
}

func getOrZero[Value any](pointer *Value) Value { return *cmp.Or(pointer, new(Value)) }

// parseExpiry returns 0 for an empty text.
func parseExpiry(text string) uint64 {
	expiry, _ := time.Parse(time.RFC3339Nano, text)
	return uint64(max(expiry.UnixMilli(), 0))
}

func encodeOperations(operations []*onelogv1.Operation) (encoded []map[string]any) {
	for _, operation := range operations {
		name := strings.Split(strings.ToLower(operation.Type.String()), "_")[2]
		fields := map[string]any{map[bool]string{false: "key", true: "prefix"}[name == "append"]: string(operation.Key)}
		setField := func(isSet bool, field string, value any) {
			if isSet {
				fields[field] = value
			}
		}
		setField(name == "put" || name == "append", "value", string(operation.Value))
		setField(name == "increment", "delta", operation.Delta)
		setField(operation.Min != nil, "min", operation.Min)
		setField(operation.Max != nil, "max", operation.Max)
		setField(operation.OmitsResults, "omit_result", true)
		setField(operation.TtlMs != 0, "ttl", fmt.Sprint(operation.TtlMs, "ms"))
		setField(len(operation.OnExpiry) != 0, "on_expiry", encodeOperations(request.DecodeOnExpiry(operation.OnExpiry)))
		setField(operation.Condition == onelogv1.Condition_CONDITION_ABSENT, "if_absent", true)
		setField(operation.Condition == onelogv1.Condition_CONDITION_PRESENT, "if_present", true)
		setField(operation.Condition == onelogv1.Condition_CONDITION_VERSION, "if_version", operation.ExpectedVersion)
		setField(operation.Condition == onelogv1.Condition_CONDITION_VALUE, "expected_value", string(operation.ExpectedValue))
		if name == "put" && operation.Condition == onelogv1.Condition_CONDITION_VALUE {
			name = "compare_and_set"
		}
		encoded = append(encoded, map[string]any{name: fields})
	}
	return encoded
}
