package consensus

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

// handleSteadyMessage handles a heartbeat of the current leader, or its append at the
// end of the log. It returns false if the message needs the library.
func (g *Group) handleSteadyMessage(m *wire.Message) bool {
	if !g.isSteadyFollower() || (m.Kind == kindAppend && !g.log.endsAt(m.Index, m.LogTerm)) {
		return false
	}
	g.followLeader(m.Commit, m.Entries)
	if m.Kind == kindAppend {
		g.host.HoldResponse(g, wire.Message{Kind: kindAppendResponse, To: m.From, Term: g.term, Index: g.log.lastIndex})
	} else {
		g.sendToReplica(wire.Message{Kind: kindHeartbeatResponse, To: m.From, Term: g.term})
	}
	g.ApplyCommitted()
	return true
}

func (g *Group) isSteadyFollower() bool {
	return g.role == raft.StateFollower && g.leaderID != 0 && !g.needsReady
}

// followLeader appends entries at the end of the log, and adopts the leader's commit index.
func (g *Group) followLeader(commit uint64, entries []*raftpb.Entry) {
	g.library = nil
	g.hardState.Commit = max(g.hardState.Commit, min(commit, g.log.lastIndex+uint64(len(entries))))
	if len(entries) > 0 {
		g.storeEntries(entries)
	}
}

// loadLibrary returns the library's instance, which it creates if there is none.
func (g *Group) loadLibrary() *raft.RawNode {
	if g.library != nil {
		return g.library
	}
	g.ApplyCommitted()
	library, err := raft.NewRawNode(&raft.Config{
		ID: g.id, Storage: (*storage)(g), Applied: g.appliedIndex, Logger: libraryLogger{g.shard},
		HeartbeatTick: 1, ElectionTick: stableTicks, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightCount,
		// Unapplied entries are all in memory, so they are applied in one step.
		MaxCommittedSizePerReady: math.MaxInt64,
	})
	if err != nil {
		libraryLogger{g.shard}.Panicf("create the Raft instance at applied index %d: %v", g.appliedIndex, err)
	}
	if g.library = library; g.leaderID != 0 {
		// The library grants no vote while it knows a leader. The response is discarded.
		_ = library.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(g.leaderID), Term: new(g.term)})
		library.Ready()
	}
	return library
}
