package serializability

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// listElement is an appended value.
type listElement struct {
	transaction int
	// state is the first one with the element, or 0. lastRead is the rank of the last read that has it, from 1.
	state, lastRead int
}

// orderList treats a list as a set that only grows, because concurrent appends may have any order.
// Its states are therefore the results of its reads, ordered by their size.
func (c *checker) orderList(list *listHistory) {
	elements := make(map[string]*listElement, len(list.appends))
	for _, operation := range list.appends {
		if elements[operation.Value] != nil {
			panic(fmt.Sprintf("the history appends the value %q to list %q twice", operation.Value, list.name))
		}
		elements[operation.Value] = &listElement{transaction: operation.transaction}
	}
	slices.SortStableFunc(list.reads, func(a, b listOperation) int { return cmp.Compare(len(a.Values), len(b.Values)) })
	readStates, lastState, seenCount := make([]int, len(list.reads)), 0, 0
	for index, read := range list.reads {
		newCount := c.markElements(elements, read, index+1, lastState+1)
		if newCount > 0 {
			lastState, seenCount = lastState+1, seenCount+newCount
		}
		if seenCount > len(read.Values) {
			c.addFinding(KindValue, []int{read.transaction}, "a read of list %q lacks a value that a read with no more values has", list.name)
		}
		readStates[index] = lastState
	}

	chain := c.graph.addChain(list.name, lastState+1)
	for index, read := range list.reads {
		c.graph.addReadEdge(chain.getEntry(readStates[index]), read.transaction, false, true)
		c.graph.addReadEdge(read.transaction, chain.getExit(readStates[index]), true, false)
	}
	for _, operation := range list.appends {
		state := cmp.Or(elements[operation.Value].state, lastState+1)
		chain.addBetween(operation.transaction, state, state, false)
	}
}

// markElements checks the values of a read, gives nextState to those that no earlier read has, and counts them.
func (c *checker) markElements(elements map[string]*listElement, read listOperation, rank, nextState int) (newCount int) {
	lastStartTime := time.Duration(math.MinInt64)
	for _, value := range read.Values {
		element := elements[value]
		if element == nil {
			c.addFinding(KindValue, []int{read.transaction}, "no transaction has appended %.40q to list %q", value, read.Key)
			continue
		}
		writer := &c.transactions[element.transaction]
		if element.lastRead == rank {
			c.addFinding(KindValue, []int{element.transaction, read.transaction}, "list %q has the value %.40q twice", read.Key, value)
		} else if writer.getEndTime() < lastStartTime {
			c.addFinding(KindValue, []int{element.transaction, read.transaction}, "list %q has %.40q after a value whose append started later", read.Key, value)
		}
		element.lastRead, lastStartTime = rank, max(lastStartTime, writer.StartTime)
		if element.state == 0 {
			element.state, newCount = nextState, newCount+1
		}
	}
	return newCount
}
