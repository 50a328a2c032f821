// Package consensus replicates the logs of shards: a Group is one shard's Raft replica, and a
// Stream carries the appends of many. It does no I/O, reads no clock and is not concurrent:
// one worker calls it, and it acts through its Host and its StateMachine.
//
// Invariant: flushed index <= applied index <= commit index <= last index.
// The Raft library is told that an append is stable at once. What makes
// consensus safe is that every vote request, vote response and append response,
// the leader's to itself included, is held until the log is durable.
package consensus

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	maxAppendBytes   = 512 << 10
	maxInflightBytes = 2 << 20
	maxInflightCount = 512
	// congestedAppendBytes replaces these limits while a follower catches up over a congested link.
	congestedAppendBytes = 8 << 10
)

// Scratch is reusable memory. The replicas of one worker share it.
type Scratch struct {
	outgoing wire.Message
	incoming libraryMessage
	entries  [1]*raftpb.Entry
}

// newEntry returns one new entry, in a slice that is valid until the next call.
func (s *Scratch) newEntry(index, term uint64, entryType raftpb.EntryType, data []byte) []*raftpb.Entry {
	s.entries[0] = wire.NewEntry(index, term, entryType, data)
	return s.entries[:]
}

// Config describes a replica as it is stored.
type Config struct {
	Logger *slog.Logger
	NodeID uint32
	Shard  uint32
	// Applied is the state in the engine. Log must contain its index.
	Applied *nodev1.AppliedState
	Log     logstore.ShardLog
}

// Group is the local member of one shard.
type Group struct {
	host    Host
	machine StateMachine
	scratch *Scratch
	logger  *slog.Logger
	nodeID  uint32
	shard   uint32
	id      uint64

	// library is nil during recovery, on a leader and on a steady follower: see loadLibrary.
	library   *raft.RawNode
	hardState logstore.HardState
	log       logCache
	// role, term and leaderID mirror the library after every call that can change them.
	role     raft.StateType
	term     uint64
	leaderID uint64
	// needsReady is set when the library may have output.
	needsReady bool
	// isApplicable is set while the replica is in StreamSet.applicable.
	isApplicable bool

	appliedIndex, appliedTerm uint64
	// termStarts and membershipStarts are immutable: see AppendTermStart.
	termStarts       []*nodev1.TermStart
	membershipStarts []*nodev1.MembershipStart
	// appliedBytes is the running total of the log bytes that were applied.
	appliedBytes uint64

	membership *nodev1.Membership
	members    []member
	// lacksWriteQuorum is set while the quorum is less than a majority of replicaCount.
	lacksWriteQuorum bool
	replicaCount     int
	// guests are recent senders that are not in the local membership.
	guests []guest
	// preferredNodeID should lead the shard.
	preferredNodeID uint32
	// isConcentrated is set if the shards on the same nodes should have one leader.
	isConcentrated bool
	space          spaceView

	// active is false until the old-disk check has passed, and while a snapshot
	// or an erasure is in progress. An inactive replica ignores Raft's messages.
	active     bool
	activation activation
	divergence divergence
	// caughtUp is set once the applied index has reached a commit index that a
	// leader confirmed after this replica was created.
	caughtUp  bool
	isDamaged bool
	// missesVoter is the inverse of ReachesAllVoters.
	missesVoter bool
	// requiredIndex is the committed index that the latest heartbeat has named for IsLagging.
	requiredIndex uint64
	// leader is nil unless role is StateLeader.
	leader   *leadership
	election electionTimer
	reads    readIndexRequests
	// throttledTerm is the term whose leader was told that this follower is throttled, or 0.
	throttledTerm uint64
	// changeIndex is the last membership change that was applied since the start.
	changeIndex uint64
}

