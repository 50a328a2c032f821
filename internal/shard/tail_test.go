package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dorellpay/onelog/internal/wire"
)

func TestExportCommittedTail_EqualsTheStateAfterTheCommit(t *testing.T) {
	g, leader := newLedGroup(t)
	leader.scratch.Evaluation.MayContain = func([]byte) bool { return false }
	g.submitOperation("value")
	g.runUntilIdle(connectNodes())

	// Replica 3 leads the next term. It sends the write, a membership change and an entry that stays uncommitted.
	follower, write := g.hosts[2].replica, leader.GetUnappliedEntries()[0]
	index, term, membership := write.GetIndex()+1, write.GetTerm()+1, leader.GetMembership().CloneVT()
	membership.Version, membership.Members = membership.Version+1, membership.Members[1:]
	encodedMembership, err := membership.MarshalVT()
	require.NoError(t, err)
	change, err := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(leader.GetID()), Context: encodedMembership})
	require.NoError(t, err)
	g.deliverMessage(wire.Message{
		Kind: wire.MessageKind(raftpb.MsgApp), From: 3, To: 2, Term: term, Index: write.GetIndex() - 1, LogTerm: write.GetTerm(),
		Entries: []*raftpb.Entry{write, wire.NewEntry(index, term, raftpb.EntryConfChange, change), wire.NewEntry(index+1, term, raftpb.EntryNormal, write.Data)},
	})
	g.runUntilIdle(connectNodes())
	applied := follower.ExportState()
	require.Less(t, applied.Index, write.GetIndex())

	exported, tail, err := follower.ExportCommittedTail(index, term)
	require.NoError(t, err)
	require.NotEmpty(t, tail)
	for _, position := range []struct{ term, index uint64 }{{term - 1, index}, {0, index}, {term, index + 2}, {applied.Term, applied.Index}} {
		state, tail, err := follower.ExportCommittedTail(position.index, position.term)
		require.NoError(t, err)
		require.Empty(t, tail)
		require.True(t, proto.Equal(applied, state), "state %v for %+v, expected %v", state, position, applied)
	}

	g.deliverMessage(wire.Message{Kind: wire.MessageKind(raftpb.MsgHeartbeat), From: 3, To: 2, Term: term, Commit: index})
	g.runUntilIdle(connectNodes())
	require.Equal(t, membership.Version, exported.Membership.Version)
	require.True(t, proto.Equal(follower.ExportState(), exported), "state %v, expected %v", exported, follower.ExportState())
}
