// Package replica is one shard's Raft replica. It does no I/O and is not
// concurrent: one worker calls it, and it acts through its Host.
//
// Invariant: flushed index <= applied index <= commit index <= last index.
// The Raft library is told that an append is stable at once. What makes
// consensus safe is that every vote request, vote response and append response,
// the leader's to itself included, is held until the log is durable.
package replica

import (
	"fmt"
	"log/slog"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/disk"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/logstore"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	maxAppendBytes   = 512 << 10
	maxInflightBytes = 2 << 20
	maxInflightCount = 512
	// checkQuorumTicks is the number of heartbeats in which a leader must hear
	// from a majority. It also bounds a leadership transfer.
	checkQuorumTicks = 15
)

// Scratch is reusable memory. The replicas of one worker share it.
type Scratch struct {
	Evaluation kv.Scratch
	outgoing   wire.Message
	incoming   libraryMessage
}

// Config describes a replica as it is stored.
type Config struct {
	Host    Host
	Scratch *Scratch
	Logger  *slog.Logger
	NodeID  uint32
	Shard   uint32
	// Applied is the state in the engine. Log must contain its index.
	Applied *nodev1.AppliedState
	Log     logstore.ShardLog
}

// Replica is the local member of one shard.
type Replica struct {
	host    Host
	scratch *Scratch
	logger  *slog.Logger
	nodeID  uint32
	shard   uint32
	id      uint64

	// library is nil during recovery and on a steady follower: see loadLibrary.
	library   *raft.RawNode
	isStarted bool
	hardState logstore.HardState
	log       logCache
	// role, term and leaderID mirror the library after every call that can change them.
	role     raft.StateType
	term     uint64
	leaderID uint64
	// needsReady is set when the library may have output.
	needsReady bool
	// sendEmptyAppends is set when the next empty appends are probes. Other
	// empty appends only announce a commit, which later messages carry anyway.
	sendEmptyAppends bool

	state                     *kv.State
	appliedIndex, appliedTerm uint64
	// appliedBytes is the running total of the log bytes that were applied.
	appliedBytes uint64

	membership *nodev1.Membership
	members    []member
	// guests are recent senders that are not in the local membership.
	guests []guest
	// witnessNodeIDs have sent a voter's messages while this replica was inactive.
	witnessNodeIDs []uint32
	// preferredNodeID should lead the shard.
	preferredNodeID uint32

	// active is false until the old-disk check has passed, and while a snapshot
	// or an erasure is in progress. An inactive replica ignores all messages.
	active bool
	// caughtUp is set once the applied index has reached a commit index that a
	// leader confirmed after this replica was created.
	caughtUp bool
	// leader is nil unless role is StateLeader.
	leader   *leadership
	election electionTimer
	follower followerReads
	// backlog are the admitted tasks that StartTasks has not reached.
	backlog queue[*Task]
	// waiting are tasks that cannot start yet, in order of arrival.
	waiting      []*Task
	waitingTicks int
	// refusesWrites is set once writes have waited in vain for throttling to end.
	refusesWrites bool
	// throttledTerm is the term whose leader was told that this follower is throttled, or 0.
	throttledTerm uint64
	// taskCount counts the tasks that have no reply yet, and scanCount the scans among them.
	taskCount, scanCount int
	clock                shardClock
	// changeIndex is the last membership change that was applied since the start.
	changeIndex uint64

	writeCount, readCount uint64
}

// New returns an inactive replica. Call RecoverEntry for each entry after the
// applied index, then Start.
func New(config Config) (*Replica, error) {
	state, err := kv.NewState(config.Applied)
	if err != nil {
		return nil, fmt.Errorf("load shard %d: %w: %w", config.Shard, err, disk.ErrCorrupt)
	}
	r := &Replica{
		host: config.Host, scratch: config.Scratch, logger: config.Logger,
		nodeID: config.NodeID, shard: config.Shard, id: config.Applied.ReplicaId,
		hardState: config.Log.HardState, log: newLogCache(config.Log),
		state: state, appliedIndex: config.Applied.Index, appliedTerm: config.Applied.Term,
	}
	// The logged commit index is written lazily, and may be behind the engine.
	r.hardState.Commit = max(r.hardState.Commit, r.appliedIndex)
	// A random start keeps a response to an earlier process from matching.
	r.follower.sequence = rand.Uint64() >> 24
	r.setMembership(config.Applied.Membership)
	return r, nil
}

// RecoverEntry replays the next entry of the log. It does not keep data.
func (r *Replica) RecoverEntry(index, term uint64, entryType raftpb.EntryType, data []byte) error {
	if expected := r.appliedIndex + uint64(len(r.log.entries)) + 1; index != expected {
		return fmt.Errorf("replay shard %d: entry index %d, expected %d: %w", r.shard, index, expected, disk.ErrCorrupt)
	}
	if index <= r.hardState.Commit {
		return r.applyEntry(index, term, entryType, data)
	}
	r.log.entries = append(r.log.entries, wire.NewEntry(index, term, entryType, append([]byte(nil), data...)))
	r.log.cachedBytes += len(data) + entryOverhead
	return nil
}

