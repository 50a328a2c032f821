package bulk

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/dorellpay/onelog/internal/request"
)

// epochTable reveals a trust-disks during an import. That changes no routing, unlike a recovery or a restore, but raises the
// epoch of each trusted shard. The put of a version counter returns the epoch.
//
// Invariants:
//   - A shard is in the table, and the table in the checkpoint, before a line is sent to that shard.
//   - A run begins, and succeeds, only if each shard of the table then answers with the same epoch.
type epochTable struct {
	// Shards is indexed by shard ID.
	Shards map[uint32]shardEpoch `json:"shards"`
	// IsComplete is unset if an earlier release has sent lines. It knew only the epoch 0.
	IsComplete bool `json:"is_complete"`
}

type shardEpoch struct {
	// Key belongs to the shard, and the import may write it.
	Key   []byte `json:"key"`
	Epoch uint64 `json:"epoch"`
}

// recordEpoch returns ErrRecovered if the shard has had another epoch.
func (t *epochTable) recordEpoch(shardID uint32, key []byte, epoch uint64) error {
	if known, isKnown := t.Shards[shardID]; known.Epoch != epoch && (isKnown || !t.IsComplete) {
		return fmt.Errorf("shard %d: %w", shardID, ErrRecovered)
	}
	if t.Shards == nil {
		t.Shards = map[uint32]shardEpoch{}
	}
	t.Shards[shardID] = shardEpoch{Key: bytes.Clone(key), Epoch: epoch}
	return nil
}

// writeToKnownShards writes line to each shard of the epochTable.
func (l *lane) writeToKnownShards(ctx context.Context, line numberedRecord) error {
	var records []numberedRecord
	for _, shardID := range slices.Sorted(maps.Keys(l.epochs.Shards)) {
		line.key = l.epochs.Shards[shardID].Key
		records = append(records, line)
	}
	return l.writeBatches(ctx, records)
}

// checkEpochs returns ErrRecovered if a shard of the epochTable has another epoch now. It adds all shards to an
// incomplete table, unless the import is restricted.
func (l *lane) checkEpochs(ctx context.Context) error {
	counter := numberedRecord{record: record{versionCounter: request.MinVersionCounter}}
	err := l.writeToKnownShards(ctx, counter)
	if err == nil && !l.epochs.IsComplete && len(l.epochs.Shards) < int(l.shardCount) {
		err = l.raiseCounters(ctx, counter)
	}
	return replaceLineNumber(err, "check the shards for lost lines")
}
