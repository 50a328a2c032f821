package lock

import (
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const testKey = "key"

// getOutcome evaluates an increment without the range of int64.
func getOutcome(counter *big.Int, increment Increment) string {
	switch sum := new(big.Int).Add(counter, big.NewInt(increment.Delta)); {
	case !sum.IsInt64():
		return "overflow"
	case sum.Int64() < increment.Min || sum.Int64() > increment.Max:
		return "declined"
	default:
		return "applied"
	}
}

// listOutcomes returns the distinct outcomes of an increment after each subset of others.
func listOutcomes(counter int64, others []Increment, increment Increment) (outcomes []string) {
	for mask := range 1 << len(others) {
		sum := big.NewInt(counter)
		for index, other := range others {
			if mask&(1<<index) != 0 {
				sum.Add(sum, big.NewInt(other.Delta))
			}
		}
		outcomes = append(outcomes, getOutcome(sum, increment))
	}
	slices.Sort(outcomes)
	return slices.Compact(outcomes)
}

func keepsAllBounds(counter int64, pending []Increment) bool {
	for index, increment := range pending {
		if !slices.Equal(listOutcomes(counter, slices.Concat(pending[:index], pending[index+1:]), increment), []string{"applied"}) {
			return false
		}
	}
	return true
}

func TestEscrow_AgreesWithEverySubsetOfThePendingIncrements(t *testing.T) {
	numbers := rapid.OneOf(rapid.Int64Range(-9, 9), rapid.Int64Range(-9, 9),
		rapid.Int64Range(math.MinInt64, math.MinInt64+9), rapid.Int64Range(math.MaxInt64-9, math.MaxInt64))
	rapid.Check(t, func(t *rapid.T) {
		var table Table
		var holders []*Holder
		var pending []Increment
		counter, hasReleased := numbers.Draw(t, "counter"), false
		for attemptID := range uint64(40) {
			if len(holders) == 6 || len(holders) > 0 && rapid.IntRange(0, 3).Draw(t, "releases") == 0 {
				index := rapid.IntRange(0, len(holders)-1).Draw(t, "index")
				if rapid.Bool().Draw(t, "commits") {
					counter += pending[index].Delta
				}
				table.Release(holders[index], 0)
				holders, pending = slices.Delete(holders, index, index+1), slices.Delete(pending, index, index+1)
				hasReleased = len(holders) > 0
				continue
			}
			increment := Increment{Counter: counter, Delta: numbers.Draw(t, "delta"), Min: math.MinInt64, Max: math.MaxInt64}
			if rapid.Bool().Draw(t, "hasMin") {
				increment.Min = numbers.Draw(t, "min")
			}
			if rapid.Bool().Draw(t, "hasMax") {
				increment.Max = max(increment.Min, numbers.Draw(t, "max"))
			}
			claim, outcomes := Claim{Key: []byte(testKey), Mode: Escrow, Increment: increment}, listOutcomes(counter, pending, increment)
			isSafe := keepsAllBounds(counter, append(slices.Clip(pending), increment))
			if !table.IsAdmitted(&claim, 0, true) {
				// The bounds of released increments count until none is pending.
				require.True(t, !isSafe || hasReleased, "a safe increment waits")
				continue
			}
			require.Len(t, outcomes, 1)
			if outcomes[0] == "applied" {
				require.True(t, isSafe)
				holders, pending = append(holders, &Holder{AttemptID: attemptID, Claims: []Claim{claim}}), append(pending, increment)
				table.Grant(holders[len(holders)-1])
			}
		}
	})
}

func TestNegateBounds_HoldsForExactlyTheCountersThatDeclineByTheSameBound(t *testing.T) {
	numbers := rapid.OneOf(rapid.Int64Range(-9, 9), rapid.Int64Range(math.MinInt64, math.MinInt64+9), rapid.Int64Range(math.MaxInt64-9, math.MaxInt64))
	rapid.Check(t, func(t *rapid.T) {
		increment := Increment{Counter: numbers.Draw(t, "counter"), Delta: numbers.Draw(t, "delta"), Min: numbers.Draw(t, "min")}
		increment.Max = max(increment.Min, numbers.Draw(t, "max"))
		if getOutcome(big.NewInt(increment.Counter), increment) != "declined" {
			return
		}
		other := big.NewInt(numbers.Draw(t, "other counter"))
		sum := new(big.Int).Add(other, big.NewInt(increment.Delta))
		exceedsBound := sum.Cmp(big.NewInt(increment.Max)) > 0
		if increment.Counter+increment.Delta < increment.Min {
			exceedsBound = sum.Cmp(big.NewInt(increment.Min)) < 0
		}
		require.Equal(t, exceedsBound && sum.IsInt64(), getOutcome(other, increment.NegateBounds()) == "applied")
	})
}

func TestNegateBounds_AdmitsNoIncrementAfterWhichTheDeclinedOneOverflows(t *testing.T) {
	for _, declined := range []Increment{
		{Counter: math.MaxInt64 - 6, Delta: 5, Min: math.MinInt64, Max: math.MaxInt64 - 3},
		{Counter: math.MinInt64 + 6, Delta: -5, Min: math.MinInt64 + 3, Max: math.MaxInt64},
	} {
		var table Table
		table.Grant(&Holder{AttemptID: 1, Claims: []Claim{{Key: []byte(testKey), Mode: Escrow, Increment: declined.NegateBounds()}}})
		for magnitude, expected := range map[int64]bool{1: true, 2: false} {
			other := Increment{Counter: declined.Counter, Delta: magnitude * declined.Delta / 5, Min: math.MinInt64, Max: math.MaxInt64}
			require.Equal(t, expected, table.IsAdmitted(&Claim{Key: []byte(testKey), Mode: Escrow, Increment: other}, 0, true), "delta %d", other.Delta)
		}
	}
}

// testRequest is a request with one mode on its keys. Its name is its priority as a letter.
type testRequest struct {
	Waiter
	holder Holder
	mode   Mode
	keys   []string
}

// testTable records the order in which requests pass.
type testTable struct {
	Table
	order string
}

func (t *testTable) startRequest(priority rune, mode Mode, acquires bool, keys ...string) *testRequest {
	r := &testRequest{Waiter: Waiter{Priority: uint64(priority), Acquires: acquires}, mode: mode, keys: keys}
	r.Owner = r
	t.tryRequest(r)
	return r
}

func (t *testTable) tryRequest(r *testRequest) {
	r.holder = Holder{AttemptID: r.Priority, Priority: r.Priority}
	isAdmitted := true
	for _, key := range r.keys {
		claim := Claim{Key: []byte(key), Mode: r.mode, Increment: Increment{Min: math.MinInt64, Max: math.MaxInt64}}
		isAdmitted, r.holder.Claims = t.Admit(&claim, &r.Waiter) && isAdmitted, append(r.holder.Claims, claim)
	}
	if !isAdmitted {
		r.Park()
		return
	}
	if r.Acquires {
		t.Grant(&r.holder)
	}
	t.order += string(rune(r.Priority))
	r.Leave()
}

// releaseRequests returns the requests that have passed since the last call.
func (t *testTable) releaseRequests(requests ...*testRequest) (order string) {
	for _, r := range requests {
		t.Release(&r.holder, 0)
	}
	for ready := t.TakeReady(); len(ready) > 0; ready = t.TakeReady() {
		for _, waiter := range ready {
			t.tryRequest(waiter.Owner.(*testRequest))
		}
	}
	order, t.order = t.order, ""
	return order
}

func TestTable_ServesTheWaitersOfAKeyInBatches(t *testing.T) {
	var table testTable
	a := table.startRequest('a', Escrow, true, testKey)
	table.startRequest('b', Shared, false, testKey)
	c, d := table.startRequest('c', Escrow, true, testKey), table.startRequest('d', Shared, true, testKey)
	e, f := table.startRequest('e', Escrow, true, testKey), table.startRequest('f', Shared, true, testKey)
	table.startRequest('g', Exclusive, false, testKey)
	require.Equal(t, "a", table.releaseRequests())
	require.Equal(t, "bgce", table.releaseRequests(a))
	require.Equal(t, []*Holder{&e.holder}, table.TakeWounded(), "d waits for e")
	h := table.startRequest('h', Escrow, true, testKey)
	require.Empty(t, table.releaseRequests(c))
	require.Equal(t, "df", table.releaseRequests(e))
	require.Equal(t, "h", table.releaseRequests(d, f))
	table.releaseRequests(h)
	require.True(t, table.MayChangeKey([]byte(testKey)))
	table.RetireEntry(0)
	require.True(t, table.IsEmpty())
}

func TestTable_ForgetsTheBoundOfADeclineWhileAnotherIncrementIsPending(t *testing.T) {
	var table testTable
	table.startRequest('a', Escrow, true, testKey)
	debit := Increment{Delta: -10, Max: math.MaxInt64}
	decline := &Holder{AttemptID: 1, Claims: []Claim{{Key: []byte(testKey), Mode: Escrow, Increment: debit.NegateBounds()}}}
	table.Grant(decline)
	credit, waiter := &Claim{Key: []byte(testKey), Mode: Escrow, Increment: Increment{Delta: 10, Min: math.MinInt64, Max: math.MaxInt64}}, &Waiter{}
	require.False(t, table.Admit(credit, waiter))
	waiter.Park()
	table.Release(decline, 0)
	require.Equal(t, []*Waiter{waiter}, table.TakeReady())
	require.True(t, table.Admit(credit, waiter))
}

func (t *testTable) requestReservation(priority rune) *Waiter {
	waiter := &Waiter{Priority: uint64(priority)}
	t.RequestReservation([]byte(testKey), waiter)
	return waiter
}

func TestTable_AlternatesBetweenBatchesOfReservationsAndOfClaims(t *testing.T) {
	var table testTable
	debit := &Claim{Key: []byte(testKey), Mode: Exclusive}
	require.False(t, table.NeedsReservation(debit))
	a := table.startRequest('a', Escrow, true, testKey)
	require.True(t, table.NeedsReservation(debit))
	b := table.requestReservation('b')
	e := table.startRequest('e', Escrow, true, testKey)
	abandoned, g := table.requestReservation('f'), table.requestReservation('g')
	abandoned.Leave()
	require.False(t, b.HasReservation())
	require.Equal(t, "a", table.releaseRequests(a))
	require.True(t, b.HasReservation() && g.HasReservation())
	require.Equal(t, []uint64{'b', 'c'}, []uint64{b.Priority, g.Priority})

	h := table.requestReservation('h')
	i := table.startRequest('i', Escrow, true, testKey)
	table.startRequest('j', Shared, false, testKey)
	b.Leave()
	require.Equal(t, "j", table.releaseRequests())
	g.Leave()
	require.Equal(t, "ei", table.releaseRequests())
	require.False(t, h.HasReservation())
	require.Empty(t, table.TakeWounded())
	table.releaseRequests(e, i)
	require.True(t, h.HasReservation())

	older := table.startRequest('d', Escrow, true, testKey)
	require.Equal(t, "d", table.releaseRequests(older))
	h.Leave()
	table.RetireEntry(0)
	require.True(t, table.IsEmpty())
}

func TestTable_AdmitsClaimsAgainOnceNoReservationIsPending(t *testing.T) {
	var table testTable
	table.startRequest('a', Escrow, true, testKey)
	b := table.requestReservation('b')
	table.startRequest('c', Escrow, true, testKey)
	require.Equal(t, "a", table.releaseRequests())
	b.Leave()
	require.Equal(t, "c", table.releaseRequests())
}

func TestTable_KeepsEachKeyForARequestThatWaitsForSeveral(t *testing.T) {
	var table testTable
	a, c := table.startRequest('a', Escrow, true, "first"), table.startRequest('c', Escrow, true, "second")
	table.startRequest('b', Shared, false, "first", "second", "free")
	require.Equal(t, []*Holder{&c.holder}, table.TakeWounded())
	table.startRequest('d', Escrow, true, "first")
	table.startRequest('e', Escrow, true, "free")
	require.Equal(t, "ace", table.releaseRequests(a))
}

func TestTable_KeepsLaterIntentsOutOfTheRangeOfAWaitingScan(t *testing.T) {
	var table testTable
	a, scan := table.startRequest('a', Exclusive, true, "entries/1"), &Waiter{Priority: 'b'}
	require.False(t, table.AdmitRange(func(key string) bool { return strings.HasPrefix(key, "entries/") }, scan))
	table.startRequest('c', Exclusive, true, "entries/2")
	table.startRequest('d', Exclusive, true, "other")
	require.Equal(t, "ad", table.releaseRequests(a))
	scan.Leave()
	require.Equal(t, "c", table.releaseRequests())
}

func TestTable_KeepsNoPositionForARequestThatWaitsForAStuckHolder(t *testing.T) {
	var table testTable
	a, busy := table.startRequest('a', Escrow, true, "stuck"), table.startRequest('b', Escrow, true, "busy")
	table.startRequest('c', Shared, false, "busy", "stuck")
	d := table.startRequest('d', Escrow, true, "stuck", "busy")
	require.Equal(t, "ab", table.releaseRequests())
	table.MarkStuck(&a.holder)
	require.Equal(t, "d", table.releaseRequests())
	require.Empty(t, table.releaseRequests(a))
	e := table.startRequest('e', Escrow, true, "stuck")
	require.Equal(t, "ce", table.releaseRequests(busy, d), "the read has its positions again")
	table.releaseRequests(e)
	table.RetireEntry(0)
	require.True(t, table.IsEmpty())
}
