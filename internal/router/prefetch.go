package router

import "github.com/dorellpay/onelog/internal/prefetch"

// maxPrefetchedCount attempts of a link are those that a process with many clients has in flight.
const maxPrefetchedCount = 3

// Prefetch implements prefetch.Loader, for the loop that is about to serve the connection.
func (c *connection) Prefetch(depth int) {
	if depth == 0 {
		prefetch.LoadValue(c)
		return
	}
	if depth == 1 {
		prefetch.LoadValue(c.link)
		prefetch.LoadEnd(c.frame[:0])
		prefetch.LoadEnd(c.taken[:0])
		prefetch.LoadEnd(c.answered[:0])
		prefetch.LoadEnd(c.batch.Responses)
		return
	}
	table := &c.link.inFlight
	attempts := table.attempts[:min(len(table.attempts), maxPrefetchedCount)]
	if depth == 2 {
		prefetch.LoadValue(c.link.router)
		prefetch.LoadValue(c.link.trigger)
		prefetch.LoadSlice(attempts)
		prefetch.LoadEnd(table.freeIDs)
		return
	}
	for _, a := range attempts {
		if depth == 3 {
			prefetch.LoadValue(a.call)
		} else if a.call != nil {
			prefetch.LoadValue(a.call.shard)
		}
	}
}
