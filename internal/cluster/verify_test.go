package cluster_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
)

const (
	shardCount   = 4
	divergentKey = "divergent"
)

var divergentShard = keyspace.GetShard(keyspace.GetSlot([]byte(divergentKey)), shardCount)

type verifyReport struct {
	Problems []cluster.Verification `json:"problems"`
}

// makeDivergent gives one node a record with valid checksums that no log has.
func makeDivergent(t *testing.T, c *clustertest.Cluster, nodeID uint32) {
	require.NoError(t, c.Terminate(nodeID))
	tables, err := engine.Open(engine.Options{FS: disk.NewOS(), Directory: filepath.Join(c.GetDataDirectory(nodeID), datadir.TablesName), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	span, table := keyspace.GetSpan(divergentShard, shardCount), memtable.New()
	state, err := tables.LoadState(span)
	require.NoError(t, err)
	key := keyspace.AppendKey(nil, keyspace.GetSlot([]byte(divergentKey)), keyspace.KindData, []byte(divergentKey))
	table.Put(key, keyspace.AppendRecord(nil, keyspace.Record{Version: uint64(nodeID), Value: []byte("wrong")}))
	require.NoError(t, tables.Flush(t.Context(), []engine.FlushRequest{{Span: span, Table: table, State: state}}))
	require.NoError(t, tables.Close())
	require.NoError(t, c.Restart(nodeID))
}

func TestVerify_ReplacesDivergentLeader(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3, ShardCount: shardCount})
	load := c.StartLoad()
	nodeID := c.WaitHealthy().Shards[divergentShard].Placement[0]
	makeDivergent(t, c, nodeID)
	c.WaitUntil("the divergent replica leads", func(status *cluster.Status) bool { return status.Shards[divergentShard].LeaderNodeID == nodeID })

	problems := clustertest.DecodeJSON[verifyReport](t, c.RequireFailure("1 shards are divergent", "verify", "--json")).Problems
	require.Len(t, problems, 1)
	require.Equal(t, divergentShard, problems[0].ShardID)
	for _, replica := range problems[0].Replicas {
		require.Equal(t, []bool{replica.NodeID == nodeID, replica.NodeID == nodeID}, []bool{replica.Divergent, replica.Removed}, "%+v", replica)
	}
	c.WaitHealthy()
	load.Stop()
	c.RequireFailure("not found", "get", divergentKey)
}

func TestVerify_RemovesNothingWithoutAgreeingMajority(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3, ShardCount: shardCount})
	c.RequireFailure("shard 5 is outside the range 0 to 4", "verify", "5")
	makeDivergent(t, c, 1)
	c.WaitHealthy()
	require.NoError(t, c.Kill(2))
	output := c.RequireFailure("1 shards are divergent and 4 incomplete", "verify")
	require.NotContains(t, output, "being replaced")
}

func TestScrub_ReportsAndReplacesDivergentReplica(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3, ShardCount: shardCount, ServerArguments: []string{"--scrub-interval", "1s"}})
	load := c.StartLoad()
	makeDivergent(t, c, 3)
	c.WaitUntil("the scrub has replaced the replica", func(status *cluster.Status) bool {
		isReported := slices.ContainsFunc(c.GetNodes(), func(node devcluster.Node) bool {
			log, _ := os.ReadFile(node.LogFile)
			return strings.Contains(string(log), "scrub found divergent replicas")
		})
		return isReported && status.Healthy && status.Nodes[2].Counters["snapshots_installed"] > 0
	})
	load.Stop()
}
