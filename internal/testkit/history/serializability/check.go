// Package serializability checks that a history of transactions on any keys is strictly serializable, and conserves money.
// It shares no code with the store. Its time and memory are about linear in the history.
//
// As in Elle (Kingsbury and Alvaro, VLDB 2020), it infers which transaction must precede which, and searches for a cycle.
// The versions in the responses order the states of each key. A write that has returned no version, because it commutes or
// has an unknown outcome, is put between two states by real time, by its unique value, or by the sums of a counter.
//
// Invariant: every inferred order holds in every strictly serializable execution with these responses, so a finding is
// always a violation. The converse does not hold: an order that the responses leave open is not searched.
//
// It assumes that the history has every write of its keys, that no record expires, and that no sum overflows.
package serializability

import (
	"fmt"
	"math"
	"time"
)

// OperationType tells which fields of an Operation are valid, beside its key.
type OperationType uint8

const (
	// Read has a Version, which is 0 for an absent key, and a Value if HasValue is set. A condition that has held is one too.
	Read OperationType = iota
	// Put has a Value, and a Version unless that is 0. One without a version is recognized if its value is unique for the key.
	Put
	// Delete has no other field.
	Delete
	// Increment has a Delta. Unless Version is 0, it also has the resulting Value.
	Increment
	// Append adds a Value to the list under the prefix Key. The value is unique in that list, and is never removed.
	Append
	// ReadList has all Values under the prefix Key, in order. Its transaction appends nothing to that list.
	ReadList
)

// Operation is one step of a transaction, with what the response has revealed of it.
type Operation struct {
	Type     OperationType
	HasValue bool
	Key      string
	Value    string
	Values   []string
	Delta    int64
	Version  uint64
}

// Transaction was applied between StartTime and EndTime. One that was declined has only its read, and
// one that was refused is left out of the history, so that any effect of it is a finding.
type Transaction struct {
	StartTime, EndTime time.Duration
	// IsUnknown means that it was applied at some time after StartTime, or never. Only its writes count.
	IsUnknown bool
	// IsFinalRead marks a read after which, and during which, no write takes effect.
	IsFinalRead bool
	Operations  []Operation
}

func (t *Transaction) getEndTime() time.Duration {
	if t.IsUnknown {
		return math.MaxInt64
	}
	return t.EndTime
}

// Kind is the check that has failed.
type Kind string

const (
	// KindCycle means that no serial order agrees with the dependencies and with real time.
	KindCycle Kind = "dependency cycle"
	// KindValue means that no set of the writes of one key explains what was read from it.
	KindValue Kind = "unexplained value"
	// KindConservation means that a sum of balances differs from what was paid in.
	KindConservation Kind = "money is not conserved"
)

// maxFindingCount bounds Result.Findings for each kind.
const maxFindingCount = 5

// Finding is one violation.
type Finding struct {
	Kind    Kind
	Message string
	// Transactions has the indexes of the transactions that show it.
	Transactions []int
}

// Result is the verdict of Check, and how much of the history it covers.
type Result struct {
	Findings []Finding
	// FindingCounts includes those that Findings omits. Of any number of cycles it counts one.
	FindingCounts map[Kind]int
	// AuditCount counts the sums of balances that were checked.
	AuditCount int
	// SolvedCount counts the sums that were checked exactly. UnsolvedCount counts those with more than
	// maxSubsetSize concurrent increments, of which only the range was checked, and which have ordered nothing.
	SolvedCount, UnsolvedCount int
}

type checker struct {
	Result
	transactions []Transaction
	graph        graph
	solver       subsetSolver
}

// Check returns the findings in a history, which may have any order.
func Check(transactions []Transaction) Result {
	c := &checker{transactions: transactions, Result: Result{FindingCounts: map[Kind]int{}}}
	c.graph.initialize(transactions)
	keys, lists := c.groupByKey()
	for _, key := range keys {
		c.orderKey(key)
	}
	for _, list := range lists {
		c.orderList(list)
	}
	c.checkConservation(keys)
	if indexes, description := c.graph.findCycle(); indexes != nil {
		c.addFinding(KindCycle, indexes, "%s", description)
	}
	return c.Result
}

func (c *checker) addFinding(kind Kind, indexes []int, format string, arguments ...any) {
	c.FindingCounts[kind]++
	if c.FindingCounts[kind] <= maxFindingCount {
		c.Findings = append(c.Findings, Finding{kind, fmt.Sprintf(format, arguments...), indexes})
	}
}
