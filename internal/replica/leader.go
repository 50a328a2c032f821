package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/admission"
	"github.com/dorellpay/onelog/internal/kv"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// snapshotRetryTicks is the pause after a snapshot, in which the follower's
// answer to the previous state may still arrive.
const snapshotRetryTicks = 4

// maxStalledTicks bounds the wait for a commit while a majority is connected
// but takes no entries, because it is throttled or its disks are stalled.
const maxStalledTicks = 40

// leadership is the state of one term as leader. Discarding it discards the overlay.
type leadership struct {
	// evaluator is nil until an entry of this term has been applied.
	evaluator *kv.Evaluator
	// proposed are the evaluated tasks, in order. Each waits for its entry.
	proposed queue[*Task]
	// The open entry has the number sealedCount.
	sealedCount, appliedCount uint64

	// confirmations wait for their round, in order.
	confirmations queue[confirmation]
	round         uint64
	needsRound    bool

	// canCommit is set when the unreported acknowledgements complete a majority.
	canCommit bool

	// finishChange is not nil while a membership change is proposed.
	finishChange func(error)
	// changeEndCount is the appliedCount at which a majority has stored the change's commit.
	changeEndCount uint64
	// firstCommit is the commit index that a majority stores with the term's first entry.
	firstCommit uint64
	transfer    transfer

	// limiter covers gets and writes. The node bounds scans.
	limiter admission.Limiter
	// hasThrottledMajority is set if a commit needs a follower that is throttled.
	hasThrottledMajority bool

	// stalledTicks counts the ticks for which proposals have waited since an entry was last applied.
	stalledTicks int

	// The values at the previous tick.
	tickLastIndex, tickRound uint64
}

func (r *Replica) isReadyLeader() bool { return r.leader != nil && r.leader.evaluator != nil }

func (r *Replica) beginLeadership() {
	r.leader = &leadership{firstCommit: r.hardState.Commit}
	r.sendEmptyAppends = true
	for index := range r.members {
		r.members[index].progress = progress{}
	}
	r.failFollowerReads()
	r.host.RecordElection(r.election.transferTerm == r.term)
	r.logger.Debug("became leader", "shard", r.shard, "term", r.term)
}

func (r *Replica) endLeadership() {
	ended := r.leader
	r.leader = nil
	r.abandonProposed(ended, "the leader changed after the write was proposed")
	for _, pending := range ended.confirmations.drain() {
		if pending.task != nil {
			r.redirectTask(pending.task, ended.transfer.nodeID)
		}
	}
	for _, task := range r.takeWaiting() {
		r.redirectTask(task, ended.transfer.nodeID)
	}
	if ended.finishChange != nil {
		ended.finishChange(ErrNotLeader)
	}
}

// abandonProposed answers the tasks whose entries may still commit.
func (r *Replica) abandonProposed(l *leadership, cause string) {
	for _, task := range l.proposed.drain() {
		if task.IsWrite() {
			r.finishTask(task, kv.NewUnknown(onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, cause))
		} else {
			r.redirectTask(task, l.transfer.nodeID)
		}
	}
}

func (l *leadership) isStalled() bool { return l.stalledTicks > maxStalledTicks }

// stepDown fails the library's quorum check: the first check clears the
// followers' activity, and the second finds none.
func (r *Replica) stepDown() {
	r.stepLocal(raftpb.MsgCheckQuorum)
	r.stepLocal(raftpb.MsgCheckQuorum)
	if r.library.BasicStatus().RaftState == raft.StateLeader {
		// A sole voter passes every check, and yields only to a higher term.
		_ = r.library.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(r.id), Term: new(r.term + 1)})
	}
	r.refreshRole()
}

// proposeEntry proposes all writes that were evaluated since the last call as one entry.
func (r *Replica) proposeEntry() {
	l := r.leader
	if l.evaluator == nil || l.evaluator.GetEntrySize() == 0 {
		return
	}
	l.sealedCount++
	r.needsReady = true
	if err := r.library.Propose(l.evaluator.SealEntry()); err != nil {
		// Nothing is evaluated during a transfer or after a role change, so a
		// dropped proposal is a bug, and the overlay would now be wrong.
		libraryLogger{r.shard}.Panicf("proposal in term %d was dropped: %v", r.term, err)
	}
}

