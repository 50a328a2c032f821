package logreader

import (
	"context"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/wakeup"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// retentionInterval separates two calls of RetainLog to a node, and is their timeout. A new shard waits only for minRetentionInterval.
const retentionInterval, minRetentionInterval = 2 * time.Second, 100 * time.Millisecond

// ReleaseEntries lets the nodes truncate their logs, five minutes later, up to positions, from which a restart of the caller would continue.
// It also applies to a shard that AddShard has yet to add. Nil elements are skipped.
func (r *Reader) ReleaseEntries(positions []*nodev1.CutPosition) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, position := range positions {
		if position != nil {
			r.setRetainedIndex(position)
		}
	}
}

func (r *Reader) setRetainedIndex(position *nodev1.CutPosition) {
	if _, isRetained := r.retainedIndexes[position.ShardId]; !isRetained {
		wakeup.Signal(r.retainsNewShard)
	}
	r.retainedIndexes[position.ShardId] = position.Index
}

// renewRetention addresses every replica, because any may become the source. A failure only risks ErrTruncated.
// The first call for a shard outlasts ctx, because the caller may stop as soon as it has stored that position.
func (r *Reader) renewRetention(ctx context.Context) {
	for {
		callCtx := context.WithoutCancel(ctx)
		select {
		case <-r.retainsNewShard:
		case <-time.After(retentionInterval):
			callCtx = ctx
		case <-ctx.Done():
			if len(r.retainsNewShard) == 0 {
				return
			}
			<-r.retainsNewShard
		}
		// A hung node must not delay the next call to the others.
		topology := r.client.GetTopology()
		indexesByNode := r.groupRetainedIndexes(topology)
		r.group.Go(func() { r.sendRetention(callCtx, topology, indexesByNode) })
		_ = clock.Sleep(ctx, minRetentionInterval)
	}
}

func (r *Reader) sendRetention(ctx context.Context, topology *nodev1.Topology, indexesByNode map[uint32]map[uint32]uint64) {
	ctx, cancel := context.WithTimeout(ctx, retentionInterval)
	defer cancel()
	var group sync.WaitGroup
	for nodeID, indexes := range indexesByNode {
		group.Go(func() {
			_, _ = r.client.GetNode(planner.FindNode(topology, nodeID).GetClientAddress()).RetainLog(ctx, &nodev1.RetainLogRequest{
				ClusterId: topology.ClusterId, ReaderId: r.id, Indexes: indexes, DelaysMoves: r.options.DelaysMoves,
			})
		})
	}
	group.Wait()
}

// groupRetainedIndexes returns the indexes by node ID and shard ID.
func (r *Reader) groupRetainedIndexes(topology *nodev1.Topology) map[uint32]map[uint32]uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	indexesByNode := map[uint32]map[uint32]uint64{}
	for shardID, index := range r.retainedIndexes {
		for _, nodeID := range topology.Shards[shardID].NodeIds {
			if indexesByNode[nodeID] == nil {
				indexesByNode[nodeID] = map[uint32]uint64{}
			}
			indexesByNode[nodeID][shardID] = index
		}
	}
	return indexesByNode
}
