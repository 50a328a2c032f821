package engine

import (
	"bytes"
	"cmp"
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

// maxCreatedTableCount bounds the syncs of CreateShards. More shards than that share
// tables until their first compaction, and damage to such a table is not confined.
const maxCreatedTableCount = 256

// CreateShards stores the shards of a new engine atomically and durably. Their states have one index.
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
	maxTableCount := cmp.Or(e.tuning.MaxCreatedTableCount, maxCreatedTableCount)
	shardsPerTable := (len(shards) + maxTableCount - 1) / maxTableCount
	for index, created := range slices.SortedFunc(slices.Values(shards), compareKeys) {
		err := writer.addState(created.Span, storedState{applied: created.State, histogram: newExpiryHistogram(), lacksMainResults: e.allowsRuns(runSet{})})
		if count := index + 1; err == nil && (count%shardsPerTable == 0 || count == len(shards)) {
			err = writer.finishTable()
		}
		if err != nil {
			return fmt.Errorf("create shard %d: %w", created.Span.Shard, err)
		}
	}
	if err := e.ingestTables(ctx, writer.paths, pebble.KeyRange{}, nil); err != nil {
		return fmt.Errorf("create %d shards: %w", len(shards), err)
	}
	writer.paths = nil
	return nil
}
