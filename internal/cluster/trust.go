package cluster

import (
	"context"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// ShardProblem is why one replica takes no part in its shard.
type ShardProblem struct {
	ShardID uint32 `json:"shard_id"`
	NodeID  uint32 `json:"node_id"`
	Reason  string `json:"reason"`
}

// listProblems returns the replicas for which getReason returns one, ordered by shard.
func (s *Survey) listProblems(getReason func(*nodev1.ReplicaStatus) string) []ShardProblem {
	problems := []ShardProblem{}
	for id, report := range s.Shards {
		for _, replica := range report.Replicas {
			if reason := getReason(replica.Status); reason != "" {
				problems = append(problems, ShardProblem{uint32(id), replica.NodeID, reason})
			}
		}
	}
	return problems
}

// ListWaitingReplicas returns the replicas that lack evidence of a current disk,
// in the given shards or else in all. It omits shards that have a leader without them, or could have none with them.
func (s *Survey) ListWaitingReplicas(shardIDs []uint32) []ShardProblem {
	return slices.DeleteFunc(s.listProblems((*nodev1.ReplicaStatus).GetWaitReason), func(waiting ShardProblem) bool {
		return s.Shards[waiting.ShardID].HasConfirmedLeader() || !isSelected(shardIDs, waiting.ShardID) || len(s.listReplacedVotersOf(waiting.ShardID)) > 0
	})
}

func isSelected(shardIDs []uint32, shardID uint32) bool {
	return len(shardIDs) == 0 || slices.Contains(shardIDs, shardID)
}

// ListReplacedVoters returns the voters whose nodes run with other data directories, if
// they leave their shard without a majority. It covers the given shards, or else all.
func (s *Survey) ListReplacedVoters(shardIDs []uint32) []ShardProblem {
	problems := []ShardProblem{}
	for id := range s.Shards {
		if isSelected(shardIDs, uint32(id)) {
			problems = append(problems, s.listReplacedVotersOf(uint32(id))...)
		}
	}
	return problems
}

func (s *Survey) listReplacedVotersOf(shardID uint32) (problems []ShardProblem) {
	if planner.HasMajority(s.Shards[shardID].Membership, func(voter *nodev1.Member) bool {
		switch storeID := s.Statuses[voter.NodeId].GetNode().GetStoreId(); {
		case voter.IsPlaceholder():
		case storeID != 0 && storeID != voter.StoreId:
			problems = append(problems, ShardProblem{shardID, voter.NodeId,
				fmt.Sprintf("the voter is in another data directory, with store %016x; the node runs store %016x", voter.StoreId, storeID)})
		case s.Topology.IsRevoked(shardID, voter.ReplicaId):
			problems = append(problems, ShardProblem{shardID, voter.NodeId, fmt.Sprintf("the shard has removed the replica in store %016x", voter.StoreId)})
		default:
			return true
		}
		return false
	}) {
		return nil
	}
	return problems
}

// TrustDisks lets waiting replicas of a survey vote. If one of their disks is
// old, acknowledged writes may be lost.
func (c *Client) TrustDisks(ctx context.Context, survey *Survey, waiting []ShardProblem) error {
	shardIDs := map[uint32][]uint32{}
	for _, replica := range waiting {
		shardIDs[replica.NodeID] = append(shardIDs[replica.NodeID], replica.ShardID)
	}
	return RunAll(len(survey.Topology.Nodes), func(index int) error {
		node := survey.Topology.Nodes[index]
		if shardIDs[node.Id] == nil {
			return nil
		}
		if err := c.ChangeNode(ctx, node.ClientAddress, func(ctx context.Context, client nodev1.NodeClient) (*nodev1.Empty, error) {
			return client.TrustDisk(ctx, &nodev1.TrustDiskRequest{StoreId: node.StoreId, ShardIds: shardIDs[node.Id]})
		}); err != nil {
			return fmt.Errorf("trust the disk of node %d: %w", node.Id, err)
		}
		return nil
	})
}
