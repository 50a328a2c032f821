package serializability

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// generator executes random transactions one after another, and gives each an interval around its instant.
type generator struct {
	random                               *rand.Rand
	accountCount, concurrency, maxAmount int
	// unknownPercent of the writes have an unknown outcome. Half of those are applied.
	unknownPercent float64

	history []Transaction
	records map[string]observation
	lists   map[string][]string
	version uint64
	// corruptCredit, if set, returns what a credit really adds.
	corruptCredit func(amount int64) int64
}

func (g *generator) drawAccount() string {
	// Account 0 is in about half of all transfers.
	return "account-" + strconv.Itoa(g.random.IntN(g.accountCount)*min(g.random.IntN(4), 1))
}

func (g *generator) drawRegister() string {
	return "register-" + strconv.Itoa(g.random.IntN(g.accountCount))
}

// drawList starts new lists often, because each read has a whole list.
func (g *generator) drawList() string {
	return fmt.Sprint("list-", len(g.history)/200, "-", g.random.IntN(2))
}

func (g *generator) readKey(key string) Operation {
	return newRead(key, g.records[key].version, g.records[key].value)
}

func (g *generator) getBalance(key string) int64 {
	balance, _ := strconv.ParseInt(g.records[key].value, 10, 64)
	return balance
}

// drawOperations returns reads with their results, and then writes without.
func (g *generator) drawOperations() (operations []Operation) {
	uniqueValue, amount := strconv.Itoa(len(g.history)), 1+g.random.Int64N(int64(g.maxAmount))
	switch choice := g.random.IntN(20); {
	case choice < 9:
		debtor := g.drawAccount()
		if g.getBalance(debtor) < amount {
			return []Operation{g.readKey(debtor)}
		}
		return []Operation{newCredit(debtor, -amount), newCredit(g.drawAccount(), amount), newAppend(g.drawList(), uniqueValue)}
	case choice == 9:
		return []Operation{newCredit(g.drawAccount(), amount)}
	case choice < 13:
		for range 1 + g.random.IntN(2) {
			operations = append(operations, g.readKey(g.drawRegister()))
		}
		for range 1 + g.random.IntN(2) {
			operations = append(operations, []Operation{newPut(g.drawRegister(), 0, uniqueValue), newDelete(g.drawRegister())}[g.random.IntN(3)/2])
		}
		return operations[g.random.IntN(2):]
	case choice == 13:
		list := g.drawList()
		return []Operation{newListRead(list, slices.Clip(g.lists[list])...)}
	case choice == 14 && g.accountCount <= 16:
		for index := range g.accountCount {
			operations = append(operations, g.readKey("account-"+strconv.Itoa(index)))
		}
		return operations
	default:
		return []Operation{g.readKey(g.drawAccount()), g.readKey(g.drawAccount()), g.readKey(g.drawRegister())}
	}
}

// applyWrite returns the operation with its result. Only the first operation of a transaction returns that of an increment.
func (g *generator) applyWrite(operation Operation, isFirst bool) Operation {
	g.version++
	switch key := operation.Key; operation.Type {
	case Put:
		g.records[key], operation.Version = observation{version: g.version, value: operation.Value}, g.version
	case Delete:
		delete(g.records, key)
	case Append:
		g.lists[key] = append(g.lists[key], operation.Value)
	case Increment:
		delta := operation.Delta
		if !isFirst && g.corruptCredit != nil {
			delta, g.corruptCredit = g.corruptCredit(delta), nil
		}
		g.records[key] = observation{version: g.version, value: strconv.FormatInt(g.getBalance(key)+delta, 10)}
		if isFirst {
			operation.Version, operation.Value = g.version, g.records[key].value
		}
	}
	return operation
}

func (g *generator) getInstant() time.Duration { return time.Duration(10 * len(g.history)) }

func (g *generator) addTransactions(count int) {
	if g.records == nil {
		g.records, g.lists = map[string]observation{}, map[string][]string{}
	}
	for range count {
		transaction := newTransaction(g.getInstant(), g.getInstant(), g.drawOperations()...)
		transaction.StartTime -= time.Duration(g.random.IntN(10 * g.concurrency))
		transaction.EndTime += time.Duration(g.random.IntN(10 * g.concurrency))
		transaction.IsUnknown = 100*g.random.Float64() < g.unknownPercent
		if transaction.IsUnknown {
			// It may take effect after its caller's timeout.
			transaction.EndTime = transaction.StartTime + 1
		}
		if !transaction.IsUnknown || g.random.IntN(2) == 0 {
			for index, operation := range transaction.Operations {
				if applied := g.applyWrite(operation, index == 0); !transaction.IsUnknown {
					transaction.Operations[index] = applied
				}
			}
		}
		g.history = append(g.history, transaction)
	}
}

