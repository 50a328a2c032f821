package router

import (
	"sync/atomic"
	"time"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// flightTable holds a stream's unanswered attempts. A request's ID is its index,
// and is reused after the response, so the table stays dense and in the CPU cache.
type flightTable struct {
	count atomic.Int64

	// The other fields belong to the link's connection, or else to its goroutine.
	attempts []attempt
	freeIDs  []uint64
}

// addAttempts sets the ID and the time of each attempt.
func (t *flightTable) addAttempts(attempts []attempt, now time.Duration) {
	for index := range attempts {
		a := &attempts[index]
		a.sentAt = now
		if last := len(t.freeIDs) - 1; last >= 0 {
			a.id, t.freeIDs = t.freeIDs[last], t.freeIDs[:last]
			t.attempts[a.id] = *a
		} else {
			a.id = uint64(len(t.attempts))
			t.attempts = append(t.attempts, *a)
		}
	}
	t.count.Add(int64(len(attempts)))
}

// takeAnswered appends the attempt of each response, or a zero one for an unknown ID.
func (t *flightTable) takeAnswered(responses []*onelogv1.Response, answered []attempt) []attempt {
	for _, response := range responses {
		var a attempt
		if id := response.Id; id < uint64(len(t.attempts)) && t.attempts[id].call != nil {
			a, t.attempts[id], t.freeIDs = t.attempts[id], attempt{}, append(t.freeIDs, id)
		}
		answered = append(answered, a)
	}
	t.count.Store(int64(len(t.attempts) - len(t.freeIDs)))
	return answered
}

// takeAll empties the table, and appends its attempts.
func (t *flightTable) takeAll(attempts []attempt) []attempt {
	for _, a := range t.attempts {
		if a.call != nil {
			attempts = append(attempts, a)
		}
	}
	t.attempts, t.freeIDs = nil, nil
	t.count.Store(0)
	return attempts
}
