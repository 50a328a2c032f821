package backup

import (
	"context"
	"errors"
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
// or without encryption, it also replays the log of each span. It omits the spans that a prune deletes meanwhile. onProgress may be nil.
func Verify(ctx context.Context, directory Directory, onProgress cluster.ProgressFunc) ([]archive.Span, error) {
	opened, err := directory.Open()
	if err != nil {
		return nil, err
	}
	spans, err := opened.ListSpans(ctx)
	for index := len(spans) - 1; index >= 0; index-- {
		if err := verifySpan(ctx, opened, &spans[index], onProgress); err == nil {
			continue
		} else if !opened.IsPruned(ctx, spans[index].First) {
			return nil, err
		} else if index == len(spans)-1 {
			return nil, errors.New("a prune has deleted all backups that existed at the start of the check: repeat the command")
		}
		// A prune deletes the oldest spans first.
		return spans[index+1:], nil
	}
	return spans, err
}

func verifySpan(ctx context.Context, opened *archive.Archive, span *archive.Span, onProgress cluster.ProgressFunc) error {
	point := span.Last
	err := opened.VerifySpan(ctx, span, newShardCounter(len(point.Shards), onProgress).addShard)
	if err != nil || point.IsEncrypted && !opened.HasIdentities() {
		return err
	}
	return opened.CheckReplay(ctx, point, listDataShards(len(point.Shards)))
}
