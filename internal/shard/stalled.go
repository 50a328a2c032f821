package shard

import (
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/txn/lock"
)

const (
	// maxStallTickCount ticks of waiting for locks or votes are more than a busy shard causes.
	maxStallTickCount = 4
	// maxStalledSize exempts a larger task from maxStallTickCount, because its parts can take that long to prepare.
	maxStalledSize = 64 << 10
)

// MemoryHolder is a Sink that shares memory with the other requests of its connection.
type MemoryHolder interface {
	// IsShortOfMemory reports whether the connection will soon have to stop receiving.
	IsShortOfMemory() bool
}

// refuseStalledTasks runs on each tick of a leader. A task that waits for a failed shard holds the memory of its whole batch,
// and a connection without memory receives no request for any shard. See journal/stalled-requests-hold-memory.md.
func (s *Shard) refuseStalledTasks() (hasRefused bool) {
	l := s.leader
	if l.coordinator == nil {
		return false
	}
	var stalled []*Task
	for _, waiter := range l.participant.Locks.TakeParked(func(waiter *lock.Waiter) bool { return s.recordWaitingTick(waiter.Owner.(*Task)) }) {
		stalled = append(stalled, waiter.Owner.(*Task))
	}
	for t := range l.coordinator.ListAttempts() {
		if task := t.Owner.(*Task); !t.HasVotes() && s.recordWaitingTick(task) {
			stalled = append(stalled, task)
		}
	}
	for _, task := range stalled {
		s.refuseTask(task, request.ReasonNodeMemory, "too many requests of the connection wait for locks or other shards, as this one has in shard %d")
		if task.Transaction != nil {
			// An unanswered step keeps the transaction alive, but must not keep the tasks of its batch.
			task.Transaction.Owner = nil
		}
	}
	return len(stalled) > 0
}

// recordWaitingTick takes a task that waits for a lock, for an erasure or for votes.
func (s *Shard) recordWaitingTick(task *Task) (mustRefuse bool) {
	task.stallTickCount = min(task.stallTickCount+1, maxStallTickCount)
	isStalled := task.stallTickCount == maxStallTickCount && task.Size <= maxStalledSize ||
		task.Transaction != nil && task.Transaction.HasPartIn(s.isShardSilent)
	holder, isHolder := task.Sink.(MemoryHolder)
	return isStalled && task.Class == request.ClassClient && isHolder && holder.IsShortOfMemory()
}
