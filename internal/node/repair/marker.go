package repair

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/node/transfer"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// maxSkippedBatchCount bounds the batches, each of about entryBatchSize, that findMembershipVersion reads from one peer.
const maxSkippedBatchCount = 64

// keepsMarker reports whether the shard's marker stays valid beside a committed state. The log must have the state's membership
// version, or one from which an absence reaches to it. It has at least minVersion. See journal/repaired-voter-blocks-majority.md.
func (s *Service) keepsMarker(ctx context.Context, shard uint32, state *nodev1.AppliedState, minVersion uint64) bool {
	stored := s.config.Log.GetShards()[shard]
	requiredVersion := consensus.GetFirstCoveredVersion(state.Membership, stored.ReplicaID, s.config.Log.ContainsPosition)
	if minVersion >= requiredVersion || stored.ContainsEntry(state.Index, state.Term) {
		return true
	}
	// A later local entry may differ from the committed one.
	firstIndex := max(stored.TruncatedIndex, min(stored.HardState.Commit, stored.LastIndex)) + 1
	if consensus.GetMinMembershipVersion(state, firstIndex-1) >= requiredVersion {
		return true
	}
	// The state has no starts below format version 6, and none from before its replica's first start at that version.
	ctx, cancel := context.WithTimeout(ctx, transfer.ProgressTimeout)
	defer cancel()
	return firstIndex <= state.Index && slices.ContainsFunc(state.Membership.Members, func(member *nodev1.Member) bool {
		return member.NodeId != s.config.Identity.NodeId && s.config.Peers.IsConnected(member.NodeId) &&
			s.findMembershipVersion(ctx, shard, member, firstIndex, state) >= requiredVersion
	})
}

// findMembershipVersion returns the version before the committed entry at firstIndex, or 0 if the member's log does not show it.
func (s *Service) findMembershipVersion(ctx context.Context, shard uint32, member *nodev1.Member, firstIndex uint64, state *nodev1.AppliedState) uint64 {
	// Once a log has the state's entry, its earlier entries are the committed ones.
	entries, _ := s.fetchStoredEntries(ctx, shard, member, state.Index)
	if len(entries) == 0 || entries[0].GetTerm() != state.Term {
		return 0
	}
	for range maxSkippedBatchCount {
		if entries, _ = s.fetchStoredEntries(ctx, shard, member, firstIndex); len(entries) == 0 {
			return 0
		}
		if index := slices.IndexFunc(entries, func(e *raftpb.Entry) bool { return e.GetIndex() <= state.Index && e.GetType() != raftpb.EntryNormal }); index >= 0 {
			return consensus.GetPreviousVersion(entries[index])
		}
		if firstIndex += uint64(len(entries)); firstIndex > state.Index {
			return state.Membership.Version
		}
	}
	return 0
}
