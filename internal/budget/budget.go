// Package budget bounds the memory that clients make a node hold. It does no I/O
// and knows no protocol.
//
// A Budget is a number of bytes that all connections share, and an Account is one
// connection's part of it. Bytes are acquired before they are allocated. Only
// Account.Acquire blocks, so an event loop can use everything else.
//
// A caller must not wait for a budget while it holds bytes of that budget which
// it releases only afterwards. Pools has one budget per stage for this reason.
package budget

import (
	"container/list"
	"context"
	"sync"
)

const (
	// An account is light while it holds at most lightAccountSize bytes.
	lightAccountSize = 64 << 10
	// 1/reserveDivisor of a budget is reserved for light accounts.
	reserveDivisor = 8
)

// Budget is safe for concurrent use.
//
// An account may hold as many bytes as remain free, which is the dynamic
// threshold of shared switch buffers: one account gets about half, and n busy
// ones leave about 1/(n+1) to others. A larger request is granted to a light
// account once half of the budget is free. What it holds beyond the largest ordinary
// share is the excess, which takes nothing from others. One request has any at a time.
//
// A stalled client is found only after it has held bytes for StallTimeout. So accounts
// are on probation until they have released probationSize bytes, and those get large
// requests only while they hold less than half of the budget together.
type Budget struct {
	limit, probationSize int64

	mutex sync.Mutex
	// excess is the part of used beyond each account's maximum share, and probationUsed the part that accounts on probation hold.
	used, excess, probationUsed int64
	// waiting lists the accounts that have waiters.
	waiting list.List
	// servesNewest alternates with each grant. The oldest account cannot starve,
	// and a new one does not wait for a long queue of stalled ones.
	servesNewest bool
}

// New returns a budget of limit bytes.
func New(limit int64) *Budget { return &Budget{limit: limit} }

// GetLimit returns the size of the budget.
func (b *Budget) GetLimit() int64 { return b.limit }

// GetUsage returns the bytes that all accounts hold.
func (b *Budget) GetUsage() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.used
}

// NewAccount returns an empty account. It needs no closing.
func (b *Budget) NewAccount() *Account { return &Account{budget: b} }

// Account is one connection's part of a budget. Its waiters are served in order.
type Account struct {
	budget *Budget

	// The budget's mutex guards these fields.
	used, released int64
	waiters        list.List
	// element is in Budget.waiting, or nil.
	element *list.Element
}

type waiter struct {
	ctx  context.Context
	size int64
	done func(error)
	// element is nil once the waiter has been granted or canceled.
	element      *list.Element
	stopWatching func() bool
}

func (a *Account) isLight(size int64) bool { return a.used+size <= lightAccountSize }

func (a *Account) isOnProbation() bool { return a.released < a.budget.probationSize }

func (a *Account) exceedsProbationShare(size int64) bool {
	return a.isOnProbation() && !a.isLight(size) && a.budget.probationUsed >= a.budget.limit/2
}

func (b *Budget) getExcess(accountSize int64) int64 {
	return max(accountSize-(b.limit-b.limit/reserveDivisor)/2, 0)
}

// isDeferred reports whether a request must wait however many bytes are free, so that others may overtake it.
func (a *Account) isDeferred(size int64) bool {
	return a.exceedsProbationShare(size) || a.budget.excess > 0 && a.budget.getExcess(a.used+size) > 0
}

func (a *Account) hasCapacity(size int64) bool {
	b := a.budget
	free, reserve := b.limit-b.used+b.excess, b.limit/reserveDivisor
	switch {
	case a.isDeferred(size):
		return false
	case a.isLight(size):
		// The factor leaves the last bytes of the reserve to the smallest requests.
		return a.used+4*size <= free
	case a.isLight(0):
		return min(size+reserve, b.limit/2) <= free
	default:
		return a.used+size+reserve <= free
	}
}

// isStarved reports whether the account waits although it is light.
func (a *Account) isStarved() bool { return a.element != nil && a.isLight(0) }

func (a *Account) addUsage(delta int64) {
	if a.isOnProbation() {
		a.budget.probationUsed -= a.used
	}
	a.budget.excess += a.budget.getExcess(a.used+delta) - a.budget.getExcess(a.used)
	a.used, a.released = a.used+delta, a.released+max(-delta, 0)
	if a.budget.used += delta; a.isOnProbation() {
		a.budget.probationUsed += a.used
	}
}

