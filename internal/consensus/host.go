package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Link is a replica's view of another node. See transport.Peer.
type Link interface {
	// SendMessage encodes the message at once.
	SendMessage(message *wire.Message)
	// GetStream returns the stream for a shard's appends, or nil while the peer has offered none.
	GetStream(shard uint32) *Stream
	GetNodeID() uint32
	Require()
	// Disconnect closes the current connection soon, and drops its queued messages.
	Disconnect()
	GetLiveStoreID() uint64
	// FindSighting returns the latest log position that a store has announced to this node.
	FindSighting(storeID uint64) (position logstore.Position, found bool)
	GetFlags() transport.Flags
	IsSuspect() bool
	// IsCongested reports whether messages are queued faster than the connection sends them.
	IsCongested() bool
	// IsQueueFull reports whether further entries could overflow the queue, which would drop them and any other message.
	IsQueueFull() bool
}

// Host does a replica's I/O. No method blocks, and none calls back into the
// replica before it returns.
type Host interface {
	GetLink(nodeID uint32) Link
	// GetRandom returns a uniformly distributed value.
	GetRandom() uint64
	// GetFormatVersion returns the format version that this node may write. It never decreases.
	GetFormatVersion() uint32
	// IsUnfit reports whether this node should not lead.
	IsUnfit() bool
	// IsLightlyLoaded reports whether the worker can afford more messages. It does not affect safety.
	IsLightlyLoaded() bool
	// IsThrottled reports whether the replica's disk must catch up before more entries are proposed.
	IsThrottled(g *Group) bool
	// IsFull reports whether a throttled replica cannot take even the entries in flight.
	IsFull(g *Group) bool
	// GetLogRoom returns the bytes of entries that the log can take. Unless it is positive, every replica is full.
	GetLogRoom() int64
	// HasReserveFor reports whether even a full replica can take an entry with data, because reads wait for such entries.
	HasReserveFor(g *Group, data []byte) bool
	// GetCompactionProgress is 0 unless compactions are behind. It then grows while those advance.
	GetCompactionProgress() uint64
	// HasStalledFlush reports whether a table of the worker has failed or is overdue. One that waits for compactions is neither.
	HasStalledFlush() bool
	// GetTermStartRoom returns the bytes of committed entries that a full replica may take to reach the start of a term. It is not negative.
	GetTermStartRoom(g *Group) int64

	// ContainsPosition reports whether this node's log has reached a position.
	ContainsPosition(position logstore.Position) bool
	AppendLog(shard uint32, state logstore.HardState, entries []*raftpb.Entry)
	// HoldResponse calls g.ReleaseResponse once all earlier appends are durable.
	HoldResponse(g *Group, response wire.Message)
	// LoadEntries reads part of [low, high) and calls g.FinishLoad.
	LoadEntries(g *Group, low, high uint64)
	// SendSnapshot transfers a snapshot and calls g.FinishSnapshot.
	SendSnapshot(g *Group, to *nodev1.Member)
	// RecordElection counts an election that a local replica won.
	RecordElection(transferred bool)
	// ReportDamage ends this store's part in Raft.
	ReportDamage(err error)
}

// StateMachine is what a Group replicates. Its methods may call Propose and the Request methods.
type StateMachine interface {
	// ApplyEntry applies the data of the committed entry at the applied index. It is never empty.
	// Between BeginProposals and EndLeadership these are the replica's own proposals, in order.
	ApplyEntry(data []byte) error
	// BeginEpoch precedes the first entry after TrustDisk, which has term.
	BeginEpoch(term uint64)
	// PrefetchEntries precedes ApplyEntry, and only loads memory into the CPU cache.
	PrefetchEntries(entries []*raftpb.Entry)
	// FinishApply follows a run of applied entries.
	FinishApply()
	// ResumeWork runs in each Process, after the state of the replica may have changed.
	ResumeWork()
	// HandleDeactivation follows Deactivate, which the replica also calls by itself.
	HandleDeactivation()

	BeginLeadership()
	// BeginProposals reports that the leader has applied every entry of earlier terms.
	BeginProposals()
	// FlushProposal asks a ready leader to propose what it has collected.
	FlushProposal()
	// PrepareMembership completes the membership that a ready leader is about to propose. An error refuses the change.
	PrepareMembership(next *nodev1.Membership) error
	// ConfirmRound reports that a majority has confirmed the rounds up to one that RequestConfirmation returned.
	ConfirmRound(round uint64)
	// EndLeadership discards the pending rounds. Unapplied proposals may still commit.
	// successorNodeID is the target of a transfer, or 0.
	EndLeadership(successorNodeID uint32)

	// NeedsReadIndex reports whether a follower should send a request for a read index.
	NeedsReadIndex() bool
	// RecordReadIndexRequest reports that the request with this sequence number is being sent.
	RecordReadIndexRequest(sequence uint64)
	// HandleReadIndex delivers an index that covers every commit before the requests up to sequence.
	HandleReadIndex(sequence, index uint64)
}
