package shard

import (
	"github.com/dorellpay/onelog/internal/fifo"
	"github.com/dorellpay/onelog/internal/request"
)

// minOvertakenCount queued tasks are several cycles of the worker. A shorter backlog keeps its order.
const minOvertakenCount = 128

// maxCallRunCount calls of other shards start before each request of a client.
const maxCallRunCount = 7

// backlog holds the admitted tasks that StartTasks has not reached. The tasks of light clients
// do not wait behind a flood: they have a queue of their own, which gets every second start.
// Calls of other shards overtake both, because their transactions have begun, and hold locks and memory elsewhere.
// Among them, the steps that end or query a transaction go first. Their number is bounded by what the others have
// begun, and behind a queue of prepares they would keep locks, and cause queries that add to the queue.
type backlog struct {
	common, light, calls, resolutions fifo.Queue[*Task]
	isLightNext                       bool
	// callRunCount counts the calls since the last request of a client.
	callRunCount int
}

func (b *backlog) getCount() int {
	return b.common.GetCount() + b.light.GetCount() + b.calls.GetCount() + b.resolutions.GetCount()
}

func (b *backlog) pushTask(task *Task, isLight bool) {
	switch {
	case task.Class == request.ClassInternal:
		b.resolutions.Push(task)
	case task.Class != request.ClassClient:
		b.calls.Push(task)
	case isLight && (b.light.GetCount() > 0 || b.common.GetCount() >= minOvertakenCount):
		b.light.Push(task)
	default:
		b.common.Push(task)
	}
}

// popTask needs a task in any queue.
func (b *backlog) popTask() *Task {
	if count := b.calls.GetCount() + b.resolutions.GetCount(); count > 0 && (b.callRunCount < maxCallRunCount || count == b.getCount()) {
		if b.callRunCount++; b.resolutions.GetCount() > 0 {
			return b.resolutions.Pop()
		}
		return b.calls.Pop()
	}
	b.callRunCount = 0
	if b.isLightNext = !b.isLightNext; b.light.GetCount() > 0 && (b.isLightNext || b.common.GetCount() == 0) {
		return b.light.Pop()
	}
	return b.common.Pop()
}
