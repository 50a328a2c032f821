package process_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/faultnode"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The two shards of a steppedCluster, which have no node in common.
const homeShard, participantShard, steppedShardCount = 1, 2, 2

// stepTimeout bounds one attempt to hold a transfer at a step.
const stepTimeout = 2 * time.Second

// transferStep is a state in which a transfer stays while the disks of stalledShard are stalled.
type transferStep struct {
	name                       string
	stalledShard               uint32
	intentCount, decisionCount uint32
	// hasProposal is set if the leader of stalledShard has an entry that is not applied.
	hasProposal bool
}

// transferSteps are in the order of the protocol.
var transferSteps = []transferStep{
	{name: "intent proposed", stalledShard: participantShard, hasProposal: true},
	{name: "decision proposed", stalledShard: homeShard, intentCount: 1, hasProposal: true},
	{name: "commit proposed", stalledShard: participantShard, intentCount: 1, decisionCount: 1, hasProposal: true},
	{name: "decision not forgotten", stalledShard: homeShard, decisionCount: 1},
}

// steppedCluster moves one transfer at a time through its steps. Its arrays are indexed by shard ID.
type steppedCluster struct {
	*clustertest.Cluster
	t             *testing.T
	store         *client.Client
	keys          [steppedShardCount + 1]string
	nodeIDs       [steppedShardCount + 1][]uint32
	transferCount int
}

func startSteppedCluster(t *testing.T) *steppedCluster {
	options := devcluster.Options{Binary: devtest.BuildPackage(t, faultnode.MainPackage), NodeCount: 6, ReplicaCount: 3, ShardCount: steppedShardCount}
	c := &steppedCluster{Cluster: clustertest.Start(t, options), t: t}
	c.store = c.NewClient()
	for account := 0; slices.Contains(c.keys[1:], ""); account++ {
		key := getAccountKey(account, "balance")
		c.keys[keyspace.GetShard(keyspace.GetSlot([]byte(key)), steppedShardCount)] = key
	}
	devtest.WaitUntil(t, "the replicas of both shards", func() bool {
		for shard := range uint32(steppedShardCount) {
			c.nodeIDs[shard+1] = nil
			for _, node := range c.GetNodes() {
				if c.findReplica(node.ID, shard+1) != nil {
					c.nodeIDs[shard+1] = append(c.nodeIDs[shard+1], node.ID)
				}
			}
		}
		return len(c.nodeIDs[homeShard]) == 3 && len(c.nodeIDs[participantShard]) == 3
	})
	require.ElementsMatch(t, []uint32{1, 2, 3, 4, 5, 6}, slices.Concat(c.nodeIDs[:]...))
	return c
}

// findReplica returns nil if the node does not answer.
func (c *steppedCluster) findReplica(nodeID, shard uint32) *nodev1.ReplicaStatus {
	status, _ := c.GetNodeStatus(c.t.Context(), nodeID)
	index := slices.IndexFunc(status.GetReplicas(), func(replica *nodev1.ReplicaStatus) bool { return replica.ShardId == shard })
	if index < 0 {
		return nil
	}
	return status.Replicas[index]
}

// findLeader returns nil while the shard has none.
func (c *steppedCluster) findLeader(shard uint32) *nodev1.ReplicaStatus {
	for _, nodeID := range c.nodeIDs[shard] {
		if c.IsRunning(nodeID) {
			if replica := c.findReplica(nodeID, shard); replica.GetIsLeader() {
				return replica
			}
		}
	}
	return nil
}

func (c *steppedCluster) setStall(shard uint32, isStalled bool) {
	for _, nodeID := range c.nodeIDs[shard] {
		require.NoError(c.t, faultnode.SetFaults(c.Cluster.Cluster, nodeID, faultnode.Faults{StallDisk: isStalled}))
	}
}

// checkStep returns the leaders by shard ID, and an error unless they are at step.
func (c *steppedCluster) checkStep(step transferStep) (leaders []*nodev1.ReplicaStatus, err error) {
	leaders = []*nodev1.ReplicaStatus{homeShard: c.findLeader(homeShard), participantShard: c.findLeader(participantShard)}
	home, participant, stalled := leaders[homeShard], leaders[participantShard], leaders[step.stalledShard]
	if home == nil || participant == nil || participant.IntentCount != step.intentCount || home.DecisionCount != step.decisionCount ||
		step.hasProposal && stalled.LastIndex == stalled.AppliedIndex {
		return nil, fmt.Errorf("the leaders are %v, expected %+v", leaders[1:], step)
	}
	return leaders, nil
}