// Initialize makes the zero value an inactive replica, which must not be copied.
// Call RecoverEntry for each entry after the applied index, then Start.
func (g *Group) Initialize(config Config, host Host, machine StateMachine, scratch *Scratch) {
	*g = Group{
		host: host, machine: machine, scratch: scratch, logger: config.Logger,
		nodeID: config.NodeID, shard: config.Shard, id: config.Applied.ReplicaId,
		hardState: config.Log.HardState, log: newLogCache(config.Log),
		appliedIndex: config.Applied.Index, appliedTerm: config.Applied.Term, termStarts: config.Applied.TermStarts,
	}
	// The logged commit index is written lazily, and may be behind the engine.
	g.hardState.Commit = max(g.hardState.Commit, g.appliedIndex)
	// A random start keeps a response to an earlier process from matching.
	g.reads.sequence = host.GetRandom() >> 24
	g.setMembership(config.Applied.Membership)
	g.membershipStarts = appendMembershipStart(config.Applied.MembershipStarts, g.membership, g.appliedIndex)
}

// RecoverEntry replays the next entry of the log. It does not keep data.
func (g *Group) RecoverEntry(index, term uint64, entryType raftpb.EntryType, data []byte) error {
	if expected := g.appliedIndex + uint64(len(g.log.entries)) + 1; index != expected {
		return fmt.Errorf("replay shard %d: entry index %d, expected %d: %w", g.shard, index, expected, disk.ErrCorrupt)
	}
	if index <= g.hardState.Commit {
		return g.applyEntry(index, term, entryType, data)
	}
	g.log.entries = append(g.log.entries, wire.NewEntry(index, term, entryType, append([]byte(nil), data...)))
	g.log.cachedBytes += len(data) + entryOverhead
	return nil
}

// Start ends recovery.
func (g *Group) Start() error {
	if recovered := g.appliedIndex + uint64(len(g.log.entries)); recovered != g.log.lastIndex || g.appliedIndex != g.hardState.Commit {
		return fmt.Errorf("replay shard %d: recovered up to index %d, but the log has last index %d and commit index %d: %w",
			g.shard, recovered, g.log.lastIndex, g.hardState.Commit, disk.ErrCorrupt)
	}
	g.term = g.hardState.Term
	return nil
}

// Activate lets the replica take part in Raft.
func (g *Group) Activate() {
	g.active = true
	g.scheduleCampaign()
}

// Deactivate stops the replica.
func (g *Group) Deactivate() {
	if g.leader != nil {
		g.stepDown()
	}
	// This persists what was accepted so far.
	g.Process()
	g.active = false
	g.machine.HandleDeactivation()
}

// IsActive reports whether the replica takes part in Raft.
func (g *Group) IsActive() bool { return g.active }

// IsLeader reports whether the replica believes that it leads.
func (g *Group) IsLeader() bool { return g.leader != nil }

// IsReadyLeader reports whether the replica leads, and has applied an entry of its term.
func (g *Group) IsReadyLeader() bool { return g.leader != nil && g.leader.isReady }

// HasLeader reports whether the replica knows the leader of its term.
func (g *Group) HasLeader() bool { return g.leaderID != 0 }

// IsServing reports whether the replica is a voter that has caught up.
func (g *Group) IsServing() bool { return g.active && g.caughtUp && g.isVoter() }

// IsLagging reports whether the replica needs a snapshot, or lacks entries from a disconnection. Only health reports read it.
func (g *Group) IsLagging() bool { return g.leader == nil && g.log.lastIndex < g.requiredIndex }

// GetShard returns the shard ID.
func (g *Group) GetShard() uint32 { return g.shard }

// GetID returns the replica ID.
func (g *Group) GetID() uint64 { return g.id }

// GetNodeID returns the ID of the local node.
func (g *Group) GetNodeID() uint32 { return g.nodeID }

// GetTerm returns the current term.
func (g *Group) GetTerm() uint64 { return g.term }

// GetLastIndex returns the index of the last entry of the log.
func (g *Group) GetLastIndex() uint64 { return g.log.lastIndex }

// GetUnappliedEntries returns the entries after the applied index, without a copy.
func (g *Group) GetUnappliedEntries() []*raftpb.Entry {
	return g.log.getCachedEntries(g.appliedIndex+1, g.log.lastIndex+1)
}

// GetHardState returns the state that was last handed to the log.
func (g *Group) GetHardState() logstore.HardState { return g.hardState }

// GetAppliedIndex returns the index of the last applied entry.
func (g *Group) GetAppliedIndex() uint64 { return g.appliedIndex }

