package wire_test

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/wire"
)

func TestDecoder_FailsOnEveryTruncationOfValidInput(t *testing.T) {
	encoded := append(binary.AppendUvarint(nil, math.MaxUint64), 7)
	encoded = binary.LittleEndian.AppendUint64(wire.AppendBytes(encoded, []byte("value")), 1<<60)
	for size := range len(encoded) + 1 {
		decoder := wire.NewDecoder(encoded[:size])
		uvarint, small, value, large := decoder.ReadUvarint(), decoder.ReadUint8(), decoder.ReadBytes(), decoder.ReadUint64()
		require.Zero(t, decoder.Len())
		if size < len(encoded) {
			require.ErrorIs(t, decoder.Err(), wire.ErrMalformed)
			require.Zero(t, large)
			continue
		}
		require.NoError(t, decoder.Err())
		require.Equal(t, []uint64{math.MaxUint64, 7, 1 << 60}, []uint64{uvarint, uint64(small), large})
		require.Equal(t, "value", string(value))
	}
}

func TestDecoder_RejectsSizesOutsideInput(t *testing.T) {
	for _, read := range []func(*wire.Decoder){
		func(d *wire.Decoder) { d.ReadCount() },
		func(d *wire.Decoder) { d.ReadRaw(-1) },
		func(d *wire.Decoder) { d.ReadRaw(4) },
	} {
		decoder := wire.NewDecoder([]byte{3, 1, 1})
		read(&decoder)
		require.ErrorIs(t, decoder.Err(), wire.ErrMalformed)
		require.Zero(t, decoder.ReadUint8())
	}
}

func TestReadRaw_ReturnsSliceWhoseGrowthSparesInput(t *testing.T) {
	decoder := wire.NewDecoder([]byte{1, 2})
	require.Equal(t, []byte{1, 9}, append(decoder.ReadRaw(1), 9))
	require.EqualValues(t, 2, decoder.ReadUint8())
}

func FuzzDecoder(f *testing.F) {
	f.Add([]byte{0, 1, 2, 3, 4}, []byte("\x81\x01\x02\x01abcdefghijk"))
	f.Fuzz(func(t *testing.T, operations, data []byte) {
		decoder := wire.NewDecoder(data)
		for _, operation := range operations {
			unreadCount, hadFailed := decoder.Len(), decoder.Err() != nil
			switch operation % 5 {
			case 0:
				decoder.ReadUvarint()
			case 1:
				require.LessOrEqual(t, decoder.ReadCount(), unreadCount)
			case 2:
				decoder.ReadBytes()
			case 3:
				decoder.ReadUint8()
			case 4:
				decoder.ReadUint64()
			}
			if decoder.Err() == nil {
				require.False(t, hadFailed)
				require.Less(t, decoder.Len(), unreadCount)
			} else {
				require.Zero(t, decoder.Len())
			}
		}
	})
}

func FuzzReadEntry(f *testing.F) {
	seed := wire.AppendEntry(nil, wire.NewEntry(1, 40, raftpb.EntryConfChangeV2, []byte("data")))
	require.Equal(f, []byte("\xa2\x01\x04data"), seed, "the encoding is part of the log format")
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		decoder := wire.NewDecoder(data)
		expected := decoder.ReadEntry(5)
		if decoder.Err() != nil {
			return
		}
		require.EqualValues(t, 5, expected.GetIndex())
		decoder = wire.NewDecoder(wire.AppendEntry(nil, expected))
		require.Equal(t, expected, decoder.ReadEntry(5))
		require.Zero(t, decoder.Len())
	})
}
