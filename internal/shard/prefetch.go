package shard

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/prefetch"
)

// CallPrefetchDepth is the number of levels of Call.Prefetch.
const CallPrefetchDepth = 1 + kv.TaskPrefetchDepth

func (s stateMachine) PrefetchEntries(entries []*raftpb.Entry) { s.state.PrefetchEntries(entries) }

// Prefetch prepares ResumeCall. Each level waits for the previous one.
func (c *Call) Prefetch(level int) {
	switch {
	case level == 0:
		prefetch.LoadValue(c.Request)
		prefetch.LoadValue(c.task)
	case c.task != nil:
		c.task.Prefetch(level - 1)
	}
}