// Start ends recovery.
func (r *Replica) Start() error {
	if recovered := r.appliedIndex + uint64(len(r.log.entries)); recovered != r.log.lastIndex || r.appliedIndex != r.hardState.Commit {
		return fmt.Errorf("replay shard %d: recovered up to index %d, but the log has last index %d and commit index %d: %w",
			r.shard, recovered, r.log.lastIndex, r.hardState.Commit, disk.ErrCorrupt)
	}
	r.term, r.isStarted = r.hardState.Term, true
	return nil
}

// Activate lets the replica take part in Raft.
func (r *Replica) Activate() {
	r.active = true
	r.scheduleCampaign()
}

// Deactivate stops the replica and refuses its tasks.
func (r *Replica) Deactivate() {
	if r.leader != nil {
		r.stepDown()
	}
	// This persists what was accepted so far.
	r.Process()
	r.active = false
	r.failFollowerReads()
	r.restartWaiting()
	r.StartTasks()
}

// IsActive reports whether the replica takes part in Raft.
func (r *Replica) IsActive() bool { return r.active }

// IsLeader reports whether the replica believes that it leads.
func (r *Replica) IsLeader() bool { return r.leader != nil }

// IsServing reports whether the replica is a voter that has caught up.
func (r *Replica) IsServing() bool { return r.active && r.caughtUp && r.isVoter() }

// GetShard returns the shard ID.
func (r *Replica) GetShard() uint32 { return r.shard }

// GetID returns the replica ID.
func (r *Replica) GetID() uint64 { return r.id }

// GetState returns the state machine.
func (r *Replica) GetState() *kv.State { return r.state }

// GetHardState returns the state that was last handed to the log.
func (r *Replica) GetHardState() logstore.HardState { return r.hardState }

// GetAppliedIndex returns the index of the last applied entry.
func (r *Replica) GetAppliedIndex() uint64 { return r.appliedIndex }

// GetAppliedBytes returns the running total of the log bytes that were applied.
func (r *Replica) GetAppliedBytes() uint64 { return r.appliedBytes }

// SetPreferredNode names the node that should lead.
func (r *Replica) SetPreferredNode(nodeID uint32) { r.preferredNodeID = nodeID }

// NeedsSnapshot reports whether the log cannot reach a committed index and term by itself.
func (r *Replica) NeedsSnapshot(index, term uint64) bool {
	return index > r.hardState.Commit && r.log.getTerm(index) != term
}

// ExportState returns the state that belongs with the records at the applied index.
func (r *Replica) ExportState() *nodev1.AppliedState {
	applied := r.state.Export()
	applied.Index, applied.Term, applied.Membership, applied.ReplicaId = r.appliedIndex, r.appliedTerm, r.membership, r.id
	return applied
}

// GetStatus returns the fields of the status that the replica knows.
func (r *Replica) GetStatus() *nodev1.ReplicaStatus {
	status := &nodev1.ReplicaStatus{
		ShardId: r.shard, ReplicaId: r.id, IsLeader: r.isReadyLeader(), LeaderNodeId: r.getLeaderNodeID(),
		Term: r.term, LastIndex: r.log.lastIndex, AppliedIndex: r.appliedIndex, CaughtUp: r.active && r.caughtUp,
		Membership: r.membership, WriteCount: r.writeCount, ReadCount: r.readCount,
	}
	if status.IsLeader {
		status.IsChangingMembership = r.leader.finishChange != nil
		status.MatchIndexes = make([]uint64, len(r.members))
		for index := range r.members {
			status.MatchIndexes[index] = r.members[index].matchIndex
		}
	}
	return status
}

// Tick advances timeouts by TickInterval, and reports whether the replica has
// any running. An idle replica has none.
func (r *Replica) Tick() (busy bool) {
	if !r.active {
		return false
	}
	r.tickCache()
	r.tickWaiting()
	if r.leader != nil {
		busy = r.tickLeader()
	} else {
		busy = r.tickElection()
		busy = r.tickFollowerReads() || busy
	}
	return busy || r.log.retainTicks > 0 || len(r.waiting) > 0 || r.refusesWrites || r.throttledTerm != 0
}

// Audit runs every AuditInterval. It renews the links, and bounds the time for
// which a lost message could leave an idle shard without a leader.
func (r *Replica) Audit() {
	r.requireLinks()
	if r.leader != nil {
		r.broadcastHeartbeat()
	} else if r.election.silentAudits++; r.election.silentAudits > maxSilentAudits && r.active {
		r.forgetLeader()
	}
}
