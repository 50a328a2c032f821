//go:build external

package compatibility_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

const (
	accountCount, payerCount = 16, 8
	accountPrefix            = "{account:"
	// An import has the hold of importedAccount before its balance, and fails between them.
	importedHold    = `{"key":"{imported}/hold","value":"7","expires_at":"2001-01-01T00:00:00Z","on_expiry":[{"increment":{"key":"{imported}/balance","delta":"7"}}]}`
	importedBalance = `{"key":"{imported}/balance","value":"100"}`
)

// paymentLoad sends transfers across shards and holds that expire. Each conserves the sum of the balances and holds, which is 0.
type paymentLoad struct {
	group     errgroup.Group
	isStopped atomic.Bool
	stepCount atomic.Int64
	// balances has the acknowledged transfers of each account.
	balances [accountCount]atomic.Int64
}

func getBalanceKey(account int) string { return fmt.Sprint(accountPrefix, account, "}/balance") }

func startPayments(t *testing.T, c *clustertest.Cluster) *paymentLoad {
	load, store, ctx := &paymentLoad{}, c.NewClient(), devtest.NewContext(t)
	for range payerCount {
		load.group.Go(func() (err error) {
			for err == nil && !load.isStopped.Load() {
				err = errors.Join(load.sendPayment(ctx, store), clock.Sleep(ctx, 10*time.Millisecond))
			}
			load.isStopped.Store(true)
			return err
		})
	}
	return load
}

func (l *paymentLoad) sendPayment(ctx context.Context, store *client.Client) error {
	payer, payee, step := rand.IntN(accountCount), rand.IntN(accountCount), l.stepCount.Add(1)
	operations := []client.Operation{client.Increment(getBalanceKey(payer), -1), client.Increment(getBalanceKey(payee), 1)}
	if step%4 == 0 {
		payee = payer
		refund := client.OnExpiry(client.Increment(getBalanceKey(payer), 1))
		operations[1] = client.Put(fmt.Sprint(accountPrefix, payer, "}/hold/", step), []byte("1"), client.WithTTL(3*time.Second), refund)
	}
	_, err := store.Transact(ctx, operations, client.WithIdempotencyKey(fmt.Sprint("payment-", step)))
	l.balances[payer].Add(-1)
	l.balances[payee].Add(1)
	return err
}

func (l *paymentLoad) waitForProgress(t *testing.T) {
	expected := l.stepCount.Load() + 10*payerCount
	devtest.WaitUntil(t, "further payments are applied", func() bool { return l.stepCount.Load() > expected || l.isStopped.Load() })
}

// stop returns the records that remain once every hold is refunded.
func (l *paymentLoad) stop(t *testing.T) map[string]string {
	l.isStopped.Store(true)
	require.NoError(t, l.group.Wait())
	records := make(map[string]string)
	for account := range accountCount {
		records[getBalanceKey(account)] = fmt.Sprint(l.balances[account].Load())
	}
	return records
}

type recordLine struct {
	Type, Key, Value string
	Changes          []recordLine
}

// applyLines applies the lines of an export or a feed to records.
func applyLines(t *testing.T, records map[string]string, output string) map[string]string {
	for text := range strings.Lines(output) {
		var line recordLine
		require.NoError(t, json.Unmarshal([]byte(text), &line), text)
		for _, change := range append(line.Changes, line) {
			if change.Type == "delete" || change.Type == "expire" {
				delete(records, change.Key)
			} else if change.Key != "" {
				records[change.Key] = change.Value
			}
		}
	}
	return records
}

func requireZeroSum(t *testing.T, records map[string]string) {
	sum := 0
	for _, value := range records {
		amount, err := strconv.Atoi(value)
		require.NoError(t, err)
		sum += amount
	}
	require.NotEmpty(t, records)
	require.Zero(t, sum)
}

