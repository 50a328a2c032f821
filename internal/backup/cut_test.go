package backup_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

const chainCount, chainLength = 8, 6

func getChainKey(chain, step int) string { return fmt.Sprintf("chain/%d/%d", chain, step%chainLength) }

// startChains makes each chain increment its counters in turn, each after the previous one was acknowledged.
func startChains(t *testing.T, writer *client.Client) (acknowledgedCount *atomic.Int64, stop func()) {
	ctx, cancel := context.WithCancel(devtest.NewContext(t))
	var group sync.WaitGroup
	acknowledgedCount = &atomic.Int64{}
	for chain := range chainCount {
		group.Go(func() {
			for step := 0; ; step++ {
				if _, err := writer.Increment(ctx, getChainKey(chain, step), 1); err != nil {
					assert.Error(t, ctx.Err(), "increment: %v", err)
					return
				}
				acknowledgedCount.Add(1)
			}
		})
	}
	return acknowledgedCount, func() {
		cancel()
		group.Wait()
	}
}

// requireChainPrefixes requires that export has only the counters of the chains, after at least minCount steps.
func requireChainPrefixes(t *testing.T, export string, minCount int64) {
	counters := make(map[string]int64)
	for line := range strings.Lines(export) {
		var record struct{ Key, Value string }
		require.NoError(t, json.Unmarshal([]byte(line), &record))
		if record.Key != "" {
			require.Regexp(t, "^chain/", record.Key)
			counter, err := strconv.ParseInt(record.Value, 10, 64)
			require.NoError(t, err)
			counters[record.Key] = counter
		}
	}
	var totalCount int64
	for chain := range chainCount {
		var stepCount int64
		for step := range chainLength {
			stepCount += counters[getChainKey(chain, step)]
		}
		for step := range chainLength {
			require.Equal(t, (stepCount+int64(chainLength-1-step))/chainLength, counters[getChainKey(chain, step)], "step %d of chain %d", step, chain)
		}
		totalCount += stepCount
	}
	require.GreaterOrEqual(t, totalCount, minCount)
}

func TestBackupAndExport_AreAPrefixOfTheHistoryWhileALeaderDies(t *testing.T) {
	t.Parallel()
	// Two copysets have different leaders.
	c := clustertest.Start(t, devcluster.Options{NodeCount: 6, ReplicaCount: 3, ShardCount: 12, ServerArguments: []string{"--snapshot-rate", "4MiB"}})
	writer := c.NewClient()
	putLargeValues(t, writer, 16)
	_, err := writer.Put(devtest.NewContext(t), "other", nil, client.WithIdempotencyKey("chain/"))
	require.NoError(t, err)
	acknowledgedCount, stopChains := startChains(t, writer)
	defer stopChains()
	devtest.WaitUntil(t, "100 steps are acknowledged", func() bool { return acknowledgedCount.Load() >= 100 })

	minCount, exportPath := acknowledgedCount.Load(), filepath.Join(t.TempDir(), "export.jsonl")
	require.Contains(t, c.RequireSuccess("export", exportPath, "--prefix", "chain/"), "All shards are at one cut")
	exported, err := os.ReadFile(exportPath)
	require.NoError(t, err)
	requireChainPrefixes(t, string(exported), minCount)
	entries, err := os.ReadDir(filepath.Dir(exportPath))
	require.NoError(t, err)
	require.Len(t, entries, 1, "the scratch directory remains")

	minCount, directory := acknowledgedCount.Load(), filepath.Join(t.TempDir(), "backup")
	leaderID, finished := c.WaitHealthy().Shards[1].LeaderNodeID, make(chan error, 1)
	go func() {
		_, diagnostics, err := c.RunCommand("backup", directory)
		if err != nil {
			err = fmt.Errorf("%w: %s", err, diagnostics)
		}
		finished <- err
	}()
	devtest.WaitUntil(t, "the backup has a snapshot", func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, "*.snapshot"))
		return len(paths) > 0
	})
	require.NoError(t, c.Kill(leaderID))
	require.NoError(t, <-finished)
	stopChains()
	restored := c.StartEmptyNodes(1)
	restored.RequireSuccess("restore", directory, "--replicas", "1")
	requireChainPrefixes(t, restored.RequireSuccess("export", "-", "--prefix", "chain/"), minCount)
}

func TestBackup_RefusesTheInterruptedBackupOfAnotherCluster(t *testing.T) {
	t.Parallel()
	c, directory := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 2}), t.TempDir()
	createLabel := func(directory string, clusterID uint64) {
		opened, err := archive.Open(disk.NewOS(), directory, archive.Keys{})
		require.NoError(t, err)
		_, err = opened.CreateLabel(t.Context(), clusterID, archive.FirstFormatVersion)
		require.NoError(t, err)
	}
	createLabel(directory, 1)
	c.RequireFailure("incomplete backup of another cluster", "backup", directory)

	// A damaged file of this cluster's backup is copied again.
	directory = t.TempDir()
	createLabel(directory, c.WaitHealthy().ClusterID)
	damagedPath := filepath.Join(directory, "shard-00001-000000000002-0000000000000000.snapshot")
	require.NoError(t, os.WriteFile(damagedPath, []byte("damaged"), 0o600))
	require.NoError(t, os.WriteFile(damagedPath+".description", []byte("damaged"), 0o600))
	c.RequireSuccess("backup", directory)
	require.Contains(t, c.RequireSuccess("backup", "--check", directory), "All shards are at one cut")
	require.NoFileExists(t, damagedPath)
}
