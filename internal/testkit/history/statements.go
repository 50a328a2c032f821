package history

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The requests and the model of Config.HasStatements.

const (
	// entryPrefix selects the records that the appends of a partition create.
	entryPrefix = "/entries/"
	// entrySeparator ends each value in entryList.values, and occurs in none.
	entrySeparator = "\n"

	checkType  = onelogv1.OperationType_OPERATION_TYPE_CHECK
	appendType = onelogv1.OperationType_OPERATION_TYPE_APPEND
)

func (p *partition) getEntryPrefix() []byte { return []byte("{" + p.name + "}" + entryPrefix) }

func isEntryScan(scan *onelogv1.ScanRequest) bool {
	return bytes.HasSuffix(scan.GetPrefix(), []byte(entryPrefix))
}

func (p *partition) newCheck(random *rand.Rand) *onelogv1.Operation {
	operation := p.newHoldWrite(firstHoldKey+random.IntN(2), random, 1)
	operation.Type, operation.Value, operation.Condition = checkType, nil, max(operation.Condition, onelogv1.Condition_CONDITION_ABSENT)
	return operation
}

// newStatementRequest returns a request without an identity.
func (p *partition) newStatementRequest(random *rand.Rand) *onelogv1.Request {
	consistency := onelogv1.Consistency(random.IntN(2))
	switch choice := random.IntN(8); {
	case choice == 0:
		return &onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: []byte("{" + p.name + "}" + scannedPrefix), Reverse: true, Consistency: consistency}}
	case choice == 1:
		return &onelogv1.Request{Operations: []*onelogv1.Operation{p.newCheck(random), p.newGet(balanceKey)}, Consistency: consistency}
	case choice < 4 || p.unknownCount >= maxUnknownCount || p.writeCount == 0:
		return &onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: p.getEntryPrefix(), Reverse: true, Limit: 1 + random.Uint32N(8), Consistency: consistency}}
	}
	p.writeCount++
	operations := []*onelogv1.Operation{{Type: appendType, Key: p.getEntryPrefix(), Value: fmt.Append(nil, "entry ", p.writeCount)}}
	if random.IntN(2) == 0 {
		increment := p.newIncrement(balanceKey, random)
		increment.Condition = onelogv1.Condition_CONDITION_PRESENT
		operations = append(operations, increment)
	}
	if random.IntN(3) == 0 {
		operations = append(operations, p.newCheck(random))
	}
	return &onelogv1.Request{Operations: operations}
}

// entryList is the model of the appends of one partition key.
type entryList struct {
	values string
	// lastKey is the highest key that a response has revealed.
	lastKey string
}

// appendValue reports whether an append can have result, which is nil unless the append is known to be applied.
func (l *entryList) appendValue(operation *onelogv1.Operation, result *onelogv1.Result) bool {
	l.values += string(operation.Value) + entrySeparator
	if result == nil {
		return true
	}
	previousKey := l.lastKey
	l.lastKey = string(result.Key)
	return l.lastKey > previousKey && l.lastKey == fmt.Sprintf("%s%020d", operation.Key, result.Version)
}

// matchScan reports whether response has the newest entries.
func (l *entryList) matchScan(scan *onelogv1.ScanRequest, response *onelogv1.Response) bool {
	var values string
	for _, result := range slices.Backward(response.Results) {
		values += string(result.Value) + entrySeparator
	}
	entryCount := strings.Count(l.values, entrySeparator)
	return strings.HasSuffix(l.values, values) && len(response.Results) == min(entryCount, int(scan.Limit)) && response.More == (entryCount > int(scan.Limit))
}

func isCancelled(response *onelogv1.Response) bool {
	return response.Error.GetCode() == onelogv1.ErrorCode_ERROR_CODE_CANCELLED
}

// resolveCall resolves the idempotency key of call, and records what it learns as an attempt of that call.
func (w *Workload) resolveCall(ctx context.Context, current *worker, call *Call) {
	call.MayBeCancelled = true
	attempt := w.sendRequest(ctx, current, &onelogv1.Request{
		Operations:  []*onelogv1.Operation{{Type: onelogv1.OperationType_OPERATION_TYPE_RESOLVE, Key: call.Request.Operations[0].Key}},
		Idempotency: call.Request.Idempotency,
	})
	if response := attempt.Response; response.Resolution != nil {
		response.Outcome, response.Error, response.Resolution = response.Resolution.Outcome, response.Resolution.Error, nil
	} else if !isFinalError(response) {
		return
	}
	call.Attempts = append(call.Attempts, attempt)
}

// checkCancellations verifies that a cancelled call was resolved, and has no result. Summarize
// omits it from the other checks, so any effect of it is a violation there.
func checkCancellations(calls History, result *CheckResult) {
	for _, call := range calls {
		if !slices.ContainsFunc(call.Attempts, func(attempt Attempt) bool { return isCancelled(attempt.Response) }) {
			continue
		}
		result.CheckedCount++
		if !call.MayBeCancelled || isDefinite(call.Summarize().Response) {
			result.addViolation("a call was cancelled although it had a result or no resolve: %v", call)
		}
	}
}