func exportAccounts(t *testing.T, c *clustertest.Cluster, arguments ...string) map[string]string {
	return applyLines(t, map[string]string{}, c.RequireSuccess(append([]string{"export", "-", "--prefix", accountPrefix}, arguments...)...))
}

// The nodes are killed, so that each leaves undecided transactions. Until the last one, all commands are those of the previous release.
func TestExternalUpgrade_KeepsHoldsTransactionsImportsFeedsAndArchives(t *testing.T) {
	t.Parallel()
	released, current := buildReleasedBinary(t, previousRelease), devtest.BuildBinary(t)
	link, directory := newBinaryLink(t, released), t.TempDir()
	c := clustertest.Start(t, devcluster.Options{Binary: link.path, ShardCount: 6})
	c.CommandBinary = released
	archivePath, inputPath := filepath.Join(directory, "archive"), filepath.Join(directory, "input.jsonl")
	importArguments := []string{"import", inputPath, "--checkpoint", filepath.Join(directory, "checkpoint")}
	require.NoError(t, os.WriteFile(inputPath, []byte(importedHold+"\ninvalid\n"), 0o600))
	c.RequireFailure("line 2", importArguments...)

	mirror := map[string]string{}
	readFeed := func() {
		applyLines(t, mirror, c.RequireSuccess("feed", "--prefix", accountPrefix, "--from-snapshot", "--until-cut", "--cursor-file", filepath.Join(directory, "cursor")))
		requireZeroSum(t, mirror)
	}
	archiver, load := c.StartCommand("archive", archivePath), startPayments(t, c)
	devtest.WaitUntil(t, "the archive has a backup", func() bool { return strings.Contains(archiver.ReadOutput(), "a backup is complete") })
	load.waitForProgress(t)
	c.RequireSuccess("backup", filepath.Join(directory, "backup"))
	for nodeID := uint32(1); nodeID <= 5; nodeID++ {
		readFeed()
		if nodeID == 5 {
			require.NoError(t, archiver.Stop(os.Interrupt))
		}
		require.NoError(t, c.Kill(nodeID))
		link.selectBinary(c, current)
		require.NoError(t, c.Restart(nodeID))
		c.CommandBinary = released
		c.WaitHealthy()
		load.waitForProgress(t)
	}
	c.CommandBinary = current
	archiver = c.StartCommand("archive", archivePath)
	c.WaitUntil("the format version has risen", func(status *cluster.Status) bool { return status.FormatVersion == format.CurrentVersion })
	load.waitForProgress(t)
	readFeed()

	expected := load.stop(t)
	devtest.WaitUntil(t, "every hold is refunded", func() bool { return len(exportAccounts(t, c)) == accountCount })
	require.Equal(t, expected, exportAccounts(t, c))
	readFeed()
	require.Equal(t, expected, mirror)

	require.NoError(t, os.WriteFile(inputPath, []byte(importedHold+"\n"+importedBalance+"\n"), 0o600))
	c.RequireSuccess(importArguments...)
	c.RequireSuccess("resume")
	devtest.WaitUntil(t, "the archive has the refund of the imported hold", func() bool {
		records := applyLines(t, map[string]string{}, c.RequireSuccess("export", "-", "--prefix", "{imported}", "--source", archivePath))
		return records["{imported}/balance"] != "" && records["{imported}/hold"] == ""
	})
	require.NoError(t, archiver.Stop(os.Interrupt))
	require.NotContains(t, c.RequireSuccess("backup", "--check", archivePath), "gap")
	requireZeroSum(t, exportAccounts(t, c, "--source", filepath.Join(directory, "backup")))
	c.RequireSuccess("verify")

	restored := c.StartEmptyNodes(1)
	restored.CommandBinary = current
	restored.RequireSuccess("restore", archivePath, "--replicas", "1")
	require.Equal(t, expected, exportAccounts(t, restored))
	require.Equal(t, "107", strings.TrimSpace(restored.RequireSuccess("get", "{imported}/balance")))
}
