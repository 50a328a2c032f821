package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/wire"
)

func TestDecodeEntries_RefusesADamagedOrMisplacedBatch(t *testing.T) {
	batch := EncodeEntries([]*raftpb.Entry{
		wire.NewEntry(7, 2, raftpb.EntryNormal, []byte("effects")), wire.NewEntry(8, 3, raftpb.EntryConfChange, []byte("change")),
	})
	entries, err := DecodeEntries(batch, 7)
	require.NoError(t, err)
	require.True(t, batch.EqualVT(EncodeEntries(entries)))
	require.EqualValues(t, 8, entries[1].GetIndex())

	_, err = DecodeEntries(batch, 8)
	require.ErrorIs(t, err, ErrDamaged)
	misplaced := batch.CloneVT()
	misplaced.FirstIndex = 8
	_, err = DecodeEntries(misplaced, 8)
	require.ErrorIs(t, err, ErrDamaged)
	for offset := range batch.Entries {
		damaged := batch.CloneVT()
		damaged.Entries[offset] ^= 1
		_, err = DecodeEntries(damaged, 7)
		require.ErrorIs(t, err, ErrDamaged, "offset %d", offset)
	}
}
