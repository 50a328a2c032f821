package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A recovery forks a shard's history: the lost nodes can extend the old one until they learn of the fence.
// A later recovery keeps whichever history has grown since the fork, and refuses if both have.

var errVotersChanging = errors.New("its voters are changing")

// checkSingleHistory returns an error if a replica of an earlier history may have writes that kept lacks.
func checkSingleHistory(kept candidate, replicas []candidate, omitsDamaged bool) error {
	origin := kept.Status.Membership.GetOrigin()
	var nodeIDs []uint32
	for _, replica := range replicas {
		// The recovery that began kept's history has already discarded the damaged replicas of running nodes.
		if !replica.position.IsSupersededBy(kept.position) || replica.Status.Damage != "" && (omitsDamaged || !replica.isFenced) {
			continue
		}
		// If both run, kept's recoveries have compared and discarded a replica from before the last fork.
		isDiscarded := !replica.isFenced && !kept.isFenced && !kept.isBackup && replica.position.IsForkUnknown(origin)
		if replica.position.MayHaveWritesBeyond(origin) && !isDiscarded {
			nodeIDs = append(nodeIDs, replica.NodeID)
		}
	}
	if len(nodeIDs) == 0 {
		return nil
	}
	return fmt.Errorf("shard %d has two histories: it has taken writes since its recovery, and nodes %v may have writes that it lacks; nothing was changed: "+
		"to continue without theirs, stop those nodes, keep their data directories, and name those that onelog status lists in --lost-nodes", kept.Status.ShardId, nodeIDs)
}

// isOutdatedCopy reports whether a shard with a running majority must be recovered again, because it has
// taken no write since its recovery, and a more recent copy exists. backup may be nil.
func (s *recoverySurvey) isOutdatedCopy(ctx context.Context, shardID uint32, backup *backupSource, omitsDamaged bool) (bool, error) {
	membership, replicas := s.Shards[shardID].Membership, s.candidates[shardID]
	if membership.GetOrigin() == nil {
		return false, nil
	}
	isOfOtherHistory := func(c candidate) bool { return planner.IsSuperseded(c.Status.ReplicaId, membership.NextReplicaId) }
	current, found := chooseCandidate(slices.DeleteFunc(slices.Clone(replicas), func(c candidate) bool { return isOfOtherHistory(c) || c.Status.Membership == nil }), false)
	if !found {
		// Only a voter that has outlived many others can have such a low replica ID.
		return false, nil
	}
	isMoreRecent := func(c candidate) bool {
		return isOfOtherHistory(c) && c.position.CompareTo(current.position) > 0 && (c.Status.Damage == "" || !omitsDamaged)
	}
	if current.Status.IsUnmodifiedCopy {
		if slices.ContainsFunc(replicas, isMoreRecent) {
			return true, nil
		}
		if backup != nil {
			if source, err := chooseSource(ctx, shardID, []candidate{current}, backup, true); err == nil && isMoreRecent(source) {
				return true, nil
			}
		}
	}
	return false, checkSingleHistory(current, replicas, omitsDamaged)
}

// checkMajoritiesIntersect returns an error unless each majority of nodeIDs replaces a replica of each majority of the
// shard's voters. The shard then cannot commit an entry once the new membership can, or the reverse.
func checkMajoritiesIntersect(shardID uint32, report *planner.ShardReport, nodeIDs []uint32) error {
	isVoter := func(nodeID uint32) bool {
		member := planner.FindMember(report.Membership, nodeID)
		return member != nil && !member.Learner
	}
	// This majority replaces the fewest voters.
	voterIDs := slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID uint32) bool { return !isVoter(nodeID) })
	majorityIDs := append(slices.DeleteFunc(slices.Clone(nodeIDs), isVoter), voterIDs...)[:len(nodeIDs)/2+1]
	// An entry that no replica has applied may add a voter.
	var lastIndex, appliedIndex uint64
	for _, member := range report.Membership.Members {
		replica := report.FindReplica(member)
		lastIndex, appliedIndex = max(lastIndex, replica.GetLastIndex()), max(appliedIndex, replica.GetAppliedIndex())
	}
	if lastIndex > appliedIndex || planner.HasMajority(report.Membership, func(member *nodev1.Member) bool { return !slices.Contains(majorityIDs, member.NodeId) }) {
		return fmt.Errorf("shard %d has a more recent copy, but %w; nothing was changed: repeat the command when onelog status shows no move of that shard", shardID, errVotersChanging)
	}
	return nil
}
