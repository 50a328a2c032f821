package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/format"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// maxVersionSeconds keeps a wrong clock from overflowing a version.
const maxVersionSeconds = 1 << 33

// raiseVersion exceeds highestKnown by planner.RecoveryGap or more. The time also puts it above
// the versions of an earlier recovery of which no running node knows.
func raiseVersion(highestKnown uint64, now time.Time) uint64 {
	seconds := max(uint64(min(max(now.Unix(), 0), maxVersionSeconds)), (highestKnown+planner.RecoveryGap)/format.VersionsPerSecond+1)
	return seconds * format.VersionsPerSecond
}

// chooseHistoryNumber returns the number that is also the version of the fence, and the version and the first replica ID
// of each new membership. The fence is stored first, so the next recovery chooses a higher one, whatever its clock says.
func (r *Recovery) chooseHistoryNumber(now time.Time) uint64 {
	highest := r.survey.Topology.Version
	for _, shard := range r.Shards {
		membership, valid := r.survey.Shards[shard.ShardID].Membership, r.survey.Topology.FindValidReplicas(shard.ShardID)
		highest = max(highest, membership.GetVersion(), membership.GetNextReplicaId(), valid.GetMembershipVersion(), valid.GetNextReplicaId(),
			shard.source.Status.GetMembership().GetVersion())
	}
	return raiseVersion(highest, now)
}

// maxKnownHistoryCount bounds RecoveryOrigin.KnownHistoryNumbers. A replica of an omitted history causes a conflict, which is safe.
const maxKnownHistoryCount = 64

// listKnownHistories returns the histories of trust-disks whose replicas the controller may erase after the recovery of shard.
func (r *Recovery) listKnownHistories(shard Shard) []uint64 {
	historyNumbers := slices.Clone(r.survey.Topology.HistoryConflicts[shard.ShardID].GetHistoryNumbers())
	for _, replica := range append(slices.Clone(r.survey.Shards[shard.ShardID].Replicas), shard.source.Replica) {
		membership := replica.Status.GetMembership()
		historyNumbers = append(historyNumbers, membership.GetOrigin().GetKnownHistoryNumbers()...)
		if earlier := membership.GetEarlierHistoryNumbers(); len(earlier) > 0 {
			historyNumbers = append(append(historyNumbers, earlier...), membership.HistoryNumber)
		}
	}
	slices.Sort(historyNumbers)
	historyNumbers = slices.Compact(historyNumbers)
	return historyNumbers[max(0, len(historyNumbers)-maxKnownHistoryCount):]
}

// checkNoTrustedHistoryOmitted fails if source outranks a replica only by a recovery that preceded the trust-disks of that replica.
func checkNoTrustedHistoryOmitted(source candidate, replicas []candidate, conflict *nodev1.HistoryConflict) error {
	var nodeIDs []uint32
	for _, replica := range replicas {
		if membership := replica.Status.Membership; source.Status.GetMembership().OmitsTrustedHistory(membership) && !conflict.Abandons(membership.HistoryNumber) {
			nodeIDs = append(nodeIDs, replica.NodeID)
		}
	}
	if len(nodeIDs) == 0 {
		return nil
	}
	return fmt.Errorf("nodes %v have writes since a trust-disks on copies from before an earlier recovery, which the recovered copy lacks: "+
		"follow docs/runbooks/waiting-for-trust-disks.md, or discard those writes with --discard-damaged", nodeIDs)
}

// historyPosition orders the copies of a shard. A recovery raises membershipVersion by planner.RecoveryGap,
// and terms are comparable only between two recoveries.
type historyPosition struct{ membershipVersion, term, index uint64 }

// getHistoryPosition ranks a recovered replica whose log has not grown as its source. So the repeat of an
// interrupted recovery still prefers a more recent backup.
func getHistoryPosition(replica *nodev1.ReplicaStatus) historyPosition {
	// A replica that is not loaded reports no membership. A recovery raises replica IDs as it raises versions.
	position := historyPosition{replica.ReplicaId, replica.LastTerm, replica.LastIndex}
	if replica.Membership != nil {
		position.membershipVersion = replica.Membership.Version
	}
	if origin := replica.Membership.GetOrigin(); origin != nil && origin.HistoryTerm == position.term && origin.HistoryIndex == position.index {
		position.membershipVersion = origin.MembershipVersion
	}
	return position
}

// inferMembershipVersion ranks a replica that is not loaded. An epoch raises replica IDs but no version, so an ID that an
// epoch can have assigned after the version of a loaded candidate shows no later recovery.
func inferMembershipVersion(replica *nodev1.ReplicaStatus, candidates []candidate) uint64 {
	var versions []uint64
	for _, other := range candidates {
		version := other.position.membershipVersion
		if other.Status.Membership != nil && !planner.IsSuperseded(replica.ReplicaId, version) &&
			!planner.IsSuperseded(format.GetEpochReplicaID(version, replica.LastTerm), replica.ReplicaId) {
			versions = append(versions, version)
		}
	}
	if len(versions) == 0 {
		return replica.ReplicaId
	}
	return slices.Max(versions)
}

// compareTo returns a positive number if p is more recent than other.
func (p historyPosition) compareTo(other historyPosition) int {
	if planner.IsSuperseded(p.membershipVersion, other.membershipVersion) || planner.IsSuperseded(other.membershipVersion, p.membershipVersion) {
		return cmp.Compare(p.membershipVersion, other.membershipVersion)
	}
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index))
}

func (p historyPosition) newOrigin() *nodev1.RecoveryOrigin {
	return &nodev1.RecoveryOrigin{MembershipVersion: p.membershipVersion, HistoryTerm: p.term, HistoryIndex: p.index}
}
