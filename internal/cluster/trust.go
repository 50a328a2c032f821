package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/retry"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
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
		case s.Topology.IsRevoked(shardID, voter.ReplicaId, s.Shards[shardID].Membership):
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

// TrustDisksUntilLed repeats TrustDisks until the given shards have had a leader, and returns the trusted replicas. Without
// shardIDs it covers the shards that have none in the first survey. A replica of a starting node reports its wait only later.
// It trusts no node that is missing from the first survey, and no disk of a shard whose majority is down.
// Unless ignoresSilentNodes is set, it trusts no disk while checkNoSilentMajority fails.
// Below format.EpochVersion it trusts the metadata group first, and raises the format version before it trusts a data shard.
func (c *Client) TrustDisksUntilLed(ctx context.Context, survey *Survey, shardIDs []uint32, ignoresSilentNodes bool) (trusted []ShardProblem, err error) {
	trusted, shardIDs = []ShardProblem{}, slices.Clone(shardIDs)
	firstStatuses := survey.Statuses
	if len(shardIDs) == 0 {
		shardIDs = make([]uint32, len(survey.Shards))
		for index := range shardIDs {
			shardIDs[index] = uint32(index)
		}
	}
	err = Retry(ctx, func() error {
		if survey == nil {
			survey = c.TakeSurvey(ctx)
		}
		defer func() { survey = nil }()
		if shardIDs = slices.DeleteFunc(shardIDs, func(id uint32) bool { return survey.Shards[id].HasConfirmedLeader() }); len(shardIDs) == 0 {
			return nil
		}
		var lateNodeID uint32
		waiting := slices.DeleteFunc(survey.ListWaitingReplicas(shardIDs), func(replica ShardProblem) bool {
			if firstStatuses[replica.NodeID] == nil {
				lateNodeID = replica.NodeID
				return true
			}
			report := &survey.Shards[replica.ShardID]
			return !planner.HasMajority(report.Membership, func(voter *nodev1.Member) bool { return report.FindReplica(voter) != nil })
		})
		if len(waiting) > 0 && !ignoresSilentNodes {
			if err := checkNoSilentMajority(survey); err != nil {
				return err
			}
		}
		advice := `start a majority of their nodes, or see "onelog recover"`
		isDataReplica := func(replica ShardProblem) bool { return replica.ShardID != keyspace.MetadataShard }
		if format.GetVersion(survey.Topology) < format.EpochVersion && slices.ContainsFunc(waiting, isDataReplica) {
			if err := checkNodesHaveEpochs(survey); err != nil {
				return retry.MarkPermanent(err)
			}
			if survey.Shards[keyspace.MetadataShard].HasConfirmedLeader() {
				return cmp.Or(retry.MarkPermanent(c.raiseFormatVersion(ctx)), errFormatRaised)
			}
			waiting = slices.DeleteFunc(waiting, isDataReplica)
			advice = fmt.Sprintf(`a new history needs format version %d, which only a leader of shard 0 can set: trust that shard too, or see "onelog recover"`, format.EpochVersion)
		}
		if err := c.TrustDisks(ctx, survey, waiting); err != nil {
			return retry.MarkPermanent(err)
		}
		for _, replica := range waiting {
			if !slices.ContainsFunc(trusted, func(other ShardProblem) bool {
				return other.ShardID == replica.ShardID && other.NodeID == replica.NodeID
			}) {
				trusted = append(trusted, replica)
			}
		}
		if lateNodeID != 0 {
			advice = fmt.Sprintf("node %d did not answer when the command started; repeat the command to trust its disk too", lateNodeID)
		}
		return fmt.Errorf("%d shards, such as %d, have no leader after the disks of %d replicas were trusted: %s", len(shardIDs), shardIDs[0], len(trusted), advice)
	})
	return trusted, err
}

// checkNoSilentMajority fails if a shard may have a majority on nodes that its waiting replicas do not know as voters.
// That majority would serve beside the trusted one. The error is permanent unless one of those nodes is starting.
func checkNoSilentMajority(survey *Survey) error {
	silentIDs := survey.FindSilentMajority()
	if silentIDs == nil || survey.Shards[keyspace.MetadataShard].HasConfirmedLeader() {
		return nil
	}
	if index := slices.IndexFunc(silentIDs, func(nodeID uint32) bool { return survey.Statuses[nodeID] != nil }); index >= 0 {
		return fmt.Errorf("node %d is still opening its store, which may have a shard's latest writes: repeat the command once it is active", silentIDs[index])
	}
	return retry.MarkPermanent(fmt.Errorf("nodes %v do not answer, and if the waiting disks are old, a shard may have moved to them with all its writes: "+
		"if none is old, start those nodes or add --ignore-silent-nodes; otherwise follow docs/runbooks/waiting-for-trust-disks.md", silentIDs))
}

var errFormatRaised = errors.New("the format version has risen, but no disk of a data shard was trusted yet")

// checkNodesHaveEpochs fails if a node that has answered would apply the entries of a new epoch without beginning a history.
func checkNodesHaveEpochs(survey *Survey) error {
	var nodeIDs []uint32
	for _, node := range survey.Topology.Nodes {
		if status := survey.Statuses[node.Id]; status != nil && format.GetSupportedVersion(status) < format.EpochVersion {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	if len(nodeIDs) > 0 {
		return fmt.Errorf("nodes %v run an earlier release, which would refund captured holds and reuse versions after a loss: "+
			"restart them with this release, and repeat the command", nodeIDs)
	}
	return nil
}

func (c *Client) raiseFormatVersion(ctx context.Context) error {
	if _, err := c.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.RaiseFormatVersion(ctx, &adminv1.GetPlanRequest{})
	}); err != nil {
		return fmt.Errorf("raise the format version: %w", err)
	}
	c.WaitForTopology(ctx)
	return nil
}

// RaiseFormatVersion skips the reservation, which needs every node. The peer protocol keeps out those that return with an earlier release.
func (s *adminService) RaiseFormatVersion(ctx context.Context, _ *adminv1.GetPlanRequest) (*adminv1.Plan, error) {
	var survey *Survey
	return s.editPlan(ctx, 1, surveyInto(ctx, &survey), func(plan *adminv1.Plan) error {
		if format.GetVersion(plan.Topology) >= format.EpochVersion {
			return nil
		}
		plan.Topology.FormatVersion, plan.Topology.ReservedFormatVersion = format.EpochVersion, format.EpochVersion
		return checkNodesHaveEpochs(survey)
	})
}
