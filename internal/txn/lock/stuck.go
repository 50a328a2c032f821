package lock

import "slices"

// A holder is stuck once its home has failed to tell its outcome. Its wait can last as long as that failure.
//
// Invariant: a parked waiter that conflicts with a stuck holder has no position, range or reservation, so it delays no other request.
// It starts again with its priority once that key has no stuck holder.

// MarkStuck takes a granted holder. It is idempotent.
func (t *Table) MarkStuck(holder *Holder) {
	if holder.isStuck {
		return
	}
	holder.isStuck = true
	for index := range holder.Claims {
		lock := holder.Claims[index].lock
		if lock.stuckCount++; lock.stuckCount == 1 {
			// Its waiters try again, and then find the holder stuck.
			t.markChanged(lock)
		}
	}
}

// MeetsStuckHolder reports whether claim conflicts on a key that a stuck holder has.
func (t *Table) MeetsStuckHolder(claim *Claim) bool {
	lock := t.locks[string(claim.Key)]
	return lock != nil && lock.stuckCount > 0 && lock.conflictsWith(claim)
}

// HasMetStuckHolder reports whether the last admission of a waiter that is not parked has failed for a stuck holder.
func (w *Waiter) HasMetStuckHolder() bool { return w.stuckLock != nil }

// markRelaxed makes the waiters ready that have left their positions for lock.
func (t *Table) markRelaxed(lock *keyLock) {
	t.clock++
	lock.relaxedAt, t.hasChange = t.clock, true
}

// leavePositions takes a waiter that stays in use.
func (t *Table) leavePositions(waiter *Waiter) {
	for _, lock := range waiter.locks {
		wasFirst := lock.waiters[0] == waiter
		if lock.waiters = slices.DeleteFunc(lock.waiters, func(other *Waiter) bool { return other == waiter || other.hasLeft }); wasFirst {
			t.markChanged(lock)
		}
		t.removeIfUnused(lock)
	}
	t.endRangeAndReservation(waiter)
	waiter.locks = nil
}
