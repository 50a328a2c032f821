package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// libraryMember is a plain raft.RawNode on raft.MemoryStorage. It sends nothing before its sync.
// The library draws its election timeout from crypto/rand, so Tick has its own.
type libraryMember struct {
	host      *simReplica
	node      *raft.RawNode
	storage   *raft.MemoryStorage
	applied   *nodev1.AppliedState
	hardState logstore.HardState
	// links is indexed by replica ID.
	links                        map[uint64]Link
	snapshotIDs                  []uint64
	electionTicks, transferTicks int
	ledTerm                      uint64
	isStopped                    bool
}

func newLibraryMember(r *simReplica, unflushed []*raftpb.Entry) *libraryMember {
	l := &libraryMember{host: r, storage: raft.NewMemoryStorage(), applied: r.log.applied.CloneVT(), hardState: r.log.hardState, links: map[uint64]Link{}}
	l.hardState.Commit = max(l.hardState.Commit, l.applied.Index)
	checkNoError(l.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(l.applied.Index), Term: new(l.applied.Term), ConfState: buildConfState(l.applied.Membership),
	}}))
	checkNoError(l.storage.Append(unflushed))
	checkNoError(l.storage.SetHardState(&raftpb.HardState{Term: new(l.hardState.Term), Vote: new(l.hardState.Vote), Commit: new(l.hardState.Commit)}))
	var err error
	l.node, err = raft.NewRawNode(&raft.Config{
		ID: r.id, Storage: l.storage, Applied: l.applied.Index, Logger: libraryLogger{r.model.shard}, HeartbeatTick: 1, ElectionTick: math.MaxInt32,
		PreVote: true, CheckQuorum: true, StepDownOnRemoval: true, DisableProposalForwarding: true, MaxSizePerMsg: 4 << 10, MaxInflightMsgs: 16,
	})
	checkNoError(err)
	return l
}

// findMember returns nil for a placeholder.
func (l *libraryMember) findMember(replicaID uint64) *nodev1.Member {
	for _, m := range l.applied.Membership.Members {
		if m.ReplicaId == replicaID && !m.IsPlaceholder() {
			return m
		}
	}
	return nil
}

func (l *libraryMember) HandleMessage(link Link, m *wire.Message) {
	l.links[m.From] = link
	switch status := l.node.BasicStatus(); {
	case l.isStopped:
	case m.Kind == wire.KindConfirm && status.GetTerm() <= m.Term:
		link.SendMessage(&wire.Message{Kind: wire.KindConfirmResponse, Shard: m.Shard, From: m.To, To: m.From, Term: m.Term, Index: m.Index})
	case m.Kind == wire.KindReplicaMissing:
		l.sendSnapshot(m.From)
	case m.Kind == kindAppendResponse && l.findMember(m.From) == nil:
	case m.Kind == kindTimeoutNow && l.findMember(m.To) == nil:
	case m.Kind < wire.KindConfirm:
		if IsFromLeader(m.Kind) && m.Term >= status.GetTerm() {
			l.electionTicks = 0
		}
		_ = l.node.Step(new(libraryMessage).convertMessage(m))
	}
}

func (l *libraryMember) Process() {
	for r := l.host; len(r.proposals) > 0; r.proposals = r.proposals[1:] {
		_ = l.node.Propose(r.proposals[0]) // It is dropped during a transfer.
	}
	for !l.isStopped && l.node.HasReady() {
		if status := l.node.BasicStatus(); status.RaftState == raft.StateLeader && status.GetTerm() != l.ledTerm {
			l.ledTerm = status.GetTerm()
			l.host.node.simulator.counts["library leaders"]++
			l.host.model.checkElection(l.ledTerm, l.host.id)
		}
		ready := l.node.Ready()
		if state := ready.HardState; state != nil {
			l.hardState = logstore.HardState{Term: state.GetTerm(), Vote: state.GetVote(), Commit: state.GetCommit()}
		}
		if checkNoError(l.storage.Append(ready.Entries)); ready.MustSync {
			l.host.AppendLog(l.host.model.shard, l.hardState, ready.Entries)
		}
		for _, m := range ready.Messages {
			l.sendMessage(convertOutput(m))
		}
		for _, entry := range ready.CommittedEntries {
			if l.applied.Index, l.applied.Term = entry.GetIndex(), entry.GetTerm(); entry.GetType() != raftpb.EntryNormal {
				var change *raftpb.ConfChange
				change, l.applied.Membership = decodeChange(entry)
				l.node.ApplyConfChange(change)
			}
		}
		l.node.Advance(ready)
		// The library does not know that a placeholder must not lead.
		l.isStopped = l.IsReadyLeader() && l.findMember(l.host.id) == nil
	}
}

