package kv

import (
	"bytes"

	"github.com/dorellpay/onelog/internal/keyspace"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// selectImportedRecord returns the record that an imported put leaves, given the
// key's current record. The key's version never falls, and never names two
// contents. Importing a record twice changes nothing.
func selectImportedRecord(imported *onelogv1.Imported, current, next keyspace.Record, lastVersion uint64) keyspace.Record {
	switch {
	case current.Version == 0:
		next.Version = imported.Version
	case len(imported.IdempotencyKey) > 0:
		// A caller may already have seen the existing result.
		return current
	case imported.Version > current.Version:
		next.Version = imported.Version
	case next.ExpiresAt == current.ExpiresAt && bytes.Equal(next.Value, current.Value):
		return current
	default:
		next.Version = lastVersion + 1
	}
	return next
}

// fitsOperations reports whether a stored response can answer operationCount
// operations. Only a damaged import stores one that cannot.
func fitsOperations(response *onelogv1.Response, operationCount int) bool {
	return int(response.FailedIndex) < operationCount &&
		(response.Outcome != onelogv1.Outcome_OUTCOME_APPLIED || len(response.Results) == operationCount)
}
