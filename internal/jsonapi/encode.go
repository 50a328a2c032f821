package jsonapi

import (
	"fmt"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Record is the result of an operation or one record of a scan. A key or value
// that is not UTF-8 appears in base64 instead.
type Record struct {
	Key         *string `json:"key,omitempty"`
	KeyBase64   []byte  `json:"key_base64,omitempty"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
	// Version is nil for an operation that omits its result.
	Version   *uint64 `json:"version,string,omitempty"`
	ExpiresAt string  `json:"expires_at,omitempty"`
	// IsErased marks a stored result whose partition was erased since.
	IsErased bool `json:"erased,omitempty"`
}

// Transaction is the reply to an applied transaction.
type Transaction struct {
	Results []Record `json:"results"`
}

// Page is the reply to a scan.
type Page struct {
	Records              []Record `json:"records"`
	More                 bool     `json:"more"`
	NextStartAfter       *string  `json:"next_start_after,omitempty"`
	NextStartAfterBase64 []byte   `json:"next_start_after_base64,omitempty"`
	NextEndBefore        *string  `json:"next_end_before,omitempty"`
	NextEndBeforeBase64  []byte   `json:"next_end_before_base64,omitempty"`
}

// Resolution is the reply to a resolve.
type Resolution struct {
	Results []Record `json:"results"`
	// Outcome is applied, condition_failed, cancelled with a Message that names the partition key, or not_applied with Code.
	Outcome     string  `json:"outcome"`
	Code        string  `json:"code,omitempty"`
	Message     string  `json:"message,omitempty"`
	FailedIndex *uint32 `json:"failed_index,string,omitempty"`
}

// Error is the reply to any request that was not applied.
type Error struct {
	Code    string `json:"code"`
	Reason  string `json:"reason,omitempty"`
	Message string `json:"message"`
	Outcome string `json:"outcome,omitempty"`
	// TransmissionOutcome is set if Outcome is unknown only because a library or proxy may have sent the request before.
	TransmissionOutcome string `json:"transmission_outcome,omitempty"`
	// FailedIndex and Record describe a failed condition and the state that it saw.
	FailedIndex *uint32 `json:"failed_index,string,omitempty"`
	*Record
}

// NotFound is the reply to a get of an absent key.
var NotFound = Error{Code: "not_found", Message: "key not found"}

func encodeBytes(data []byte) (text *string, binary []byte) {
	if utf8.Valid(data) {
		return new(string(data)), nil
	}
	return nil, data
}

// FormatExpiry formats a record's expiry in RFC 3339. It is empty for no expiry.
func FormatExpiry(result *onelogv1.Result) string {
	if result.ExpiresAtMs == 0 {
		return ""
	}
	return time.UnixMilli(int64(result.ExpiresAtMs)).UTC().Format(time.RFC3339Nano)
}

func newRecord(result *onelogv1.Result, hasValue bool) Record {
	if result.IsOmitted {
		return Record{}
	}
	record := Record{Version: &result.Version, ExpiresAt: FormatExpiry(result), IsErased: result.IsErased}
	if len(result.Key) > 0 {
		record.Key, record.KeyBase64 = encodeBytes(result.Key)
	}
	if hasValue && result.Version != 0 {
		record.Value, record.ValueBase64 = encodeBytes(result.Value)
	}
	return record
}

// NewResult converts the result of an applied operation.
func NewResult(operation *onelogv1.Operation, result *onelogv1.Result) Record {
	if operation.OmitsResults {
		return Record{}
	}
	record := newRecord(result, operation.Type == request.Get)
	if operation.Type == request.Increment && !result.IsErased {
		record.Value = new(strconv.FormatInt(result.Counter, 10))
	}
	return record
}

// NewTransaction converts the response to an applied transaction.
func NewTransaction(message *onelogv1.Request, response *onelogv1.Response) Transaction {
	results := make([]Record, len(response.Results))
	for index, result := range response.Results {
		if !request.OmitsResult(message.Operations, index) {
			results[index] = NewResult(message.Operations[index], result)
		}
	}
	return Transaction{Results: results}
}

// NewPage converts the response to a scan.
func NewPage(response *onelogv1.Response) Page {
	page := Page{Records: make([]Record, len(response.Results)), More: response.More}
	if len(response.NextStartAfter) > 0 {
		page.NextStartAfter, page.NextStartAfterBase64 = encodeBytes(response.NextStartAfter)
	}
	if len(response.NextEndBefore) > 0 {
		page.NextEndBefore, page.NextEndBeforeBase64 = encodeBytes(response.NextEndBefore)
	}
	for index, result := range response.Results {
		page.Records[index] = newRecord(result, true)
	}
	return page
}

// NewResolution converts the response to an applied resolve. A stored result does not name
// the types of its operations, so an empty value and a counter of 0 are omitted.
func NewResolution(response *onelogv1.Response) Resolution {
	outcome, failure := response.Resolution.GetOutcome(), response.Resolution.GetError()
	resolution := Resolution{Outcome: request.FormatOutcome(outcome), Results: make([]Record, len(response.Results))}
	switch {
	case failure.GetCode() == onelogv1.ErrorCode_ERROR_CODE_CANCELLED:
		resolution.Outcome, resolution.Message = request.FormatCode(failure.Code), failure.Message
	case failure != nil:
		resolution.Code, resolution.Message, resolution.FailedIndex = request.FormatCode(failure.Code), failure.Message, &response.FailedIndex
	case outcome == request.ConditionFailed:
		resolution.FailedIndex = &response.FailedIndex
	}
	for index, result := range response.Results {
		resolution.Results[index] = newRecord(result, len(result.Value) > 0)
		if result.Counter != 0 {
			resolution.Results[index].Value = new(strconv.FormatInt(result.Counter, 10))
		}
	}
	return resolution
}

// NewError converts a response whose outcome is not applied, unknown or condition
// failed. message is needed only for the last.
func NewError(message *onelogv1.Request, response *onelogv1.Response) Error {
	outcome := request.FormatOutcome(response.Outcome)
	if response.Outcome != request.ConditionFailed {
		failure := response.Error
		return Error{Code: request.FormatCode(failure.GetCode()), Reason: request.FormatReason(failure.GetReason()), Message: failure.GetMessage(), Outcome: outcome}
	}
	operation, result := message.Operations[response.FailedIndex], response.Results[0]
	record := newRecord(result, request.RevealsValue(operation))
	var reason string
	switch {
	case request.OmitsResult(message.Operations, int(response.FailedIndex)):
		record, reason = Record{}, fmt.Sprintf("the counter plus delta %d is outside the bounds", operation.Delta)
		if operation.Condition != onelogv1.Condition_CONDITION_NONE && operation.Min == nil && operation.Max == nil {
			reason = "the key is absent"
		} else if operation.Condition != onelogv1.Condition_CONDITION_NONE {
			reason = "the key is absent, or " + reason
		}
	case result.IsErased:
		reason = "the condition failed, and the partition was erased since"
	case operation.Type == request.Increment && (result.Version != 0 || operation.Condition == onelogv1.Condition_CONDITION_NONE):
		record = NewResult(operation, result)
		reason = fmt.Sprintf("counter %d plus delta %d is outside the bounds", result.Counter, operation.Delta)
	case result.Version == 0:
		reason = "the key is absent"
	case operation.Condition == onelogv1.Condition_CONDITION_ABSENT:
		reason = fmt.Sprintf("the key is present with version %d", result.Version)
	case operation.Condition == onelogv1.Condition_CONDITION_VALUE:
		reason = fmt.Sprintf("the value at version %d differs from the expected value", result.Version)
	case operation.Condition == onelogv1.Condition_CONDITION_VERSION && operation.ExpectedVersion != request.UnassignedVersion:
		reason = fmt.Sprintf("the version is %d, expected %d", result.Version, operation.ExpectedVersion)
	default:
		reason = fmt.Sprintf("the version is %d, which the condition excludes", result.Version)
	}
	if len(message.Operations) > 1 {
		reason = fmt.Sprintf("operation %d: %s", response.FailedIndex, reason)
	}
	return Error{Code: outcome, Message: reason, Outcome: outcome, FailedIndex: &response.FailedIndex, Record: &record}
}