// acquireNow lets only a light account overtake a starved one.
func (a *Account) acquireNow(size int64) bool {
	if !a.hasCapacity(size) || !a.isLight(size) && (a.element != nil || a.budget.hasStarvedAccount(a)) {
		return false
	}
	a.addUsage(size)
	return true
}

func (b *Budget) hasStarvedAccount(except *Account) bool {
	for element := b.waiting.Front(); element != nil; element = element.Next() {
		if account := element.Value.(*Account); account != except && account.isStarved() {
			return true
		}
	}
	return false
}

// TryAcquire acquires size bytes if that needs no waiting.
func (a *Account) TryAcquire(size int64) bool {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	return a.acquireNow(size)
}

// AcquireAsync calls done once: with nil when it has acquired size bytes, or with
// the error of ctx. done must not block. It runs without a lock, before
// AcquireAsync returns or on the goroutine that releases the bytes.
func (a *Account) AcquireAsync(ctx context.Context, size int64, done func(error)) {
	b := a.budget
	b.mutex.Lock()
	if err := ctx.Err(); err != nil || a.acquireNow(size) {
		b.mutex.Unlock()
		done(err)
		return
	}
	w := &waiter{ctx: ctx, size: size, done: done}
	if w.element = a.waiters.PushBack(w); a.element == nil {
		a.element = b.waiting.PushBack(a)
	}
	w.stopWatching = context.AfterFunc(ctx, func() {
		b.mutex.Lock()
		wasWaiting := w.element != nil
		if wasWaiting {
			a.removeWaiter(w)
		}
		b.unlockAndGrant()
		if wasWaiting {
			done(ctx.Err())
		}
	})
	b.unlockAndGrant()
}

// Acquire waits until it has acquired size bytes, or ctx has ended.
func (a *Account) Acquire(ctx context.Context, size int64) error {
	result := make(chan error, 1)
	a.AcquireAsync(ctx, size, func(err error) { result <- err })
	return <-result
}

// Charge takes size bytes beyond any limit. It is for memory that another
// reservation covers until now, and calls no waiter.
func (a *Account) Charge(size int64) {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	a.addUsage(size)
}

// Release returns size bytes. It may call waiters, so the caller must hold no
// lock that they take.
func (a *Account) Release(size int64) {
	if size != 0 {
		a.budget.mutex.Lock()
		if a.addUsage(-size); a.element != nil {
			// An account that makes progress counts as new, ahead of stalled ones.
			a.budget.waiting.MoveToBack(a.element)
		}
		a.budget.unlockAndGrant()
	}
}

// IsHalfFull reports whether the account lacks the capacity to double its usage.
func (a *Account) IsHalfFull() bool {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	return !a.hasCapacity(a.used) || a.budget.getExcess(2*a.used) > 0
}

// IsStarvingOthers reports whether the account holds bytes while another one is starved.
func (a *Account) IsStarvingOthers() bool {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	return a.used > 0 && a.budget.hasStarvedAccount(a)
}

func (a *Account) removeWaiter(w *waiter) {
	a.waiters.Remove(w.element)
	if w.element = nil; a.waiters.Len() == 0 {
		a.budget.waiting.Remove(a.element)
		a.element = nil
	}
}

func (a *Account) getFirstWaiter() *waiter { return a.waiters.Front().Value.(*waiter) }

// findGrantee skips the accounts that their own usage blocks or that are deferred, and stops at a starved one.
func (b *Budget) findGrantee() *Account {
	element, advance := b.waiting.Front(), (*list.Element).Next
	if b.servesNewest {
		element, advance = b.waiting.Back(), (*list.Element).Prev
	}
	for ; element != nil; element = advance(element) {
		account := element.Value.(*Account)
		switch w := account.getFirstWaiter(); {
		case w.ctx.Err() != nil:
			// A closed connection's releases make it the newest, and it would take that one's turn.
		case account.hasCapacity(w.size):
			// A grant makes an account the newest too, so on probation it gets one at a time.
			if !account.isOnProbation() || account.isLight(0) || !b.hasStarvedAccount(account) {
				return account
			}
		case account.isStarved() && !account.isDeferred(w.size):
			return nil
		}
	}
	return nil
}

func (b *Budget) unlockAndGrant() {
	var granted []*waiter
	for account := b.findGrantee(); account != nil; account = b.findGrantee() {
		w := account.getFirstWaiter()
		account.addUsage(w.size)
		b.waiting.MoveToBack(account.element)
		account.removeWaiter(w)
		granted, b.servesNewest = append(granted, w), !b.servesNewest
	}
	b.mutex.Unlock()
	for _, w := range granted {
		w.stopWatching()
		w.done(nil)
	}
}
