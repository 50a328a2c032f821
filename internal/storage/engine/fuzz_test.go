package engine

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

func FuzzDecodeState(f *testing.F) {
	histogram := newExpiryHistogram()
	histogram.deadlines.addRecord(100, 5000, 1)
	seed, err := encodeState(storedState{7, histogram, shardModel{index: 3, shardTime: 1}.getState(), []keyRange{{testSpans[0].Start, testSpans[0].End}}, true, []hiddenSize{{1, 2}}})
	require.NoError(f, err)
	f.Add(seed)
	f.Add(seed[:3])
	f.Fuzz(func(t *testing.T, value []byte) {
		state, err := decodeState(value)
		if err != nil {
			require.ErrorIs(t, err, disk.ErrCorrupt)
			return
		}
		value, err = encodeState(state)
		require.NoError(t, err)
		decoded, err := decodeState(value)
		require.NoError(t, err)
		require.Equal(t, state.shard, decoded.shard)
		require.Equal(t, state.histogram, decoded.histogram)
		require.True(t, state.applied.EqualVT(decoded.applied))
	})
}

// FuzzCheckManifestRecords zeroes a byte range in one of three records.
func FuzzCheckManifestRecords(f *testing.F) {
	f.Add(uint16(100), uint32(120), uint16(1))
	f.Add(uint16(40_000), uint32(45_000), uint16(512))
	f.Add(uint16(40_000), uint32(85_000), uint16(512))
	f.Add(uint16(32_758), uint32(65_540), uint16(512))
	f.Fuzz(func(t *testing.T, recordSize uint16, offset uint32, size uint16) {
		var file bytes.Buffer
		writer := record.NewWriter(&file)
		var lastOffset int
		for range 3 {
			lastOffset = file.Len()
			_, err := writer.WriteRecord(bytes.Repeat([]byte{1}, int(recordSize)))
			require.NoError(t, err)
			require.NoError(t, writer.Flush())
		}
		_, err := checkManifestRecords(file.Bytes())
		require.NoError(t, err)
		data := bytes.Clone(file.Bytes())
		start := int(offset) % len(data)
		end := min(start+int(size), len(data))
		clear(data[start:end])
		_, err = checkManifestRecords(data)
		if start >= lastOffset {
			require.NoError(t, err)
		} else if end <= lastOffset && !bytes.Equal(data, file.Bytes()) {
			require.ErrorIs(t, err, disk.ErrCorrupt)
		}
	})
}
