package cluster

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// summarize returns the status of three nodes with shards 0 to 2, all led by
// node 1, after edit has changed what they report.
func summarizeEditedStatuses(edit func(statuses map[uint32]*nodev1.NodeStatus)) *Status {
	survey := &Survey{Topology: &nodev1.Topology{ReplicaCount: 3}, Statuses: make(map[uint32]*nodev1.NodeStatus), Failures: make(map[uint32]error)}
	membership := &nodev1.Membership{Version: 1, NextReplicaId: 4}
	for id := uint32(1); id <= 3; id++ {
		descriptor := &nodev1.NodeDescriptor{Id: id, StoreId: uint64(id), ClientAddress: fmt.Sprintf("n%d:1", id)}
		survey.Topology.Nodes = append(survey.Topology.Nodes, descriptor)
		survey.Topology.Shards = append(survey.Topology.Shards, &nodev1.Placement{NodeIds: []uint32{1, 2, 3}})
		membership.Members = append(membership.Members, &nodev1.Member{ReplicaId: uint64(id), NodeId: id, StoreId: uint64(id)})
		survey.Statuses[id], survey.Failures[id] = &nodev1.NodeStatus{State: nodev1.NodeStatus_STATE_ACTIVE, Node: descriptor}, errors.New("timeout")
		for shardID := range uint32(3) {
			survey.Statuses[id].Replicas = append(survey.Statuses[id].Replicas, &nodev1.ReplicaStatus{
				ShardId: shardID, ReplicaId: uint64(id), IsLeader: id == 1, LeaderNodeId: 1, Term: 2, CaughtUp: true, Membership: membership,
				LastIndex: 10, MatchIndexes: []uint64{10, 10, 10},
			})
		}
	}
	edit(survey.Statuses)
	survey.Shards = planner.MergeReports(survey.Topology, survey.Statuses)
	return survey.GetStatus()
}

func TestStatus_NamesPinningThrottledAndLaggingShards(t *testing.T) {
	status := summarizeEditedStatuses(func(statuses map[uint32]*nodev1.NodeStatus) {
		statuses[2].PinningShardIds, statuses[3].PinningShardIds = []uint32{2}, []uint32{2}
		statuses[3].Replicas[1].Throttled = true
		statuses[1].Replicas[2].MatchIndexes[2] = 3
	})
	require.True(t, status.Healthy)
	require.Equal(t, []uint32{2}, status.PinningShards)
	require.Equal(t, []uint32{1}, status.ThrottledShards)
	require.Equal(t, status.Shards[2:], status.LaggingShards)
	require.Equal(t, uint64(7), status.Nodes[2].MaxLag)
}

func TestStatus_NamesShardsWhoseLeaderIsAheadOfTheClocks(t *testing.T) {
	const dayMs = 86_400_000
	status := summarizeEditedStatuses(func(statuses map[uint32]*nodev1.NodeStatus) {
		statuses[1].Replicas[0].TimeAheadMs, statuses[2].Replicas[0].TimeAheadMs = clock.MaxDeviationMs, dayMs
		statuses[1].Replicas[1].TimeAheadMs, statuses[1].Replicas[2].TimeAheadMs = clock.MaxDeviationMs+1, dayMs
	})
	require.False(t, status.Healthy)
	require.Equal(t, []ShardStatus{status.Shards[2], status.Shards[1]}, status.TimeAheadShards)
	require.EqualValues(t, dayMs, status.TimeAheadShards[0].TimeAheadMs)
}

func TestStatus_CountsNoLeaderWithoutMajority(t *testing.T) {
	status := summarizeEditedStatuses(func(statuses map[uint32]*nodev1.NodeStatus) {
		statuses[2].State, statuses[2].Problem = nodev1.NodeStatus_STATE_DAMAGED, "old disk"
		delete(statuses, 3)
	})
	require.False(t, status.AllShardsHaveLeader)
	require.Equal(t, []uint32{0, 1, 2}, status.LeaderlessShards)
	require.Equal(t, []uint32{0, 1, 2}, status.UnderReplicatedShards)
	require.Equal(t, []string{"damaged", "old disk", "unreachable", "timeout"},
		[]string{status.Nodes[1].State, status.Nodes[1].Problem, status.Nodes[2].State, status.Nodes[2].Problem})
}

func TestStatus_NamesVotersWithoutContactToALeaderThatAMajorityFollows(t *testing.T) {
	status := summarizeEditedStatuses(func(statuses map[uint32]*nodev1.NodeStatus) {
		statuses[1].Replicas[2].IsLeader = false
		statuses[3].Replicas[1].LeaderNodeId, statuses[3].Replicas[2].LeaderNodeId = 0, 0
	})
	require.Equal(t, []ShardProblem{{1, 3, "the voter has no contact with its leader on node 1"}}, status.DisconnectedVoters)
}

func TestStatus_RanksHottestShardsByRateUnlessIdle(t *testing.T) {
	withWrites := func(first, second uint64) *Status {
		return summarizeEditedStatuses(func(statuses map[uint32]*nodev1.NodeStatus) {
			statuses[1].Replicas[1].WriteCount, statuses[1].Replicas[2].WriteCount = first, second
		})
	}
	idle, busy := withWrites(1000, 10), withWrites(1001, 60)
	busy.rankByRate(idle, time.Second/2)
	require.Equal(t, []ShardStatus{busy.Shards[2], busy.Shards[1]}, busy.HottestShards)
	require.Equal(t, uint64(100), busy.HottestShards[0].RequestsPerSecond)
	idle.rankByRate(withWrites(1000, 10), time.Second)
	require.Equal(t, uint32(1), idle.HottestShards[0].ID)
}

func TestStatus_OmitsReservedBlocksFromDiskUse(t *testing.T) {
	status := summarizeEditedStatuses(func(statuses map[uint32]*nodev1.NodeStatus) {
		statuses[1].DiskBytes, statuses[1].FreeBytes, statuses[1].UsedBytes = 1000, 400, 100
		// The previous release reports no used bytes.
		statuses[2].DiskBytes, statuses[2].FreeBytes = 1000, 400
	})
	require.Equal(t, []string{"20%", "60%", "-"}, []string{status.Nodes[0].DescribeDiskUse(), status.Nodes[1].DescribeDiskUse(), status.Nodes[2].DescribeDiskUse()})
}
