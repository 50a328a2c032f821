package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/disk"
	"github.com/dorellpay/onelog/internal/logstore"
)

// Process proposes the open entry, starts the pending read rounds, and hands
// the library's output to the host. The worker calls it after a batch of input.
func (r *Replica) Process() {
	for r.active {
		if r.leader != nil {
			r.reportMajority()
			r.proposeEntry()
			r.advanceTransfer()
			r.startConfirmation()
		} else {
			r.requestReadIndex()
		}
		if !r.needsReady {
			return
		}
		r.needsReady = false
		r.handleReady()
		if r.leader != nil {
			r.reportWithheld()
		}
		if len(r.waiting) > 0 && !r.mustWait() {
			r.restartWaiting()
		}
	}
}

func (r *Replica) handleReady() {
	ready := r.library.Ready()
	if state := ready.HardState; state != nil {
		r.hardState = logstore.HardState{Term: state.GetTerm(), Vote: state.GetVote(), Commit: state.GetCommit()}
	}
	// A change of the commit index alone rides on the next append.
	if ready.MustSync {
		r.host.AppendLog(r.shard, r.hardState, ready.Entries)
	}
	if len(ready.Entries) > 0 {
		r.log.appendEntries(ready.Entries)
		// Only entries that were stable are in this Ready's CommittedEntries.
		r.needsReady = r.hardState.Commit >= ready.Entries[0].GetIndex()
	}
	sendEmptyAppends := r.sendEmptyAppends
	r.sendEmptyAppends = false

	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			for _, response := range m.Responses {
				if response.GetType() == raftpb.MsgStorageAppendResp {
					_ = r.library.Step(response)
				} else {
					r.host.HoldResponse(r, convertOutput(response))
				}
			}
		case raftpb.MsgStorageApply:
			if r.applyCommitted(m.Entries); r.active {
				_ = r.library.Step(m.Responses[0])
			}
		case raftpb.MsgVote:
			// The other voters alone can elect a candidate. If it then lost its
			// unsynced term, it could lead that term twice, with different entries.
			r.host.HoldResponse(r, convertOutput(m))
		case raftpb.MsgSnap:
			if to := r.findMember(m.GetTo()); to != nil && r.leader != nil {
				r.startSnapshot(to)
			}
		case raftpb.MsgApp:
			if len(m.Entries) > 0 || sendEmptyAppends {
				if to := r.findMember(m.GetTo()); to != nil {
					to.sentIndex = m.GetIndex() + uint64(len(m.Entries))
				}
				r.sendToReplica(convertOutput(m))
			}
		default:
			r.sendToReplica(convertOutput(m))
		}
	}
}

func (r *Replica) applyCommitted(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if err := r.applyEntry(entry.GetIndex(), entry.GetTerm(), entry.GetType(), entry.Data); err != nil {
			r.host.ReportDamage(err)
			r.active = false
			return
		}
		if r.leader != nil && entry.GetTerm() == r.term {
			r.finishProposal(entry)
		}
	}
	r.log.evictEntries(r.appliedIndex)
	r.releaseFollowerReads()
}

// applyEntry serves both recovery, when the library is not yet running, and normal operation.
func (r *Replica) applyEntry(index, term uint64, entryType raftpb.EntryType, data []byte) (err error) {
	r.appliedIndex, r.appliedTerm = index, term
	r.appliedBytes += uint64(len(data))
	checksumRequested := false
	if entryType != raftpb.EntryNormal {
		r.changeIndex = index
		err = r.applyMembershipChange(data)
	} else if len(data) > 0 {
		checksumRequested, err = r.state.ApplyEntry(data)
	}
	if err != nil {
		return fmt.Errorf("apply index %d of shard %d: %w: %w", index, r.shard, err, disk.ErrCorrupt)
	}
	if checksumRequested && r.isStarted {
		r.host.ComputeChecksum(r)
	}
	return nil
}
