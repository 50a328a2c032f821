package process_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

const transferAccountCount, transferCallerCount = 12, 32

func getAccountKey(account int, name string) string {
	return fmt.Sprintf("{acct:%d}/%s", account, name)
}

// startTransfers moves money between accounts that start at 0, with an entry for each side. It counts the applied transfers.
func startTransfers(t *testing.T, store *client.Client, appliedCount *atomic.Int64) (stop func()) {
	ctx, cancel := context.WithCancel(devtest.NewContext(t))
	var callers sync.WaitGroup
	for range transferCallerCount {
		callers.Go(func() {
			for ctx.Err() == nil {
				accounts, amount := rand.Perm(transferAccountCount), 1+rand.Int64N(1000)
				_, err := store.Transact(ctx, []client.Operation{
					client.Increment(getAccountKey(accounts[0], "balance"), -amount, client.OmitResult()),
					client.Increment(getAccountKey(accounts[1], "balance"), amount),
					client.Append(getAccountKey(accounts[0], "entries/"), fmt.Append(nil, -amount)),
					client.Append(getAccountKey(accounts[1], "entries/"), fmt.Append(nil, amount)),
				}, client.WithIdempotencyKey(fmt.Sprint(rand.Uint64())))
				if err == nil {
					appliedCount.Add(1)
				}
			}
		})
	}
	stop = func() {
		cancel()
		callers.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// requireBalancedBooks requires that the balances of an export add up to 0, and each to its entries. It returns the number of transfers.
func requireBalancedBooks(t *testing.T, export string) (transferCount int64) {
	t.Helper()
	var sum, entryCount int64
	differences := map[string]int64{}
	for line := range strings.Lines(export) {
		var record struct{ Key, Value string }
		require.NoError(t, json.Unmarshal([]byte(line), &record))
		account, name, _ := strings.Cut(record.Key, "/")
		amount, _ := strconv.ParseInt(record.Value, 10, 64)
		if name == "balance" {
			sum, differences[account] = sum+amount, differences[account]+amount
		} else if strings.HasPrefix(name, "entries/") {
			entryCount, differences[account] = entryCount+1, differences[account]-amount
		}
	}
	require.Zero(t, sum, "sum of the balances")
	for account, difference := range differences {
		require.Zero(t, difference, "balance of %s minus its entries", account)
	}
	return entryCount / 2
}

func TestTransfers_BalanceInExportsAndBackupsUnderKillsAndPauses(t *testing.T) {
	c := clustertest.Start(t, devcluster.Options{NodeCount: nodeCount, ShardCount: 8})
	var appliedCount atomic.Int64
	stopTransfers := startTransfers(t, c.NewClient(), &appliedCount)
	waitForTransfers := func() (count int64) {
		count = appliedCount.Load() + 200
		devtest.WaitUntil(t, "further transfers", func() bool { return appliedCount.Load() >= count })
		return count
	}
	requireExport := func() {
		count := waitForTransfers()
		require.GreaterOrEqual(t, requireBalancedBooks(t, c.RequireSuccess("export", "-")), count)
	}
	requireExport()
	require.NoError(t, c.Kill(1))
	requireExport()
	require.NoError(t, c.Restart(1))
	c.WaitHealthy()
	for _, nodeID := range []uint32{1, 2} {
		require.NoError(t, c.Pause(nodeID))
		waitForTransfers()
		require.NoError(t, c.Resume(nodeID))
	}
	requireExport()
	backupCount, backupDirectory := waitForTransfers(), filepath.Join(t.TempDir(), "backup")
	c.RequireSuccess("backup", backupDirectory)
	stopTransfers()

	restored := c.StartEmptyNodes(1)
	restored.RequireSuccess("restore", backupDirectory, "--replicas", "1")
	restored.WaitHealthy()
	var reads []client.Operation
	for account := range transferAccountCount {
		reads = append(reads, client.Get(getAccountKey(account, "balance")))
	}
	// This read waits until the restored shards have resolved their intents, without a resume.
	records, err := restored.NewClient().Transact(devtest.NewContext(t), reads)
	require.NoError(t, err)
	var sum int64
	for _, record := range records {
		balance, _ := strconv.ParseInt(string(record.Value), 10, 64)
		sum += balance
	}
	require.Zero(t, sum, "sum of the restored balances")
	require.GreaterOrEqual(t, requireBalancedBooks(t, restored.RequireSuccess("export", "-")), backupCount)
}
