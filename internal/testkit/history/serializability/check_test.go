package serializability

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newRead(key string, version uint64, value string) Operation {
	return Operation{Type: Read, Key: key, Version: version, Value: value, HasValue: true}
}

func newAbsentRead(key string) Operation { return Operation{Type: Read, Key: key} }

func newPut(key string, version uint64, value string) Operation {
	return Operation{Type: Put, Key: key, Version: version, Value: value}
}

func newDelete(key string) Operation { return Operation{Type: Delete, Key: key} }

func newIncrement(key string, delta int64, version uint64, result int64) Operation {
	return Operation{Type: Increment, Key: key, Delta: delta, Version: version, Value: strconv.FormatInt(result, 10)}
}

// newCredit is an increment that returns no value and no version.
func newCredit(key string, delta int64) Operation {
	return Operation{Type: Increment, Key: key, Delta: delta}
}

func newAppend(list, value string) Operation { return Operation{Type: Append, Key: list, Value: value} }

func newListRead(list string, values ...string) Operation {
	return Operation{Type: ReadList, Key: list, Values: values}
}

func newTransaction(startTime, endTime time.Duration, operations ...Operation) Transaction {
	return Transaction{StartTime: startTime, EndTime: endTime, Operations: operations}
}

// newUnknown starts at time 10.
func newUnknown(operations ...Operation) Transaction {
	return Transaction{StartTime: 10, EndTime: 11, IsUnknown: true, Operations: operations}
}

func newFinalRead(startTime time.Duration, operation Operation) Transaction {
	return Transaction{StartTime: startTime, EndTime: startTime + 10, IsFinalRead: true, Operations: []Operation{operation}}
}

