package shard

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/prefetch"
)

func (s stateMachine) PrefetchEntries(entries []*raftpb.Entry) { s.state.PrefetchEntries(entries) }

// PrefetchCommit prepares the Process of a leader that is about to commit its oldest proposal. See prefetch.LoadBatch.
func (s *Shard) PrefetchCommit(depth int) {
	if s.leader == nil || !s.HasOutput() || s.leader.proposed.GetCount() == 0 {
		return
	}
	entries, task := s.GetUnappliedEntries(), s.leader.proposed.Peek()
	if len(entries) == 0 {
		return
	}
	switch depth {
	case 0:
		prefetch.LoadValue(entries[0])
		prefetch.LoadValue(task)
	case 1:
		prefetch.LoadSlice(entries[0].Data)
		prefetch.LoadValue(task.Request)
		prefetch.LoadValue(task.response)
	case 2:
		s.state.PrefetchEntries(entries[:1])
	}
}
