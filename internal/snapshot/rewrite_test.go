package snapshot

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

type chunkQueue []*nodev1.SnapshotChunk

func (q *chunkQueue) pushChunk(chunk *nodev1.SnapshotChunk) error {
	*q = append(*q, chunk)
	return nil
}

func (q *chunkQueue) popChunk() (*nodev1.SnapshotChunk, error) {
	if len(*q) == 0 {
		return nil, io.EOF
	}
	chunk := (*q)[0]
	*q = (*q)[1:]
	return chunk, nil
}

func TestRewrite_SealsEditedStateButNoDamagedChunk(t *testing.T) {
	edit := func(state *nodev1.AppliedState) { state.LastVersion = 9 }
	var input, output chunkQueue
	require.NoError(t, WriteEmpty(&nodev1.AppliedState{Index: 3}, input.pushChunk))
	require.NoError(t, Rewrite(t.Context(), input.popChunk, edit, output.pushChunk))
	state, err := Read(t.Context(), output.popChunk, nil, nil)
	require.NoError(t, err)
	require.True(t, state.EqualVT(&nodev1.AppliedState{Index: 3, LastVersion: 9}), "%v", state)

	require.NoError(t, WriteEmpty(&nodev1.AppliedState{Index: 3}, input.pushChunk))
	input[1].Records = []byte{1, 'k', 1, 'v'}
	require.ErrorIs(t, Rewrite(t.Context(), input.popChunk, edit, output.pushChunk), ErrDamaged)
	require.Len(t, output, 1)
}
