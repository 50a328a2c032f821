package logstore

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

func TestRecentFrames_HasTheLastFramesOnlyWhileTheyAreRead(t *testing.T) {
	const ringSize = 10 * disk.BlockSize
	type writtenFrame struct {
		sequence uint64
		offset   int64
		data     []byte
	}
	var recent recentFrames
	var frames []writtenFrame
	source := rand.NewChaCha8([32]byte{})
	random, next := rand.New(source), writtenFrame{sequence: 1}
	addFrame := func() {
		next.data = make([]byte, 1+random.IntN(3*disk.BlockSize))
		_, _ = source.Read(next.data)
		recent.addFrame(next.sequence, next.offset, next.data)
		frames = append(frames, next)
		if next.offset += alignToBlock(int64(len(next.data))); random.IntN(5) == 0 {
			next.sequence, next.offset = next.sequence+1, 0
		}
	}
	for range 20 {
		for range 10 {
			recent.noteReader(ringSize)
			addFrame()
			addFrame()
			for index, frame := range frames {
				actual := make([]byte, len(frame.data))
				if recent.readBytes(frame.sequence, frame.offset, int64(len(actual)), actual) {
					require.Equal(t, frame.data, actual, "frame %d", index)
				} else {
					require.Less(t, index, len(frames)-2, "a frame since the last read is missing")
				}
			}
		}
		for range ringSize / disk.BlockSize {
			addFrame()
		}
		require.Nil(t, recent.ring)
	}
}
