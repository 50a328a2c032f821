package logstore

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// The fuzz targets add valid checksums to their input, to reach the decoders behind them.

const fuzzSalt = 0x0123456789abcdef

// encodeSeedPayload returns one record of each kind.
func encodeSeedPayload() []byte {
	var batch Batch
	batch.Reset(1, 9, HardState{Term: 1}, 4, 1)
	batch.Append(1, HardState{Term: 2, Vote: 3, Commit: 4}, append(newEntries(5, []byte("five")), newEntries(6, nil)...))
	batch.Append(1, HardState{Commit: 6}, nil)
	batch.Append(1, HardState{Term: 3}, newEntries(6, []byte("six")))
	batch.Remove(2)
	batch.addNodeState([]byte("state"))
	batch.records[2].kind, batch.records[3].kind = kindAppend, kindOverwrite
	var payload []byte
	for !batch.IsEmpty() {
		payload = batch.encodeRecord(payload)
	}
	return payload
}

func newFrame(payload []byte) []byte {
	frame := append(make([]byte, frameHeaderSize), payload...)
	putFrameHeader(frame, fuzzSalt, 1, 0)
	return frame
}

// indexPayload returns the index of a log with one frame in a full segment.
func indexPayload(payload []byte) (*logIndex, []record, error) {
	x, frame := &logIndex{shards: map[uint32]*shardState{}}, newFrame(payload)
	x.addSegment(&segment{sequence: 1})
	records, err := decodeRecords(nil, frame)
	if err == nil {
		err = x.applyFrame(frame, records)
	}
	x.rollOver(&segment{sequence: 2})
	return x, records, err
}

func getSeedFooter(f *testing.F) *footer {
	x, _, err := indexPayload(encodeSeedPayload())
	require.NoError(f, err)
	return x.segments[0].footer
}

func FuzzDecodeFrame(f *testing.F) {
	f.Add(newFrame(encodeSeedPayload()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if frame, number := decodeFrame(data, fuzzSalt, 0); frame != nil {
			expected := bytes.Clone(frame)
			putFrameHeader(expected, fuzzSalt, number, 0)
			require.Equal(t, expected, frame)
		}
		frame, _ := decodeFrame(newFrame(data), fuzzSalt, 0)
		require.Len(t, frame, frameHeaderSize+len(data))
	})
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(encodeSeedPayload())
	f.Fuzz(func(t *testing.T, payload []byte) {
		expected, records, err := indexPayload(payload)
		if err != nil {
			return
		}
		var encoded []byte
		for _, r := range records {
			body := r.getBody(newFrame(payload))
			encoded = append(appendRecordHeader(encoded, &r), body...)
		}
		actual, _, err := indexPayload(encoded)
		require.NoError(t, err)
		require.Equal(t, expected.copyShardLogs(), actual.copyShardLogs())
		require.Equal(t, expected.nodeState, actual.nodeState)
	})
}

func FuzzDecodeControl(f *testing.F) {
	c := control{secret: math.MaxUint64, firstSequence: 1, sealedSequence: 2, lastSequence: 4}
	c.startBoot(0)
	c.startBoot(7)
	f.Add(bytes.TrimRight(encodeControl(&c, 5)[4:], "\x00"))
	f.Fuzz(func(t *testing.T, fields []byte) {
		block := make([]byte, disk.BlockSize)
		copy(block[4:], fields)
		binary.LittleEndian.PutUint32(block, disk.UpdateChecksum(0, block[4:]))
		if expected, generation, err := decodeControl(block); err == nil {
			actual, _, err := decodeControl(encodeControl(expected, generation))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestEncodeControl_FitsLargestValuesInOneBlock(t *testing.T) {
	const largest = math.MaxUint64
	expected := &control{largest, largest - 2, largest - 1, largest, largest, largest, []Position{{BootNumber: 1 << 63}}, TailLossCertain, ReaderOfStream}
	for range maxBootCount {
		expected.startBoot(largest)
	}
	actual, _, err := decodeControl(encodeControl(expected, largest))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func FuzzDecodeFooter(f *testing.F) {
	encoded := encodeFooter(getSeedFooter(f), fuzzSalt)
	end := len(encoded) - footerTrailerSize
	f.Add(encoded[end-int(binary.LittleEndian.Uint32(encoded[end:])) : end])
	f.Fuzz(func(t *testing.T, summary []byte) {
		const summaryOffset = 2 * disk.BlockSize
		file := binary.LittleEndian.AppendUint32(append(make([]byte, summaryOffset), summary...), uint32(len(summary)))
		file = binary.LittleEndian.AppendUint32(file, disk.UpdateChecksum(fuzzSalt&math.MaxUint32, summary))
		decoded, err := decodeFooter(bytes.NewReader(file), int64(len(file)), fuzzSalt)
		if err != nil {
			require.ErrorIs(t, err, disk.ErrCorrupt)
			return
		}
		for _, e := range decoded.extents {
			require.GreaterOrEqual(t, int64(e.table.offset), decoded.dataSize)
			require.LessOrEqual(t, e.table.getEnd(), int64(summaryOffset))
		}
	})
}

func FuzzDecodeLocations(f *testing.F) {
	f.Add(appendLocations(nil, getSeedFooter(f).extents[0].locations))
	f.Fuzz(func(t *testing.T, table []byte) {
		const dataSize = 1 << 20
		if expected, err := decodeLocations(table, 5, dataSize); err == nil {
			require.LessOrEqual(t, expected[len(expected)-1].getEnd(), int64(dataSize))
			actual, err := decodeLocations(appendLocations(nil, expected), 5, dataSize)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func FuzzLoadCheckpoint(f *testing.F) {
	f.Add(getSeedFooter(f).checkpoint)
	f.Fuzz(func(t *testing.T, checkpoint []byte) {
		x := logIndex{shards: map[uint32]*shardState{}}
		if err := x.loadCheckpoint(checkpoint); err != nil {
			require.ErrorIs(t, err, disk.ErrCorrupt)
			return
		}
		for _, shard := range x.shards {
			if len(shard.extents) > 0 {
				shard.truncateThrough(0)
			}
			require.Equal(t, shard.LastIndex, shard.TruncatedIndex)
		}
	})
}
