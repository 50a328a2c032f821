package history

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/dorellpay/onelog/internal/testkit/history/serializability"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// checkTransactions runs the checks across partition keys.
func checkTransactions(calls History) (serializable, conserved CheckResult) {
	transactions, sources := convertToTransactions(calls)
	verdict := serializability.Check(transactions)
	conserved = CheckResult{Name: CheckConservation, CheckedCount: verdict.AuditCount, ViolationCount: verdict.FindingCounts[serializability.KindConservation]}
	serializable = CheckResult{
		Name: CheckSerializable, CheckedCount: len(transactions),
		ViolationCount: verdict.FindingCounts[serializability.KindCycle] + verdict.FindingCounts[serializability.KindValue],
	}
	for _, finding := range verdict.Findings {
		example := fmt.Sprintf("%s: %s", finding.Kind, finding.Message)
		for _, index := range finding.Transactions[:min(len(finding.Transactions), maxExampleCount)] {
			example += fmt.Sprintf("; T%d is %v", index, sources[index])
		}
		if finding.Kind == serializability.KindConservation {
			conserved.Examples = append(conserved.Examples, example)
		} else {
			serializable.Examples = append(serializable.Examples, example)
		}
	}
	return serializable, conserved
}

// convertToTransactions returns the transaction of each call in sources. It omits stale reads, refused requests,
// and all operations on a key that is ever given an expiry.
func convertToTransactions(calls History) (transactions []serializability.Transaction, sources History) {
	expiresByKey := map[string]bool{}
	for _, call := range calls {
		for _, operation := range call.Request.Operations {
			key := string(operation.Key)
			expiresByKey[key] = expiresByKey[key] || operation.TtlMs != 0 || operation.ExpiresAtMs != 0
		}
	}
	keys := slices.Sorted(maps.Keys(expiresByKey))
	for _, call := range calls {
		summary := call.Summarize()
		transaction := serializability.Transaction{
			StartTime: summary.CallTime, EndTime: summary.ReturnTime, IsFinalRead: call.IsFinalRead,
			IsUnknown: summary.Response.Outcome == onelogv1.Outcome_OUTCOME_UNKNOWN && call.IsWrite(),
		}
		switch {
		case !isDefinite(summary.Response) && !transaction.IsUnknown, getConsistency(call.Request) == onelogv1.Consistency_CONSISTENCY_STALE:
			continue
		case isEntryScan(call.Request.Scan):
			transaction.Operations = convertEntryScan(call.Request.Scan, summary.Response)
		case call.Request.Scan != nil:
			transaction.Operations = convertScan(call.Request.Scan, summary.Response, keys)
		case summary.Response.Outcome == onelogv1.Outcome_OUTCOME_CONDITION_FAILED && call.IsInLedger && summary.Response.Results[0].Version == 0:
			// The declined increment may have omitted its result.
		case summary.Response.Outcome == onelogv1.Outcome_OUTCOME_CONDITION_FAILED:
			transaction.Operations = convertDecline(call.Request, summary.Response)
		default:
			transaction.Operations = convertOperations(call.Request, summary.Response)
		}
		transaction.Operations = slices.DeleteFunc(transaction.Operations, func(operation serializability.Operation) bool { return expiresByKey[operation.Key] })
		transactions, sources = append(transactions, transaction), append(sources, call)
	}
	return transactions, sources
}

func newReadOperation(key []byte, version uint64, value []byte, hasValue bool) serializability.Operation {
	return serializability.Operation{Type: serializability.Read, Key: string(key), Version: version, Value: string(value), HasValue: hasValue}
}

// convertScan reads the keys of the page. A complete scan also finds every other key under its prefix absent.
func convertScan(scan *onelogv1.ScanRequest, response *onelogv1.Response, sortedKeys []string) (operations []serializability.Operation) {
	isPresent := map[string]bool{}
	for _, result := range response.Results {
		operations, isPresent[string(result.Key)] = append(operations, newReadOperation(result.Key, result.Version, result.Value, true)), true
	}
	if response.More || len(scan.StartAfter) > 0 {
		return operations
	}
	index, _ := slices.BinarySearch(sortedKeys, string(scan.Prefix))
	for ; index < len(sortedKeys) && strings.HasPrefix(sortedKeys[index], string(scan.Prefix)); index++ {
		if !isPresent[sortedKeys[index]] {
			operations = append(operations, serializability.Operation{Type: serializability.Read, Key: sortedKeys[index]})
		}
	}
	return operations
}

// convertEntryScan reads the list of entries, if the page has all of them.
func convertEntryScan(scan *onelogv1.ScanRequest, response *onelogv1.Response) []serializability.Operation {
	if response.More {
		return nil
	}
	read := serializability.Operation{Type: serializability.ReadList, Key: string(scan.Prefix)}
	for _, result := range listAscending(scan, response) {
		read.Values = append(read.Values, string(result.Value))
	}
	return []serializability.Operation{read}
}

// convertDecline reads the key of the failed condition, unless its state comes from a discarded write of the same request.
func convertDecline(request *onelogv1.Request, response *onelogv1.Response) (operations []serializability.Operation) {
	earlier := request.Operations[:min(int(response.FailedIndex), len(request.Operations))]
	for _, observed := range listObservations(request, response) {
		isDiscarded := slices.ContainsFunc(earlier, func(operation *onelogv1.Operation) bool {
			return isWriteOperation(operation) && string(operation.Key) == string(observed.key)
		})
		if !isDiscarded {
			operations = append(operations, newReadOperation(observed.key, observed.version, observed.value, observed.hasValue))
		}
	}
	return operations
}

// convertOperations takes an applied request, or one with an unknown outcome. A result without a version reveals nothing of a write.
func convertOperations(request *onelogv1.Request, response *onelogv1.Response) (operations []serializability.Operation) {
	for index, operation := range request.Operations {
		result := &onelogv1.Result{}
		if index < len(response.Results) {
			result = response.Results[index]
		}
		switch operation.Condition {
		case onelogv1.Condition_CONDITION_ABSENT:
			operations = append(operations, newReadOperation(operation.Key, 0, nil, false))
		case onelogv1.Condition_CONDITION_VERSION:
			operations = append(operations, newReadOperation(operation.Key, operation.ExpectedVersion, nil, false))
		}
		converted := serializability.Operation{Key: string(operation.Key), Version: result.Version}
		switch operation.Type {
		case onelogv1.OperationType_OPERATION_TYPE_GET:
			converted = newReadOperation(operation.Key, result.Version, result.Value, true)
		case onelogv1.OperationType_OPERATION_TYPE_PUT:
			converted.Type, converted.Value = serializability.Put, string(operation.Value)
		case onelogv1.OperationType_OPERATION_TYPE_DELETE:
			converted.Type = serializability.Delete
		case onelogv1.OperationType_OPERATION_TYPE_INCREMENT:
			converted.Type, converted.Delta, converted.Value = serializability.Increment, operation.Delta, strconv.FormatInt(result.Counter, 10)
		case checkType:
			converted = newReadOperation(operation.Key, result.Version, nil, false)
		case appendType:
			converted = serializability.Operation{Type: serializability.Append, Key: string(operation.Key), Value: string(operation.Value)}
		default:
			// A new type must not pass unchecked.
			panic(fmt.Sprintf("operation type %v has no conversion", operation.Type))
		}
		operations = append(operations, converted)
	}
	return operations
}
