//go:build external

package objectstorage_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/storage/objectstore"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/storetest"
)

const (
	accountCount, writerCount = 50, 4
	archiveLocation           = "s3://" + bucket + "/payments/archive"
	// secretValue is too random for compression to hide it.
	secretValue = "card-7Hq2Zx9Lw4Pk1Vb8"
)

func TestExternalBucket_KeepsTheContract(t *testing.T) {
	startServer(t)
	store, err := objectstore.Open(nil, "s3://"+bucket+"/a b/ü/")
	require.NoError(t, err)
	// SeaweedFS lets each further writer of one name wait for a second or more.
	storetest.CheckContract(t, store, 2)
}

// startTransfers moves money across shards. Each transfer also increments its writer's counter, and appends to a statement.
func startTransfers(t *testing.T, writer *client.Client) (acknowledgedCount *atomic.Int64, stop func()) {
	ctx, cancel := context.WithCancel(devtest.NewContext(t))
	var group sync.WaitGroup
	acknowledgedCount = &atomic.Int64{}
	for index := range writerCount {
		group.Go(func() {
			for ctx.Err() == nil {
				accounts, amount := rand.Perm(accountCount), 1+rand.Int64N(100)
				_, err := writer.Transact(devtest.NewContext(t), []client.Operation{
					client.Increment(fmt.Sprint("count/", index), 1), client.Append(fmt.Sprintf("{statement%d}/", accounts[0]), []byte(secretValue)),
					client.Increment(fmt.Sprint("balance/", accounts[0]), -amount), client.Increment(fmt.Sprint("balance/", accounts[1]), amount),
				})
				if !assert.NoError(t, err) {
					return
				}
				acknowledgedCount.Add(1)
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(stop)
	return acknowledgedCount, stop
}

// checkBooks requires that export has whole transfers, and returns their number and its data records.
func checkBooks(t *testing.T, export string) (transferCount int64, records map[string]string) {
	var totalBalance, entryCount int64
	records = make(map[string]string)
	for line := range strings.Lines(export) {
		var record struct{ Key, Value string }
		require.NoError(t, json.Unmarshal([]byte(line), &record))
		number, _ := strconv.ParseInt(record.Value, 10, 64)
		switch records[record.Key] = record.Value; {
		case strings.HasPrefix(record.Key, "balance/"):
			totalBalance += number
		case strings.HasPrefix(record.Key, "count/"):
			transferCount += number
		case record.Value == secretValue:
			entryCount++
		}
	}
	require.Zero(t, totalBalance)
	require.Equal(t, transferCount, entryCount)
	return transferCount, records
}

// waitForPoint returns the time of a restore point after the call.
func waitForPoint(t *testing.T) (pointTime time.Time) {
	opened, err := archive.Open(nil, archiveLocation, archive.Keys{})
	require.NoError(t, err)
	// The first cut that ends after the call may have begun before it.
	for minTime, count := time.Now(), 0; count < 2; minTime, count = pointTime, count+1 {
		devtest.WaitUntil(t, "the archive has a new restore point", func() bool {
			if point, err := opened.FindPoint(t.Context(), time.Time{}); err == nil {
				pointTime = point.CutTime
			}
			return pointTime.After(minTime)
		})
	}
	return pointTime
}

func createKey(t *testing.T) (identity *age.X25519Identity, path string) {
	identity, err := age.GenerateX25519Identity() //nolint:staticcheck // Package archive tests the post-quantum keys.
	require.NoError(t, err)
	path = filepath.Join(t.TempDir(), "key.txt")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "\uFEFF# saved by an editor\r\n%s\r\n", identity), 0o600))
	return identity, path
}

func TestExternalArchive_RestoresWholeTransfersToMoreShardsAfterKills(t *testing.T) {
	startServer(t)
	const location = archiveLocation
	c := clustertest.Start(t, devcluster.Options{
		NodeCount: 3, ReplicaCount: 3, ShardCount: 4, ServerArguments: []string{"--backup-location", "s3://" + bucket + "/payments", "--log-level", "debug"},
	})
	identity, keyPath := createKey(t)
	acknowledgedCount, stopTransfers := startTransfers(t, c.NewClient())
	metricsAddress := devtest.ReserveAddresses(t)[0]
	arguments := []string{"archive", location, "--encrypt-to", identity.Recipient().String(), "--backup-interval", "4s"}
	first := c.StartCommand(arguments...)
	waitForPoint(t)
	c.RequireFailure("use the same --encrypt-to", "archive", location)
	require.Error(t, first.Stop(os.Kill))
	second, third := c.StartCommand(append(arguments, "--metrics-address", metricsAddress)...), c.StartCommand(arguments...)
	devtest.WaitUntil(t, "one archiver stands by", func() bool { return strings.Contains(second.ReadOutput()+third.ReadOutput(), "stands by") })
	leaderID := c.WaitHealthy().Shards[1].LeaderNodeID
	require.NoError(t, c.Kill(leaderID))
	minCount := acknowledgedCount.Load()
	until := archive.FormatTime(waitForPoint(t))
	maxCount := acknowledgedCount.Load() + writerCount
	require.NoError(t, c.Restart(leaderID))
	require.Error(t, third.Stop(os.Kill))
	opened, err := archive.Open(nil, location, archive.Keys{})
	require.NoError(t, err)
	devtest.WaitUntil(t, "the archive has a second backup", func() bool {
		names, _ := opened.ListManifests(t.Context())
		return len(names) > 1
	})
	waitForPoint(t)
	stopTransfers()
	waitForPoint(t)
	metrics := devtest.NewHTTPClient(metricsAddress, nil).RequireStatus(t, http.StatusOK, "GET", "/metrics", "").Body
	require.Contains(t, metrics, "\nonelog_archive_restore_point_age_seconds ")
	require.NoError(t, second.Stop(syscall.SIGTERM))

	require.Contains(t, c.RequireSuccess("backup", "--check", location), "Restore points from")
	require.NotContains(t, c.RequireSuccess("backup", "--check", location, "--identity", keyPath), "gap")
	_, expected := checkBooks(t, c.RequireSuccess("export", "-"))
	finalCount, actual := checkBooks(t, c.RequireSuccess("export", "-", "--source", location, "--identity", keyPath))
	require.Equal(t, acknowledgedCount.Load(), finalCount)
	require.Equal(t, expected, actual)
	count, expected := checkBooks(t, c.RequireSuccess("export", "-", "--source", location, "--identity", keyPath, "--until", until))
	require.True(t, minCount <= count && count <= maxCount && count < finalCount, "%d transfers, expected %d to %d", count, minCount, maxCount)

	restored := c.StartEmptyNodes(3)
	_, otherKeyPath := createKey(t)
	restored.RequireFailure("add --identity", "restore", location)
	restored.RequireFailure("add --identity", "restore", location, "--identity", otherKeyPath)
	restored.RequireFailure("multiple of the backup's 4 shards", "restore", location, "--identity", keyPath, "--shards", "6")
	restored.RequireFailure("has no restore point at or before", "restore", location, "--identity", keyPath, "--until", "2001-01-01T00:00:00Z")
	_, diagnostics, err := restored.RunCommand("restore", location, "--identity", keyPath, "--until", until, "--shards", "12")
	require.NoError(t, err, diagnostics)
	require.Len(t, restored.WaitHealthy().Shards, 13)
	_, actual = checkBooks(t, restored.RequireSuccess("export", "-"))
	delete(expected, "")
	delete(actual, "")
	require.Equal(t, expected, actual)
	restored.RequireSuccess("verify")

	output := first.ReadOutput() + second.ReadOutput() + third.ReadOutput() + diagnostics
	require.NotContains(t, output, "passes through this process")
	for _, node := range c.GetNodes() {
		output += node.ReadLogTail(1 << 30)
	}
	require.Contains(t, output, "RestoreReplicas")
	require.NotContains(t, output, secretKey)
	require.NotContains(t, output, "AGE-SECRET-KEY")
	requireNoPlaintext(t, location)

	require.Positive(t, clustertest.DecodeJSON[archive.PruneResult](t, c.RequireSuccess("prune", location, "--keep", "0s", "--json")).BackupCount)
	prunedCount, _ := checkBooks(t, c.RequireSuccess("export", "-", "--source", location, "--identity", keyPath))
	require.Equal(t, finalCount, prunedCount)
}

func requireNoPlaintext(t *testing.T, location string) {
	store, err := objectstore.Open(nil, location)
	require.NoError(t, err)
	for _, prefix := range []string{"shard-", "log/"} {
		objects, err := store.List(t.Context(), prefix, objectstore.NameRange{})
		require.NoError(t, err)
		require.NotEmpty(t, objects)
		for _, object := range objects {
			data, err := objectstore.ReadObject(t.Context(), store, object.Name, 1<<30)
			require.NoError(t, err)
			require.NotContains(t, string(data), secretValue, object.Name)
		}
	}
}

func TestExternalBackup_PassesThroughTheCommandAndReportsEachFault(t *testing.T) {
	startServer(t)
	const location = "s3://" + bucket + "/monday"
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 2})
	c.RequireSuccess("put", "key", "value")
	c.RequireFailure("s3://absent/monday", "backup", "s3://absent/monday")
	c.RequireFailure("no public key of age", "backup", location, "--encrypt-to", "age1short")
	_, keyPath := createKey(t)
	c.RequireFailure("pass the public key to --encrypt-to", "backup", location, "--identity", keyPath)
	_, diagnostics, err := c.RunCommand("backup", location)
	require.NoError(t, err, diagnostics)
	require.Contains(t, diagnostics, "it has no backup-location")
	c.RequireFailure("is not empty", "backup", location)
	c.RequireFailure("is not empty", "backup", "s3://"+bucket)
	require.Contains(t, c.RequireSuccess("recover", "--backup", location), "Every shard has a majority")
	restored := c.StartEmptyNodes(1)
	restored.RequireFailure("no backup has finished here", "restore", location+"2")
	restored.RequireSuccess("restore", location)
	require.Contains(t, restored.RequireSuccess("get", "key"), "value")

	store, err := objectstore.Open(nil, location)
	require.NoError(t, err)
	objects, err := store.List(t.Context(), "shard-00002", objectstore.NameRange{})
	require.NoError(t, err)
	require.Len(t, objects, 1)
	_, err = store.Remove(t.Context(), objects[0].Name)
	require.NoError(t, err)
	c.RequireFailure("damaged or incomplete backup: "+location+"/"+objects[0].Name, "backup", "--check", location)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	c.RequireFailure("check AWS_ACCESS_KEY_ID", "backup", location+"3")
}