func (g *generator) finishHistory() []Transaction {
	startTime := g.getInstant() + time.Duration(10*g.concurrency)
	for index := range g.accountCount {
		g.history = append(g.history, newFinalRead(startTime, g.readKey("account-"+strconv.Itoa(index))))
	}
	g.random.Shuffle(len(g.history), func(a, b int) { g.history[a], g.history[b] = g.history[b], g.history[a] })
	return g.history
}

func TestCheck_AcceptsEverySerialExecution(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		g := &generator{
			random: random, accountCount: 1 + random.IntN(8), concurrency: 1 << random.IntN(7),
			maxAmount: 1 << random.IntN(20), unknownPercent: float64(random.IntN(3) * 10),
		}
		g.addTransactions(1 << random.IntN(9))
		require.Empty(t, Check(g.finishHistory()).Findings, "seed %d", seed)
	}
}

func TestCheck_FindsOneWrongCreditAtAnyConcurrency(t *testing.T) {
	for seed := range uint64(200) {
		g := &generator{random: rand.New(rand.NewPCG(seed, 0)), accountCount: 4, concurrency: 1 << (seed % 8), maxAmount: 1 << 20}
		g.addTransactions(200)
		g.corruptCredit = func(amount int64) int64 { return amount * int64(seed/8%2) * 2 }
		g.addTransactions(200)
		result := Check(g.finishHistory())
		require.Positive(t, result.FindingCounts[KindValue], "seed %d", seed)
		require.Positive(t, result.FindingCounts[KindConservation], "seed %d", seed)
	}
}

func TestCheck_FindsOneTornReadAmongAMillionTransactions(t *testing.T) {
	const transactionCount = 1_000_000
	if testing.Short() {
		t.Skip("the history takes about 2 GB")
	}
	g := &generator{random: rand.New(rand.NewPCG(1, 0)), accountCount: 1000, concurrency: 32, maxAmount: 1 << 30, unknownPercent: 0.01}
	g.addTransactions(transactionCount / 2)
	oldCredit := g.readKey("account-2")
	g.history = append(g.history, newTransaction(g.getInstant()-5, g.getInstant()+5,
		g.applyWrite(newCredit("account-1", -7), true), g.applyWrite(newCredit("account-2", 7), false)))
	read := newTransaction(g.getInstant()-20, g.getInstant(), g.readKey("account-1"), g.readKey("account-2"))
	g.history = append(g.history, read)
	g.addTransactions(transactionCount / 2)
	history := g.finishHistory()

	startTime := time.Now()
	result := Check(history)
	t.Logf("%d transactions in %v: %d sums solved, %d unsolved", len(history), time.Since(startTime), result.SolvedCount, result.UnsolvedCount)
	require.Empty(t, result.Findings)
	require.Equal(t, 1, result.AuditCount)

	read.Operations[1] = oldCredit
	result = Check(history)
	require.Equal(t, map[Kind]int{KindCycle: 1}, result.FindingCounts)
	require.Contains(t, result.Findings[0].Message, `(read-write "account-2")`)
}

func TestFindSubsets_AgreesWithAnEnumeration(t *testing.T) {
	var solver subsetSolver
	rapid.Check(t, func(t *rapid.T) {
		deltas, expectedSum := rapid.SliceOfN(rapid.Int64Range(-9, 9), 0, 9).Draw(t, "deltas"), rapid.Int64Range(-12, 12).Draw(t, "sum")
		allMask := uint32(1)<<len(deltas) - 1
		expected := subsetSolution{alwaysMask: allMask, neverMask: allMask}
		for mask := range allMask + 1 {
			var sum int64
			for remaining := mask; remaining != 0; remaining &= remaining - 1 {
				sum += deltas[bits.TrailingZeros32(remaining)]
			}
			if sum == expectedSum {
				expected = subsetSolution{true, expected.alwaysMask & mask, expected.neverMask &^ mask}
			}
		}
		if !expected.exists {
			expected = subsetSolution{}
		}
		require.Equal(t, expected, solver.findSubsets(deltas, expectedSum))
	})
}
