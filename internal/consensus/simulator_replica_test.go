package consensus

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// raftMember is a Group or a libraryMember.
type raftMember interface {
	HandleMessage(link Link, m *wire.Message)
	HandlePeerChange(link Link, up bool)
	HasOutput() bool
	Process()
	Tick() bool
	Audit()
	Deactivate()
	IsReadyLeader() bool
	TransferLeadership(nodeID uint32) error
	NeedsSnapshot(index, term uint64) bool
	FinishSnapshot(replicaID uint64, succeeded bool)
	ExportPosition(applied *nodev1.AppliedState)
	GetHardState() logstore.HardState
}

// pendingRead has seen index, must see expectedIndex, and waits for a round or a read index with sequence.
type pendingRead struct{ sequence, index, expectedIndex uint64 }

// simReplica is the Host and the StateMachine of one raftMember.
type simReplica struct {
	raftMember
	passiveMachine
	// group is nil on a nodeWithLibrary.
	group  *Group
	id     uint64
	node   *simNode
	worker *simWorker
	model  *shardModel
	// log includes the appends that are not durable.
	log         storedLog
	isSuspended bool
	// The model has checked the commits up to checkedIndex, which has checkedMembership.
	checkedIndex      uint64
	checkedMembership *nodev1.Membership

	proposals                  [][]byte
	leaderReads, followerReads []pendingRead
}

func (r *simReplica) String() string {
	return fmt.Sprintf("shard %d, replica %d on node %d", r.model.shard, r.id, r.node.id)
}

// startReplica recovers a replica from its node's disk.
func (w *simWorker) startReplica(model *shardModel) {
	s, stored := w.node.simulator, *w.node.logs[model.shard]
	applied := stored.applied
	stored.entries = slices.Clone(stored.entries)
	r := &simReplica{id: applied.ReplicaId, node: w.node, worker: w, model: model, log: stored, checkedIndex: applied.Index, checkedMembership: applied.Membership}
	w.replicas[model.shard] = r
	unflushed := stored.getEntries(applied.Index+1, stored.getLastIndex()+1)
	if w.node.kind == nodeWithLibrary {
		r.raftMember = newLibraryMember(r, unflushed)
		return
	}
	log := logstore.ShardLog{HardState: stored.hardState, TruncatedIndex: stored.truncated.index, TruncatedTerm: stored.truncated.term, LastIndex: stored.getLastIndex()}
	for _, entry := range stored.entries {
		if entry.GetTerm() != stored.getTerm(entry.GetIndex()-1) {
			log.Terms = append(log.Terms, logstore.TermRun{FirstIndex: entry.GetIndex(), Term: entry.GetTerm()})
		}
	}
	r.group = new(Group)
	r.raftMember = r.group
	r.group.Initialize(Config{Logger: slog.New(slog.DiscardHandler), NodeID: w.node.id, Shard: model.shard, Applied: applied, Log: log}, r, r, &w.scratch)
	for _, entry := range unflushed {
		checkNoError(r.group.RecoverEntry(entry.GetIndex(), entry.GetTerm(), entry.GetType(), entry.Data))
	}
	checkNoError(r.group.Start())
	r.group.SetPreferredNode(s.preferredNodeID, false)
	// The library answers no comparison.
	if s.hasLibraryNodes {
		r.group.acceptDisk()
	} else if s.drawChance(0.7) {
		r.group.AssumeCurrent()
	}
}

// isDocumentedWait reports a floor that is the log of a learner, or a comparison for which half of the other voters are placeholders.
func (r *simReplica) isDocumentedWait() bool {
	if g := r.group; g.describeFloorWait() != "" {
		return slices.ContainsFunc(r.model.membership.Members, func(m *nodev1.Member) bool { return m.Learner && m.NodeId == g.activation.floorNodeID })
	}
	otherCount, placeholderCount := 0, 0
	for _, voter := range r.model.membership.Members {
		if !voter.Learner && voter.ReplicaId != r.id {
			if otherCount++; voter.IsPlaceholder() {
				placeholderCount++
			}
		}
	}
	return r.group.describeMissingAnswers() != "" && placeholderCount > 0 && 2*placeholderCount >= otherCount
}

// advanceActivation reports whether the replica was inactive.
func (r *simReplica) advanceActivation() bool {
	g := r.group
	if g == nil || r.isSuspended {
		return false
	}
	if r.node.simulator.isHealed && r.isDocumentedWait() {
		var epochTime time.Time
		if r.GetFormatVersion() >= format.EpochVersion {
			epochTime = time.Unix(1, 0)
		}
		g.TrustDisk(epochTime)
	}
	wasInactive := !g.IsActive()
	if wasInactive && g.CanActivate() {
		g.Activate()
	}
	return wasInactive
}

