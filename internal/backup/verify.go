package backup

import (
	"context"
	"sync"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/cluster"
)

// shardCounter reports each shard once, however often it is repeated. It is safe for concurrent use.
type shardCounter struct {
	mutex      sync.Mutex
	isDone     map[uint32]bool
	totalCount int
	onProgress cluster.ProgressFunc
}

// newShardCounter accepts a nil onProgress.
func newShardCounter(totalCount int, onProgress cluster.ProgressFunc) *shardCounter {
	return &shardCounter{isDone: make(map[uint32]bool), totalCount: totalCount, onProgress: onProgress}
}

func (c *shardCounter) addShard(shardID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isDone[shardID] && c.onProgress != nil {
		c.isDone[shardID] = true
		c.onProgress(len(c.isDone), c.totalCount)
	}
}

// Verify checks the checksums of all objects of all restore points, and returns those. With a private key,
// or without encryption, it also replays the log of each span. onProgress may be nil.
func Verify(ctx context.Context, directory Directory, onProgress cluster.ProgressFunc) ([]archive.Span, error) {
	opened, err := directory.Open()
	if err != nil {
		return nil, err
	}
	spans, err := opened.ListSpans(ctx)
	for index, span := range spans {
		point := span.Last
		if err := opened.VerifySpan(ctx, &spans[index], newShardCounter(len(point.Shards), onProgress).addShard); err != nil {
			return nil, err
		}
		if point.IsEncrypted && !opened.HasIdentities() {
			continue
		}
		if err := opened.CheckReplay(ctx, point, listDataShards(len(point.Shards))); err != nil {
			return nil, err
		}
	}
	return spans, err
}
