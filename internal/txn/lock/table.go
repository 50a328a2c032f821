// Package lock decides which requests of one shard may pass the undecided transactions on their keys. It does no I/O.
package lock

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/dorellpay/onelog/internal/fifo"
	"github.com/dorellpay/onelog/internal/txn/attempts"
)

// Mode is what a request does with a key.
type Mode uint8

const (
	// Shared reads the key.
	Shared Mode = iota
	// Escrow increments a counter, and reveals nothing of it but whether its bounds hold.
	Escrow
	// Exclusive excludes every other claim.
	Exclusive
)

// Claim is the use of one key by one request.
type Claim struct {
	Key  []byte
	Mode Mode
	// Increment is valid with Escrow.
	Increment Increment

	// These are set while the claim is granted. index is its position in lock.claims.
	holder *Holder
	lock   *keyLock
	index  int
}

// Holder is one shard's part of an undecided attempt. It has at most one claim per key.
type Holder struct {
	AttemptID, IntentID, Priority uint64
	HomeSlot                      uint16
	// IsLogged is false for a read whose locks exist only in the leader's memory. The leader may drop those at any time.
	IsLogged bool
	// IsWounded is set once a request of higher priority has waited for the holder.
	IsWounded bool
	// Size is the holder's charge to the shard's budget, in bytes.
	Size   int
	Claims []Claim
	// OverdueAt belongs to the package that keeps the budget.
	OverdueAt int64
	// ValidUntil is 0, or the deadline time at which a record expires that the holder has read without a log entry.
	ValidUntil uint64
	// TickCount belongs to the package that asks for the outcome.
	TickCount int

	isStuck      bool
	inlineClaims [1]Claim
}

// SetClaims copies claims.
func (h *Holder) SetClaims(claims []Claim) { h.Claims = append(h.inlineClaims[:0], claims...) }

// keyLock exists while its key has a claim, a waiter, a reservation, or a release that is not applied.
type keyLock struct {
	key string
	// mode is that of all claims.
	mode   Mode
	claims []*Claim
	escrow escrow
	// waiters is ordered by priority. Its first element has not left.
	waiters      []*Waiter
	reservations reservations
	// grantedAt is the Table.clock at which claims last ceased to be empty. changedAt is that of the last event that can end a wait.
	grantedAt, changedAt uint64
	// stuckCount counts the claims of stuck holders. relaxedAt is the Table.clock of the last event that can end a wait for them.
	stuckCount int
	relaxedAt  uint64
	// releaseCount counts the elements of Table.releases for this lock.
	releaseCount int
	inlineClaims [1]*Claim
}

// release is the end of a claim that can have changed its key in an entry.
type release struct {
	lock        *keyLock
	entryNumber uint64
}

// Table is the locks of one shard, as of its leader's last proposal. The zero value is empty.
//
// Only a part of a transaction holds claims, from its vote until its outcome is proposed. Any other request takes
// effect in the step that admits it, so it needs only the absence of conflicting claims.
//
// Invariants:
//   - The claims on one key have one mode, and there is only one if that is Exclusive.
//   - A waiter on a key keeps new claims of lower priority off that key, so every wait ends: see Waiter. A wait for a stuck holder is the exception.
//   - If a waiter has a higher priority than a holder of its key, that holder is wounded. Its home then aborts it
//     rather than let it wait, so waits form no lasting cycle.
type Table struct {
	locks   map[string]*keyLock
	holders attempts.Table[*Holder]
	size    int
	// releases is ordered by entry number.
	releases fifo.Queue[release]
	queue
}

// priorityRandomBits break the ties between the requests of one millisecond.
const priorityRandomBits = 20

// NewPriority returns the priority of a request that starts at nowMs. A lower value is a higher priority.
// A wrong clock affects only which request waits.
func NewPriority(nowMs uint64) uint64 {
	return nowMs<<priorityRandomBits | rand.Uint64N(1<<priorityRandomBits)
}

// IsEmpty reports whether every request passes.
func (t *Table) IsEmpty() bool { return len(t.locks) == 0 && len(t.ranges) == 0 }

// GetSize returns the sum of the holders' sizes.
func (t *Table) GetSize() int { return t.size }

// FindHolder returns the holder of an attempt, or nil.
func (t *Table) FindHolder(attemptID uint64) *Holder { return t.holders.GetValue(attemptID) }

// ListHolders returns the holders in any order. The caller must not grant or release any meanwhile.
func (t *Table) ListHolders() iter.Seq[*Holder] { return t.holders.ListValues() }

// ContainsKey is false for a key without a claim and a waiter.
func (t *Table) ContainsKey(key []byte) bool { return t.locks[string(key)] != nil }

func (l *keyLock) mayChange() bool {
	return l.releaseCount > 0 || len(l.claims) > 0 && l.mode != Shared
}

