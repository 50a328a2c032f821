package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Two writers know the first manifest. The one that is late would name a snapshot that the prune has deleted.
func TestPrune_KeepsEverySnapshotThatAFurtherManifestCanName(t *testing.T) {
	ctx, opened := t.Context(), openArchive(t, t.TempDir(), Keys{})
	createSnapshot := func(firstSegment uint64) ShardFile {
		file := NewShardFile(1, firstSegment)
		require.NoError(t, opened.store.CreateExclusive(ctx, file.Name, []byte("snapshot")))
		return file
	}
	newManifest := func(lastSegment uint64, file ShardFile) *Manifest {
		return &Manifest{LastSegment: lastSegment, Shards: []ShardFile{file}}
	}
	first, second := newManifest(2, createSnapshot(2)), newManifest(14, createSnapshot(14))
	abandoned, next := createSnapshot(14), createSnapshot(15)
	require.NoError(t, opened.CreateManifest(ctx, first, nil))
	require.NoError(t, opened.CreateManifest(ctx, second, first))

	result, err := opened.Prune(ctx, time.Now())
	require.NoError(t, err)
	require.Equal(t, 1, result.BackupCount)
	_, sizes, err := opened.ListSnapshots(ctx)
	require.NoError(t, err)
	require.Equal(t, map[string]uint64{second.Shards[0].Name: 8, next.Name: 8}, sizes)
	for _, deleted := range []ShardFile{first.Shards[0], abandoned} {
		require.ErrorIs(t, opened.CreateManifest(ctx, newManifest(16, deleted), first), ErrConflict, deleted.Name)
	}
	require.NoError(t, opened.CreateManifest(ctx, newManifest(16, next), second))
}
