package admission

import "time"

const (
	// socketSampleCount intervals smooth the estimates, because a loop alternates between reading and writing.
	socketSampleCount = 4
	// A queue that has grown for minGrowthTime is more than one burst or one short stall.
	minGrowthTime = minGrowthWindowCount * windowMs * time.Millisecond
	// overloadTime is the backlog from which a Limiter detects overload.
	overloadTime = overloadWindowCount * windowMs * time.Millisecond
)

// socketQueue estimates the requests that wait in a node's sockets, from the transit delays of those that it reads.
//
// A Limiter needs growth in each of its windows. A loop with thousands of sockets reads too unevenly for that, so
// socketQueue compares the delay with the one at the queue's start. The backlog of a pause starts at its highest.
type socketQueue struct {
	// recent has the latest intervals, the newest first.
	recent [socketSampleCount]interval
	// unreadCount is the rate of reading times the delay, by Little's law.
	unreadCount int
	// age is the time for which the delay has exceeded QueueDelay, and startDelay its first value above that.
	age, startDelay time.Duration
	// isOverloaded is set while the queue has grown, and makes most requests late.
	isOverloaded bool
}

func (q *socketQueue) addInterval(ended interval) {
	copy(q.recent[1:], q.recent[:])
	q.recent[0] = ended
	var sum interval
	for _, past := range q.recent {
		sum.duration, sum.transitDelay = sum.duration+past.duration, sum.transitDelay+past.transitDelay
		sum.readCount, sum.lateCount = sum.readCount+past.readCount, sum.lateCount+past.lateCount
	}
	q.unreadCount = int(sum.transitDelay / sum.duration)
	delay := sum.getMeanTransitDelay()
	switch {
	case delay <= QueueDelay, ended.duration > overloadTime:
		// An interval that long is a pause of the process.
		q.age, q.startDelay = 0, 0
	case q.startDelay == 0:
		q.startDelay = max(delay, ended.getMeanTransitDelay())
	default:
		q.age += ended.duration
	}
	q.isOverloaded = q.age >= minGrowthTime && delay > q.startDelay+QueueDelay && 2*sum.lateCount > sum.readCount
}

func (i interval) getMeanTransitDelay() time.Duration {
	return i.transitDelay / time.Duration(max(i.readCount, 1))
}
