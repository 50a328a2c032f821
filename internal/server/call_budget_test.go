package server

import (
	"testing"
	"unique"

	"github.com/stretchr/testify/require"
)

func TestCallBudget_LeavesAnEighthAfterEachCertificate(t *testing.T) {
	calls := newCallBudget(512)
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
