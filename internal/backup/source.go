package backup

import (
	"cmp"
	"slices"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// candidate is a copy of a shard from which it can be recovered.
type candidate struct {
	planner.Replica
	address string
	// isFenced is set for the replica of a store that an earlier recovery has excluded.
	isFenced bool
	// sizeBytes estimates the size of the copy from above.
	sizeBytes uint64
}

func newCandidate(descriptor *nodev1.NodeDescriptor, nodeStatus *nodev1.NodeStatus, replica *nodev1.ReplicaStatus) candidate {
	// The memtables lack the entries that are not applied yet, and the log has all that are not flushed.
	sizeBytes := nodeStatus.LargestShardBytes + max(replica.MemtableBytes, replica.UnflushedBytes)
	return candidate{planner.Replica{NodeID: descriptor.Id, Status: replica}, descriptor.ClientAddress, nodeStatus.IsFenced, sizeBytes}
}

// getHistoryVersion returns the version of a membership under which the log's last entry was written.
// A recovery raises that version by planner.RecoveryGap, and terms are comparable only between two recoveries.
func (c candidate) getHistoryVersion() uint64 {
	membership := c.Status.Membership
	if origin := membership.GetOrigin(); origin != nil && origin.Index == c.Status.LastIndex {
		// The recovered membership has added nothing to this copy, so a later state of its source may replace it.
		return origin.MembershipVersion
	}
	return membership.GetVersion()
}

// chooseCandidate returns the candidate that Raft would elect: the one whose last entry has the highest term,
// and then the highest index. Among equal logs it prefers an intact replica, and then one that is not fenced.
// With omitsDamaged it omits damaged replicas, whose copy would fail.
func chooseCandidate(candidates []candidate, omitsDamaged bool) (chosen candidate, found bool) {
	var newestVersion uint64
	for _, c := range candidates {
		newestVersion = max(newestVersion, c.getHistoryVersion())
	}
	current := slices.DeleteFunc(slices.Clone(candidates), func(c candidate) bool {
		return planner.IsSuperseded(c.getHistoryVersion(), newestVersion) || c.Status.Membership == nil || omitsDamaged && c.Status.Damage != ""
	})
	if len(current) == 0 {
		return candidate{}, false
	}
	return slices.MaxFunc(current, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.Status.LastTerm, b.Status.LastTerm), cmp.Compare(a.Status.LastIndex, b.Status.LastIndex),
			cmp.Compare(a.getPreference(), b.getPreference()), cmp.Compare(a.Status.Membership.GetVersion(), b.Status.Membership.GetVersion()))
	}), true
}

// getPreference orders candidates with equal logs.
func (c candidate) getPreference() int {
	switch {
	case c.Status.Damage != "":
		return 0
	case c.isFenced:
		return 1
	}
	return 2
}
