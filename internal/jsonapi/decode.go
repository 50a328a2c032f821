// Package jsonapi converts between the API's messages and the text and JSON
// forms that HTTP and the command line share.
package jsonapi

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/dorellpay/onelog/internal/request"
	jsonv1 "github.com/dorellpay/onelog/proto/onelog/json/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// MaxDocumentSize bounds a JSON request. It fits the largest transaction in base64.
const MaxDocumentSize = 2 * request.MaxRequestSize

// uncountedDocumentSize is the size up to which operations are decoded before
// they are counted. Decoded, an empty operation is 20 times larger.
const uncountedDocumentSize = 64 << 10

const (
	// maxObjectCount fits the largest transaction with the longest lists of on_expiry, at two objects per operation.
	maxObjectCount = 1 + 2*request.MaxOperationCount*(1+request.MaxOnExpiryCount)
	// maxDocumentDepth admits an on_expiry within another, which validation then names.
	maxDocumentDepth = 8
)

// checkObjectCount also refuses a syntax error, after which protojson could accept uncounted objects.
func checkObjectCount(document []byte) *onelogv1.Error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(document), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	for count := 0; count <= maxObjectCount; {
		token, err := decoder.ReadToken()
		switch {
		case err != nil:
			return request.NewInvalidError("invalid JSON: %.200v", err)
		case decoder.StackDepth() == 0:
			return nil
		case token.Kind() == '{':
			count++
		}
	}
	return request.NewTooLargeError("count of JSON objects so far", maxObjectCount+1, maxObjectCount)
}

// DecodeTransaction decodes {"operations": [...]}.
func DecodeTransaction(document []byte) ([]*onelogv1.Operation, *onelogv1.Error) {
	document = bytes.TrimPrefix(document, []byte("\uFEFF"))
	if len(document) > uncountedDocumentSize {
		var outline struct {
			Operations []struct{} `json:"operations"`
		}
		// Unlike encoding/json, this library refuses a repeated name and ignores other cases, so no second list hides the first.
		if err := json.Unmarshal(document, &outline); err != nil {
			return nil, request.NewInvalidError("invalid JSON: %.200v", err)
		}
		if count := len(outline.Operations); count > request.MaxOperationCount {
			return nil, request.NewTooLargeError("operation count", count, request.MaxOperationCount)
		}
	}
	var transaction jsonv1.Transaction
	if failure := decodeDocument(document, &transaction); failure != nil {
		return nil, failure
	}
	return convertOperations("operation", transaction.Operations)
}

// DecodeOnExpiry adds the JSON list of operations in document to put.
func DecodeOnExpiry(put *onelogv1.Operation, document []byte) *onelogv1.Error {
	var parameters jsonv1.Parameters
	failure := decodeDocument(slices.Concat([]byte(`{"on_expiry":`), document, []byte("}")), &parameters)
	if failure != nil {
		return failure
	}
	return addOnExpiry(put, parameters.OnExpiry)
}

// addOnExpiry treats an empty list as none.
func addOnExpiry(put *onelogv1.Operation, list []*jsonv1.Operation) *onelogv1.Error {
	if len(list) == 0 {
		return nil
	}
	operations, failure := convertOperations("on_expiry", list)
	if failure != nil {
		return failure
	}
	return request.SetOnExpiry(put, operations)
}

func convertOperations(name string, list []*jsonv1.Operation) ([]*onelogv1.Operation, *onelogv1.Error) {
	operations := make([]*onelogv1.Operation, len(list))
	for index, operation := range list {
		var failure *onelogv1.Error
		if operations[index], failure = convertOperation(operation); failure != nil {
			failure.Message = fmt.Sprintf("%s %d: %s", name, index, failure.Message)
			return nil, failure
		}
	}
	return operations, nil
}

// DecodeIncrement decodes the parameters of an increment of key.
func DecodeIncrement(key, document []byte) (*onelogv1.Operation, *onelogv1.Error) {
	return decodeParameters(key, document, convertIncrement)
}

// DecodeCompareAndSet decodes the parameters of a compare-and-set of key.
func DecodeCompareAndSet(key, document []byte) (*onelogv1.Operation, *onelogv1.Error) {
	return decodeParameters(key, document, convertCompareAndSet)
}

func decodeParameters(key, document []byte, convert func(*jsonv1.Parameters) (*onelogv1.Operation, *onelogv1.Error)) (*onelogv1.Operation, *onelogv1.Error) {
	var parameters jsonv1.Parameters
	if failure := decodeDocument(document, &parameters); failure != nil {
		return nil, failure
	}
	if parameters.KeyEncoding != nil {
		return nil, request.NewInvalidError("the key belongs in the path, not in the body")
	}
	parameters.KeyEncoding = &jsonv1.Parameters_KeyBase64{KeyBase64: key}
	return convert(&parameters)
}

func decodeDocument(document []byte, message proto.Message) *onelogv1.Error {
	if len(document) > uncountedDocumentSize && bytes.Count(document, []byte("{")) > maxObjectCount {
		if failure := checkObjectCount(document); failure != nil {
			return failure
		}
	}
	err := protojson.UnmarshalOptions{RecursionLimit: maxDocumentDepth}.Unmarshal(document, message)
	if err == nil {
		return refuseNull(document)
	}
	// The library's message quotes the offending token, which can be a large value.
	return request.NewInvalidError("invalid JSON: %.200s", strings.TrimSpace(strings.TrimPrefix(err.Error(), "proto:")))
}

