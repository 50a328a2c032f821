package lock

import (
	"math"
	"math/bits"
)

// Increment is the content of an Escrow claim.
type Increment struct {
	// Counter is the key's value without the pending increments. Only admission reads it.
	Counter int64
	Delta   int64
	// Min and Max bound the result. They are the limits of int64 if the request has none.
	Min, Max int64
}

// NegateBounds takes an increment that exceeds a bound. It returns one without a delta, whose bounds hold exactly while that is so
// and the sum does not overflow, which would be another outcome.
func (i *Increment) NegateBounds() Increment {
	negated := Increment{Counter: i.Counter, Min: math.MinInt64 - min(i.Delta, 0), Max: math.MaxInt64 - max(i.Delta, 0)}
	// A limit that overflows is beyond every counter.
	if i.Counter+i.Delta < i.Min {
		if limit := i.Min - 1 - i.Delta; limit >= i.Counter {
			negated.Max = limit
		}
	} else if limit := i.Max + 1 - i.Delta; limit <= i.Counter {
		negated.Min = limit
	}
	return negated
}

// escrow describes the pending increments of one counter. Each may commit or abort, and may take effect before or
// after any other that has overlapped it, because only its home knows the instant of its decision.
//
// Invariant: each pending increment keeps its bounds, and the range of int64, after any subset of the others.
// That is, counter - debits >= floor and counter + credits <= ceiling. A commit or abort preserves it.
//
// Values are offsets from the lowest int64, so that the sums need no more than 64 bits.
type escrow struct {
	// debits and credits are the sums of the magnitudes of the negative and the positive deltas.
	debits, credits uint64
	// floor and headroom, which is the distance of the ceiling from the highest value, fall only
	// when no increment is pending, or when Table.Release computes them again.
	floor, headroom uint64
}

func toOffset(value int64) uint64 { return uint64(value) ^ 1<<63 }

// split returns the magnitude of the delta as a debit or as a credit.
func (i *Increment) split() (debit, credit uint64) {
	if i.Delta < 0 {
		return -uint64(i.Delta), 0
	}
	return 0, uint64(i.Delta)
}

func (e *escrow) addIncrement(increment *Increment) {
	debit, credit := increment.split()
	e.debits, e.credits = e.debits+debit, e.credits+credit
	// The sum of the debits lacks a credit that its own result has, and the reverse.
	minimum, headroom := toOffset(increment.Min), math.MaxUint64-toOffset(increment.Max)
	e.floor, e.headroom = max(e.floor, minimum-min(minimum, credit)), max(e.headroom, headroom-min(headroom, debit))
}

func (e *escrow) removeIncrement(increment *Increment) {
	debit, credit := increment.split()
	e.debits, e.credits = e.debits-debit, e.credits-credit
}

// decidesIncrement reports whether the outcome of an increment is the same after any subset of the pending ones, and,
// if it succeeds, whether they then all keep their bounds. Its evaluation on Increment.Counter has that outcome.
func (e *escrow) decidesIncrement(increment *Increment) bool {
	debit, credit := increment.split()
	counter := toOffset(increment.Counter)
	lowest, firstBorrow := bits.Sub64(counter, e.debits, 0)
	lowest, secondBorrow := bits.Sub64(lowest, debit, 0)
	highest, firstCarry := bits.Add64(counter, e.credits, 0)
	highest, secondCarry := bits.Add64(highest, credit, 0)
	if firstBorrow|secondBorrow|firstCarry|secondCarry != 0 {
		return false
	}
	lowestResult, highestResult := lowest+credit, highest-debit
	minimum, maximum := toOffset(increment.Min), toOffset(increment.Max)
	if highestResult < minimum || lowestResult > maximum {
		return true
	}
	return lowestResult >= minimum && highestResult <= maximum && lowest >= e.floor && highest <= math.MaxUint64-e.headroom
}
