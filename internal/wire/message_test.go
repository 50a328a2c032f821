package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func FuzzDecodeMessage(f *testing.F) {
	f.Add(AppendMessage(nil, &Message{
		Kind: KindConfirm, Reject: true, Shard: 3, From: 1, To: 2, Term: 4, Index: 5, LogTerm: 6, Commit: 7, RejectHint: 8,
		Context: []byte("context"), Entries: []*raftpb.Entry{NewEntry(6, 4, raftpb.EntryConfChange, []byte("data"))},
	}))
	decode := func(data []byte) (*Message, error) {
		decoder, message := NewDecoder(data), &Message{}
		shard, body := decoder.ReadEnvelope()
		return message, DecodeMessage(shard, body, message)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if message, err := decode(data); err == nil {
			repeated, err := decode(AppendMessage(nil, message))
			require.NoError(t, err)
			require.Equal(t, message, repeated)
		}
	})
}
