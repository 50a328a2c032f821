package format

import (
	"slices"
	"time"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// From version 6, the bits of a Raft term above epochShift are its epoch. A replica whose disk an operator trusts
// raises it, because entries may be lost. Every replica begins a new history when it applies the first entry of
// another epoch, so no crash of a leader can separate the two. The epoch is also the time of that event, in Unix seconds.
const (
	// EpochVersion is the first format version with epochs.
	EpochVersion = 6
	// epochShift leaves room for the terms that earlier versions have skipped, at 2^20 each time.
	epochShift = 28
	// maxEpochSeconds keeps a wrong clock from overflowing the 62 bits that an entry has for its term.
	maxEpochSeconds = 1 << 33

	// VersionsPerSecond converts the Unix time of a recovery to its membership version and first replica ID. It is that
	// of earlier releases, whose versions a later recovery must exceed.
	VersionsPerSecond = 1 << 30
	// ReplicaIDsPerSecond exceeds the rate at which a shard adds replicas.
	ReplicaIDsPerSecond = 1 << 10
)

// ChooseNextEpoch returns the first term of an epoch that follows both term and now.
func ChooseNextEpoch(term uint64, now time.Time) uint64 {
	return (max(term>>epochShift, uint64(min(max(now.Unix(), 0), maxEpochSeconds))) + 1) << epochShift
}

// ChooseNextTrustNumber returns a Topology.TrustNumber that follows both trustNumber and now.
func ChooseNextTrustNumber(trustNumber uint64, now time.Time) uint64 {
	return GetEpoch(ChooseNextEpoch(trustNumber<<epochShift, now))
}

// GetEpoch returns the number of the epoch of term, which is 0 in a shard that trust-disks has never changed.
func GetEpoch(term uint64) uint64 { return term >> epochShift }

// BeginsEpoch reports whether an entry with term, which follows one with previousTerm, is the first of its epoch.
func BeginsEpoch(previousTerm, term uint64) bool { return term>>epochShift > previousTerm>>epochShift }

// GetEpochTime returns the time at which the epoch of term was chosen, or a later one.
func GetEpochTime(term uint64) time.Time { return time.Unix(int64(term>>epochShift), 0) }

// GetEpochReplicaID returns the lowest next replica ID in the epoch of term, for a membership with membershipVersion. It grows with
// the time since the last recovery, so it exceeds the IDs of the earlier epochs, and is below those of a later recovery.
func GetEpochReplicaID(membershipVersion, term uint64) uint64 {
	recoverySeconds := membershipVersion / VersionsPerSecond
	return recoverySeconds*VersionsPerSecond + (max(GetEpoch(term), recoverySeconds)-recoverySeconds)*ReplicaIDsPerSecond
}

// ChooseEpochAfter returns the first term of an epoch that follows term and now, and whose replica IDs exceed those of membership.
func ChooseEpochAfter(membership *nodev1.Membership, term uint64, now time.Time) uint64 {
	recoverySeconds := membership.Version / VersionsPerSecond
	lastEpoch := recoverySeconds + (membership.NextReplicaId-recoverySeconds*VersionsPerSecond)/ReplicaIDsPerSecond
	return ChooseNextEpoch(max(term, lastEpoch<<epochShift), now)
}

// HasTrustedReplica reports whether one of a store's replicas is in an epoch, and revoked at most by a history that does not know its own. If topology
// no longer lists that store, trust-disks has accepted the loss of its replacement, and the store can have the only copies of the later writes.
func HasTrustedReplica(topology *nodev1.Topology, replicas []*nodev1.ReplicaStatus) bool {
	return slices.ContainsFunc(replicas, func(replica *nodev1.ReplicaStatus) bool {
		revoker := topology.FindValidReplicas(replica.ShardId).ToMembership()
		return BeginsEpoch(0, replica.Term) && !topology.HistoryConflicts[replica.ShardId].Abandons(replica.Membership.GetHistoryNumber()) &&
			(!topology.IsRevoked(replica.ShardId, replica.ReplicaId, replica.Membership) ||
				revoker.IsIncomparableWith(replica.Membership) || revoker.OmitsTrustedHistory(replica.Membership))
	})
}