// MayChangeKey reports whether the applied record of key may be older than a transaction that has committed.
func (t *Table) MayChangeKey(key []byte) bool {
	lock := t.locks[string(key)]
	return lock != nil && lock.mayChange()
}

// MayChangeRange is MayChangeKey for each key that covers accepts.
func (t *Table) MayChangeRange(covers func(key string) bool) bool {
	for key, lock := range t.locks {
		if lock.mayChange() && covers(key) {
			return true
		}
	}
	return false
}

func (l *keyLock) conflictsWith(claim *Claim) bool {
	return len(l.claims) > 0 && (claim.Mode != l.mode || claim.Mode == Exclusive || claim.Mode == Escrow && !l.escrow.decidesIncrement(&claim.Increment))
}

func (t *Table) ensureLock(key []byte) *keyLock {
	lock := t.locks[string(key)]
	if lock == nil {
		if t.locks == nil {
			t.locks = map[string]*keyLock{}
		}
		lock = &keyLock{key: string(key)}
		t.locks[lock.key], lock.claims = lock, lock.inlineClaims[:0]
	}
	return lock
}

func (t *Table) removeIfUnused(lock *keyLock) {
	if len(lock.claims) == 0 && len(lock.waiters) == 0 && lock.releaseCount == 0 && lock.reservations.isEmpty() {
		delete(t.locks, lock.key)
	}
}

// Grant adds a holder whose claims were admitted in this step, or in an earlier term. It does not keep their keys.
func (t *Table) Grant(holder *Holder) {
	isAdded := t.holders.AddValue(holder.AttemptID, holder)
	if !isAdded {
		panic(fmt.Sprintf("attempt %016x already has a holder", holder.AttemptID))
	}
	for index := range holder.Claims {
		claim := &holder.Claims[index]
		lock := t.ensureLock(claim.Key)
		if len(lock.claims) == 0 {
			t.clock++
			lock.mode, lock.escrow, lock.grantedAt = claim.Mode, escrow{}, t.clock
		} else if claim.Mode != lock.mode || claim.Mode == Exclusive {
			panic(fmt.Sprintf("attempt %016x claims a key in mode %d, which %d others hold in mode %d",
				holder.AttemptID, claim.Mode, len(lock.claims), lock.mode))
		}
		if claim.Mode == Escrow {
			lock.escrow.addIncrement(&claim.Increment)
		}
		claim.Key, claim.holder, claim.lock, claim.index = nil, holder, lock, len(lock.claims)
		lock.claims = append(lock.claims, claim)
		if lock.hasWaiterBefore(holder.Priority) {
			t.woundHolder(holder)
		}
	}
	t.size += holder.Size
}

// GetFirstKey returns a key of a granted holder.
func (h *Holder) GetFirstKey() []byte { return []byte(h.Claims[0].lock.key) }

// HasKey reports whether matches accepts a key of a granted holder.
func (h *Holder) HasKey(matches func(key []byte) bool) bool {
	return slices.ContainsFunc(h.Claims, func(claim Claim) bool { return matches([]byte(claim.lock.key)) })
}

// Release removes a holder. If it is logged, its outcome is in the entry with entryNumber.
func (t *Table) Release(holder *Holder, entryNumber uint64) {
	for index := range holder.Claims {
		claim := &holder.Claims[index]
		lock, lastIndex := claim.lock, len(claim.lock.claims)-1
		moved := lock.claims[lastIndex]
		lock.claims[claim.index], moved.index = moved, claim.index
		lock.claims[lastIndex], lock.claims = nil, lock.claims[:lastIndex]
		if claim.Mode == Escrow {
			lock.escrow.removeIncrement(&claim.Increment)
		}
		if claim.Mode != Shared {
			lock.releaseCount++
			t.releases.Push(release{lock, entryNumber})
		}
		if holder.isStuck {
			if lock.stuckCount--; lock.stuckCount == 0 {
				t.markRelaxed(lock)
			}
		}
		if lastIndex == 0 {
			t.markChanged(lock)
			t.removeIfUnused(lock)
		} else if claim.Mode == Escrow && claim.Increment.Delta == 0 {
			// The bound of a decline is one that no request has asked for, so it must not outlast its claim.
			lock.escrow = escrow{}
			for _, pending := range lock.claims {
				lock.escrow.addIncrement(&pending.Increment)
			}
			t.markChanged(lock)
			t.markRelaxed(lock)
		}
	}
	t.holders.RemoveValue(holder.AttemptID)
	t.size -= holder.Size
}

// RetireEntry follows the application of the entry with entryNumber.
func (t *Table) RetireEntry(entryNumber uint64) {
	for t.releases.GetCount() > 0 && t.releases.Peek().entryNumber <= entryNumber {
		lock := t.releases.Pop().lock
		lock.releaseCount--
		t.removeIfUnused(lock)
	}
}
