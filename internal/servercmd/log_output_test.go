package servercmd

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestLogQueue_KeepsTheOldestLinesWhileTheOutputIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineSize, excessCount = 1 << 10, 100
		reader, writer := io.Pipe()
		queue := &logQueue{output: writer}
		var expected bytes.Buffer
		// One more line than the queue holds is being written.
		for index := range maxQueuedLogBytes/lineSize + 1 + excessCount {
			line := fmt.Appendf(nil, "%*d\n", lineSize-1, index)
			if _, _ = queue.Write(line); expected.Len() <= maxQueuedLogBytes {
				expected.Write(line)
			}
			synctest.Wait()
		}
		queue.flushLines()
		require.EqualValues(t, excessCount, queue.droppedCount.Load())

		go func() {
			queue.flushLines()
			_ = writer.Close()
		}()
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, expected.String(), string(actual))
	})
}
