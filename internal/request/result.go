package request

import (
	"slices"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The memory of results, in bytes.
const (
	// ResultOverhead estimates one result apart from its key and value.
	ResultOverhead = 128
	// MaxResultSize bounds the keys and values in the results of one request.
	MaxResultSize = 4 << 20
	// SmallResultSize is the result size that the charge of every request covers.
	SmallResultSize = 1 << 10
	// resultCopyCount copies exist at once: a fetched record and its result, and
	// later the result and its encoding.
	resultCopyCount = 2
)

// GetResultSize returns the size that Request.max_result_size limits.
func GetResultSize(response *onelogv1.Response) (size int) {
	for _, result := range response.Results {
		size += ResultOverhead + len(result.Key) + len(result.Value)
	}
	return size
}

// GetResultCharge returns the bytes of budget.Pools.Results that results of size need.
func GetResultCharge(size int) int64 {
	if size <= SmallResultSize {
		return 0
	}
	return resultCopyCount * int64(size)
}

// MayHaveLargeResults reports whether request can need more than SmallResultSize.
func MayHaveLargeResults(request *onelogv1.Request) bool {
	return request.Scan != nil || len(request.Operations)*ResultOverhead > SmallResultSize/2 || slices.ContainsFunc(request.Operations, hasVariableResult)
}

func hasVariableResult(operation *onelogv1.Operation) bool {
	return CopiesValue(operation) || operation.Type == Append || operation.Type == Resolve
}

// CopiesValue reports whether operation's result can have the key's value as bytes.
func CopiesValue(operation *onelogv1.Operation) bool {
	return operation.Type != Increment && RevealsValue(operation)
}
