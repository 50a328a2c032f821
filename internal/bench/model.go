package bench

import (
	"fmt"
	"math"
	"sync"
	"time"
)

const (
	stripeCount = 256
	// A stripe keeps its first firstTokenCount tokens and then one in
	// tokenSampleInterval, up to maxTokenCount.
	firstTokenCount     = 8
	tokenSampleInterval = 128
	maxTokenCount       = 2048
	maxViolationCount   = 20
)

// account is what is known about one balance. credited and debited only grow,
// and their difference is the balance after all acknowledged writes.
type account struct {
	credited, debited int64
	// version is the highest version in any answer.
	version uint64
	// The sums of the writes that are in flight or ended with an unknown outcome.
	pendingCredit, pendingDebit uint32
	// freeHold is the first of the account's idle holds: its index in the stripe
	// plus 1, or 0.
	freeHold uint32
	// holdCount is the number of holds that the account has had in this run.
	holdCount uint32
	// isTouched is true once a write was sent to the balance.
	isTouched bool
}

// accountFloor is the state of an account when a request was sent. The answer
// must include at least these writes.
type accountFloor struct {
	credited, debited int64
	version           uint64
}

func (a *account) getFloor() accountFloor { return accountFloor{a.credited, a.debited, a.version} }

// getBounds returns the range of balances that a linearizable store can have had
// since floor: any subset of the writes that overlap the request may precede it.
// Without such writes the range is a single value.
func (a *account) getBounds(floor accountFloor) (lower, upper int64) {
	return floor.credited - a.debited - int64(a.pendingDebit), a.credited + int64(a.pendingCredit) - floor.debited
}

// addPending adds a write's amount to the pending sums, or with sign -1 removes it.
func (a *account) addPending(delta, sign int64) {
	a.pendingCredit = uint32(min(int64(a.pendingCredit)+sign*max(delta, 0), math.MaxUint32))
	a.pendingDebit = uint32(min(int64(a.pendingDebit)+sign*max(-delta, 0), math.MaxUint32))
}

// hold is a compare-and-set record. At most one request uses it at a time, so
// its state is known exactly.
type hold struct {
	// version is 0 until the first write.
	version, stamp uint64
	// unknownStamp is the value of a write with an unknown outcome, after which
	// the hold is never used again; or 0.
	unknownStamp uint64
	rank, number uint32
	nextFree     uint32
}

// token is a sampled, acknowledged put with a TTL. With version 0 it is a deleted hold.
type token struct {
	stamp, version     uint64
	sent, acknowledged time.Duration
	authorization      authorization
	rank               uint32
}

// stripe guards the accounts whose rank modulo stripeCount is its index.
type stripe struct {
	sync.Mutex
	holds  []hold
	tokens []token
	_      [8]byte // fills a cache line
}

// model holds what the answers so far imply about the store.
type model struct {
	accounts []account // by rank
	stripes  [stripeCount]stripe

	// initialSum is the sum of the preloaded balances, modulo 2^64.
	initialSum int64
	transfers  samples[sampledTransfer]
	// dueRefunds is indexed by rank and accessed atomically. It is nil unless holds expire.
	dueRefunds     []int64
	abandonedHolds samples[sampledHold]

	violationMutex sync.Mutex
	violationCount uint64
	violations     []string
}

func (m *model) lockAccount(rank uint32) (*stripe, *account) {
	s := &m.stripes[rank%stripeCount]
	s.Lock()
	return s, &m.accounts[rank]
}

func (m *model) listTouchedRanks() (ranks []uint32) {
	for rank := range m.accounts {
		if m.accounts[rank].isTouched {
			ranks = append(ranks, uint32(rank))
		}
	}
	return ranks
}

// acquireHold returns the index of an idle hold of the account. If all are in
// use it adds one, so concurrent requests on a hot account do not conflict.
func (s *stripe) acquireHold(a *account, rank uint32) uint32 {
	if a.freeHold != 0 {
		index := a.freeHold - 1
		a.freeHold = s.holds[index].nextFree
		return index
	}
	s.holds = append(s.holds, hold{rank: rank, number: a.holdCount})
	a.holdCount++
	return uint32(len(s.holds) - 1)
}

func (s *stripe) releaseHold(a *account, index uint32) {
	s.holds[index].nextFree, a.freeHold = a.freeHold, index+1
}

func (s *stripe) sampleToken(t token) {
	switch {
	case len(s.tokens) >= firstTokenCount && t.stamp%tokenSampleInterval != 0:
	case len(s.tokens) < maxTokenCount:
		s.tokens = append(s.tokens, t)
	default:
		s.tokens[t.stamp>>32%maxTokenCount] = t
	}
}

// addViolation records a wrong answer about key.
func (m *model) addViolation(key []byte, err error) {
	m.violationMutex.Lock()
	defer m.violationMutex.Unlock()
	if m.violationCount++; len(m.violations) < maxViolationCount {
		m.violations = append(m.violations, fmt.Sprintf("%s: %v", key, err))
	}
}
