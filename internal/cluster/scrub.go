package cluster

import (
	"context"
	"strconv"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
)

const (
	// scrubKey holds the ID of the next shard, so that a new leader continues the pass.
	scrubKey = "scrub"
	// scrubStartDivisor delays a new leader's first comparison by a fraction of
	// the interval, an hour by default, to keep it out of starts and failovers.
	scrubStartDivisor = 24
	// scrubRetryTimeout is how long a shard without a leader delays the pass.
	scrubRetryTimeout = 15 * time.Second
)

// runScrub verifies one shard at a time, and pauses after each so that a pass
// takes at least the scrub interval. The nodes throttle their own reads.
func (c *Controller) runScrub(ctx context.Context, connections *Connections) {
	for delay := c.config.ScrubInterval / scrubStartDivisor; clock.Sleep(ctx, delay) == nil; {
		topology := c.config.Node.LoadTopology()
		if topology == nil {
			return
		}
		delay = max(time.Millisecond, c.config.ScrubInterval/time.Duration(len(topology.Shards)))
		shardID, err := c.advanceScrub(ctx, uint64(len(topology.Shards)))
		if err != nil {
			c.config.Logger.Debug("cannot advance the scrub", "error", err)
			continue
		}
		result := NewClient(connections, topology).VerifyShard(WithRetryPolicy(ctx, RetryPolicy{Timeout: scrubRetryTimeout}), shardID)
		// A divergent replica may have been removed already, so no later pass would report it.
		if ctx.Err() != nil && result.Verdict != VerdictDivergent {
			return
		}
		c.scrubbedShards.WithLabelValues(string(result.Verdict)).Inc()
		if result.Verdict == VerdictDivergent {
			c.config.Logger.Error("scrub found divergent replicas", "shard", shardID, "index", result.Index, "replicas", result.Replicas)
		}
	}
}

// advanceScrub claims the next shard.
func (c *Controller) advanceScrub(ctx context.Context, shardCount uint64) (uint32, error) {
	record, err := c.metadata.getRecord(ctx, scrubKey)
	if err != nil {
		return 0, err
	}
	next, _ := strconv.ParseUint(string(record.Value), 10, 32) // An absent record starts at shard 0.
	shardID := next % shardCount
	_, err = c.metadata.compareAndSet(ctx, scrubKey, strconv.AppendUint(nil, shardID+1, 10), record.Version)
	return uint32(shardID), err
}
