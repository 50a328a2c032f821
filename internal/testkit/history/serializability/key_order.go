package serializability

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// noTransaction is the writer of a state that no response has claimed.
const noTransaction = -1

// state is one version of a key. The first state of each key is its initial absence.
type state struct {
	observation
	// witness has observed the value.
	writer, witness int
	// overwriter has read this state, and then written the key.
	overwriter int
	// endTime is the first end of a transaction that has observed this state or a later one,
	// and startTime the last start of one that has observed this state or an earlier one.
	endTime, startTime time.Duration
}

// keyOrder adds the dependencies on one key.
type keyOrder struct {
	*checker
	*keyHistory
	states []state
	chain  stateChain
	// deletes is ordered by start time. With any, a read of an absent key need not have seen the first state.
	deletes []deletePrefix
}

// deletePrefix is a delete. Of it and those that have started earlier, latest has the highest lastState, and secondState is the next.
type deletePrefix struct {
	*access
	latest      *access
	secondState int
}

func (c *checker) orderKey(key *keyHistory) {
	k := &keyOrder{checker: c, keyHistory: key}
	for index := range key.accesses {
		if a := &key.accesses[index]; a.write == writeDelete {
			k.deletes = append(k.deletes, deletePrefix{access: a})
		}
	}
	k.listStates()
	for index := range key.accesses {
		if a := &key.accesses[index]; a.isUnversioned() {
			k.boundWrite(a)
		}
	}
	key.isCounter = k.convertToCounter()
	if key.isCounter {
		k.solveCounter()
	} else {
		k.matchPuts()
	}
	k.rankDeletes()
	k.addEdges()
}

func (k *keyOrder) findState(version uint64) int {
	return sort.Search(len(k.states), func(index int) bool { return k.states[index].version >= version })
}

// hasKnownRead reports whether the access has read one particular state.
func (k *keyOrder) hasKnownRead(a *access) bool {
	return a.hasRead && (a.read.version != 0 || len(k.deletes) == 0)
}

func (k *keyOrder) listStates() {
	versions := []uint64{0}
	for _, a := range k.accesses {
		versions = append(versions, a.read.version, a.result.version)
	}
	slices.Sort(versions)
	for _, version := range slices.Compact(versions) {
		k.states = append(k.states, state{
			observation: observation{version: version}, writer: noTransaction, overwriter: noTransaction, endTime: math.MaxInt64, startTime: math.MinInt64,
		})
	}
	for index := range k.accesses {
		a := &k.accesses[index]
		if k.hasKnownRead(a) {
			k.observeState(a.transaction, a.read)
		}
		if a.result.version == 0 {
			continue
		}
		written := k.observeState(a.transaction, a.result)
		if written.writer != noTransaction {
			k.addFinding(KindValue, []int{written.writer, a.transaction}, "version %d of key %q has two writers", written.version, k.name)
		}
		written.writer = a.transaction
	}
	for index, last := 1, len(k.states)-1; index <= last; index++ {
		k.states[index].startTime = max(k.states[index].startTime, k.states[index-1].startTime)
		k.states[last-index].endTime = min(k.states[last-index].endTime, k.states[last-index+1].endTime)
	}
}

func (k *keyOrder) observeState(transaction int, observed observation) *state {
	s, observer := &k.states[k.findState(observed.version)], &k.transactions[transaction]
	s.endTime, s.startTime = min(s.endTime, observer.getEndTime()), max(s.startTime, observer.StartTime)
	if s.contradicts(observed) {
		k.addFinding(KindValue, []int{s.witness, transaction}, "version %d of key %q has the values %.40q and %.40q", s.version, k.name, s.value, observed.value)
	} else if observed.hasValue && !s.hasValue {
		s.observation, s.witness = observed, transaction
	}
	return s
}

// boundByTime returns the states between which real time puts a transaction that has observed none of them.
func (k *keyOrder) boundByTime(transaction int) (firstState, lastState int) {
	startTime, endTime := k.transactions[transaction].StartTime, k.transactions[transaction].getEndTime()
	firstState = sort.Search(len(k.states), func(index int) bool { return k.states[index].endTime >= startTime })
	return max(firstState, 1), sort.Search(len(k.states), func(index int) bool { return k.states[index].startTime > endTime })
}

func (k *keyOrder) boundWrite(a *access) {
	a.firstState, a.lastState = k.boundByTime(a.transaction)
	if k.hasKnownRead(a) {
		next := k.findState(a.read.version) + 1
		a.firstState, a.lastState = max(a.firstState, next), min(a.lastState, next)
	}
}

