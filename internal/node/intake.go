package node

import (
	"math"
	"time"
)

// intakeInterval is part of the latency at which the credits aim.
const intakeInterval = 10 * time.Millisecond

// intake makes the worker of an overloaded node take its clients' tasks once per intakeInterval. Credits keep the
// queues short, and short queues alone would give small entries, which cost more per write. See journal/credits.md.
type intake struct {
	// isUrgent is set if the inbox has a task that must not wait. The worker's mutex guards it.
	isUrgent bool
	// dueTime is the earliest time of the next intake, and timeout the wait for it. They belong to the worker's goroutine.
	dueTime time.Time
	timeout time.Duration
}

// mustWait reports whether the inbox keeps its taskCount tasks for a later cycle.
func (i *intake) mustWait(taskCount int) bool {
	isUrgent := i.isUrgent
	i.isUrgent, i.timeout = false, math.MaxInt64
	if taskCount == 0 || isUrgent {
		return false
	}
	now := time.Now()
	if now.Before(i.dueTime) {
		i.timeout = i.dueTime.Sub(now)
		return true
	}
	i.dueTime = now.Add(intakeInterval)
	return false
}