// GetAppliedTerm returns the term of the entry at the applied index.
func (g *Group) GetAppliedTerm() uint64 { return g.appliedTerm }

// GetAppliedBytes returns the running total of the log bytes that were applied.
func (g *Group) GetAppliedBytes() uint64 { return g.appliedBytes }

// SetPreferredNode names the node that should lead. isConcentrated makes the shards with
// the same nodes and preferred node choose the same successor.
func (g *Group) SetPreferredNode(nodeID uint32, isConcentrated bool) {
	// The wait for stability is for a node that returns, not for one that is newly preferred.
	for index := range g.members {
		// In a new spread, any member may have to take the shard of a preferred node that cannot lead.
		other := &g.members[index]
		if isTarget := other.nodeID == nodeID || g.isConcentrated && !isConcentrated; isTarget && g.leader != nil && nodeID != g.preferredNodeID && other.fitTicks >= 0 {
			if other.fitTicks = stableTicks; !isConcentrated {
				// The controller relieves this node, so the transfers are not spaced either.
				other.fitTicks += loadedSpacingTicks
			}
		}
	}
	g.preferredNodeID, g.isConcentrated = nodeID, isConcentrated
}

// NeedsSnapshot reports whether the log cannot reach a committed index and term by itself.
func (g *Group) NeedsSnapshot(index, term uint64) bool {
	return index > g.hardState.Commit && g.log.getTerm(index) != term
}

// ExportPosition sets the fields of applied that describe the replica at its applied index.
func (g *Group) ExportPosition(applied *nodev1.AppliedState) {
	applied.Index, applied.Term, applied.Membership, applied.ReplicaId = g.appliedIndex, g.appliedTerm, g.membership, g.id
	if applied.TermStarts = g.termStarts; g.host.GetFormatVersion() >= membershipStartFormatVersion {
		applied.MembershipStarts = g.membershipStarts
	}
}

// GetStatus returns the fields of the status that the replica knows.
func (g *Group) GetStatus() *nodev1.ReplicaStatus {
	status := &nodev1.ReplicaStatus{
		ShardId: g.shard, ReplicaId: g.id, IsLeader: g.IsReadyLeader(), LeaderNodeId: g.GetLeaderNodeID(),
		Term: g.term, LastIndex: g.log.lastIndex, LastTerm: g.log.getTerm(g.log.lastIndex), AppliedIndex: g.appliedIndex, CaughtUp: g.active && g.caughtUp,
		Membership: g.membership, IsLagging: g.IsLagging(),
	}
	status.WaitReason, status.Divergence = g.describeComparison(), g.describeDivergence()
	for index := range g.members {
		if learner := &g.members[index]; learner.isLearner && !learner.isLive() {
			status.DisconnectedLearnerNodeIds = append(status.DisconnectedLearnerNodeIds, learner.nodeID)
		}
	}
	if status.IsLeader {
		status.IsChangingMembership = g.leader.finishChange != nil
		status.MatchIndexes = make([]uint64, len(g.members))
		for index := range g.members {
			status.MatchIndexes[index] = g.members[index].Match
		}
	}
	return status
}

// Tick advances timeouts by TickInterval, and reports whether the replica has
// any running. An idle replica has none.
func (g *Group) Tick() (busy bool) {
	g.tickReachability()
	if g.tickActivation(); !g.active {
		return false
	}
	g.tickCache()
	g.ReportThrottlingEnd()
	g.election.abstentionTicksLeft = max(g.election.abstentionTicksLeft-1, 0)
	if g.leader != nil {
		busy = g.tickLeader()
	} else {
		busy = g.tickElection()
		g.reads.needsRequest = g.needsReadIndex()
		busy = busy || g.reads.needsRequest
	}
	return busy || g.log.retainTicks > 0 || g.throttledTerm != 0
}

// Audit runs every AuditInterval. It renews the links, and bounds the time for
// which a lost message could leave an idle shard without a leader.
func (g *Group) Audit() {
	g.requireLinks()
	if g.leader != nil {
		g.broadcastHeartbeat()
	} else if g.election.silentAudits++; g.election.silentAudits > 2 && g.active {
		// Two of the leader's heartbeats are missing.
		g.forgetLeader()
	}
}
