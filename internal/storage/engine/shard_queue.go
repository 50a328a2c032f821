package engine

import (
	"slices"
	"sync"
)

// shardQueue holds the shards that may need some maintenance, each at most once.
type shardQueue struct {
	mutex  sync.Mutex
	shards []*shard
	// takenCount is the number of results of takeShards that await finishShard.
	takenCount int
}

func (q *shardQueue) addShard(candidate *shard) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !slices.Contains(q.shards, candidate) {
		q.shards = append(q.shards, candidate)
	}
}

func (q *shardQueue) countShards() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.shards) + q.takenCount
}

// takeFirstShard requires that the queue is not empty.
func (q *shardQueue) takeFirstShard() *shard {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	first := q.shards[0]
	q.shards = q.shards[1:]
	return first
}

// takeShards empties the queue. Each shard counts until a call of finishShard.
func (q *shardQueue) takeShards() (taken []*shard) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken, q.shards, q.takenCount = q.shards, nil, len(q.shards)
	return taken
}

func (q *shardQueue) finishShard() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.takenCount--
}
