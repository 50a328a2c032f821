package lock

import (
	"cmp"
	"slices"
	"sort"
)

// Waiter is a request's position in the queues of the keys on which it has met a conflict. It keeps each position
// until Leave, so a request with several keys gets them one after the other, however busy they are.
//
// A key serves its waiters in batches. Once it has no claim, first all waiters that take none run. Then the one with
// the highest priority gets its claim, and so does each other one whose claim is compatible. Later ones wait for the next batch.
type Waiter struct {
	Priority uint64
	// Acquires is set if the request becomes a holder.
	Acquires bool
	// Owner is the request, for the caller of TakeReady.
	Owner any

	// table is nil unless the waiter is in a queue.
	table *Table
	locks []*keyLock
	// covers is nil unless the waiter reads a range.
	covers func(key string) bool
	// queuedAt and parkedAt are values of Table.clock. parkedAt is 0 while the request is not parked.
	queuedAt, parkedAt uint64
	hasLeft            bool
	// stuckLock is nil, or a key with a stuck holder that the last admission has met.
	stuckLock *keyLock
	// reserved is nil unless the waiter has requested a reservation. reservedAt is the clock of its grant, or 0.
	reserved   *keyLock
	reservedAt uint64
}

// queue is the part of a Table that orders its waiters.
type queue struct {
	// clock counts the events whose order matters.
	clock  uint64
	parked []*Waiter
	ranges []*Waiter
	// rangeLeftAt is the clock at which a waiter has last left ranges.
	rangeLeftAt uint64
	// hasChange is set if a parked waiter may be ready.
	hasChange bool
	wounded   []*Holder
}

func (l *keyLock) hasWaiterBefore(priority uint64) bool {
	return len(l.waiters) > 0 && l.waiters[0].Priority < priority
}

func (t *Table) markChanged(lock *keyLock) {
	t.grantReservations(lock)
	if len(lock.waiters) > 0 {
		t.clock++
		lock.changedAt, t.hasChange = t.clock, true
	}
}

// IsAdmitted reports whether a request without a Waiter passes. It changes nothing.
func (t *Table) IsAdmitted(claim *Claim, priority uint64, acquires bool) bool {
	return t.isAdmitted(claim, &Waiter{Priority: priority, Acquires: acquires})
}

// Admit reports whether the request of waiter may use a key now. Otherwise it queues the waiter there.
func (t *Table) Admit(claim *Claim, waiter *Waiter) bool {
	if t.isAdmitted(claim, waiter) {
		return true
	}
	lock := t.ensureLock(claim.Key)
	if t.enqueue(lock, waiter); t.MeetsStuckHolder(claim) {
		waiter.stuckLock = lock
	}
	return false
}

func (t *Table) isAdmitted(claim *Claim, waiter *Waiter) bool {
	if lock := t.locks[string(claim.Key)]; lock != nil {
		joinsBatch := len(lock.claims) > 0 && waiter.table != nil && waiter.queuedAt < lock.grantedAt
		if lock.conflictsWith(claim) || waiter.Acquires && lock.hasWaiterBefore(waiter.Priority) && !joinsBatch {
			return false
		}
		if waiter.Acquires && lock.reservations.precedes(waiter.Priority) && !joinsBatch {
			return false
		}
	}
	if waiter.Acquires && claim.Mode != Shared {
		for _, reader := range t.ranges {
			if reader.Priority < waiter.Priority && reader.covers(string(claim.Key)) {
				return false
			}
		}
	}
	return true
}

// AdmitRange is Admit for a read of each key that covers accepts, present or not.
func (t *Table) AdmitRange(covers func(key string) bool, waiter *Waiter) bool {
	isAdmitted := true
	for key, lock := range t.locks {
		if len(lock.claims) > 0 && lock.mode != Shared && covers(key) {
			isAdmitted = false
			if t.enqueue(lock, waiter); lock.stuckCount > 0 {
				waiter.stuckLock = lock
			}
		}
	}
	if !isAdmitted && waiter.covers == nil {
		waiter.covers, t.ranges = covers, append(t.ranges, waiter)
	}
	return isAdmitted
}

