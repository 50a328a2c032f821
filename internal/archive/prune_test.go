package archive

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Two writers have each copied the shard from segment 14 on. The successor loaded the first manifest, and names its own copy next.
func TestListUnusedObjects_OmitsTheSnapshotOfAWriterThatMissedTheNewestManifest(t *testing.T) {
	opened := openArchive(t, t.TempDir(), Keys{})
	_, err := opened.CreateLabel(t.Context(), 1)
	require.NoError(t, err)
	createSnapshot := func(firstSegment uint64) ShardFile {
		file := NewShardFile(1, firstSegment)
		require.NoError(t, opened.store.CreateExclusive(t.Context(), file.Name, []byte("snapshot")))
		return file
	}
	newManifest := func(name string, file ShardFile) *Manifest {
		return &Manifest{name: name, LastSegment: file.FirstSegment, Shards: []ShardFile{file}}
	}
	first := newManifest(firstManifestName, createSnapshot(2))
	newest := newManifest(fmt.Sprint(firstManifestName, "-", formatSequence(14)), createSnapshot(14))
	abandoned := createSnapshot(2)
	createSnapshot(13)
	createSnapshot(14)

	unused, err := opened.listUnusedObjects(t.Context(), []*Manifest{first, newest})
	require.NoError(t, err)
	require.Len(t, unused, 1)
	require.Equal(t, abandoned.Name, unused[0].Name)
}
