package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A node aborts a stream that is silent. The second Merge stands for the split of a merged snapshot, which receives no record at all.
func TestMerge_SendsAChunkForEachReceivedOneWhileItOmitsRecords(t *testing.T) {
	input := chunkQueue(writeStream(t, nil))
	require.Greater(t, len(input), 10)
	for range 2 {
		var output chunkQueue
		receivedCount := 0
		receive := func() (*nodev1.SnapshotChunk, error) {
			require.Len(t, output, receivedCount)
			receivedCount++
			return input.popChunk()
		}
		require.NoError(t, Merge(t.Context(), receive, Changes{KeepsKey: func([]byte) bool { return false }}, output.pushChunk))
		input = output
	}
	_, err := Read(t.Context(), input.popChunk, nil, func(key, _ []byte) error {
		require.Failf(t, "unexpected record", "key %q", key)
		return nil
	})
	require.NoError(t, err)
}