func (r *simReplica) ContainsPosition(logstore.Position) bool { return true }

func (r *simReplica) getPosition() *nodev1.AppliedState {
	position := new(nodev1.AppliedState)
	r.ExportPosition(position)
	return position
}

func (r *simReplica) processAndCheck() {
	r.Process()
	r.model.checkCommit(r)
	if g := r.group; g != nil {
		checkProperty(!g.hasDiverged(), "%v: reports a divergence", r)
		if g.IsReadyLeader() && g.leader.finishChange == nil && g.membership.Version > r.model.settledMembership.Version {
			r.model.settledMembership = g.membership
		}
	}
}

// post runs action on the replica's worker, and then Process.
func (r *simReplica) post(action func()) {
	r.worker.post(func() {
		action()
		r.worker.markDirty(r.worker.replicas[r.model.shard])
	})
}

func (r *simReplica) submitWrite(data []byte) {
	if r.IsReadyLeader() && (r.group == nil || (!r.group.IsTransferring() && !r.group.IsThrottled())) {
		r.proposals = append(r.proposals, data)
	}
}

func (r *simReplica) submitRead() {
	switch g, expectedIndex := r.group, r.model.getCommitIndex(); {
	case g == nil:
	case g.IsReadyLeader():
		r.leaderReads = append(r.leaderReads, pendingRead{g.RequestConfirmation(), g.GetAppliedIndex(), expectedIndex})
	case g.IsActive() && !g.IsLeader():
		r.followerReads = append(r.followerReads, pendingRead{sequence: g.RequestReadIndex(), expectedIndex: expectedIndex})
	}
}

// flushAndTruncate stores the applied state if its entry is durable, and drops the log up to it.
func (r *simReplica) flushAndTruncate() {
	stored, position := r.node.logs[r.model.shard], r.getPosition()
	if r.isSuspended || !stored.containsEntry(position.Index, position.Term) {
		return
	}
	stored.applied = position
	// An unsynced record may still replace entries.
	if len(r.node.unsynced) == 0 {
		stored.entries, stored.truncated = stored.getEntries(position.Index+1, stored.getLastIndex()+1), logEnd{position.Term, position.Index}
	}
}

// replaceReplica installs a snapshot or, if next.Erased, erases the replica. It calls finish unless the node loses power.
func (w *simWorker) replaceReplica(model *shardModel, next *nodev1.AppliedState, finish func()) {
	n, previous := w.node, w.replicas[model.shard]
	replace := func() {
		n.syncLog(n.getLastTicket())
		w.dirty = slices.DeleteFunc(w.dirty, func(r *simReplica) bool { return r == previous })
		if finish(); next.Erased {
			w.replicas[model.shard], n.logs[model.shard], n.erasedIDs[model.shard] = nil, nil, next.ReplicaId
			return
		}
		state := logstore.HardState{Term: next.Term}
		if previous != nil && previous.id == next.ReplicaId && previous.GetHardState().Term >= next.Term {
			state = previous.GetHardState()
		}
		state.Commit = next.Index
		n.logs[model.shard] = &storedLog{applied: next, hardState: state, truncated: logEnd{next.Term, next.Index}}
		w.startReplica(model)
	}
	if previous == nil {
		replace()
	} else if !previous.isSuspended {
		previous.Deactivate()
		previous.isSuspended = true
		n.simulator.schedule(n.simulator.drawDuration(20*time.Millisecond), func() { w.post(replace) })
	}
}

// receiveSnapshot decides as package node does.
func (w *simWorker) receiveSnapshot(model *shardModel, snapshot *nodev1.AppliedState, finish func()) {
	members := snapshot.Membership.Members
	index := slices.IndexFunc(members, func(m *nodev1.Member) bool { return m.ReplicaId == snapshot.ReplicaId && m.NodeId == w.node.id })
	switch r := w.replicas[model.shard]; {
	case index < 0:
		return
	case r != nil && r.id == snapshot.ReplicaId:
		if r.processAndCheck(); !r.NeedsSnapshot(snapshot.Index, snapshot.Term) {
			finish()
			return
		}
	case snapshot.ReplicaId <= w.node.getHighestReplicaID(model.shard) || !members[index].Learner:
		return
	}
	w.node.simulator.counts["snapshots"]++
	w.replaceReplica(model, snapshot, finish)
}

// The methods below implement Host.

func (r *simReplica) GetLink(nodeID uint32) Link { return r.worker.links[nodeID] }
func (r *simReplica) GetRandom() uint64          { return r.node.simulator.random.Uint64() }
func (r *simReplica) GetFormatVersion() uint32   { return r.node.simulator.formatVersion }
func (r *simReplica) IsLightlyLoaded() bool      { return r.node.simulator.now/time.Second%4 == 3 }

