package api_test

import (
	"context"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// createCluster starts s as a cluster of one node, and returns its ID.
func (s *serverProcess) createCluster(t *testing.T, name string) string {
	var c commandLine
	s.startProcess(t, c, s.getArguments("--cluster-name", name))
	clusterID := getField(t, c.requireStatus(t, 0, "init", "--json", "--shards", "1", "--replicas", "1", s.clientAddress).stdout, "cluster_id")
	require.Equal(t, clusterID, getField(t, c.requireStatus(t, 0, "status", "--json", "--endpoints", s.clientAddress).stdout, "cluster_id"))
	return clusterID
}

func TestServer_StartsOnlyAStoreOfItsClusterIDOrOfThatClustersRestore(t *testing.T) {
	var c commandLine
	s, backupDirectory := newServerProcess(t), t.TempDir()
	oldID, oldDirectory := s.createCluster(t, "onelog"), s.dataDirectory
	requireValue := func(clusterID, expected string) {
		s.launchProcess(t, c, s.getArguments("--cluster-id", clusterID))
		require.Contains(t, c.requireStatus(t, 0, "get", "balance", "--endpoints", s.clientAddress).stdout, expected)
		s.stopProcess(t)
	}
	requireRefusal := func(clusterID, storeClusterID string) {
		s.launchProcess(t, c, s.getArguments("--cluster-id", clusterID))
		devtest.WaitUntil(t, "the start or its refusal", func() bool {
			output := s.readLog(t)
			return strings.Contains(output, "opened the store") || strings.Contains(output, "ONELOG_CLUSTER_ID")
		})
		require.Contains(t, s.readLog(t), "belongs to cluster "+storeClusterID+", but cluster-id is "+clusterID)
		require.EqualError(t, s.waitForExit(), "exit status 1")
	}
	c.requireStatus(t, 0, "put", "balance", "100", "--endpoints", s.clientAddress)
	c.requireStatus(t, 0, "backup", backupDirectory, "--endpoints", s.clientAddress)
	s.stopProcess(t)

	s.dataDirectory = t.TempDir()
	s.startProcess(t, c, s.getArguments("--cluster-id", oldID))
	newID := getField(t, c.requireStatus(t, 0, "restore", "--json", backupDirectory, s.clientAddress).stdout, "cluster_id")
	c.requireStatus(t, 0, "put", "balance", "25", "--endpoints", s.clientAddress)
	s.stopProcess(t)
	requireValue(oldID, "25")
	requireValue(newID, "25")
	requireRefusal("2", newID)

	// The old volume has the same registered address.
	s.dataDirectory = oldDirectory
	requireRefusal(newID, oldID)
	requireValue(oldID, "100")
}

func TestClient_UsesOnlyOneCluster(t *testing.T) {
	first := newServerProcess(t)
	firstID := first.createCluster(t, "first")
	// The second node's ports are chosen while the first holds its own.
	second := newServerProcess(t)
	secondID := second.createCluster(t, "second")
	c := commandLine{environment: []string{"ONELOG_ENDPOINTS=" + first.clientAddress + "," + second.clientAddress}}
	increment := []string{"incr", "balance", "100", "--idempotency-key", "pay"}

	require.Contains(t, c.requireStatus(t, 1, "status").stderr, "different clusters")
	// A silent endpoint may belong to any cluster.
	endpoints := first.clientAddress + "," + devtest.ReserveAddresses(t)[0]
	unnamed := commandLine{environment: []string{"ONELOG_ENDPOINTS=" + endpoints}}
	for _, arguments := range [][]string{
		increment, {"get", "balance", "--cluster-name", "first"}, {"import", writeFile(t, `{"key": "balance", "value": "1"}`)},
		{"export", "-"}, {"backup", t.TempDir()}, {"bench", "--keys", "1"}, {"chaos", "--endpoints", endpoints},
		{"verify"}, {"node", "drain", "1"}, {"node", "add", second.clientAddress}, {"set-replicas", "3"}, {"recover", "--accept-data-loss"},
	} {
		require.Contains(t, unnamed.requireStatus(t, 1, arguments...).stderr, "set ONELOG_CLUSTER_ID", arguments)
	}
	require.Contains(t, unnamed.requireStatus(t, 0, "status").stdout, firstID)
	unnamed.requireStatus(t, 0, "node", "list")
	for range 4 {
		require.Equal(t, "100\n", c.requireStatus(t, 0, append(increment, "--cluster-id", firstID)...).stdout)
		require.Contains(t, c.requireStatus(t, 0, "export", "-", "--cluster-id", firstID).stdout, `"balance"`)
	}
	for _, arguments := range [][]string{increment, {"status"}} {
		for _, variable := range []string{"ONELOG_CLUSTER_NAME=first", "ONELOG_CLUSTER_ID=" + firstID} {
			wrong := commandLine{environment: []string{"ONELOG_ENDPOINTS=" + second.clientAddress, variable}}
			require.Contains(t, wrong.requireStatus(t, 1, arguments...).stderr, `belongs to cluster "second" (ID `+secondID+`), expected`)
		}
	}
	first.newHTTPClient(nil).RequireStatus(t, 200, "GET", "/v1/kv/balance", "", "OneLog-Cluster-ID", firstID)
	second.newHTTPClient(nil).RequireStatus(t, 421, "PUT", "/v1/kv/balance", "1", "OneLog-Cluster-ID", firstID)
	_, err := onelogv1.NewKVClient(second.dialGRPC(t, nil)).Put(metadata.AppendToOutgoingContext(devtest.NewContext(t), "onelog-cluster-id", firstID), &onelogv1.PutRequest{Key: []byte("balance")})
	require.ErrorContains(t, err, "belongs to cluster "+secondID)
	c.requireStatus(t, 2, "get", "balance", "--endpoints", second.clientAddress)

	// Another cluster of the same name takes over the address of a running client's node.
	store := newClient(t, client.Config{Endpoints: []string{first.clientAddress}})
	_, err = store.Get(devtest.NewContext(t), "balance")
	require.NoError(t, err)
	first.stopProcess(t)
	first.dataDirectory = t.TempDir()
	first.createCluster(t, "first")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = store.Increment(ctx, "balance", 100, client.WithIdempotencyKey("pay"))
	require.ErrorIs(t, err, client.ErrNotApplied)
	expectedID, err := strconv.ParseUint(firstID, 10, 64)
	require.NoError(t, err)
	_, err = client.New(devtest.NewContext(t), client.Config{Endpoints: []string{first.clientAddress}, ClusterID: expectedID})
	require.ErrorContains(t, err, "expected ID "+firstID)
	c.requireStatus(t, 2, "get", "balance", "--endpoints", first.clientAddress)
}
