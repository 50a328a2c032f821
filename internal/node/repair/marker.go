package repair

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/node/transfer"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// maxSkippedBatchCount bounds the batches, each of about entryBatchSize, that hasOnlyNormalEntries reads from one peer.
const maxSkippedBatchCount = 64

// maySkipMembership returns false only if the shard's log has every membership entry up to a committed state.
// See journal/repaired-voter-blocks-majority.md.
func (s *Service) maySkipMembership(ctx context.Context, shard uint32, state *nodev1.AppliedState) bool {
	stored := s.config.Log.GetShards()[shard]
	if stored.ContainsEntry(state.Index, state.Term) {
		return false
	}
	// A later local entry may differ from the committed one.
	firstIndex := max(stored.TruncatedIndex, min(stored.HardState.Commit, stored.LastIndex)) + 1
	ctx, cancel := context.WithTimeout(ctx, transfer.ProgressTimeout)
	defer cancel()
	return firstIndex > state.Index || !slices.ContainsFunc(state.Membership.Members, func(member *nodev1.Member) bool {
		return member.NodeId != s.config.Identity.NodeId && s.config.Peers.IsConnected(member.NodeId) && s.hasOnlyNormalEntries(ctx, shard, member, firstIndex, state)
	})
}

// hasOnlyNormalEntries reports whether a member's log shows that no committed entry from firstIndex to state.Index has a membership.
func (s *Service) hasOnlyNormalEntries(ctx context.Context, shard uint32, member *nodev1.Member, firstIndex uint64, state *nodev1.AppliedState) bool {
	// Once a log has the state's entry, its earlier entries are the committed ones.
	entries, _ := s.fetchStoredEntries(ctx, shard, member, state.Index)
	if len(entries) == 0 || entries[0].GetTerm() != state.Term {
		return false
	}
	for range maxSkippedBatchCount {
		entries, _ = s.fetchStoredEntries(ctx, shard, member, firstIndex)
		if len(entries) == 0 || slices.ContainsFunc(entries, func(e *raftpb.Entry) bool { return e.GetIndex() <= state.Index && e.GetType() != raftpb.EntryNormal }) {
			return false
		}
		if firstIndex += uint64(len(entries)); firstIndex > state.Index {
			return true
		}
	}
	return false
}