func (t *Table) enqueue(lock *keyLock, waiter *Waiter) {
	if waiter.table == nil {
		waiter.table, waiter.queuedAt = t, t.clock
	} else if slices.Contains(waiter.locks, lock) {
		return
	}
	// A waiter of higher priority has wounded all that this one would.
	if !lock.hasWaiterBefore(waiter.Priority) {
		for _, claim := range lock.claims {
			// An equal priority is that of the request's own earlier attempt.
			if claim.holder.Priority >= waiter.Priority {
				t.woundHolder(claim.holder)
			}
		}
	}
	index := sort.Search(len(lock.waiters), func(index int) bool { return lock.waiters[index].Priority > waiter.Priority })
	lock.waiters, waiter.locks = slices.Insert(lock.waiters, index, waiter), append(waiter.locks, lock)
}

func (t *Table) woundHolder(holder *Holder) {
	if !holder.IsWounded {
		holder.IsWounded, t.wounded = true, append(t.wounded, holder)
	}
}

// TakeWounded returns the holders that were wounded since the last call.
func (t *Table) TakeWounded() (holders []*Holder) {
	holders, t.wounded = t.wounded, nil
	return holders
}

// Park makes TakeReady return a queued waiter once its request should try again.
func (w *Waiter) Park() {
	t := w.table
	if w.stuckLock != nil {
		t.leavePositions(w)
	}
	t.clock++
	w.parkedAt, t.parked = t.clock, append(t.parked, w)
}

// IsParked is true from Park until the table returns the waiter, or until Leave.
func (w *Waiter) IsParked() bool { return w.parkedAt != 0 }

// Leave ends the use of a waiter.
func (w *Waiter) Leave() {
	w.hasLeft, w.parkedAt = true, 0
	t := w.table
	for _, lock := range w.locks {
		for len(lock.waiters) > 0 && lock.waiters[0].hasLeft {
			lock.waiters[0], lock.waiters = nil, lock.waiters[1:]
			t.markChanged(lock)
		}
		t.removeIfUnused(lock)
	}
	t.endRangeAndReservation(w)
	w.Owner, w.locks = nil, nil
}

func (t *Table) endRangeAndReservation(w *Waiter) {
	if w.reserved != nil {
		t.endReservation(w)
	}
	if w.covers != nil {
		t.clock++
		t.ranges, t.rangeLeftAt, t.hasChange = slices.DeleteFunc(t.ranges, func(other *Waiter) bool { return other == w }), t.clock, true
		w.covers = nil
	}
}

// IsQueuedIn is false for a waiter of an earlier term.
func (w *Waiter) IsQueuedIn(table *Table) bool { return w.table == table }

// TakeReady returns the parked waiters whose keys have changed, in the order in which they should try again.
func (t *Table) TakeReady() []*Waiter {
	if !t.hasChange {
		return nil
	}
	t.hasChange = false
	ready := t.TakeParked(func(waiter *Waiter) bool {
		if waiter.stuckLock != nil {
			return waiter.stuckLock.relaxedAt > waiter.parkedAt
		}
		return waiter.reservedAt > waiter.parkedAt || waiter.Acquires && t.rangeLeftAt > waiter.parkedAt ||
			slices.ContainsFunc(waiter.locks, func(lock *keyLock) bool { return lock.changedAt > waiter.parkedAt })
	})
	slices.SortFunc(ready, func(a, b *Waiter) int {
		switch {
		case a.Acquires == b.Acquires:
			return cmp.Compare(a.Priority, b.Priority)
		case a.Acquires:
			return 1
		default:
			return -1
		}
	})
	return ready
}

// TakeParked returns the parked waiters that isTaken accepts. They stay in their queues.
func (t *Table) TakeParked(isTaken func(*Waiter) bool) (taken []*Waiter) {
	t.parked = slices.DeleteFunc(t.parked, func(waiter *Waiter) bool {
		if waiter.IsParked() && isTaken(waiter) {
			waiter.parkedAt, waiter.stuckLock, taken = 0, nil, append(taken, waiter)
		}
		return !waiter.IsParked()
	})
	return taken
}

// HasParked may be true for a waiter that has left.
func (t *Table) HasParked() bool { return len(t.parked) > 0 }
