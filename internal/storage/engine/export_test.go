package engine

import (
	"github.com/dorellpay/onelog/internal/keyspace"
)

// SalvageShard is for the tests that import package snapshot. It requires that no compaction runs.
func (e *Engine) SalvageShard(span keyspace.Span) error {
	return e.salvageShard(e.findShard(span.StateKey))
}
