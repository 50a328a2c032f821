package logstore

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/wire"
)

// eraseTrailer makes the frame that ends at end one of an earlier release.
func (h *harness) eraseTrailer(path string, end int64) {
	h.overwrite(path, end-trailerSize, make([]byte, trailerSize))
}

func TestOpen_RestoresAnySectorOfAnyFrame(t *testing.T) {
	runWithHarness(t, func(t *testing.T, base *harness) {
		path, start := base.getTail()
		// The second frame needs a filler.
		for _, size := range []int{200, disk.BlockSize - 100, 9000} {
			base.append(1, 0, size)
			base.commit()
		}
		_, end := base.getTail()
		base.crash(simdisk.PowerLoss)
		for offset := start; offset < end; offset += sectorSize {
			for _, isZeroed := range []bool{true, false} {
				h := newHarness(t, base.disk.Clone(), base.getState())
				sector := make([]byte, sectorSize)
				for index := 0; index < sectorSize && !isZeroed; index++ {
					sector[index] = byte(h.random.Uint32())
				}
				h.overwrite(path, offset, sector)
				h.open()
				require.Equal(t, TailLossNone, h.store.GetTailLoss(), "offset %d", offset)
				h.crash(simdisk.PowerLoss)
				report, err := Inspect(h.disk.Mount(), testDirectory)
				require.NoError(t, err)
				require.Empty(t, report.Warnings)
			}
		}
	})
}

func TestInspect_ReportsFlippedBitsThatOpenRestores(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		path, offset := h.getTail()
		h.append(1, 0, 200)
		h.commit()
		h.crash(simdisk.PowerLoss)
		require.NoError(t, h.disk.FlipBit(path, 8*(offset+100)))
		_, err := Inspect(h.disk.Mount(), testDirectory)
		require.ErrorIs(t, err, disk.ErrCorrupt)
		h.open()
	})
}

func TestOpen_ClassifiesLastFrameWithSeveralDamagedSectors(t *testing.T) {
	for expected, damage := range map[TailLoss]func(h *harness, path string, offset int64){
		TailLossCertain: func(h *harness, path string, offset int64) {
			for index := range int64(5) {
				require.NoError(h.t, h.disk.FlipBit(path, 8*(offset+1000*index+3)))
			}
		},
		TailLossPossible: func(h *harness, path string, offset int64) { h.overwrite(path, offset, make([]byte, disk.BlockSize)) },
	} {
		runWithHarness(t, func(t *testing.T, h *harness) {
			path, offset := h.getTail()
			h.append(1, 0, 9000)
			h.commit()
			h.crash(simdisk.PowerLoss)
			damage(h, path, offset)
			h.history = []modelState{{}}
			h.open()
			require.Equal(t, expected, h.store.GetTailLoss())
			// The discarded trailer is no evidence for a later start.
			h.store.ClearTailLoss()
			h.close()
			h.open()
			require.Equal(t, TailLossNone, h.store.GetTailLoss())
		})
	}
}

func TestOpen_ReportsErasedFramesThatATrailerFollows(t *testing.T) {
	for _, erasedCount := range []int{1, 3} {
		runWithHarness(t, func(_ *testing.T, h *harness) {
			path, start := h.getTail()
			for range erasedCount + 1 {
				h.append(1, 0, 200)
				h.commit()
			}
			h.crash(simdisk.PowerLoss)
			h.overwrite(path, start, make([]byte, erasedCount*disk.BlockSize+sectorSize))
			h.requireRejection(disk.ErrCorrupt)
		})
	}
}

func TestDecodeLaterTag_FindsFrameNumbersAbove32Bits(t *testing.T) {
	const salt, number = 0x123456789abcdef, 3<<32 - 1
	data := make([]byte, 8*disk.BlockSize)
	for _, distance := range []int{-1, 0, 1, 5} {
		expected := uint64(number + distance)
		binary.LittleEndian.PutUint64(data[len(data)-trailerSize:], getTrailerTag(salt, expected, 6*disk.BlockSize))
		actual, found := decodeLaterTag(data, salt, number, int64(len(data)))
		require.Equal(t, distance > 0, found && actual == expected)
	}
}

func TestOpen_TakesATornPaddedValueForNoCertainLoss(t *testing.T) {
	for _, padding := range []byte{0, ' '} {
		for _, stale := range []byte{0, ' '} {
			runWithHarness(t, func(t *testing.T, h *harness) {
				path, offset := h.getTail()
				value := bytes.Repeat([]byte{padding}, 3*disk.BlockSize)
				value[6000], value[6520] = '1', '2'
				h.batch.Reset(1, 1, HardState{}, 0, 0)
				h.batch.Append(1, HardState{}, []*raftpb.Entry{wire.NewEntry(1, 1, raftpb.EntryNormal, value)})
				h.commit()
				h.crash(simdisk.PowerLoss)
				h.overwrite(path, offset+disk.BlockSize, bytes.Repeat([]byte{stale}, disk.BlockSize))
				h.history = []modelState{{}}
				h.open()
				require.Equal(t, TailLossPossible, h.store.GetTailLoss())
			})
		}
	}
}

func TestAppendFiller_LeavesRoomForTheTrailerAndChangesNoState(t *testing.T) {
	for _, kind := range []recordKind{kindNodeState, kindRemove} {
		for size := frameHeaderSize + 1; size <= 2*disk.BlockSize; size++ {
			filler := appendFiller(make([]byte, frameHeaderSize), size, &record{kind: kind})
			filledSize := int64(size + len(filler) - frameHeaderSize)
			require.Equal(t, alignToBlock(int64(size+trailerSize)), alignToBlock(filledSize))
			require.GreaterOrEqual(t, alignToBlock(filledSize)-filledSize, int64(trailerSize))
			records, err := decodeRecords(nil, filler)
			require.NoError(t, err)
			index := logIndex{shards: map[uint32]*shardState{0: {}}, segments: []*segment{{}}}
			require.NoError(t, index.applyFrame(filler, records))
			require.Len(t, index.shards, 1)
			require.True(t, kind != kindNodeState || index.shardFrameNumber == 0)
		}
	}
}
