// Package process_test checks the promises on real node processes, with one
// scripted fault per test.
package process_test

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/chaos"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	nodeCount = 5

	linearizable = onelogv1.Consistency_CONSISTENCY_LINEARIZABLE
	follower     = onelogv1.Consistency_CONSISTENCY_FOLLOWER
	stale        = onelogv1.Consistency_CONSISTENCY_STALE
)

var allNodeIDs = []uint32{1, 2, 3, 4, 5}

func TestMain(m *testing.M) { devtest.RunMain(m) }

// testCluster has five nodes, each with a replica of every shard.
type testCluster struct {
	*clustertest.Cluster
	network *chaos.Network
	host    clock.Host
	t       *testing.T
}

func startCluster(t *testing.T, shardCount int, serverArguments ...string) *testCluster {
	t.Helper()
	network, err := chaos.NewNetwork(nodeCount)
	require.NoError(t, err)
	t.Cleanup(network.Close)
	options := devcluster.Options{NodeCount: nodeCount, ShardCount: shardCount, ServerArguments: serverArguments, GetNodeArguments: network.StartProxy}
	return &testCluster{clustertest.Start(t, options), network, devtest.NewHostClock(t), t}
}

func (c *testCluster) applyToNodes(action func(nodeID uint32) error, nodeIDs ...uint32) {
	c.t.Helper()
	for _, nodeID := range nodeIDs {
		require.NoError(c.t, action(nodeID))
	}
}

// waitForStatus returns the node's first status that satisfies condition.
func (c *testCluster) waitForStatus(nodeID uint32, condition func(*nodev1.NodeStatus) bool) (status *nodev1.NodeStatus) {
	c.t.Helper()
	devtest.WaitUntil(c.t, fmt.Sprint("the expected status of node ", nodeID), func() bool {
		var err error
		status, err = c.GetNodeStatus(c.t.Context(), nodeID)
		return err == nil && condition(status)
	})
	return status
}

func isActive(status *nodev1.NodeStatus) bool { return status.State == nodev1.NodeStatus_STATE_ACTIVE }

// restartIsolated restarts a node that then reaches no peer until the network is healed.
func (c *testCluster) restartIsolated(nodeID uint32) *nodev1.NodeStatus {
	c.t.Helper()
	c.network.BlockLinks(chaos.ListLinks([]uint32{nodeID}, allNodeIDs))
	c.applyToNodes(c.Restart, nodeID)
	return c.waitForStatus(nodeID, isActive)
}

// waitForOutput repeats a command, which must succeed every time, until its output matches pattern.
func waitForOutput(t *testing.T, c *clustertest.Cluster, pattern string, arguments ...string) {
	t.Helper()
	devtest.WaitUntil(t, fmt.Sprintf("the output of onelog %v matches %q", arguments, pattern), func() bool {
		return regexp.MustCompile(pattern).MatchString(c.RequireSuccess(arguments...))
	})
}

// readFromNode returns the node's first responses to reads. It repeats them only if no response
// arrived, and either the stream could not be opened or the host has stalled.
func (c *testCluster) readFromNode(nodeID uint32, reads ...*onelogv1.Request) (responses []*onelogv1.Response) {
	c.t.Helper()
	devtest.WaitUntil(c.t, fmt.Sprint("responses of node ", nodeID), func() bool {
		var isOpened bool
		stallTime := c.host.MeasureStalls(func() { responses, isOpened = c.sendToNode(nodeID, devtest.GetTimeout(c.t), reads...) })
		hasResponse := slices.ContainsFunc(responses, func(response *onelogv1.Response) bool {
			return response.Outcome != request.Unknown || response.Error != nil
		})
		require.True(c.t, hasResponse || !isOpened || stallTime > 0, "node %d ended an open stream without a response", nodeID)
		return hasResponse
	})
	return responses
}

// waitForStaleValue waits until a stale read of key on the node returns expected.
func (c *testCluster) waitForStaleValue(nodeID uint32, key, expected string) {
	c.t.Helper()
	devtest.WaitUntil(c.t, fmt.Sprintf("the value %q on node %d", expected, nodeID), func() bool {
		results := c.readFromNode(nodeID, newGet(key, stale))[0].Results
		return len(results) == 1 && string(results[0].Value) == expected
	})
}

// sendToNode makes one attempt on one node, which does not forward the requests.
func (c *testCluster) sendToNode(nodeID uint32, timeout time.Duration, requests ...*onelogv1.Request) (responses []*onelogv1.Response, isOpened bool) {
	c.t.Helper()
	connection, err := c.GetDialer().Dial(c.GetNodes()[nodeID-1].ClientAddress)
	require.NoError(c.t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	return chaos.SendToNode(ctx, connection, requests)
}

func newGet(key string, consistency onelogv1.Consistency) *onelogv1.Request {
	return &onelogv1.Request{Consistency: consistency, Operations: []*onelogv1.Operation{{Type: request.Get, Key: []byte(key)}}}
}

func newScan(prefix string, consistency onelogv1.Consistency) *onelogv1.Request {
	return &onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: []byte(prefix), Consistency: consistency}}
}