func (l *libraryMember) sendMessage(m wire.Message) {
	link := l.links[m.To]
	if to := l.findMember(m.To); to != nil {
		link = l.host.GetLink(to.NodeId)
	} else if IsFromLeader(m.Kind) {
		return
	}
	if m.Shard, m.From = l.host.model.shard, l.host.id; m.Kind == kindHeartbeatResponse {
		m.Commit = l.hardState.Commit
	}
	if m.Kind == wire.MessageKind(raftpb.MsgSnap) {
		l.sendSnapshot(m.To)
	} else if link != nil {
		l.host.worker.holdAction(func() { link.SendMessage(&m) })
	}
}

func (l *libraryMember) sendSnapshot(replicaID uint64) {
	if to := l.findMember(replicaID); to != nil && !slices.Contains(l.snapshotIDs, replicaID) {
		l.snapshotIDs = append(l.snapshotIDs, replicaID)
		l.host.SendSnapshot(nil, to)
	}
}

func (l *libraryMember) FinishSnapshot(replicaID uint64, succeeded bool) {
	l.snapshotIDs = slices.DeleteFunc(l.snapshotIDs, func(id uint64) bool { return id == replicaID })
	l.node.ReportSnapshot(replicaID, map[bool]raft.SnapshotStatus{true: raft.SnapshotFinish, false: raft.SnapshotFailure}[succeeded])
}

func (l *libraryMember) Tick() bool {
	l.node.Tick()
	if l.transferTicks--; l.transferTicks == 0 && l.IsReadyLeader() {
		// This aborts the transfer.
		l.node.TransferLeader(l.host.id)
	}
	if l.electionTicks++; !l.IsReadyLeader() && l.electionTicks > 6 && l.host.node.simulator.drawChance(0.2) {
		l.electionTicks = 0
		if _ = l.node.ForgetLeader(); l.findMember(l.host.id) != nil {
			_ = l.node.Campaign()
		}
	}
	return true
}

func (l *libraryMember) TransferLeadership(nodeID uint32) error {
	for _, m := range l.applied.Membership.Members {
		if m.NodeId == nodeID {
			l.transferTicks = stableTicks
			l.node.TransferLeader(m.ReplicaId)
		}
	}
	return nil
}

func (l *libraryMember) NeedsSnapshot(index, term uint64) bool {
	return index > l.hardState.Commit && !l.host.log.containsEntry(index, term)
}

func (l *libraryMember) ExportPosition(applied *nodev1.AppliedState) {
	applied.Index, applied.Term, applied.Membership, applied.ReplicaId = l.applied.Index, l.applied.Term, l.applied.Membership, l.host.id
}

func (l *libraryMember) Deactivate() {
	l.Process()
	l.isStopped = true
}

func (l *libraryMember) IsReadyLeader() bool {
	return !l.isStopped && l.node.BasicStatus().RaftState == raft.StateLeader
}

func (l *libraryMember) GetHardState() logstore.HardState { return l.hardState }
func (l *libraryMember) HasOutput() bool                  { return true }
func (l *libraryMember) HandlePeerChange(Link, bool)      {}
func (l *libraryMember) Audit()                           {}