// finishProposal runs after an entry of the current term was applied.
func (r *Replica) finishProposal(entry *raftpb.Entry) {
	l := r.leader
	l.stalledTicks = 0
	switch {
	case l.evaluator == nil:
		l.evaluator = kv.NewEvaluator(r.state)
		r.caughtUp = true
		if r.changeIndex > l.firstCommit {
			l.finishChange = func(error) {}
			r.storeChangeCommit()
		}
	case entry.GetType() != raftpb.EntryNormal:
		r.storeChangeCommit()
	default:
		l.evaluator.RetireEntry(entry.Data)
		number := l.appliedCount
		l.appliedCount++
		for l.proposed.getCount() > 0 && l.proposed.peek().entryNumber == number {
			r.finishProposedTask(l.proposed.pop())
		}
		if l.appliedCount == l.changeEndCount {
			finish := l.finishChange
			l.finishChange = nil
			finish(nil)
		}
	}
}

// storeChangeCommit opens an entry after a membership change, because a commit
// index is stored only with a later entry. Without one, a restarted replica
// would return to the old membership, and need a removed voter.
func (r *Replica) storeChangeCommit() {
	l := r.leader
	l.evaluator.OpenEntry(r.getTime())
	l.changeEndCount = l.sealedCount + 1
	r.broadcastHeartbeat()
}

func (r *Replica) broadcastHeartbeat() {
	if r.leader != nil {
		r.reportAllAcknowledgements()
		r.stepLocal(raftpb.MsgBeat)
	}
}

// tickLeader sends heartbeats only when something is overdue, so neither an
// idle shard nor a busy one pays for them.
func (r *Replica) tickLeader() (busy bool) {
	l := r.leader
	if l.sealedCount > l.appliedCount {
		// Stalled tasks would keep the worker's other shards from being admitted.
		if l.stalledTicks++; l.isStalled() {
			r.abandonProposed(l, "a majority has not stored the write in time")
		}
	}
	idle := r.log.lastIndex == l.tickLastIndex
	// A follower's report that its throttling has ended may be lost.
	overdue := r.updateThrottledMajority() || !r.hasLiveMajority() || l.transfer.started
	l.limiter.UpdateLimit(r.host.GetElapsedMilli(), r.taskCount-r.scanCount)
	if l.confirmations.getCount() > 0 && l.confirmations.peek().round <= l.tickRound {
		overdue, l.needsRound = true, true
	}
	for index := range r.members {
		follower := &r.members[index]
		follower.snapshotDelay = max(follower.snapshotDelay-1, 0)
		if follower.link == nil || !follower.isLive() || follower.receivesSnapshot {
			continue
		}
		stalled := follower.matchIndex < l.tickLastIndex && !follower.advanced
		overdue = overdue || stalled || (idle && follower.commitIndex < r.hardState.Commit)
		busy = busy || follower.matchIndex < r.log.lastIndex
		follower.advanced = false
	}
	l.tickLastIndex, l.tickRound = r.log.lastIndex, l.round
	busy = r.tickTransfer() || busy || overdue || !idle || l.confirmations.getCount() > 0 || l.limiter.HasBacklog()
	if overdue {
		r.reportAllAcknowledgements()
		r.library.Tick()
		r.refreshRole()
	}
	return busy
}

func (r *Replica) startSnapshot(to *member) {
	switch {
	case to.receivesSnapshot:
	case to.snapshotDelay > 0 || !to.isLive():
		r.library.ReportSnapshot(to.id, raft.SnapshotFailure)
	default:
		to.receivesSnapshot = true
		r.host.SendSnapshot(r, &nodev1.Member{ReplicaId: to.id, NodeId: to.nodeID, StoreId: to.storeID})
	}
}

// FinishSnapshot delivers the result of Host.SendSnapshot.
func (r *Replica) FinishSnapshot(replicaID uint64, succeeded bool) {
	to := r.findMember(replicaID)
	if to == nil {
		return
	}
	to.receivesSnapshot, to.snapshotDelay = false, snapshotRetryTicks
	if r.leader == nil {
		return
	}
	status := raft.SnapshotFailure
	if succeeded {
		status = raft.SnapshotFinish
	}
	r.library.ReportSnapshot(replicaID, status)
	r.broadcastHeartbeat()
}
