package bulk

import (
	"bytes"
	"context"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// A certificate that may write only some prefixes has no key in every shard. Its import is restricted: it addresses
// a shard with the key of its first record there.

// raiseNewCounters precedes the writes of batch in a restricted import, and raises the counter of each shard that has had no record.
func (l *lane) raiseNewCounters(ctx context.Context, batch []numberedRecord) error {
	var counters []numberedRecord
	for index := range batch {
		if shardID := l.getShard(batch[index].key); l.shardKeys[shardID] == nil {
			l.shardKeys[shardID] = bytes.Clone(batch[index].key)
			counters = append(counters, numberedRecord{record: record{key: batch[index].key, versionCounter: request.MinVersionCounter}, lineNumber: batch[index].lineNumber})
		}
	}
	position := l.position
	defer func() { l.position = position }()
	l.position = nil
	return l.writeBatch(ctx, counters)
}

// endImport writes position to the shards, which in a restricted import are those that writers have used.
func (l *lane) endImport(ctx context.Context, position *onelogv1.ImportPosition, writers []*lane) error {
	if l.position = position; !l.isRestricted.Load() {
		return l.writeToAllShards(ctx, numberedRecord{})
	}
	var ends []numberedRecord
	for _, writer := range writers {
		for _, key := range writer.shardKeys {
			ends = append(ends, numberedRecord{record: record{key: key}})
		}
	}
	return l.writeBatches(ctx, ends)
}
