package bulk

import (
	"context"

	"github.com/dorellpay/onelog/internal/request"
)

// A certificate that may write only some prefixes has no key in every shard. Its import is restricted: it addresses
// a shard with the key of its first record there.

// raiseNewCounters precedes the writes of next in a restricted import, and raises the counter of each shard that has had no record.
func (l *lane) raiseNewCounters(ctx context.Context, next *chunk) error {
	var counters []numberedRecord
	isListed := map[uint32]bool{}
	for _, records := range next.lanes {
		for index := range records {
			line := &records[index]
			shardID := l.getShard(line.key)
			if _, isKnown := l.epochs.Shards[shardID]; !isKnown && !isListed[shardID] {
				isListed[shardID] = true
				counters = append(counters, numberedRecord{record: record{key: line.key, versionCounter: request.MinVersionCounter}, lineNumber: line.lineNumber})
			}
		}
	}
	return l.writeBatches(ctx, counters)
}