func (r *simReplica) IsUnfit() bool                     { return r.node.simulator.now < r.node.unfitUntil }
func (r *simReplica) GetLogRoom() int64                 { return math.MaxInt64 }
func (r *simReplica) HasReserveFor(*Group, []byte) bool { return false }
func (r *simReplica) GetCompactionProgress() uint64     { return 0 }
func (r *simReplica) HasStalledFlush() bool             { return false }
func (r *simReplica) GetTermStartRoom(*Group) int64     { return math.MaxInt64 }
func (r *simReplica) IsFull(*Group) bool                { return r.node.simulator.now < r.node.fullUntil }
func (r *simReplica) ReportDamage(err error)            { checkNoError(err) }

func (r *simReplica) IsThrottled(*Group) bool {
	return r.node.simulator.now < r.node.throttledUntil && r.node.throttledShards>>r.model.shard&1 != 0
}

func (r *simReplica) RecordElection(transferred bool) {
	if r.model.checkElection(r.group.term, r.id); transferred {
		r.node.simulator.counts["transfers"]++
	}
}

func (r *simReplica) AppendLog(shard uint32, state logstore.HardState, entries []*raftpb.Entry) {
	record := logRecord{state, slices.Clone(entries)}
	if len(entries) > 0 && entries[0].GetIndex() <= r.log.getLastIndex() {
		r.node.simulator.counts["conflicts"]++
	}
	r.model.checkAppend(r, record)
	r.node.unsynced = append(r.node.unsynced, diskWrite{r.node.logs[shard], record})
}

func (r *simReplica) HoldResponse(g *Group, response wire.Message) {
	r.worker.holdAction(func() {
		if g.ReleaseResponse(&response); response.To == r.id {
			r.worker.ScheduleGroup(g)
		}
	})
}

func (r *simReplica) LoadEntries(g *Group, low, high uint64) {
	s, stored := r.node.simulator, r.node.logs[r.model.shard]
	var entries []*raftpb.Entry
	if low > stored.truncated.index {
		s.counts["loads"]++
		entries = slices.Clone(stored.getEntries(low, min(high, low+1+s.random.Uint64N(200))))
	}
	s.schedule(s.drawDuration(3*time.Millisecond), func() { r.post(func() { g.FinishLoad(low, entries) }) })
}

func (r *simReplica) SendSnapshot(_ *Group, to *nodev1.Member) {
	s, snapshot, succeeded := r.node.simulator, r.getPosition(), false
	snapshot.ReplicaId = to.ReplicaId
	s.schedule(s.drawDuration(50*time.Millisecond), func() {
		if s.isConnected[r.node.id][to.NodeId] && !s.drawChance(s.lossChance) {
			w := s.nodes[to.NodeId].getWorker(r.model.shard)
			w.post(func() { w.receiveSnapshot(r.model, snapshot, func() { succeeded = true }) })
		}
		s.schedule(30*time.Millisecond, func() { r.post(func() { r.FinishSnapshot(to.ReplicaId, succeeded) }) })
	})
}

// The methods below implement StateMachine.

func (r *simReplica) ApplyEntry(data []byte) error {
	r.model.checkCommit(r)
	index := r.group.GetAppliedIndex()
	checkProperty(bytes.Equal(data, r.model.committed[index].Data), "%v: applies other data at index %d than was committed", r, index)
	return nil
}

func (r *simReplica) FlushProposal() {
	for ; len(r.proposals) > 0; r.proposals = r.proposals[1:] {
		r.group.Propose(r.proposals[0])
	}
}

func (r *simReplica) ConfirmRound(round uint64) {
	for ; len(r.leaderReads) > 0 && r.leaderReads[0].sequence <= round; r.leaderReads = r.leaderReads[1:] {
		r.node.simulator.counts["leader reads"]++
		r.model.checkRead(r, r.leaderReads[0].index, r.leaderReads[0].expectedIndex)
	}
}

func (r *simReplica) HandleReadIndex(sequence, index uint64) {
	for ; len(r.followerReads) > 0 && r.followerReads[0].sequence <= sequence; r.followerReads = r.followerReads[1:] {
		r.node.simulator.counts["follower reads"]++
		r.model.checkRead(r, index, r.followerReads[0].expectedIndex)
	}
}

func (r *simReplica) NeedsReadIndex() bool { return len(r.followerReads) > 0 }
func (r *simReplica) BeginLeadership()     { r.followerReads = nil }
func (r *simReplica) EndLeadership(uint32) { r.proposals, r.leaderReads = nil, nil }
