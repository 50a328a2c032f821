package budget

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	mebibyte  = 1 << 20
	testLimit = 32 * mebibyte
)

// fillBudget returns accounts of size bytes each, and leaves no capacity for another.
func fillBudget(b *Budget, size int64) (accounts []*Account) {
	for account := b.NewAccount(); account.TryAcquire(size); account = b.NewAccount() {
		accounts = append(accounts, account)
	}
	return accounts
}

func TestTryAcquire_GivesOneAccountLessThanHalf(t *testing.T) {
	b := New(testLimit)
	account := b.NewAccount()
	for range testLimit / mebibyte {
		account.TryAcquire(mebibyte)
	}
	require.EqualValues(t, 14*mebibyte, b.GetUsage())
	require.True(t, b.NewAccount().TryAcquire(8*mebibyte))
}

func TestTryAcquire_AdmitsSmallRequestsWhileLargerOnesWait(t *testing.T) {
	for _, size := range []int64{lightAccountSize, mebibyte} {
		b := New(testLimit)
		fillBudget(b, size)
		b.NewAccount().AcquireAsync(t.Context(), size, func(error) {})
		require.True(t, b.NewAccount().TryAcquire(4096))
		require.LessOrEqual(t, b.GetUsage(), int64(testLimit))
	}
}

func TestAcquireAsync_GrantsOneOversizedRequestAtATime(t *testing.T) {
	b, grantCount := New(testLimit), 0
	first, second := b.NewAccount(), b.NewAccount()
	for _, account := range []*Account{first, second} {
		account.AcquireAsync(t.Context(), 2*testLimit, func(error) { grantCount++ })
	}
	require.Equal(t, 1, grantCount)
	first.Release(2 * testLimit)
	require.Equal(t, 2, grantCount)
}

func TestAcquireAsync_AlternatesBetweenOldestAndNewestAccount(t *testing.T) {
	b := New(testLimit)
	holders := fillBudget(b, mebibyte)
	var order []int
	for index := range 4 {
		b.NewAccount().AcquireAsync(t.Context(), mebibyte, func(error) { order = append(order, index) })
	}
	for _, holder := range holders[:4] {
		holder.Release(mebibyte)
	}
	require.Equal(t, []int{0, 3, 1, 2}, order)
}

func TestRelease_PutsItsAccountAheadOfNewerWaiters(t *testing.T) {
	b, isGranted := New(testLimit), false
	holders := fillBudget(b, mebibyte)
	for index := range 100 {
		if index == 50 {
			holders[0].AcquireAsync(t.Context(), mebibyte, func(error) { isGranted = true })
		}
		b.NewAccount().AcquireAsync(t.Context(), mebibyte, func(error) {})
	}
	holders[0].Release(mebibyte)
	holders[1].Release(mebibyte)
	require.True(t, isGranted)
}

func TestTryAcquire_DoesNotOvertakeAStarvedAccount(t *testing.T) {
	b := New(testLimit)
	holders := fillBudget(b, mebibyte)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	b.NewAccount().AcquireAsync(ctx, 8*mebibyte, func(err error) { result <- err })
	holders[0].Release(mebibyte)
	require.False(t, holders[0].TryAcquire(mebibyte))
	require.False(t, holders[0].IsStarvingOthers())
	require.True(t, holders[1].IsStarvingOthers())

	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	require.False(t, holders[1].IsStarvingOthers())
	require.True(t, holders[0].TryAcquire(mebibyte))
}

func TestAcquire_KeepsTheLimitAndServesEveryWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(testLimit)
		accounts := []*Account{b.NewAccount(), b.NewAccount(), b.NewAccount(), b.NewAccount(), b.NewAccount()}
		var group sync.WaitGroup
		for index := range 2000 {
			group.Go(func() {
				random := rand.New(rand.NewPCG(1, uint64(index)))
				account, size := accounts[random.IntN(len(accounts))], int64(1)<<random.IntN(24)
				timeout := []time.Duration{time.Hour, 5 * time.Millisecond}[index%2]
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if err := account.Acquire(ctx, size); err != nil {
					if timeout == time.Hour {
						t.Errorf("acquire %d bytes: %v", size, err)
					}
					return
				}
				if usage := b.GetUsage(); usage > testLimit {
					t.Errorf("usage is %d bytes, the limit is %d", usage, testLimit)
				}
				time.Sleep(time.Millisecond)
				account.Release(size)
			})
		}
		group.Wait()
		require.Zero(t, b.GetUsage())
	})
}

func TestStallTimer_FiresOnlyWithoutProgressWhileAnotherConnectionIsStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pools, stalls := NewPools(0), make(chan struct{}, 1)
		timer := &StallTimer{Connection: pools.NewConnection(), OnStall: func() { stalls <- struct{}{} }}
		require.True(t, timer.Connection.Results.TryAcquire(pools.Results.GetLimit()))
		timer.Restart()
		time.Sleep(10*StallTimeout + StallTimeout/2)
		require.Empty(t, stalls)

		pools.NewConnection().Results.AcquireAsync(t.Context(), mebibyte, func(error) {})
		for range 10 {
			timer.Restart()
			time.Sleep(StallTimeout / 2)
		}
		timer.Stop()
		time.Sleep(10 * StallTimeout)
		require.Empty(t, stalls)

		timer.Restart()
		<-stalls
	})
}

// A pause of the process, however long, makes a timer expire once.
func TestStallTimer_CountsAPauseOfTheProcessAsOneTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pools, stalls := NewPools(0), make(chan struct{}, 1)
		timer := &StallTimer{Connection: pools.NewConnection(), OnStall: func() { stalls <- struct{}{} }}
		require.True(t, timer.Connection.Results.TryAcquire(pools.Results.GetLimit()))
		pools.NewConnection().Results.AcquireAsync(t.Context(), mebibyte, func(error) {})
		timer.Restart()
		timer.checkStall()
		resumeTime := time.Now()
		<-stalls
		require.Equal(t, StallTimeout*7/8, time.Since(resumeTime))
	})
}

func TestAcquire_AdmitsOrdinaryRequestsBesideAHeldAndAWaitingOversizedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(testLimit)
		require.True(t, b.NewAccount().TryAcquire(2*testLimit))
		b.NewAccount().AcquireAsync(t.Context(), 2*testLimit, func(err error) { require.Error(t, err) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		busy := b.NewAccount()
		for _, size := range []int64{2048, 3 * mebibyte, 3 * mebibyte} {
			require.NoError(t, busy.Acquire(ctx, size))
		}
	})
}
