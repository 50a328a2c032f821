//go:build external

package compatibility_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// olderReleases has the format version of each release before previousRelease.
var olderReleases = map[string]uint32{"9f1453e": 1, "cd3bed9": 2, "1e4daa5": 3, "651ab25": 4, lastFormat4Release: 4}

// lastFormat4Release is the last release that declares nodes lost, and that changes a replica count below three.
const lastFormat4Release = "9b471f3"

const fullStopAdvice = "stop all nodes, and then start all of them with this release"

// releasedCluster is a cluster that a released binary has created and runs.
type releasedCluster struct {
	*clustertest.Cluster
	link binaryLink
	// processIDs has the development cluster's ID of each node, in the order of the node IDs.
	processIDs []uint32
	t          *testing.T
}

// wrapBinary hides the development cluster's ONELOG_CLUSTER_ID, which release 1.0.0 refuses as an unknown setting.
func wrapBinary(t *testing.T, binary string) string {
	path := filepath.Join(t.TempDir(), "onelog")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "#!/bin/sh\nexec env -u ONELOG_CLUSTER_ID '%s' \"$@\"\n", binary), 0o700))
	return path
}

// startReleasedCluster lets the released binary run init, because this release refuses its nodes.
func startReleasedCluster(t *testing.T, released string, nodeCount, replicaCount int) releasedCluster {
	link := newBinaryLink(t, devtest.BuildBinary(t))
	placeholder := clustertest.Start(t, devcluster.Options{
		Binary: link.path, NodeCount: 1, ReplicaCount: 1, ShardCount: 1, ServerArguments: []string{"--memtable-budget", "256KiB"},
	})
	link.selectBinary(placeholder, released)
	c := releasedCluster{Cluster: placeholder.StartEmptyNodes(nodeCount), link: link, t: t}
	require.NoError(t, placeholder.Terminate(1))
	for index := range uint32(nodeCount) {
		c.processIDs = append(c.processIDs, index+2)
	}
	c.CommandBinary = released
	c.RequireSuccess("init", "--shards", "6", "--replicas", fmt.Sprint(replicaCount))
	c.waitForStatusCheck()
	return c
}

func (c releasedCluster) waitForStatusCheck() {
	devtest.WaitUntil(c.t, "status --check succeeds", func() bool {
		_, _, err := c.RunCommand("status", "--check")
		return err == nil
	})
}

func (c releasedCluster) startNodes(binary string, processIDs ...uint32) {
	c.link.selectBinary(c.Cluster, binary)
	for _, processID := range processIDs {
		require.NoError(c.t, c.Restart(processID))
	}
}

// stopNodes kills every other node, so that its log needs recovery.
func (c releasedCluster) stopNodes(processIDs ...uint32) {
	for _, processID := range processIDs {
		require.NoError(c.t, []func(uint32) error{c.Kill, c.Terminate}[processID%2](processID))
	}
}

func (c releasedCluster) listStoreIDs() (storeIDs []uint64) {
	for _, processID := range c.processIDs {
		storeIDs = append(storeIDs, getStoreID(c.t, c.Cluster, processID))
	}
	return storeIDs
}

// connectStream sends requests over gRPC, which every release serves. A retry is safe: a write has
// an identity, or no assertion depends on how often it executes.
func (c releasedCluster) connectStream() executeFunc {
	connection, err := c.GetDialer().Dial(c.Endpoints[0])
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	exchangeBatch := func(message *onelogv1.Request) (*onelogv1.ResponseBatch, error) {
		ctx, cancel := context.WithCancel(c.t.Context())
		defer cancel()
		stream, err := onelogv1.NewKVClient(connection).Stream(ctx)
		if err != nil {
			return nil, err
		}
		_ = stream.Send(&onelogv1.RequestBatch{Requests: []*onelogv1.Request{message}}) // Recv reports its failure.
		for {
			batch, err := stream.Recv()
			if err != nil || len(batch.Responses) > 0 {
				return batch, err
			}
		}
	}
	return func(message *onelogv1.Request) (response *onelogv1.Response) {
		devtest.WaitUntil(c.t, "a final response", func() bool {
			batch, err := exchangeBatch(message)
			if err == nil {
				response = batch.Responses[0]
			}
			return err == nil && !request.IsTransient(response)
		})
		return response
	}
}

