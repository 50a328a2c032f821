package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/logstore"
)

// Process applies what is committed, collects a proposal, starts the pending read
// round, and hands the library's output to the host. The worker calls it after a batch of input.
func (g *Group) Process() {
	for isFirst := true; g.active && (isFirst || g.needsReady || (g.leader != nil && g.leader.mayCommit)); isFirst = false {
		if g.leader == nil {
			g.sendReadIndexRequest()
			if g.needsReady {
				g.handleReady()
			} else {
				g.ApplyCommitted()
			}
		} else if g.leader.mayCommit {
			g.commitEntries()
		}
		g.machine.ResumeWork()
		if g.leader != nil {
			// The entry's records also serve the round.
			startsRound := g.beginRound()
			if g.leader.isReady {
				g.machine.FlushProposal()
			}
			g.advanceTransfer()
			if startsRound {
				g.sendConfirmations(false)
			}
		}
	}
	g.assertInvariants()
}

// HasOutput reports whether Process has anything to do, apart from a proposal.
func (g *Group) HasOutput() bool {
	if l := g.leader; l != nil {
		return l.mayCommit || l.needsRound || l.transfer.nodeID != 0
	}
	return g.needsReady || g.reads.needsRequest
}

func (g *Group) handleReady() {
	g.needsReady = false
	ready := g.library.Ready()
	if state := ready.HardState; state != nil {
		g.hardState = logstore.HardState{Term: state.GetTerm(), Vote: state.GetVote(), Commit: state.GetCommit()}
	}
	// A change of the commit index alone rides on the next append.
	if ready.MustSync {
		g.host.AppendLog(g.shard, g.hardState, ready.Entries)
	}
	if len(ready.Entries) > 0 {
		g.log.appendEntries(ready.Entries)
		// Only entries that were stable are in this Ready's CommittedEntries.
		g.needsReady = g.hardState.Commit >= ready.Entries[0].GetIndex()
	}
	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			for _, response := range m.Responses {
				if response.GetType() == raftpb.MsgStorageAppendResp {
					_ = g.library.Step(response)
				} else {
					g.host.HoldResponse(g, convertOutput(response))
				}
			}
		case raftpb.MsgStorageApply:
			if g.applyEntries(m.Entries); g.active {
				_ = g.library.Step(m.Responses[0])
			}
		case raftpb.MsgVote:
			// The other voters alone can elect a candidate. If it then lost its
			// unsynced term, it could lead that term twice, with different entries.
			g.host.HoldResponse(g, convertOutput(m))
		default:
			g.sendToReplica(convertOutput(m))
		}
	}
}

// ApplyCommitted applies the committed entries while there is no instance of the library.
func (g *Group) ApplyCommitted() {
	if g.library == nil && g.appliedIndex < g.hardState.Commit {
		g.applyEntries(g.log.getCachedEntries(g.appliedIndex+1, g.hardState.Commit+1))
	}
}

func (g *Group) applyEntries(entries []*raftpb.Entry) {
	for index, entry := range entries {
		// A leader has evaluated the entries a moment ago.
		if g.leader == nil && index%prefetchCount == 0 {
			g.machine.PrefetchEntries(entries[index:min(index+prefetchCount, len(entries))])
		}
		if err := g.applyEntry(entry.GetIndex(), entry.GetTerm(), entry.GetType(), entry.Data); err != nil {
			g.host.ReportDamage(err)
			g.active = false
			return
		}
		if g.leader != nil && entry.GetTerm() == g.term {
			g.finishProposal(entry)
		}
	}
	g.log.evictEntries(g.appliedIndex)
	g.finishApply()
}

// applyEntry serves both recovery, when the library is not yet running, and normal operation.
func (g *Group) applyEntry(index, term uint64, entryType raftpb.EntryType, data []byte) (err error) {
	if term > g.appliedTerm {
		g.termStarts = AppendTermStart(g.termStarts, index, term)
	}
	if format.BeginsEpoch(g.appliedTerm, term) {
		g.membership = renumberHistory(g.membership, term)
		g.machine.BeginEpoch(term)
	}
	g.appliedIndex, g.appliedTerm = index, term
	g.appliedBytes += uint64(len(data))
	if entryType != raftpb.EntryNormal {
		g.changeIndex = index
		err = g.applyMembershipChange(data)
	} else if len(data) > 0 {
		err = g.machine.ApplyEntry(data)
	}
	if err != nil {
		return fmt.Errorf("apply index %d of shard %d: %w: %w", index, g.shard, err, disk.ErrCorrupt)
	}
	return nil
}