// Each case is a valid history, which becomes a violation when corrupted replaces its last transaction.
func TestCheck_FindsEachAnomalyAndAcceptsItsNearestValidHistory(t *testing.T) {
	funding := newTransaction(0, 1, newPut("A", 1, "100"), newPut("B", 1, "0"))
	transfer := newTransaction(10, 20, newIncrement("A", -10, 2, 90), newCredit("B", 10))
	unknownTransfer := newUnknown(newCredit("A", -10), newCredit("B", 10))
	initialPuts := newTransaction(0, 1, newPut("x", 1, "old"), newPut("y", 1, "old"))
	for name, test := range map[string]struct {
		valid           []Transaction
		corrupted       Transaction
		expectedKinds   []Kind
		expectedMessage string
	}{
		"torn transfer": {
			[]Transaction{funding, transfer, newTransaction(11, 19, newRead("A", 2, "90"), newRead("B", 2, "10"))},
			newTransaction(11, 19, newRead("A", 2, "90"), newRead("B", 1, "0")),
			[]Kind{KindCycle, KindConservation}, `T2 -(read-write "B")-> T1`,
		},
		"torn transfer with an unknown outcome, in two reads": {
			[]Transaction{funding, unknownTransfer, newTransaction(30, 31, newRead("A", 2, "90")), newTransaction(32, 33, newRead("B", 2, "10"))},
			newTransaction(32, 33, newRead("B", 1, "0")),
			[]Kind{KindCycle}, `T2 -(real time)-> T3`,
		},
		"debit without its credit in concurrent final reads": {
			[]Transaction{funding, unknownTransfer, newFinalRead(30, newRead("A", 2, "90")), newFinalRead(31, newRead("B", 2, "10"))},
			newFinalRead(31, newRead("B", 1, "0")),
			[]Kind{KindConservation}, "add up to 90, expected 100",
		},
		"double credit": {
			[]Transaction{funding, transfer, newTransaction(30, 31, newRead("A", 2, "90"), newRead("B", 3, "10"))},
			newTransaction(30, 31, newRead("A", 2, "90"), newRead("B", 3, "20")),
			[]Kind{KindValue, KindConservation}, `counter "B" is "20", expected 10`,
		},
		"lost credit": {
			[]Transaction{funding, transfer, newTransaction(30, 31, newIncrement("B", 1, 3, 11))},
			newTransaction(30, 31, newIncrement("B", 1, 3, 1)),
			[]Kind{KindValue}, `counter "B" is "1", expected 11`,
		},
		"credit that disappears": {
			[]Transaction{funding, newUnknown(newCredit("B", 10)), newTransaction(30, 40, newRead("B", 2, "10")), newTransaction(30, 40, newIncrement("B", 1, 3, 11))},
			newTransaction(30, 40, newIncrement("B", 1, 3, 1)),
			[]Kind{KindValue}, `counter "B" is "1", expected 11`,
		},
		// The first transfer needs the money of the second, so H is 0, 1 and then 11.
		"read of a value that the counter never had": {
			[]Transaction{
				newTransaction(10, 40, newIncrement("A", -10, 2, 0), newCredit("H", 10)),
				newTransaction(20, 30, newIncrement("A", 10, 1, 10), newCredit("H", 1)),
				newTransaction(15, 50, newRead("H", 1, "1")),
			},
			newTransaction(15, 50, newRead("H", 1, "10")),
			[]Kind{KindCycle}, `T1 -(write-write "A")-> T0 -(write-write "H")-> T1`,
		},
		"write skew": {
			[]Transaction{
				initialPuts, newTransaction(10, 20, newRead("x", 1, "old"), newPut("y", 2, "new")),
				newTransaction(11, 21, newRead("y", 2, "new"), newPut("x", 2, "new")),
			},
			newTransaction(11, 21, newRead("y", 1, "old"), newPut("x", 2, "new")),
			[]Kind{KindCycle}, `T1 -(read-write "x")-> T2`,
		},
		"write skew on absent keys": {
			[]Transaction{
				newTransaction(10, 20, newAbsentRead("x"), newPut("y", 1, "new")), newTransaction(11, 21, newRead("y", 1, "new"), newPut("x", 1, "new")),
			},
			newTransaction(11, 21, newAbsentRead("y"), newPut("x", 1, "new")),
			[]Kind{KindCycle}, `T1 -(read-write "y")-> T0`,
		},
		"write cycle": {
			[]Transaction{newTransaction(10, 20, newPut("x", 1, "a"), newPut("y", 5, "a")), newTransaction(11, 21, newPut("x", 2, "b"), newPut("y", 6, "b"))},
			newTransaction(11, 21, newPut("x", 2, "b"), newPut("y", 4, "b")),
			[]Kind{KindCycle}, `T1 -(write-write "y")-> T0`,
		},
		// Each key by itself is linearizable, because the write of x is concurrent with the read.
		"stale read across keys": {
			[]Transaction{
				initialPuts, newTransaction(10, 20, newPut("x", 2, "new")), newTransaction(21, 30, newPut("y", 2, "new")),
				newTransaction(5, 40, newRead("x", 2, "new"), newRead("y", 2, "new")),
			},
			newTransaction(5, 40, newRead("x", 1, "old"), newRead("y", 2, "new")),
			[]Kind{KindCycle}, `T1 -(real time)-> T2`,
		},
		"lost update": {
			[]Transaction{initialPuts, newTransaction(10, 20, newRead("x", 1, "old"), newPut("x", 2, "a")), newTransaction(11, 21, newRead("x", 2, "a"), newPut("x", 3, "b"))},
			newTransaction(11, 21, newRead("x", 1, "old"), newPut("x", 3, "b")),
			[]Kind{KindCycle}, `T2 -(read-write "x")-> T1`,
		},
		"hold that is captured twice": {
			[]Transaction{initialPuts, newTransaction(10, 20, newRead("x", 1, "old"), newDelete("x")), newTransaction(11, 21, newAbsentRead("x"))},
			newTransaction(11, 21, newRead("x", 1, "old"), newDelete("x")),
			[]Kind{KindCycle}, `T2 -(read-write "x")-> T1`,
		},
		"delete without the put of its transaction": {
			[]Transaction{initialPuts, newTransaction(10, 20, newDelete("x"), newPut("y", 2, "new")), newTransaction(11, 19, newAbsentRead("x"), newRead("y", 2, "new"))},
			newTransaction(11, 19, newAbsentRead("x"), newRead("y", 1, "old")),
			[]Kind{KindCycle}, `T1 -(write-read "x")-> T2`,
		},
		"absent key that only a later delete explains": {
			[]Transaction{initialPuts, newTransaction(10, 20, newDelete("x")), newTransaction(8, 11, newAbsentRead("x"))},
			newTransaction(8, 9, newAbsentRead("x")),
			[]Kind{KindCycle}, `T2 -(read-write "x")-> T0`,
		},
		"half of two puts with an unknown outcome": {
			[]Transaction{initialPuts, newUnknown(newPut("x", 0, "new"), newPut("y", 0, "new")), newTransaction(30, 31, newRead("x", 2, "new"), newRead("y", 2, "new"))},
			newTransaction(30, 31, newRead("x", 2, "new"), newRead("y", 1, "old")),
			[]Kind{KindCycle}, `T1 -(write-read "x")-> T2`,
		},
		"put that applies twice": {
			[]Transaction{newUnknown(newPut("x", 0, "new")), newTransaction(30, 31, newRead("x", 2, "new")), newTransaction(40, 41, newRead("x", 2, "new"))},
			newTransaction(40, 41, newRead("x", 3, "new")),
			[]Kind{KindValue}, "one put has written versions 2 and 3",
		},
		"read of a refused put": {
			[]Transaction{initialPuts, newTransaction(30, 31, newRead("x", 1, "old"))},
			newTransaction(30, 31, newRead("x", 2, "refused")),
			[]Kind{KindValue}, "no transaction has written version 2",
		},
		"version with two values": {
			[]Transaction{initialPuts, newTransaction(30, 31, newRead("x", 1, "old"))},
			newTransaction(30, 31, newRead("x", 1, "other")),
			[]Kind{KindValue}, `has the values "old" and "other"`,
		},
		"version with two writers": {
			[]Transaction{initialPuts, newTransaction(0, 1, newPut("x", 2, "old"))},
			newTransaction(0, 1, newPut("x", 1, "old")),
			[]Kind{KindValue}, "has two writers",
		},
		"read that misses its own write": {
			[]Transaction{newTransaction(0, 1, newCredit("B", 5), newRead("B", 1, "5"))},
			newTransaction(0, 1, newCredit("B", 5), newAbsentRead("B")),
			[]Kind{KindValue}, "contradicts the transaction's earlier operations",
		},
		"append to only one of two lists": {
			[]Transaction{newUnknown(newAppend("a/", "1"), newAppend("b/", "1")), newTransaction(30, 31, newListRead("a/", "1")), newTransaction(32, 33, newListRead("b/", "1"))},
			newTransaction(32, 33, newListRead("b/")),
			[]Kind{KindCycle}, `T2 -(read-write "b/")-> T0`,
		},
		"append that applies twice": {
			[]Transaction{newTransaction(10, 20, newAppend("a/", "1")), newTransaction(30, 31, newListRead("a/", "1"))},
			newTransaction(30, 31, newListRead("a/", "1", "1")),
			[]Kind{KindValue}, `has the value "1" twice`,
		},
		"refused append": {
			[]Transaction{newTransaction(30, 31, newListRead("a/"))},
			newTransaction(30, 31, newListRead("a/", "1")),
			[]Kind{KindValue}, "no transaction has appended",
		},
		"reads of a list that exclude each other": {
			[]Transaction{
				newUnknown(newAppend("a/", "1")), newUnknown(newAppend("a/", "2")),
				newTransaction(30, 31, newListRead("a/", "1")), newTransaction(30, 31, newListRead("a/", "2", "1")),
			},
			newTransaction(30, 31, newListRead("a/", "2")),
			[]Kind{KindValue}, "lacks a value",
		},
		// The first two appends are concurrent, so their lists may differ in order.
		"appends against real time": {
			[]Transaction{
				newTransaction(10, 20, newAppend("a/", "1"), newAppend("b/", "1")), newTransaction(11, 21, newAppend("a/", "2"), newAppend("b/", "2")),
				newTransaction(22, 23, newAppend("b/", "3")), newTransaction(30, 31, newListRead("a/", "1", "2")),
				newTransaction(30, 31, newListRead("b/", "2", "1", "3")),
			},
			newTransaction(30, 31, newListRead("b/", "2", "3", "1")),
			[]Kind{KindValue}, "after a value whose append started later",
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.Empty(t, Check(test.valid).Findings)
			result := Check(append(slices.Clone(test.valid[:len(test.valid)-1]), test.corrupted))
			require.ElementsMatch(t, test.expectedKinds, slices.Collect(maps.Keys(result.FindingCounts)), "%+v", result.Findings)
			var messages string
			for _, finding := range result.Findings {
				require.NotEmpty(t, finding.Transactions)
				messages += finding.Message + "\n"
			}
			require.Contains(t, messages, test.expectedMessage)
		})
	}
}

func TestCheck_FindsATornReadAmongTooManyTransfersForAnExactSum(t *testing.T) {
	history := []Transaction{newTransaction(0, 1, newPut("A", 1, "100"), newPut("B", 1, "0"))}
	for range 2 * maxSubsetSize {
		history = append(history, newTransaction(10, 20, newCredit("A", -1), newCredit("B", 1)))
	}
	for balance, expectedCounts := range map[string]map[Kind]int{"7": {}, "6": {KindConservation: 1}, "41": {KindConservation: 1, KindValue: 1}} {
		result := Check(append(slices.Clone(history), newTransaction(11, 19, newRead("A", 8, "93"), newRead("B", 8, balance))))
		require.Equal(t, expectedCounts, result.FindingCounts)
		require.Equal(t, 2, result.UnsolvedCount)
	}
}
