package server_test

import (
	"encoding/binary"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/leaders"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// subscriptionFrame is a ping with subscribe_to_leaders and an empty get_routing.
const subscriptionFrame = "\x04\x00\x00\x00" + "\x20\x01" + "\x2a\x00"

func listLeaders(batch *onelogv1.ResponseBatch) map[uint32]leaders.Leader {
	listed := map[uint32]leaders.Leader{}
	for _, leadership := range batch.Leaders {
		for index, shardID := range leadership.ShardIds {
			listed[shardID] = leaders.Leader{NodeID: leadership.NodeId, Term: leadership.Terms[index]}
		}
	}
	return listed
}

func TestPush_SendsRoutingAndAllLeadersAndThenOneBatchOfChanges(t *testing.T) {
	for name, subscribe := range map[string]func(*testing.T, *servertest.Cluster) (receive func() *onelogv1.ResponseBatch){
		"framed": func(t *testing.T, c *servertest.Cluster) func() *onelogv1.ResponseBatch {
			client := dialRaw(t, c, preamble, subscriptionFrame)
			return func() *onelogv1.ResponseBatch {
				batch, _ := client.readFrame()
				return batch
			}
		},
		"gRPC": func(t *testing.T, c *servertest.Cluster) func() *onelogv1.ResponseBatch {
			stream, err := c.NewStub(1).Stream(t.Context())
			require.NoError(t, err)
			require.NoError(t, stream.Send(&onelogv1.RequestBatch{SubscribeToLeaders: true, GetRouting: &onelogv1.GetRoutingRequest{}}))
			return func() *onelogv1.ResponseBatch {
				batch, err := stream.Recv()
				require.NoError(t, err)
				return batch
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := servertest.StartCluster(t)
				table, first, second := c.Nodes[1].Leaders, leaders.Leader{NodeID: 1, Term: 4}, leaders.Leader{NodeID: 2, Term: 5}
				for shardID := uint32(1); shardID <= servertest.ShardCount; shardID++ {
					table.SetLeader(shardID, first)
					time.Sleep(time.Second)
				}
				table.DeleteShard(4)
				time.Sleep(time.Second)
				receive := subscribe(t, c)
				batch := receive()
				require.Len(t, batch.Routing.GetShards(), servertest.ShardCount)
				require.NotZero(t, batch.Routing.ClusterTimeMs)
				require.Equal(t, map[uint32]leaders.Leader{1: first, 2: first, 3: first}, listLeaders(batch))

				table.SetLeader(1, second)
				time.Sleep(time.Millisecond)
				table.SetLeader(3, second)
				batch = receive()
				require.Nil(t, batch.Routing)
				require.Equal(t, map[uint32]leaders.Leader{1: second, 3: second}, listLeaders(batch))
			})
		})
	}
}

func TestPush_SendsNothingWithoutASubscription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := servertest.StartCluster(t)
		client := dialRaw(t, c, preamble)
		c.Nodes[1].Leaders.SetLeader(1, leaders.Leader{NodeID: 1, Term: 1})
		time.Sleep(time.Second)
		client.sendParts(pingFrame)
		batch, _ := client.readFrame()
		require.Empty(t, batch.Leaders)
		require.Nil(t, batch.Routing)
	})
}

func TestPush_SkipsIntermediateLeadersForASlowReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount, lastTerm = 10_000, 200
		c := servertest.StartCluster(t)
		client := dialRaw(t, c, preamble, subscriptionFrame)
		client.readFrame()
		for term := uint64(1); term <= lastTerm; term++ {
			// The last terms change only shard 1, so the reader needs a snapshot for the others.
			for shardID := uint32(1); shardID == 1 || shardID <= shardCount && term <= lastTerm-10; shardID++ {
				c.Nodes[1].Leaders.SetLeader(shardID, leaders.Leader{NodeID: 1, Term: term << 50})
			}
			time.Sleep(3 * time.Millisecond)
		}
		require.Less(t, c.Nodes[1].GetChargedBytes(), int64(1<<20))
		var latest map[uint32]leaders.Leader
		batchCount := 0
		for ; latest[1].Term != lastTerm<<50; batchCount++ {
			batch, _ := client.readFrame()
			latest = listLeaders(batch)
		}
		require.Less(t, batchCount, lastTerm/2)
		require.EqualValues(t, uint64(lastTerm-10)<<50, latest[shardCount].Term)
		synctest.Wait()
		require.Zero(t, c.Nodes[1].GetChargedBytes())
	})
}

func TestFramed_AnswersClusterIDZeroWithTheRoutingAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := servertest.StartCluster(t)
		write, err := (&onelogv1.RequestBatch{Requests: []*onelogv1.Request{{
			Operations: []*onelogv1.Operation{{Type: onelogv1.OperationType_OPERATION_TYPE_PUT, Key: []byte("key")}},
		}}}).MarshalVT()
		require.NoError(t, err)
		client := dialRaw(t, c, strings.Replace(preamble, "\x07", "\x00", 1), string(binary.LittleEndian.AppendUint32(nil, uint32(len(write)))), string(write))
		batch, _ := client.readFrame()
		require.EqualValues(t, servertest.ClusterID, batch.GetRouting().GetClusterId())
		require.Len(t, batch.Routing.Nodes, servertest.NodeCount)
		_, failure := client.readToFinalFrame()
		require.Contains(t, failure, "node belongs to cluster 7")
		require.Empty(t, c.TakeWrites())
	})
}

func TestPush_OfATransferWaitsForTheAnswerToAPing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := servertest.StartCluster(t)
		client := dialRaw(t, c, preamble, subscriptionFrame)
		client.readFrame()
		for term := uint64(1); term <= 3; term++ {
			c.Nodes[1].Leaders.SetLeader(1, leaders.Leader{NodeID: 2, Term: term, IsTransfer: true})
			time.Sleep(time.Second)
		}
		client.sendParts(pingFrame)
		batch, _ := client.readFrame()
		require.Equal(t, map[uint32]leaders.Leader{1: {NodeID: 2, Term: 3}}, listLeaders(batch))
		require.EqualValues(t, 1, batch.NodeId)

		c.Nodes[1].Leaders.SetLeader(1, leaders.Leader{NodeID: 3, Term: 4})
		batch, _ = client.readFrame()
		require.Len(t, batch.Leaders, 1)
		require.Zero(t, batch.NodeId)
	})
}
