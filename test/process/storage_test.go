package process_test

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

type inspectedShard struct {
	ID           uint32 `json:"id"`
	FlushedIndex uint64 `json:"flushed_index"`
	LastIndex    uint64 `json:"last_index"`
}

func (c *testCluster) inspectShards(nodeID uint32) []inspectedShard {
	c.t.Helper()
	var report struct{ Shards []inspectedShard }
	output := c.RequireSuccess("inspect", "--json", "--data-dir", c.GetNodes()[nodeID-1].DataDirectory)
	require.NoError(c.t, json.Unmarshal([]byte(output), &report))
	return report.Shards
}

// readFiles returns the content of a stopped node's files, by relative path.
func (c *testCluster) readFiles(nodeID uint32) map[string][]byte {
	c.t.Helper()
	files, root := map[string][]byte{}, os.DirFS(c.GetNodes()[nodeID-1].DataDirectory)
	require.NoError(c.t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[name], err = fs.ReadFile(root, name)
		}
		return err
	}))
	return files
}

// loadUntilFlushed returns once node 1 has flushed every data shard and truncated its log.
func (c *testCluster) loadUntilFlushed() (stopLoad func()) {
	c.t.Helper()
	load := c.StartLoad()
	c.waitForStatus(1, func(status *nodev1.NodeStatus) bool {
		for _, replica := range status.Replicas[1:] {
			if replica.FlushedIndex <= 1 {
				return false
			}
		}
		return status.Counters["log_truncated_segments"] > 0
	})
	return load.Stop
}

func TestEngine_WritesNoWALFileAndNoUnflushedValue(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, flushingArguments...)
	c.loadUntilFlushed()()
	// A WAL would hold the value of a write that is applied and not yet flushed.
	// A flush may cover the write by chance, and a new leader may log its retry, so the loop continues until neither happened.
	var value []byte
	devtest.WaitUntil(c.t, "a write that is not flushed", func() bool {
		value = []byte(rand.Text())
		term := c.waitForStatus(1, isActive).Replicas[1].Term
		// The parity of a frame with one sector of data equals that sector, so the record extends over three.
		padded := string(value)
		for len(padded) < 1024 {
			padded += rand.Text()
		}
		c.putValue("key", padded)
		c.waitForStaleValue(1, "key", padded)
		status := c.waitForStatus(1, isActive)
		require.Contains(t, status.Counters, "engine_wal_bytes")
		require.Zero(t, status.Counters["engine_wal_bytes"])
		// A graceful stop syncs the log, and flushes nothing.
		c.applyToNodes(c.Terminate, 1)
		if replica := status.Replicas[1]; replica.Term == term && c.inspectShards(1)[1].FlushedIndex == replica.FlushedIndex && replica.FlushedIndex < replica.AppliedIndex {
			return true
		}
		c.applyToNodes(c.Restart, 1)
		return false
	})
	tableCount, logCopyCount := 0, 0
	for name, content := range c.readFiles(1) {
		if strings.HasPrefix(name, "log/") {
			logCopyCount += bytes.Count(content, value)
			continue
		}
		require.Regexp(t, `^(LOCK|clock-leads|cluster-time(\.tmp)?|store-[0-9a-f]{16}|(identity|topology)(\.copy|\.tmp)?|tables/(LOCK|FORMAT\.tmp|POSITIONS|store-[0-9a-f]{16}|(FORMAT|MANIFEST-\d+)(\.copy)?|OPTIONS-\d+|marker\..*|.*\.sst))$`, name)
		require.False(t, bytes.Contains(engine.RemoveSalt(name, content), value), "%s holds the unflushed value", name)
		if path.Ext(name) == ".sst" {
			tableCount++
		}
	}
	require.Positive(t, tableCount)
	require.Equal(t, 1, logCopyCount)
}

func TestRestart_ReplaysExactlyTheEntriesAfterEachFlushedIndex(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 8, flushingArguments...)
	stopLoad := c.loadUntilFlushed()
	c.applyToNodes(c.Kill, 1)
	shards := c.inspectShards(1)
	replicas := c.restartIsolated(1).Replicas
	require.Len(t, replicas, len(shards))
	var replayedCount uint64
	for index, shard := range shards {
		replica, description := replicas[index], fmt.Sprintf("%+v", shard)
		require.Equal(t, shard.ID, replica.ShardId)
		require.Equal(t, shard.FlushedIndex, replica.RecoveredFlushedIndex, description)
		require.Equal(t, shard.LastIndex, replica.LastIndex, description)
		require.Equal(t, shard.LastIndex-shard.FlushedIndex, replica.ReplayedEntryCount, description)
		replayedCount += replica.ReplayedEntryCount
	}
	require.Positive(t, replayedCount)
	c.network.BlockLinks(nil)
	c.waitForStatus(1, (*nodev1.NodeStatus).GetReady)
	stopLoad()
}
