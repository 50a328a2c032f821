package lock

import "fmt"

// reservations orders the transactions whose home reads a busy key, as a debit does that returns its balance.
//
// If such a transaction got its votes first, it would hold other keys while it waits for this one, and those of
// opposite direction would deadlock with it. So it waits first, while it holds nothing. Once the key has no claim, all
// that wait get a reservation together, which keeps younger claims off the key until they have their votes. The key then
// alternates between a batch of reservations and a batch of claims.
//
// A reservation affects only the order: the transaction is admitted like any request when it has its votes.
//
// Invariants:
//   - A batch has consecutive priorities that begin with that of its oldest request, so of two batches on different
//     keys one passes the other's reservation as a whole. It delays only claims of lower priority than all its own.
//   - A request awaits a reservation on one key, and wounds nobody. A waiter that it delays wounds that key's holders itself.
type reservations struct {
	// pending may have waiters that have left. pendingCount counts the others.
	pending                    []*Waiter
	pendingCount, grantedCount int
	// pendingPriority is the highest of pending, and grantedPriority the lowest of the last batch.
	pendingPriority, grantedPriority uint64
}

func (r *reservations) isEmpty() bool { return r.pendingCount+r.grantedCount == 0 }

func (r *reservations) precedes(priority uint64) bool {
	return r.pendingCount > 0 && r.pendingPriority < priority || r.grantedCount > 0 && r.grantedPriority < priority
}

// NeedsReservation reports whether the home of a transaction without votes is likely to wait for claim later.
func (t *Table) NeedsReservation(claim *Claim) bool {
	if claim.Mode == Escrow {
		return false
	}
	lock := t.locks[string(claim.Key)]
	return lock != nil && (lock.conflictsWith(claim) || len(lock.waiters) > 0 || lock.reservations.pendingCount > 0)
}

// RequestReservation takes a new waiter. Unless it then has the reservation, the caller parks it.
func (t *Table) RequestReservation(key []byte, waiter *Waiter) {
	if waiter.table != nil {
		panic(fmt.Sprintf("a waiter with priority %016x requests a reservation while it is queued", waiter.Priority))
	}
	lock := t.ensureLock(key)
	r := &lock.reservations
	if r.pendingCount == 0 || waiter.Priority < r.pendingPriority {
		r.pendingPriority = waiter.Priority
	}
	waiter.table, waiter.queuedAt, waiter.reserved = t, t.clock, lock
	r.pending, r.pendingCount = append(r.pending, waiter), r.pendingCount+1
	t.grantReservations(lock)
}

// HasReservation is false for nil. If it is true, Priority is that of the transaction from now on.
func (w *Waiter) HasReservation() bool { return w != nil && w.reservedAt != 0 }

func (t *Table) grantReservations(lock *keyLock) {
	r := &lock.reservations
	if r.pendingCount == 0 || r.grantedCount > 0 || len(lock.claims) > 0 || lock.hasWaiterBefore(r.pendingPriority) {
		return
	}
	t.clock++
	for _, waiter := range r.pending {
		if !waiter.hasLeft {
			r.grantedPriority = r.pendingPriority + uint64(r.grantedCount)
			waiter.Priority, waiter.reservedAt, r.grantedCount = r.grantedPriority, t.clock, r.grantedCount+1
		}
	}
	r.pending, r.pendingCount, t.hasChange = nil, 0, true
}

// endReservation takes a waiter that has left, and has requested a reservation.
func (t *Table) endReservation(waiter *Waiter) {
	lock := waiter.reserved
	r := &lock.reservations
	count := &r.pendingCount
	if waiter.HasReservation() {
		count = &r.grantedCount
	}
	// Waiters leave at their timeout, which is about the order of their arrival.
	for len(r.pending) > 0 && r.pending[0].hasLeft {
		r.pending[0], r.pending = nil, r.pending[1:]
	}
	if *count--; *count == 0 {
		t.markChanged(lock)
		t.removeIfUnused(lock)
	}
	waiter.reserved, waiter.reservedAt = nil, 0
}
