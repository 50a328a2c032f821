package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/retry"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// SilentNodeAdvice is the procedure for a machine that is lost.
const SilentNodeAdvice = `make sure that the machine is off, and start an empty node at its address; ` +
	`if the address cannot be reused, run "onelog backup --from-survivors" and restore that backup as a new cluster`

// errNoAnswer ends when a node has started.
var errNoAnswer = errors.New("does not answer")

// checkSurvey returns an error if no plan can be made from survey.
func checkSurvey(survey *cluster.Survey, options Options) error {
	if err := survey.Topology.CheckLostNodes(); err != nil {
		return retry.MarkPermanent(err)
	}
	for _, nodeID := range options.ReplacedNodeIDs {
		if planner.FindNode(survey.Topology, nodeID) == nil {
			return retry.MarkPermanent(fmt.Errorf("node %d of --replace-nodes is not in the cluster", nodeID))
		}
	}
	for _, descriptor := range survey.Topology.Nodes {
		if planner.IsServing(descriptor, survey.Statuses[descriptor.Id]) && survey.Topology.FencesStore(descriptor.Id, descriptor.StoreId) {
			return fmt.Errorf("node %d runs a fenced store, and has yet to stop it", descriptor.Id)
		}
	}
	return nil
}

// planFromSurvey decides each shard without a majority by itself. Only the fence depends on the metadata group.
func planFromSurvey(ctx context.Context, survey *cluster.Survey, options Options, selector *sourceSelector, isPlanSuperseded bool) *Recovery {
	recovery := &Recovery{Shards: []Shard{}, survey: survey, options: options}
	var metadataError error
	for index := range survey.Shards {
		shardID := uint32(index)
		if hasRunningMajority(survey, shardID) && (shardID != keyspace.MetadataShard || !isPlanSuperseded) {
			continue
		}
		shard, err := Shard{}, metadataError
		if err == nil {
			shard, err = recovery.planShard(ctx, shardID, selector)
		}
		if err == nil {
			recovery.Shards = append(recovery.Shards, shard)
			continue
		}
		recovery.SkippedShards = append(recovery.SkippedShards, SkippedShard{shardID, err.Error(), errors.Is(err, errNoAnswer)})
		if shardID == keyspace.MetadataShard {
			metadataError = errors.New("it needs the metadata group, shard 0")
		}
	}
	return recovery
}

func (r *Recovery) planShard(ctx context.Context, shardID uint32, selector *sourceSelector) (shard Shard, err error) {
	if replicaCount := len(r.survey.Topology.Shards[shardID].NodeIds); replicaCount < nodev1.MinReplicaCount {
		return shard, fmt.Errorf(`its replica count is %d, and a shard with fewer than %d replicas never changes its members: `+
			`run "onelog backup --from-survivors", and restore that backup as a new cluster`, replicaCount, nodev1.MinReplicaCount)
	}
	for _, nodeID := range listShardNodes(r.survey, shardID) {
		if err := r.checkNodeAnswers(nodeID); err != nil {
			return shard, err
		}
	}
	if shardID == keyspace.MetadataShard {
		shard.Source, err = SourceTopology, checkTopologyIsCurrent(r.survey)
	} else {
		shard, err = selector.selectSource(ctx, r.survey, shardID)
	}
	if err != nil {
		return shard, err
	}
	shard.NodeIDs = r.chooseVoters(shardID)
	if len(shard.NodeIDs) < nodev1.MinReplicaCount {
		return shard, fmt.Errorf("only nodes %v can take a voter, expected at least %d: free space on a full node, "+
			"or move the data directory of a damaged node aside and start it empty", shard.NodeIDs, nodev1.MinReplicaCount)
	}
	shard.RefusesWrites = shardID != keyspace.MetadataShard && len(shard.NodeIDs)/2 < r.survey.Topology.GetEffectiveReplicaCount(shardID)/2
	return shard, nil
}

// hasRunningMajority omits the replicas that are not loaded, which report no membership and do not vote.
func hasRunningMajority(survey *cluster.Survey, shardID uint32) bool {
	report := &survey.Shards[shardID]
	return planner.HasMajority(report.Membership, func(member *nodev1.Member) bool {
		// A replica in a store that its membership does not name gets no comparison requests, so it may never catch up.
		replica, isInNamedStore := report.FindReplica(member), survey.Statuses[member.NodeId].GetNode().GetStoreId() == member.StoreId
		return replica.GetMembership() != nil && (isInNamedStore || replica.CaughtUp) && !survey.Topology.IsRevoked(shardID, member.ReplicaId, replica.Membership)
	})
}