// matchPuts finds the writers of the states that only reads have revealed, by their values.
func (k *keyOrder) matchPuts() {
	putsByValue := map[string][]*access{}
	for index := range k.accesses {
		switch a := &k.accesses[index]; {
		case !a.isUnversioned() || a.write == writeDelete:
		case a.write == writePut:
			putsByValue[a.result.value] = append(putsByValue[a.result.value], a)
		default:
			// An increment without a result can have written any value.
			return
		}
	}
	for index := range k.states {
		s := &k.states[index]
		switch puts := putsByValue[s.value]; {
		case s.writer != noTransaction || !s.hasValue || len(puts) > 1:
		case len(puts) == 0:
			k.addFinding(KindValue, []int{s.witness}, "no transaction has written version %d of key %q, with the value %.40q", s.version, k.name, s.value)
		case puts[0].result.version != 0:
			k.addFinding(KindValue, []int{puts[0].transaction, s.witness}, "one put has written versions %d and %d of key %q", puts[0].result.version, s.version, k.name)
		default:
			puts[0].result.version, s.writer = s.version, puts[0].transaction
		}
	}
}

func (k *keyOrder) rankDeletes() {
	slices.SortFunc(k.deletes, func(a, b deletePrefix) int {
		return cmp.Compare(k.transactions[a.transaction].StartTime, k.transactions[b.transaction].StartTime)
	})
	latest, secondState := &access{}, 0
	for index := range k.deletes {
		current := &k.deletes[index]
		secondState = max(secondState, min(latest.lastState, current.lastState))
		if current.lastState >= latest.lastState {
			latest = current.access
		}
		current.latest, current.secondState = latest, secondState
	}
}

func (k *keyOrder) addEdges() {
	k.chain = k.graph.addChain(k.name, len(k.states))
	for index := range k.accesses {
		a := &k.accesses[index]
		if a.isUnversioned() {
			k.chain.addBetween(a.transaction, a.firstState, a.lastState, false)
		} else if a.write != writeNone {
			written := k.findState(a.result.version)
			k.graph.addEdge(k.chain.getEntry(written), a.transaction)
			k.graph.addEdge(a.transaction, k.chain.getExit(written))
		}
		if k.hasKnownRead(a) {
			k.addStateRead(a, k.findState(a.read.version))
		} else if a.hasRead {
			k.addAbsentRead(a)
		}
	}
}

func (k *keyOrder) addStateRead(a *access, stateIndex int) {
	s, source := &k.states[stateIndex], k.chain.getEntry(stateIndex)
	if s.writer != noTransaction {
		source = s.writer
	}
	k.graph.addReadEdge(source, a.transaction, false, true)
	if a.write == writeNone {
		k.graph.addReadEdge(a.transaction, k.chain.getExit(stateIndex), true, false)
		return
	}
	// The reader's own write must be the next one. For a write without a version, boundWrite requires that.
	if !a.isUnversioned() && k.findState(a.result.version) != stateIndex+1 {
		successor := k.chain.getExit(stateIndex)
		if stateIndex+1 < len(k.states) && k.states[stateIndex+1].writer != noTransaction {
			successor = k.states[stateIndex+1].writer
		}
		k.graph.addReadEdge(a.transaction, successor, true, false)
	}
	if s.overwriter != noTransaction {
		// This is a lost update: neither has seen the other's write.
		k.graph.addReadEdge(a.transaction, s.overwriter, true, false)
		k.graph.addReadEdge(s.overwriter, a.transaction, true, false)
	}
	s.overwriter = a.transaction
}

// addAbsentRead orders a read that has seen the initial absence or any delete.
func (k *keyOrder) addAbsentRead(a *access) {
	firstState, lastState := k.boundByTime(a.transaction)
	endTime := k.transactions[a.transaction].EndTime
	count := sort.Search(len(k.deletes), func(index int) bool { return k.transactions[k.deletes[index].transaction].StartTime > endTime })
	// A candidate has started before the read's end, and may follow the last state that precedes the read.
	if count == 0 || k.deletes[count-1].latest.lastState < firstState {
		k.addStateRead(a, 0)
		return
	}
	if candidates := k.deletes[count-1]; firstState > 1 && candidates.secondState < firstState && candidates.latest != a {
		k.graph.addReadEdge(candidates.latest.transaction, a.transaction, false, true)
	}
	if a.write != writeNone {
		// The next state may be the reader's own.
		lastState = len(k.states)
	}
	// The initial absence need not have ended.
	if firstState == 1 {
		firstState = 0
	}
	k.chain.addBetween(a.transaction, firstState, lastState, true)
}
