package engine

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// EmptyShard is the first state of a shard, which has no records.
type EmptyShard struct {
	Span  keyspace.Span
	State *nodev1.AppliedState
}

// CreateShards stores the shards of a new engine atomically and durably. Their
// states have one index and share one table, so the number of syncs does not
// depend on the number of shards.
func (e *Engine) CreateShards(ctx context.Context, shards []EmptyShard) error {
	if len(shards) == 0 {
		return nil
	}
	if err := e.beginCall(); err != nil {
		return err
	}
	defer e.calls.Done()
	writer := tableWriter{engine: e}
	defer writer.removeTables()
	compareKeys := func(a, b EmptyShard) int { return bytes.Compare(a.Span.StateKey, b.Span.StateKey) }
	for _, created := range slices.SortedFunc(slices.Values(shards), compareKeys) {
		if err := writer.addState(created.Span, created.State, newExpiryHistogram()); err != nil {
			return fmt.Errorf("create shard %d: %w", created.Span.Shard, err)
		}
	}
	err := writer.finishTable()
	if err == nil {
		err = e.ingestTables(ctx, writer.paths, pebble.KeyRange{})
	}
	if err != nil {
		return fmt.Errorf("create %d shards: %w", len(shards), err)
	}
	writer.paths = nil
	return nil
}
