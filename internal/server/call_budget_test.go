package server

import (
	"testing"
	"unique"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestCallBudget_LeavesAnEighthAfterEachCertificate(t *testing.T) {
	calls := newCallBudget(512, 0)
	var accounts []callAccount
	shares := []int64{448, 56, 7}
	for index, share := range shares {
		account := callAccount{budget: calls, certificate: unique.Make(string(rune(index)))}
		require.False(t, account.TryAcquire(share+1))
		require.True(t, account.TryAcquire(share))
		require.False(t, account.TryAcquire(1))
		accounts = append(accounts, account)
	}
	for index, account := range accounts {
		account.Release(shares[index])
	}
	require.Zero(t, calls.usedBytes)
	require.Empty(t, calls.bytesByCertificate)
}

func TestCallBudget_LetsNoNumberOfCertificatesLockOutAnother(t *testing.T) {
	const certificateCount = 100
	s := New(Config{Registry: prometheus.NewRegistry(), Node: idleNode{}})
	defer s.Close()
	for index := range certificateCount {
		account := callAccount{budget: s.callBytes, certificate: unique.Make(string(rune(index)))}
		require.True(t, account.TryAcquire(streamOverhead), "certificate %d", index)
		for account.TryAcquire(callOverhead) {
		}
	}
	require.LessOrEqual(t, s.callBytes.usedBytes, int64(minOverheadBudget+certificateCount*minCallShare))
}

type idleNode struct{ Node }

func TestFeedBudget_KeepsTheLastFeedForAnotherCertificate(t *testing.T) {
	for memoryBudget, expectedCounts := range map[int64][]int{0: {3, 1, 0}, 64 * feedBudgetBytes: {56, 7, 1, 0}} {
		feeds := newFeedBudget(memoryBudget)
		for index, expectedCount := range expectedCounts {
			account, feedCount := callAccount{budget: feeds, certificate: unique.Make(string(rune(index)))}, 0
			for account.TryAcquire(feedCharge) {
				feedCount++
			}
			require.Equal(t, expectedCount, feedCount, "certificate %d", index)
		}
	}
}
