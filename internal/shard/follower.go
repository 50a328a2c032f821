package shard

import "github.com/dorellpay/onelog/internal/fifo"

// followerReadTicks bounds a follower read. The client then asks the leader.
const followerReadTicks = 10

// followerReads are reads that a follower serves once it has applied the leader's commit index.
type followerReads struct {
	// unindexed wait for a read index, and indexed for the applied index. Both are in order.
	unindexed, indexed fifo.Queue[*Task]
	// stalledTicks counts the ticks since a read last finished.
	stalledTicks int
}

func (s *Shard) awaitReadIndex(task *Task) {
	task.readSequence = s.RequestReadIndex()
	s.follower.unindexed.Push(task)
}

func (s stateMachine) NeedsReadIndex() bool {
	return s.follower.unindexed.GetCount() > 0 || s.needsRefresh()
}

func (s stateMachine) RecordReadIndexRequest(sequence uint64) { s.startRefresh(sequence) }

func (s stateMachine) HandleReadIndex(sequence, index uint64) {
	s.freshness.recordReadIndex(sequence, index)
	for f := &s.follower; f.unindexed.GetCount() > 0 && f.unindexed.Peek().readSequence <= sequence; {
		task := f.unindexed.Pop()
		task.readIndex = index
		f.indexed.Push(task)
	}
}

func (s stateMachine) FinishApply() {
	for f := &s.follower; f.indexed.GetCount() > 0 && f.indexed.Peek().readIndex <= s.GetAppliedIndex(); {
		f.stalledTicks = 0
		s.runLocalRead(f.indexed.Pop())
	}
}

func (s *Shard) tickFollowerReads() (busy bool) {
	f := &s.follower
	if f.stalledTicks++; f.unindexed.GetCount()+f.indexed.GetCount() == 0 {
		f.stalledTicks = 0
	} else if f.stalledTicks > followerReadTicks {
		s.failFollowerReads()
	}
	return f.stalledTicks > 0
}

func (s *Shard) failFollowerReads() {
	for _, task := range append(s.follower.indexed.Drain(), s.follower.unindexed.Drain()...) {
		s.redirectTask(task, 0)
	}
}
