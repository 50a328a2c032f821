package statuspage

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/node"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const markup = `<script>"x"</script>`

// buildSample describes three nodes, each with the only replica of the shard with
// its ID. A node that is missing from writeCounts is unreachable.
func buildSample(second int64, writeCounts map[uint32]uint64) cluster.Sample {
	survey := &cluster.Survey{
		Topology: &nodev1.Topology{ClusterName: markup, Shards: []*nodev1.Placement{{NodeIds: []uint32{1}}}},
		Statuses: map[uint32]*nodev1.NodeStatus{}, Failures: map[uint32]error{},
	}
	for id := uint32(1); id <= 3; id++ {
		descriptor := &nodev1.NodeDescriptor{Id: id, Zone: markup, ClientAddress: markup, HttpAddress: markup}
		survey.Topology.Nodes = append(survey.Topology.Nodes, descriptor)
		survey.Topology.Shards = append(survey.Topology.Shards, &nodev1.Placement{NodeIds: []uint32{id}})
		writeCount, isReachable := writeCounts[id]
		if !isReachable {
			survey.Failures[id] = errors.New(markup)
			continue
		}
		survey.Statuses[id] = &nodev1.NodeStatus{
			State: nodev1.NodeStatus_STATE_ACTIVE, Node: descriptor, Ready: true,
			Replicas: []*nodev1.ReplicaStatus{{ShardId: id, WriteCount: writeCount}},
			Counters: map[string]uint64{node.FormatLatencyCounter(node.WriteLatencyPrefix, time.Duration(id)*time.Millisecond): writeCount},
		}
	}
	survey.Shards = planner.MergeReports(survey.Topology, survey.Statuses)
	return cluster.Sample{Survey: survey, Status: survey.GetStatus(), Time: time.Unix(second, 0)}
}

func TestView_ComputesRatesWhenNodesRestartAndReturn(t *testing.T) {
	// Node 2 has restarted, and node 3 has ended a partition.
	v := newView(1, buildSample(10, map[uint32]uint64{1: 1000, 2: 5000}), buildSample(12, map[uint32]uint64{1: 1196, 2: 4, 3: 9000}))
	require.EqualValues(t, 100, v.WriteRate)
	require.Len(t, v.HotShards, 2)
	require.EqualValues(t, 1, v.HotShards[0].ID)
	require.EqualValues(t, 98, v.HotShards[0].WriteRate)
	require.Equal(t, "≤ 1 ms", formatPercentile(v.WriteLatency, 98))
	require.Equal(t, "≤ 2 ms", formatPercentile(v.WriteLatency, 99))
	require.Equal(t, "–", formatPercentile(v.ReadLatency, 99))
}

func TestView_MarksNoShardAsHotUnderAUniformLoad(t *testing.T) {
	const shardCount = 1500
	for _, writeCount := range []int{150, 1500, 7500, 150_000} {
		v := &view{Status: &cluster.Status{ShardCount: shardCount}, Interval: time.Second, Shards: make([]shardView, 1+shardCount)}
		addWrites := func(shardID int, count float64) {
			v.Shards[shardID].WriteRate += count
			v.WriteRate += count
		}
		random := rand.New(rand.NewPCG(1, 0))
		for range writeCount {
			addWrites(1+random.IntN(shardCount), 1)
		}
		addWrites(7, float64(writeCount/4))
		v.groupShards()
		for id, shard := range v.Shards {
			require.Equal(t, id == 7, shard.IsHot, "shard %d with writeCount %d", id, writeCount)
		}
	}
}

func TestPage_ListsASlowNodeFirstWithItsReason(t *testing.T) {
	writeCounts := map[uint32]uint64{1: 0, 2: 0, 3: 0}
	later := buildSample(12, writeCounts)
	later.Survey.Statuses[2].SlowReason = "its log sync time was 40ms"
	later.Status = later.Survey.GetStatus()
	v := newView(1, buildSample(10, writeCounts), later)
	require.EqualValues(t, 2, v.Nodes[0].ID)
	var page strings.Builder
	require.NoError(t, parseTemplate().Execute(&page, v))
	require.Contains(t, page.String(), "active, slow")
	require.Contains(t, page.String(), "its log sync time was 40ms")
}

func TestPage_ListsUnreachableNodesFirstAndEscapesText(t *testing.T) {
	writeCounts := map[uint32]uint64{1: 0, 2: 0}
	v := newView(1, buildSample(10, writeCounts), buildSample(12, writeCounts))
	require.EqualValues(t, 3, v.Nodes[0].ID)
	var page strings.Builder
	require.NoError(t, parseTemplate().Execute(&page, v))
	require.NotContains(t, page.String(), "<script>")
	// The title, the heading, three zones and three addresses. Node 3 is in the headline, a summary and a detail, and the zone in a detail.
	require.Equal(t, 12, strings.Count(page.String(), "&lt;script&gt;"))
}
