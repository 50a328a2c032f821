package serializability

import (
	"slices"
	"strconv"
)

// convertToCounter reports whether the key has only increments, apart from one put that has
// ended before all of them start. It gives that put its value as its delta.
func (k *keyOrder) convertToCounter() bool {
	putIndex := slices.IndexFunc(k.accesses, func(a access) bool { return a.write == writePut })
	hasIncrement := false
	for index, a := range k.accesses {
		if a.write == writeNone || index == putIndex {
			continue
		}
		if a.write != writeIncrement ||
			putIndex >= 0 && k.transactions[a.transaction].StartTime <= k.transactions[k.accesses[putIndex].transaction].getEndTime() {
			return false
		}
		hasIncrement = true
	}
	if putIndex < 0 || !hasIncrement {
		return hasIncrement
	}
	initialValue, err := strconv.ParseInt(k.accesses[putIndex].result.value, 10, 64)
	k.accesses[putIndex].delta = initialValue
	return err == nil
}

// solveCounter requires that each state is the sum of the increments that must precede it, and of a subset of those
// that may. An increment that is in every such subset precedes the state, and one that is in none follows it.
func (k *keyOrder) solveCounter() {
	// These are indexed by state. An increment is open from its first state until its last.
	opening, closing := make([][]*access, len(k.states)+1), make([][]*access, len(k.states)+1)
	versionedDeltas := make([]int64, len(k.states))
	for index := range k.accesses {
		if a := &k.accesses[index]; a.isUnversioned() {
			opening[a.firstState] = append(opening[a.firstState], a)
			closing[max(a.firstState, a.lastState)] = append(closing[max(a.firstState, a.lastState)], a)
		} else if a.write != writeNone {
			versionedDeltas[k.findState(a.result.version)] += a.delta
		}
	}
	var closedSum int64
	var openRange sumRange
	var open []*access
	var deltas []int64
	for index := 1; index < len(k.states); index++ {
		closedSum += versionedDeltas[index]
		for _, a := range opening[index] {
			open, openRange = append(open, a), openRange.addDelta(a.delta, 1)
		}
		for _, a := range closing[index] {
			// A sum may have closed it at an earlier state.
			if max(a.firstState, a.lastState) == index {
				closedSum, openRange = closedSum+a.delta, openRange.addDelta(a.delta, -1)
			}
		}
		s := &k.states[index]
		if !s.hasValue {
			continue
		}
		value, err := strconv.ParseInt(s.value, 10, 64)
		solution := k.solveSum(value-closedSum, openRange, func() []int64 {
			open, deltas = slices.DeleteFunc(open, func(a *access) bool { return a.lastState <= index }), deltas[:0]
			for _, a := range open {
				deltas = append(deltas, a.delta)
			}
			return deltas
		})
		if err != nil || !solution.exists {
			k.addFinding(KindValue, []int{s.witness}, "version %d of counter %q is %.40q, expected %d plus some of %v", s.version, k.name, s.value, closedSum, openRange)
			continue
		}
		for bit, a := range open[:min(len(open), maxSubsetSize)] {
			if solution.alwaysMask&(1<<bit) != 0 {
				a.lastState, closedSum, openRange = index, closedSum+a.delta, openRange.addDelta(a.delta, -1)
			} else if solution.neverMask&(1<<bit) != 0 {
				a.firstState = index + 1
			}
		}
	}
}
