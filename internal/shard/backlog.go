package shard

import "github.com/dorellpay/onelog/internal/fifo"

// minOvertakenCount queued tasks are several cycles of the worker. A shorter backlog keeps its order.
const minOvertakenCount = 128

// backlog holds the admitted tasks that StartTasks has not reached. The tasks of light clients
// do not wait behind a flood: they have a queue of their own, which gets every second start.
type backlog struct {
	common, light fifo.Queue[*Task]
	isLightNext   bool
}

func (b *backlog) getCount() int { return b.common.GetCount() + b.light.GetCount() }

func (b *backlog) pushTask(task *Task, isLight bool) {
	if isLight && (b.light.GetCount() > 0 || b.common.GetCount() >= minOvertakenCount) {
		b.light.Push(task)
	} else {
		b.common.Push(task)
	}
}

// popTask needs a task in either queue.
func (b *backlog) popTask() *Task {
	if b.isLightNext = !b.isLightNext; b.light.GetCount() > 0 && (b.isLightNext || b.common.GetCount() == 0) {
		return b.light.Pop()
	}
	return b.common.Pop()
}
