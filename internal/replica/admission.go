package replica

const (
	// maxTaskCount keeps one hot or stuck shard from using the node's whole admission limit.
	maxTaskCount = 8192
	// minTaskCount requests are admitted at any speed.
	minTaskCount = 128
	// backlogWindowMs is the time that a shard may need for its backlog.
	backlogWindowMs = 200
	// overloadWindowCount consecutive windows with a longer backlog are overload.
	// One stall of any length extends over at most two.
	overloadWindowCount = 3
)

// admission bounds a leader's gets and writes in progress by its own speed.
// A burst is admitted up to maxTaskCount. Under lasting overload the limit is
// what the shard finished in the last window, which by Little's law holds the
// latency near backlogWindowMs. See journal/overload.md.
type admission struct {
	windowStart int64
	// The counts are of the current window.
	finishedCount, refusedCount int
	// backlogCount is the number of consecutive windows with too long a backlog.
	backlogCount int
	capacity     int
}

func (a *admission) admitTask(taskCount int) bool {
	if a.backlogCount < overloadWindowCount || taskCount <= a.capacity {
		return true
	}
	a.refusedCount++
	return false
}

// updateLimit ends the window if it is long enough. A stall extends it.
func (a *admission) updateLimit(now int64, taskCount int) {
	elapsed := now - a.windowStart
	if taskCount == 0 && a.finishedCount == 0 {
		*a = admission{windowStart: now}
	} else if elapsed >= backlogWindowMs && a.finishedCount > 0 {
		next := admission{windowStart: now, capacity: max(int(int64(a.finishedCount)*backlogWindowMs/elapsed), minTaskCount)}
		if a.refusedCount > 0 || taskCount > next.capacity {
			next.backlogCount = a.backlogCount + 1
		}
		*a = next
	}
}

// isLimiting reports whether updateLimit must run again, even if no request arrives.
func (a *admission) isLimiting() bool { return a.backlogCount > 0 }
