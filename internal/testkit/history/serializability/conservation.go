package serializability

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"time"
)

// A ledger is a set of counters between which money can flow: no transaction increments both one of them and another
// counter. A transfer leaves its sum unchanged, whatever its outcome and however many are concurrent. Only a deposit,
// whose deltas do not add up to 0, changes it. An audit is a read of all its counters, or all their final reads together.

type deposit struct {
	startTime, endTime time.Duration
	amount             int64
}

type audit struct {
	startTime, endTime time.Duration
	sum                int64
	// transactions has one element per counter.
	transactions []int
}

func (c *checker) checkConservation(keys []*keyHistory) {
	for _, counters := range c.groupByLedger(keys) {
		if len(counters) < 2 {
			continue
		}
		deposits := newDepositIndex(c.listDeposits(counters))
		for _, current := range c.listAudits(counters) {
			c.AuditCount++
			paidSum, candidates := deposits.getRange(current)
			solution := c.solveSum(current.sum-paidSum, candidates, func() []int64 { return deposits.listConcurrent(current, candidates.count) })
			if !solution.exists {
				c.addFinding(KindConservation, slices.Compact(current.transactions), "the %d counters with %q add up to %d, expected %d plus some of %v",
					len(counters), counters[0].name, current.sum, paidSum, candidates)
			}
		}
	}
}

// groupByLedger is a union-find over the counters.
func (c *checker) groupByLedger(keys []*keyHistory) [][]*keyHistory {
	parents, lastKeys := make([]int, len(keys)), slices.Repeat([]int{-1}, len(c.transactions))
	findRoot := func(index int) int {
		for parents[index] != index {
			parents[index], index = parents[parents[index]], parents[index]
		}
		return index
	}
	for index, key := range keys {
		parents[index] = index
		for _, a := range key.accesses {
			if !key.isCounter || a.write != writeIncrement {
				continue
			}
			if other := lastKeys[a.transaction]; other >= 0 {
				parents[findRoot(other)] = findRoot(index)
			}
			lastKeys[a.transaction] = index
		}
	}
	ledgers := make([][]*keyHistory, len(keys))
	for index, key := range keys {
		root := findRoot(index)
		ledgers[root] = append(ledgers[root], key)
	}
	return ledgers
}

func (c *checker) listDeposits(counters []*keyHistory) (deposits []deposit) {
	amounts := map[int]int64{}
	for _, counter := range counters {
		for _, a := range counter.accesses {
			amounts[a.transaction] += a.delta
		}
	}
	for index, amount := range amounts {
		if amount != 0 {
			deposits = append(deposits, deposit{c.transactions[index].StartTime, c.transactions[index].getEndTime(), amount})
		}
	}
	return deposits
}

func (c *checker) listAudits(counters []*keyHistory) (audits []*audit) {
	// The final reads of a ledger form one audit, which has the first one of each counter.
	const finalIndex = math.MaxInt
	auditsByIndex := map[int]*audit{}
	for rank, counter := range counters {
		for _, a := range counter.accesses {
			balance, err := strconv.ParseInt(a.read.value, 10, 64)
			if !a.hasRead || a.read.version != 0 && (!a.read.hasValue || err != nil) {
				continue
			}
			index, reader := a.transaction, &c.transactions[a.transaction]
			if reader.IsFinalRead {
				index = finalIndex
			}
			if rank == 0 && auditsByIndex[index] == nil {
				auditsByIndex[index] = &audit{startTime: reader.StartTime, endTime: reader.EndTime}
			}
			if current := auditsByIndex[index]; current != nil && len(current.transactions) == rank {
				current.sum, current.transactions = current.sum+balance, append(current.transactions, a.transaction)
			}
		}
	}
	for _, index := range slices.Sorted(maps.Keys(auditsByIndex)) {
		if current := auditsByIndex[index]; len(current.transactions) == len(counters) {
			audits = append(audits, current)
		}
	}
	return audits
}

// depositIndex finds the deposits that precede an audit, and those that are concurrent with it.
type depositIndex struct {
	byStart, byEnd []deposit
	// These describe each prefix of byStart and byEnd.
	startedRanges, endedRanges []sumRange
}

func newDepositIndex(deposits []deposit) *depositIndex {
	sortDeposits := func(getTime func(deposit) time.Duration) (sorted []deposit, ranges []sumRange) {
		sorted = slices.SortedFunc(slices.Values(deposits), func(a, b deposit) int { return cmp.Compare(getTime(a), getTime(b)) })
		ranges = make([]sumRange, len(sorted)+1)
		for index, current := range sorted {
			ranges[index+1] = ranges[index].addDelta(current.amount, 1)
		}
		return sorted, ranges
	}
	d := &depositIndex{}
	d.byStart, d.startedRanges = sortDeposits(func(current deposit) time.Duration { return current.startTime })
	d.byEnd, d.endedRanges = sortDeposits(func(current deposit) time.Duration { return current.endTime })
	return d
}

func (d *depositIndex) countEnded(endTime time.Duration) int {
	return sort.Search(len(d.byEnd), func(index int) bool { return d.byEnd[index].endTime >= endTime })
}

// getRange returns the sum of the deposits that have ended before an audit, and the range of the concurrent ones.
func (d *depositIndex) getRange(a *audit) (paidSum int64, concurrent sumRange) {
	started := d.startedRanges[sort.Search(len(d.byStart), func(index int) bool { return d.byStart[index].startTime > a.endTime })]
	ended := d.endedRanges[d.countEnded(a.startTime)]
	return ended.lowest + ended.highest, sumRange{started.count - ended.count, started.lowest - ended.lowest, started.highest - ended.highest}
}

// listConcurrent returns the amounts of the count deposits that are concurrent with an audit.
func (d *depositIndex) listConcurrent(a *audit, count int) (amounts []int64) {
	// Those with an unknown outcome are last by their end, and come first here, so that the search ends near the audit.
	knownCount := d.countEnded(math.MaxInt64)
	for _, candidates := range [][]deposit{d.byEnd[knownCount:], d.byEnd[d.countEnded(a.startTime):knownCount]} {
		for index := 0; index < len(candidates) && len(amounts) < count; index++ {
			if candidates[index].startTime <= a.endTime {
				amounts = append(amounts, candidates[index].amount)
			}
		}
	}
	return amounts
}
