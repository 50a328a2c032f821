package planner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A trust-disks on copies from before an earlier one begins a history that does not continue the earlier one's. No node
// can tell which command came later, so the controller stops the shard until an operator keeps one history.
// So it does after a trust-disks on copies from before a recovery.
//
// Invariants:
//   - No replica of a data shard is erased for a history that is incomparable with its own, unless the operator has abandoned it.
//     The plan with the conflict is committed before the actions of its round start, and the shard then has none.
//   - The kept history continues in an epoch that is later than all of the conflict, so every comparison prefers it.

// isInConflict reports whether the shard's last conflict has yet to end.
func (p *Planner) isInConflict(shardID uint32) bool {
	return p.plan.Topology.HistoryConflicts[shardID].Covers(p.shards[shardID].membership)
}

// isAbandoned reports whether the operator has kept another history than that of the member's replica.
func (p *Planner) isAbandoned(shard *shardState, member *nodev1.Member) bool {
	if len(p.plan.Topology.HistoryConflicts) == 0 {
		return false
	}
	replica := shard.report.FindReplica(member)
	return replica != nil && p.plan.Topology.HistoryConflicts[replica.ShardId].Abandons(replica.Membership.GetHistoryNumber())
}

// proposeHistoryConflicts omits the metadata group, which has to store the operator's choice. Its plan continues from the newest topology.
func (p *Planner) proposeHistoryConflicts(now time.Time) (conflicts map[uint32]*nodev1.HistoryConflict, hasChanged bool) {
	conflicts = make(map[uint32]*nodev1.HistoryConflict)
	maps.Copy(conflicts, p.plan.Topology.HistoryConflicts)
	for index := range p.shards {
		if shardID := uint32(index); shardID != keyspace.MetadataShard && !p.isInConflict(shardID) {
			if conflict := p.findHistoryConflict(shardID, now); conflict != nil {
				conflicts[shardID], hasChanged = conflict, true
			}
		}
	}
	return conflicts, hasChanged
}

// leadsBesideRecovery reports whether a replica leads a majority of a trusted history from before the recovery that latest follows.
// A recovery leaves the history that it replaces no majority, so trust-disks has since accepted older copies.
func (s *shardState) leadsBesideRecovery(replica Replica, latest *nodev1.Membership) bool {
	membership := replica.Status.Membership
	if !replica.Status.IsLeader || len(membership.GetEarlierHistoryNumbers()) == 0 || latest.HistoryNumber == 0 || !IsSuperseded(membership.Version, latest.Version) {
		return false
	}
	report := ShardReport{Membership: membership, Leader: replica, Replicas: s.report.Replicas}
	return report.HasConfirmedLeader()
}

// findHistoryConflict returns nil unless the latest history would erase, revoke or ignore a replica of an incomparable one.
func (p *Planner) findHistoryConflict(shardID uint32, now time.Time) *nodev1.HistoryConflict {
	topology, shard := p.plan.Topology, &p.shards[shardID]
	latest := shard.membership
	if latest.GetHistoryNumber() == 0 {
		return nil
	}
	if published := topology.FindValidReplicas(shardID).ToMembership(); published.IsLaterThan(latest) {
		latest = published
	}
	// A revocation by a recovered history has no history number.
	historyNumbers, term := []uint64{cmp.Or(latest.HistoryNumber, shard.membership.HistoryNumber)}, uint64(0)
	if len(latest.EarlierHistoryNumbers) > 0 {
		term = latest.HistoryNumber
	}
	for _, replica := range shard.report.Replicas {
		status := replica.Status
		term = max(term, status.Term)
		isConflicting := shard.membership.OmitsTrustedHistory(status.Membership) || shard.leadsBesideRecovery(replica, latest) ||
			latest.IsIncomparableWith(status.Membership) && (status.IsLeader || shard.isRemoved(replica) || topology.IsRevoked(shardID, status.ReplicaId, status.Membership))
		if isConflicting && !topology.HistoryConflicts[shardID].Abandons(status.Membership.HistoryNumber) {
			historyNumbers = append(historyNumbers, status.Membership.HistoryNumber)
		}
	}
	if len(historyNumbers) == 1 {
		return nil
	}
	slices.Sort(historyNumbers)
	return &nodev1.HistoryConflict{HistoryNumbers: slices.Compact(historyNumbers), FirstTerm: format.ChooseEpochAfter(latest, term, now)}
}