// exportRecords returns the exported records by key. It omits the idempotency records, whose lines differ between releases.
func (c releasedCluster) exportRecords() map[string]string {
	path := filepath.Join(c.t.TempDir(), "export.jsonl")
	c.RequireSuccess("export", path)
	file, err := os.Open(path)
	require.NoError(c.t, err)
	defer file.Close()
	records := make(map[string]string)
	scanner := bufio.NewScanner(file)
	for scanner.Scan() {
		var fields map[string]json.RawMessage
		require.NoError(c.t, json.Unmarshal(scanner.Bytes(), &fields))
		if key := string(fields["key"]) + string(fields["key_base64"]); key != "" && fields["idempotency_key"] == nil && fields["idempotency_key_base64"] == nil {
			records[key] = fmt.Sprintf("%s%s %s %s", fields["value"], fields["value_base64"], fields["version"], fields["expires_at"])
		}
	}
	require.NoError(c.t, scanner.Err())
	return records
}

func TestExternalUpgrade_OpensAnOlderClusterOnlyAfterAStopOfAllNodes(t *testing.T) {
	t.Parallel()
	for commit, version := range olderReleases {
		t.Run(fmt.Sprintf("v%d_%s", version, commit), func(t *testing.T) {
			t.Parallel()
			released, current := wrapBinary(t, buildReleasedBinary(t, commit)), devtest.BuildBinary(t)
			c := startReleasedCluster(t, released, 5, 5)
			c.RequireSuccess("bench", "--rate", "1000", "--keys", "2000", "--warmup", "0s", "--duration", "3s")
			writeContent(t, c.connectStream())
			storeIDs, records := c.listStoreIDs(), c.exportRecords()
			require.Greater(t, len(records), recordCount)

			// The refused start leaves the directory to the released binary.
			last := c.processIDs[4]
			require.NoError(t, c.Terminate(last))
			c.CommandBinary = current
			c.RequireFailure(fullStopAdvice, c.GetNodes()[last-1].Command[1:]...)
			if version < 3 {
				c.RequireFailure("upgrade its nodes before its clients", "put", "key", "value", "--endpoints", c.Endpoints[0])
			}
			c.startNodes(released, last)
			c.waitForStatusCheck()

			c.stopNodes(c.processIDs...)
			c.startNodes(current, c.processIDs[:4]...)
			require.Equal(t, records, c.exportRecords())

			// A node that returns with the released binary stops no other node, and status names it.
			c.startNodes(released, last)
			c.CommandBinary = current
			c.WaitUntil("the status has the refusal", func(status *cluster.Status) bool { return strings.Contains(status.Nodes[4].Problem, fullStopAdvice) })
			requireNeverReady(t, c.Cluster, last)
			require.NoError(t, c.Terminate(last))

			c.startNodes(current, last)
			c.WaitUntil("the format version has risen", func(status *cluster.Status) bool {
				return status.Healthy && status.FormatVersion == format.CurrentVersion
			})
			require.Equal(t, storeIDs, c.listStoreIDs())
			require.Equal(t, records, c.exportRecords())
			requireContent(t, connectClient(t, c.Cluster))
			c.StartLoad().Stop()
		})
	}
}

// A stopped node keeps lastFormat4Release from ending the change that it has accepted.
func TestExternalUpgrade_FinishesAnAcceptedChangeOfTheReplicaCount(t *testing.T) {
	t.Parallel()
	released, current := buildReleasedBinary(t, lastFormat4Release), devtest.BuildBinary(t)
	for _, counts := range [][2]int{{1, 3}, {3, 1}} {
		t.Run(fmt.Sprintf("from_%d_to_%d", counts[0], counts[1]), func(t *testing.T) {
			c := startReleasedCluster(t, released, 3, counts[0])
			writeContent(t, c.connectStream())
			c.stopNodes(c.processIDs[2])
			c.RequireSuccess("set-replicas", fmt.Sprint(counts[1]))
			c.stopNodes(c.processIDs[:2]...)

			c.startNodes(current, c.processIDs...)
			c.WaitUntil("every shard has the new replica count", func(status *cluster.Status) bool {
				for _, shard := range status.Shards[1:] {
					if len(shard.Voters) != counts[1] {
						return false
					}
				}
				return status.Healthy && status.FormatVersion == format.CurrentVersion
			})
			requireContent(t, connectClient(t, c.Cluster))
			c.RequireSuccess("verify")
		})
	}
}