func convertOperation(operation *jsonv1.Operation) (*onelogv1.Operation, *onelogv1.Error) {
	switch typed := operation.Type.(type) {
	case *jsonv1.Operation_Get:
		return convertParameters(request.Get, typed.Get)
	case *jsonv1.Operation_Put:
		return convertParameters(request.Put, typed.Put)
	case *jsonv1.Operation_Delete:
		return convertParameters(request.Delete, typed.Delete)
	case *jsonv1.Operation_Increment:
		return convertIncrement(typed.Increment)
	case *jsonv1.Operation_CompareAndSet:
		return convertCompareAndSet(typed.CompareAndSet)
	case *jsonv1.Operation_Check:
		return convertParameters(request.Check, typed.Check)
	case *jsonv1.Operation_Append:
		return convertParameters(request.Append, typed.Append)
	default:
		return nil, request.NewInvalidError("expected one of get, put, delete, increment, compare_and_set, check and append")
	}
}

func convertIncrement(parameters *jsonv1.Parameters) (*onelogv1.Operation, *onelogv1.Error) {
	if parameters.Delta == nil {
		return nil, request.NewInvalidError("an increment requires delta")
	}
	return convertParameters(request.Increment, parameters)
}

func convertCompareAndSet(parameters *jsonv1.Parameters) (*onelogv1.Operation, *onelogv1.Error) {
	if parameters.Expected == nil {
		return nil, request.NewInvalidError("a compare-and-set requires expected_value or expected_version")
	}
	return convertParameters(request.Put, parameters)
}

// convertParameters leaves fields that do not fit operationType to request.Validate.
func convertParameters(operationType onelogv1.OperationType, parameters *jsonv1.Parameters) (*onelogv1.Operation, *onelogv1.Error) {
	if (operationType == request.Put || operationType == request.Append) && parameters.ValueEncoding == nil {
		return nil, request.NewInvalidError("a put, compare-and-set or append requires value or value_base64")
	}
	prefix := append(parameters.GetPrefixBase64(), parameters.GetPrefix()...)
	if (operationType == request.Append) != (len(prefix) > 0) {
		return nil, request.NewInvalidError("an append requires prefix or prefix_base64, and every other operation key or key_base64")
	}
	// Of each pair of encodings, at most one is set.
	operation := &onelogv1.Operation{
		Type:            operationType,
		Key:             append(parameters.GetKeyBase64(), parameters.GetKey()...),
		Value:           append(parameters.GetValueBase64(), parameters.GetValue()...),
		ExpectedValue:   append(parameters.GetExpectedValueBase64(), parameters.GetExpectedValue()...),
		ExpectedVersion: max(parameters.GetIfVersion(), parameters.GetExpectedVersion()),
		Delta:           parameters.GetDelta(),
		Min:             parameters.Min,
		Max:             parameters.Max,
		OmitsResults:    parameters.OmitResult,
	}
	if operationType == request.Append {
		operation.Key = prefix
	}
	switch parameters.Expected.(type) {
	case nil:
	case *jsonv1.Parameters_IfVersion, *jsonv1.Parameters_ExpectedVersion:
		operation.Condition = onelogv1.Condition_CONDITION_VERSION
	default:
		operation.Condition = onelogv1.Condition_CONDITION_VALUE
	}
	failure := AddPresenceCondition(operation, parameters.IfAbsent, parameters.IfPresent)
	if failure == nil && parameters.Ttl != nil {
		operation.TtlMs, failure = ParseDuration("ttl", *parameters.Ttl)
	}
	if failure == nil {
		failure = addOnExpiry(operation, parameters.OnExpiry)
	}
	return operation, failure
}

// AddPresenceCondition sets the condition absent or present, if one is asked for.
func AddPresenceCondition(operation *onelogv1.Operation, ifAbsent, ifPresent bool) *onelogv1.Error {
	switch {
	case !ifAbsent && !ifPresent:
	case ifAbsent && ifPresent || operation.Condition != onelogv1.Condition_CONDITION_NONE:
		return request.NewInvalidError("an operation takes at most one condition")
	case ifAbsent:
		operation.Condition = onelogv1.Condition_CONDITION_ABSENT
	default:
		operation.Condition = onelogv1.Condition_CONDITION_PRESENT
	}
	return nil
}

// ParseDuration parses a positive duration such as "30s" or "7d" to milliseconds.
func ParseDuration(name, text string) (uint64, *onelogv1.Error) {
	duration, err := request.ParseDuration(text)
	if err != nil {
		return 0, request.NewInvalidError("%s %.40q is not a duration such as 30s, 24h or 7d", name, text)
	}
	return request.ConvertDuration(name, duration)
}

// ParseConsistency parses "linearizable", "follower" or "stale".
func ParseConsistency(text string) (onelogv1.Consistency, *onelogv1.Error) {
	consistency, found := onelogv1.Consistency_value["CONSISTENCY_"+strings.ToUpper(text)]
	if !found {
		return 0, request.NewInvalidError("consistency %.40q is not linearizable, follower or stale", text)
	}
	return onelogv1.Consistency(consistency), nil
}
