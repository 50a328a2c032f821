package process_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/chaos"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const testedKey = "{account}/balance"

func newReads(consistencies ...onelogv1.Consistency) (reads []*onelogv1.Request) {
	for _, consistency := range consistencies {
		reads = append(reads, newGet(testedKey, consistency), newScan("{account}/", consistency))
	}
	return reads
}

func (c *testCluster) putValue(key, value string) {
	c.t.Helper()
	store := c.NewClient()
	_, err := store.Put(devtest.NewContext(c.t), key, []byte(value))
	require.NoError(c.t, err)
}

func TestRestartedReplica_ServesNoReadBeforeCatchingUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.putValue(testedKey, "old")
	c.waitForStaleValue(1, testedKey, "old")
	c.applyToNodes(c.Kill, 1)
	// The backlog needs several appends, so the catch-up takes several round trips.
	for range 8 {
		c.putValue("backlog", strings.Repeat(".", 512<<10))
	}
	c.putValue(testedKey, "new")

	require.False(t, c.restartIsolated(1).Ready)
	require.Error(t, c.CheckReadiness(t.Context(), 1))
	for _, response := range c.readFromNode(1, newReads(linearizable, follower, stale)...) {
		require.Equal(t, request.NotApplied, response.Outcome, "%v", response)
	}
	c.network.BlockLinks(nil)
	for ctx, answerCount := devtest.NewContext(t), 0; answerCount < 20; {
		require.NoError(t, ctx.Err(), "node 1 answered %d reads", answerCount)
		for _, response := range c.readFromNode(1, newReads(linearizable, follower, stale)...) {
			if response.Outcome == request.Applied {
				require.Equal(t, "new", string(response.Results[0].Value))
				answerCount++
			}
		}
	}
}

func TestTwoOfFiveReplicas_AnswerNeitherWritesNorLinearizableReads(t *testing.T) {
	t.Parallel()
	for _, isKilled := range []bool{false, true} {
		t.Run(map[bool]string{false: "partition", true: "kill"}[isKilled], func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			c.putValue(testedKey, "before")
			// The minority has the leader, which believes at first that it still leads.
			var leaderID uint32
			c.waitForStatus(1, func(status *nodev1.NodeStatus) bool {
				leaderID = status.Replicas[1].LeaderNodeId
				return leaderID != 0
			})
			minorityIDs := []uint32{leaderID, leaderID%nodeCount + 1}
			majorityIDs := slices.DeleteFunc(slices.Clone(allNodeIDs), func(nodeID uint32) bool { return slices.Contains(minorityIDs, nodeID) })
			if isKilled {
				c.applyToNodes(c.Kill, majorityIDs...)
			} else {
				c.network.BlockLinks(chaos.ListLinks(minorityIDs, majorityIDs))
			}
			// The first round precedes the detection of the fault, and the last follows it.
			for range 3 {
				for _, nodeID := range minorityIDs {
					write := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Put, Key: []byte("other"), Value: []byte("minority")}}}
					responses, _ := c.sendToNode(nodeID, 500*time.Millisecond, append(newReads(linearizable, follower), write)...)
					for _, response := range responses {
						require.Contains(t, []onelogv1.Outcome{request.NotApplied, request.Unknown}, response.Outcome, "node %d: %v", nodeID, response)
					}
				}
			}
			for _, nodeID := range minorityIDs {
				devtest.WaitUntil(c.t, "a definite refusal", func() bool {
					responses, _ := c.sendToNode(nodeID, time.Second, newGet(testedKey, linearizable))
					return responses[0].Outcome == request.NotApplied
				})
			}
			c.network.BlockLinks(nil)
			if isKilled {
				c.applyToNodes(c.Restart, majorityIDs[0])
			}
			record, err := c.NewClient().Get(devtest.NewContext(t), testedKey)
			require.NoError(t, err)
			require.Equal(t, "before", string(record.Value))
			c.putValue(testedKey, "after")
		})
	}
}
