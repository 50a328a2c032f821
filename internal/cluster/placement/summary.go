package placement

import (
	"math"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Summary measures the placement of data shards. Its ranges are over active nodes.
type Summary struct {
	NodeCount    int `json:"node_count"`
	ZoneCount    int `json:"zone_count"`
	ShardCount   int `json:"shard_count"`
	CopysetCount int `json:"copyset_count"`
	MinReplicas  int `json:"min_replicas_per_node"`
	MaxReplicas  int `json:"max_replicas_per_node"`
	MinLeaders   int `json:"min_leaders_per_node"`
	MaxLeaders   int `json:"max_leaders_per_node"`
	MaxPeers     int `json:"max_peers_per_node"`
	// MaxReplicasPerZone is the highest number of one shard's replicas in one zone.
	MaxReplicasPerZone int `json:"max_replicas_per_zone"`
}

// Summarize measures a topology.
func Summarize(topology *nodev1.Topology) Summary {
	l := newLayout(topology)
	summary := Summary{
		NodeCount: len(l.active), ZoneCount: len(countByZone(l.active)), ShardCount: len(l.shards) - 1,
		MinReplicas: math.MaxInt, MinLeaders: math.MaxInt,
	}
	leaderCounts := make([]int, len(l.nodes))
	copysets := make(map[string]bool)
	for _, members := range l.shards[1:] {
		leaderCounts[members[0]]++
		copysets[GetCopysetKey(members)] = true
		zoneCounts := make(map[string]int)
		for _, node := range members {
			zoneCounts[l.nodes[node].Zone]++
			summary.MaxReplicasPerZone = max(summary.MaxReplicasPerZone, zoneCounts[l.nodes[node].Zone])
		}
	}
	summary.CopysetCount = len(copysets)
	for node := range l.nodes {
		if !l.isActive(node) {
			continue
		}
		peerCount := 0
		for peer, count := range l.sharedCount[node] {
			if peer != node && count > 0 {
				peerCount++
			}
		}
		summary.MaxPeers = max(summary.MaxPeers, peerCount)
		summary.MinReplicas, summary.MaxReplicas = min(summary.MinReplicas, l.load[node]), max(summary.MaxReplicas, l.load[node])
		summary.MinLeaders, summary.MaxLeaders = min(summary.MinLeaders, leaderCounts[node]), max(summary.MaxLeaders, leaderCounts[node])
	}
	return summary
}