// listShardNodes returns the nodes of a shard's placement, followed by its other members that are in the cluster.
func listShardNodes(survey *cluster.Survey, shardID uint32) []uint32 {
	nodeIDs := slices.Clone(survey.Topology.Shards[shardID].NodeIds)
	for _, member := range survey.Shards[shardID].Membership.GetMembers() {
		if !slices.Contains(nodeIDs, member.NodeId) && planner.FindNode(survey.Topology, member.NodeId) != nil {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs
}

// checkNodeAnswers returns nil if a node's answer shows that its store is running, damaged or gone.
func (r *Recovery) checkNodeAnswers(nodeID uint32) error {
	descriptor, status := planner.FindNode(r.survey.Topology, nodeID), r.survey.Statuses[nodeID]
	switch {
	case status == nil:
		return fmt.Errorf("node %d %w at %s (%w), and may still serve: start it, or %s",
			nodeID, errNoAnswer, descriptor.ClientAddress, r.survey.Failures[nodeID], SilentNodeAdvice)
	case planner.IsServing(descriptor, status):
		return nil
	case !planner.NeedsRebuild(status):
		return fmt.Errorf("node %d %w with its store yet: its state is %s", nodeID, errNoAnswer, status.State)
	case slices.Contains(r.options.ReplacedNodeIDs, nodeID):
		return nil
	}
	if err := planner.CheckAdoption(r.survey.Topology, descriptor, status); err != nil {
		return fmt.Errorf("node %d %w with its store; if that is lost, add --replace-nodes %d: %w", nodeID, errNoAnswer, nodeID, err)
	}
	return nil
}

// checkTopologyIsCurrent precedes the recovery of the metadata group.
func checkTopologyIsCurrent(survey *cluster.Survey) error {
	if silentIDs := survey.FindSilentMajority(); silentIDs != nil {
		return fmt.Errorf("each of nodes %v %w, and they may be a majority under a newer topology: start them, or %s", silentIDs, errNoAnswer, SilentNodeAdvice)
	}
	return nil
}

// chooseVoters returns the running and the empty nodes of a shard's placement, except those with a full disk. If they
// are too few for writes, it adds other running nodes. The controller completes the membership.
func (r *Recovery) chooseVoters(shardID uint32) (chosen []uint32) {
	topology, report := r.survey.Topology, &r.survey.Shards[shardID]
	preferred := topology.Shards[shardID].NodeIds
	minimumCount := max(nodev1.MinReplicaCount, len(preferred)/2*2)
	// A repair could give the former voters a majority again. So the new voters are on all of their nodes, and each
	// new majority replaces a replica of each former one.
	mayRevive := planner.HasMajority(report.Membership, func(member *nodev1.Member) bool { return report.FindReplica(member) != nil })
	if mayRevive {
		preferred, minimumCount = nil, nodev1.MinReplicaCount
		for _, member := range report.Membership.Members {
			if !member.Learner {
				preferred = append(preferred, member.NodeId)
			}
		}
	}
	canInstall := func(nodeID uint32) bool {
		status := r.survey.Statuses[nodeID]
		return planner.IsServing(planner.FindNode(topology, nodeID), status) && (mayRevive || !status.IsDiskFull())
	}
	chosen = slices.DeleteFunc(slices.Clone(preferred), func(nodeID uint32) bool { return !canInstall(nodeID) && !r.isEmpty(nodeID) })
	for offset := range topology.Nodes {
		nodeID := topology.Nodes[(int(shardID)+offset)%len(topology.Nodes)].Id
		if len(chosen) < minimumCount && canInstall(nodeID) && !slices.Contains(chosen, nodeID) {
			chosen = append(chosen, nodeID)
		}
	}
	return chosen
}

func (r *Recovery) isEmpty(nodeID uint32) bool {
	status := r.survey.Statuses[nodeID]
	return status != nil && status.State == nodev1.NodeStatus_STATE_EMPTY
}
