package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/node/transfer"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/engine"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A replica that is not loaded may have the only readable copy of a record. Entries hold whole records, so its
// tables and its log give the records at its commit index without an applied state. The state of such a page has
// only that index and its term. See journal/unloaded-repair-sources.md.

// maxPageLagBytes bounds the entries that a repair fetches for one page, because it holds its replica's flushes.
const maxPageLagBytes = 32 << 20

func (s *Service) readUnloadedPage(ctx context.Context, request *nodev1.ReplicaRequest) (*nodev1.RepairPage, error) {
	shard := request.ShardId
	stored := s.config.Log.GetShards()[shard]
	checkSource := func() error {
		replica, err := s.config.Host.FindUnloadedReplica(ctx, shard)
		if err != nil {
			return err
		}
		if request.ClusterId != s.config.Identity.ClusterId || replica == nil || stored.ReplicaID != request.ReplicaId {
			return fmt.Errorf("%w: shard %d has no unloaded replica %d of cluster %016x here",
				consensus.ErrRefused, shard, request.ReplicaId, request.ClusterId)
		}
		return nil
	}
	if err := checkSource(); err != nil {
		return nil, err
	}
	span, commitIndex := keyspace.GetSpan(shard, s.config.ShardCount), stored.HardState.Commit
	page, err := s.config.Engine.ReadRepairPage(ctx, span, repairPageSize, func() (*nodev1.AppliedState, *engine.View, error) {
		index, err := s.config.Engine.FindMinFlushedIndex(span, stored.ReplicaID)
		if err != nil {
			return nil, nil, err
		} else if index > commitIndex {
			return nil, nil, fmt.Errorf("the tables of shard %d are at index %d, expected at most the commit index %d", shard, index, commitIndex)
		}
		view, err := s.config.Engine.NewView(transfer.GetFirstRequestedKey(request, span), span.End)
		return &nodev1.AppliedState{Index: index}, view, err
	})
	if err != nil {
		return nil, err
	}
	replayLog := func(page *nodev1.RepairPage) error {
		return advancePage(ctx, page, request.Repair.LastKey, commitIndex, func(firstIndex uint64) ([]*raftpb.Entry, error) {
			return s.config.Log.ReadEntries(shard, firstIndex, commitIndex+1, entryBatchSize)
		})
	}
	if rewound := rewindLastFlush(page, stored.TruncatedIndex); rewound != nil && replayLog(rewound) == nil {
		page = rewound
	} else if err := replayLog(page); err != nil {
		return nil, err
	}
	page.State.Term = stored.FindTerm(commitIndex)
	// Only an unloaded replica has the log of the start.
	return page, checkSource()
}

// rewindLastFlush returns a copy of page without the gaps of its last flush, at the index before that flush. The copy is valid only after
// advancePage has repeated the flush's changes. It is nil if page has no such gap whose entries all follow truncatedIndex.
func rewindLastFlush(page *nodev1.RepairPage, truncatedIndex uint64) *nodev1.RepairPage {
	isInLog := func(gap *nodev1.RepairPage_Gap) bool {
		return gap.FirstIndex > truncatedIndex && gap.LastIndex == page.State.Index
	}
	if !slices.ContainsFunc(page.Gaps, isInLog) {
		return nil
	}
	rewound := page.CloneVT()
	for _, gap := range page.Gaps {
		if isInLog(gap) {
			rewound.State.Index = min(rewound.State.Index, gap.FirstIndex-1)
		}
	}
	rewound.Gaps = slices.DeleteFunc(rewound.Gaps, isInLog)
	return rewound
}

// advancePage applies the committed entries after the page's index, up to lastIndex. readEntries returns at least one.
func advancePage(ctx context.Context, page *nodev1.RepairPage, position []byte, lastIndex uint64, readEntries func(firstIndex uint64) ([]*raftpb.Entry, error)) error {
	setRecord := func(change kv.Change) { snapshot.SetPageRecord(page, position, change.Key, change.Record) }
	for page.State.Index < lastIndex {
		entries, err := readEntries(page.State.Index + 1)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		for _, entry := range entries[:min(uint64(len(entries)), lastIndex-page.State.Index)] {
			if err := kv.VisitChanges(entry, setRecord); err != nil {
				return err
			}
			page.State.Index = entry.GetIndex()
		}
		snapshot.LimitPageSize(page, repairPageSize)
	}
	return nil
}

// fetchUnloadedPages returns pages of all members of a source's state, including loaded ones that are behind. Each is at that
// state's index, or at a later one that the target applies before it serves.
func (a *attempt) fetchUnloadedPages(ctx context.Context, state *nodev1.AppliedState, position []byte) []*nodev1.RepairPage {
	pages := a.fetchPages(ctx, state.GetMembership().GetMembers(), &nodev1.Repair{LastKey: position, AllowsDamage: true})
	return slices.DeleteFunc(pages, func(page *nodev1.RepairPage) bool {
		if !a.canUseUnloadedPage(page.State, state) || !a.advanceToState(ctx, page, position, state) {
			return true
		}
		engine.DropExpiredRecords(page, state)
		return false
	})
}

func (a *attempt) canUseUnloadedPage(page, state *nodev1.AppliedState) bool {
	switch {
	case consensus.ContradictsHistory(state, page.Index, page.Term):
		return false
	case page.Index <= state.Index:
		return page.Term <= state.Term
	default:
		return page.Index <= a.unloadedLog.HardState.Commit && a.unloadedLog.ContainsEntry(page.Index, page.Term) && a.unloadedLog.ContainsEntry(state.Index, state.Term)
	}
}

// advanceToState reports whether the page has reached the index of state, with entries from the members' logs.
func (a *attempt) advanceToState(ctx context.Context, page *nodev1.RepairPage, position []byte, state *nodev1.AppliedState) bool {
	maxReceivedBytes := a.receivedBytes + maxPageLagBytes
	for _, member := range a.listConnectedSources(state.Membership.Members) {
		fetchEntries := func(firstIndex uint64) ([]*raftpb.Entry, error) {
			if a.receivedBytes > maxReceivedBytes {
				return nil, fmt.Errorf("the page lacks more than %d bytes of entries", maxPageLagBytes)
			}
			entries, err := a.service.fetchStoredEntries(ctx, a.shard, member, firstIndex)
			if len(entries) == 0 {
				return nil, errors.Join(err, fmt.Errorf("node %d has not sent entry %d", member.NodeId, firstIndex))
			}
			for _, entry := range entries {
				a.receivedBytes += int64(len(entry.Data))
			}
			return entries, nil
		}
		if page.State.Index >= state.Index {
			break
		}
		// A log that has a committed entry has only committed ones before it. After an error, the next member continues.
		if entries, err := fetchEntries(state.Index); err == nil && entries[0].GetTerm() == state.Term {
			_ = advancePage(ctx, page, position, state.Index, fetchEntries)
		}
	}
	return page.State.Index >= state.Index
}