// holdTransfer starts a transfer, and takes it through steps. It fails if a timeout or an election has come first.
// The caller must call finishTransfer in any case.
func (c *steppedCluster) holdTransfer(steps []transferStep, results chan<- error) (leaders []*nodev1.ReplicaStatus, err error) {
	for index, step := range steps {
		c.setStall(step.stalledShard, true)
		if index == 0 {
			go func() {
				_, err := c.store.Transact(devtest.NewContext(c.t), []client.Operation{
					client.Increment(c.keys[homeShard], -1, client.OmitResult()), client.Increment(c.keys[participantShard], 1),
				}, client.WithIdempotencyKey(fmt.Sprint("transfer-", c.transferCount)))
				results <- err
			}()
		} else {
			c.setStall(steps[index-1].stalledShard, false)
		}
		ctx, cancel := context.WithTimeout(c.t.Context(), stepTimeout)
		err = clock.WaitUntil(ctx, time.Millisecond, func() (err error) {
			leaders, err = c.checkStep(step)
			return err
		})
		if cancel(); err != nil {
			return nil, err
		}
	}
	return leaders, nil
}

// finishTransfer requires that the servers end the transfer before any read meets its intent, and that it applies once.
func (c *steppedCluster) finishTransfer(results <-chan error, restartedIDs []uint32) {
	c.setStall(homeShard, false)
	c.setStall(participantShard, false)
	c.restartNodes(restartedIDs)
	require.NoError(c.t, <-results)
	c.transferCount++
	devtest.WaitUntil(c.t, "the end of the intent and the decision", func() bool {
		_, err := c.checkStep(transferStep{})
		return err == nil
	})
	records, err := c.store.Transact(devtest.NewContext(c.t), []client.Operation{client.Get(c.keys[homeShard]), client.Get(c.keys[participantShard])})
	require.NoError(c.t, err)
	require.Equal(c.t, []string{strconv.Itoa(-c.transferCount), strconv.Itoa(c.transferCount)}, []string{string(records[0].Value), string(records[1].Value)})
}

func (c *steppedCluster) restartNodes(nodeIDs []uint32) {
	for _, nodeID := range nodeIDs {
		require.NoError(c.t, c.Restart(nodeID))
	}
}

// killAtStep kills the leader of shard, which stays down until the transfer has ended, or all its nodes, which lose the proposed entry.
func (c *steppedCluster) killAtStep(steps []transferStep, shard uint32, killsAll bool) {
	results := make(chan error, 1)
	var leaders []*nodev1.ReplicaStatus
	devtest.WaitUntil(c.t, "a transfer at the step "+steps[len(steps)-1].name, func() bool {
		var err error
		if leaders, err = c.holdTransfer(steps, results); err != nil {
			c.t.Log(err)
			c.finishTransfer(results, nil)
		}
		return err == nil
	})
	killedIDs := c.nodeIDs[shard]
	if !killsAll {
		killedIDs = []uint32{leaders[shard].LeaderNodeId}
	}
	for _, nodeID := range killedIDs {
		require.NoError(c.t, c.Kill(nodeID))
	}
	if killsAll {
		c.finishTransfer(results, killedIDs)
	} else {
		c.finishTransfer(results, nil)
		c.restartNodes(killedIDs)
	}
	devtest.WaitReady(c.t, c.Cluster.Cluster)
}

func TestTransfer_AppliesOnceAfterAKillOfEitherShardAtEveryStep(t *testing.T) {
	for name, shard := range map[string]uint32{"home": homeShard, "participant": participantShard} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startSteppedCluster(t)
			for index, step := range transferSteps {
				for _, killsAll := range []bool{false, true} {
					t.Logf("step %q, killsAll %t", step.name, killsAll)
					c.killAtStep(transferSteps[:index+1], shard, killsAll)
				}
			}
		})
	}
}
