// Package leaders passes the leaders that a node's replicas know to its API server.
package leaders

import (
	"maps"
	"sync"

	"github.com/dorellpay/onelog/internal/wakeup"
)

// Leader is the node that has won a term of a shard.
type Leader struct {
	NodeID uint32
	Term   uint64
	// IsTransfer is set if the previous leader still serves clients, and so redirects them itself.
	IsTransfer bool
}

// Table holds the latest leader of each shard that has a replica on this node. It is safe for concurrent use.
type Table struct {
	changed chan struct{}
	mutex   sync.Mutex
	leaders map[uint32]Leader
}

// NewTable returns an empty table.
func NewTable() *Table {
	return &Table{changed: make(chan struct{}, 1), leaders: map[uint32]Leader{}}
}

// SetLeader replaces the leader of shardID.
func (t *Table) SetLeader(shardID uint32, leader Leader) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.leaders[shardID] = leader
	wakeup.Signal(t.changed)
}

// DeleteShard follows the end of the node's replica of shardID.
func (t *Table) DeleteShard(shardID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.leaders, shardID)
	wakeup.Signal(t.changed)
}

// GetLeader returns the zero Leader unless a local replica knows one.
func (t *Table) GetLeader(shardID uint32) Leader {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.leaders[shardID]
}

// GetChangeSignal returns the channel that wakes the table's only reader after a change.
func (t *Table) GetChangeSignal() <-chan struct{} { return t.changed }

// CopyLeaders returns the leaders by shard ID.
func (t *Table) CopyLeaders() map[uint32]Leader {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.leaders)
}

// GetSuccessorRank orders the members of a group, the first successor lowest. It is never 0.
func GetSuccessorRank(group uint32, member uint64) uint64 {
	mixed := (uint64(group)<<32 ^ member) * 0x9E3779B97F4A7C15
	return (mixed^mixed>>32)*0x9E3779B97F4A7C15 | 1
}
