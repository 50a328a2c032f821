package replica

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/wire"
)

// Nearly all that a follower receives is its leader's next append, for which the
// library has nothing to decide. Such a message goes straight to the log, and the
// library's instance is dropped. Any other input creates a new instance from the
// log and the hard state, as a restart does. See journal/steady-followers.md.

// followLeader handles a heartbeat of the current leader, or its append at the
// end of the log. It returns false if the message needs the library.
func (r *Replica) followLeader(m *wire.Message) bool {
	if r.role != raft.StateFollower || r.leaderID == 0 || r.needsReady {
		return false
	}
	if m.Kind == kindAppend && (m.Index != r.log.lastIndex || m.LogTerm != r.log.getTerm(m.Index)) {
		return false
	}
	r.library = nil
	lastIndex := r.log.lastIndex + uint64(len(m.Entries))
	r.hardState.Commit = max(r.hardState.Commit, min(m.Commit, lastIndex))
	if len(m.Entries) > 0 {
		r.host.AppendLog(r.shard, r.hardState, m.Entries)
		r.log.appendEntries(m.Entries)
	}
	if m.Kind == kindAppend {
		r.host.HoldResponse(r, wire.Message{Kind: kindAppendResponse, To: m.From, Term: r.term, Index: lastIndex})
	} else {
		r.sendToReplica(wire.Message{Kind: kindHeartbeatResponse, To: m.From, Term: r.term})
	}
	if r.appliedIndex < r.hardState.Commit {
		r.applyCommitted(r.log.getCachedEntries(r.appliedIndex+1, r.hardState.Commit+1))
	}
	return true
}

// loadLibrary returns the library's instance, which it creates if there is none.
func (r *Replica) loadLibrary() *raft.RawNode {
	if r.library != nil {
		return r.library
	}
	library, err := raft.NewRawNode(&raft.Config{
		ID: r.id, Storage: (*storage)(r), Applied: r.appliedIndex, Logger: libraryLogger{r.shard},
		HeartbeatTick: 1, ElectionTick: checkQuorumTicks, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightCount, MaxInflightBytes: maxInflightBytes,
		// Unapplied entries are all in memory, so they are applied in one step.
		MaxCommittedSizePerReady: math.MaxInt64,
	})
	if err != nil {
		libraryLogger{r.shard}.Panicf("create the Raft instance at applied index %d: %v", r.appliedIndex, err)
	}
	if r.library = library; r.leaderID != 0 {
		// The library grants no vote while it knows a leader. The response is discarded.
		_ = library.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(r.leaderID), Term: new(r.term)})
		library.Ready()
	}
	return library
}
