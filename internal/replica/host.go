package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/logstore"
	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Link is a replica's view of another node. See transport.Peer.
type Link interface {
	// SendMessage encodes the message at once.
	SendMessage(message *wire.Message)
	GetNodeID() uint32
	Require()
	GetLiveStoreID() uint64
	GetFlags() transport.Flags
	GetClockOffset() (offset int64, known bool)
	IsSuspect() bool
}

// Host does a replica's I/O. No method blocks, and none calls back into the
// replica before it returns.
type Host interface {
	GetLink(nodeID uint32) Link
	// GetElapsedMilli returns monotonic milliseconds, the base of clock offsets.
	GetElapsedMilli() int64
	// GetClockOffset returns the local wall clock minus GetElapsedMilli.
	GetClockOffset() int64
	// GetMedianClockOffset is transport.SelectMedian of all clocks that the node knows.
	GetMedianClockOffset() (median int64, isDecided bool)
	// IsUnfit reports whether this node should not lead.
	IsUnfit() bool
	// IsThrottled reports whether the replica's disk must catch up before more entries are proposed.
	IsThrottled(r *Replica) bool
	// IsFull reports whether a throttled replica cannot take even the entries in flight.
	IsFull(r *Replica) bool

	AppendLog(shard uint32, state logstore.HardState, entries []*raftpb.Entry)
	// HoldResponse calls r.ReleaseResponse once all earlier appends are durable.
	HoldResponse(r *Replica, response wire.Message)
	// LoadEntries reads part of [low, high) and calls r.FinishLoad.
	LoadEntries(r *Replica, low, high uint64)
	// FetchRecords runs task.FetchRecords and calls r.ResumeTask.
	FetchRecords(r *Replica, task *Task)
	// ScanRecords takes a view now, runs task.RunScan on it and calls r.ResumeTask.
	ScanRecords(r *Replica, task *Task)
	// SendSnapshot transfers a snapshot and calls r.FinishSnapshot.
	SendSnapshot(r *Replica, to *nodev1.Member)
	// ComputeChecksum takes a view now, and checksums it in the background.
	ComputeChecksum(r *Replica)
	// Reply ends a task.
	Reply(task *Task, response *onelogv1.Response)
	// RecordElection counts an election that a local replica won.
	RecordElection(transferred bool)
	// ReportDamage ends this store's part in Raft.
	ReportDamage(err error)
}
