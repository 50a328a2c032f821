package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/objectstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// testArchive has one shard, whose log ends at index N in segment N.
type testArchive struct {
	*Archive
	t *testing.T
}

func newTestArchive(t *testing.T, segmentCount uint64) testArchive {
	opened := openArchive(t, t.TempDir(), Keys{})
	var previous *nodev1.SegmentHeader
	for sequence := uint64(1); sequence <= segmentCount; sequence++ {
		header := &nodev1.SegmentHeader{Sequence: sequence, Ranges: []*nodev1.LogRange{{StartSegment: 1, LastIndex: sequence}}}
		CountPrevious(header, previous)
		previous = header
		data, err := opened.EncodeSegment(t.Context(), Segment{Header: header, Body: &nodev1.SegmentBody{}})
		require.NoError(t, err)
		require.NoError(t, opened.CreateSegment(t.Context(), sequence, data))
	}
	return testArchive{opened, t}
}

func (a testArchive) createSnapshot(firstSegment uint64) ShardFile {
	file, data := NewShardFile(1, firstSegment), []byte("snapshot")
	file.Index, file.SizeBytes, file.SHA256 = firstSegment-1, uint64(len(data)), fmt.Sprintf("%x", sha256.Sum256(data))
	require.NoError(a.t, a.store.CreateExclusive(a.t.Context(), file.Name, data))
	return file
}

func newManifest(lastSegment uint64, file ShardFile) *Manifest {
	return &Manifest{LastSegment: lastSegment, CutTime: time.Unix(int64(lastSegment), 0), Shards: []ShardFile{file}}
}

// Two writers know the first manifest. The one that is late would name a snapshot that the prune has deleted.
func TestPrune_KeepsEverySnapshotThatAFurtherManifestCanName(t *testing.T) {
	ctx, opened := t.Context(), newTestArchive(t, 16)
	first, second := newManifest(2, opened.createSnapshot(2)), newManifest(14, opened.createSnapshot(14))
	abandoned, next := opened.createSnapshot(14), opened.createSnapshot(15)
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

// versionedStore reports a delete marker for each removal.
type versionedStore struct{ objectstore.Store }

func (s versionedStore) Remove(ctx context.Context, name string) (bool, error) {
	_, err := s.Store.Remove(ctx, name)
	return true, err
}

func TestPrune_CountsTheObjectsThatOnlyHaveADeleteMarker(t *testing.T) {
	ctx, opened := t.Context(), newTestArchive(t, 5)
	first, second := newManifest(2, opened.createSnapshot(2)), newManifest(5, opened.createSnapshot(4))
	require.NoError(t, errors.Join(opened.CreateManifest(ctx, first, nil), opened.CreateManifest(ctx, second, first)))
	opened.store = versionedStore{opened.store}
	result, err := opened.Prune(ctx, time.Now())
	require.NoError(t, err)
	require.Equal(t, []int{1, 4, 5}, []int{result.BackupCount, result.ObjectCount, result.DeleteMarkerCount})
}

// laggingStore lists no object.
type laggingStore struct{ objectstore.Store }

func (laggingStore) List(context.Context, string, objectstore.NameRange) ([]objectstore.Object, error) {
	return nil, nil
}

func TestFindDamage_NamesOnlyTheSnapshotsBeforeALostSegment(t *testing.T) {
	const segmentCount = 9
	for lostSegment := uint64(2); lostSegment <= segmentCount; lostSegment++ {
		for _, size := range []int64{0, 3, 1000} {
			opened, extent := newTestArchive(t, segmentCount), LogExtent{FirstSegment: 2, LastSegment: segmentCount}
			var files []ShardFile
			for firstSegment := uint64(2); firstSegment <= segmentCount; firstSegment++ {
				files = append(files, opened.createSnapshot(firstSegment))
			}
			lagging := openArchive(t, opened.location, Keys{})
			lagging.store = laggingStore{lagging.store}
			damage, err := lagging.FindDamage(t.Context(), extent, files)
			require.NoError(t, errors.Join(append(damage, err)...))

			require.NoError(t, os.Truncate(filepath.Join(opened.location, getSegmentName(lostSegment)), size))
			damage, err = opened.FindDamage(t.Context(), extent, files)
			require.NoError(t, err)
			for index, file := range files {
				if file.FirstSegment <= lostSegment {
					require.ErrorContains(t, damage[index], getSegmentName(lostSegment), "size %d", size)
				} else if file.FirstSegment > lostSegment+1 {
					require.NoError(t, damage[index], "size %d", size)
				}
			}
		}
	}
}

func TestPrune_DeletesNothingIfTheOldestRemainingBackupIsDamaged(t *testing.T) {
	for name, test := range map[string]struct {
		damage func(directory string, file *ShardFile) error
		// isOnlyInContent damage leaves the names and sizes.
		isOnlyInContent bool
	}{
		"absent_snapshot": {damage: func(directory string, file *ShardFile) error { return os.Remove(filepath.Join(directory, file.Name)) }},
		"short_snapshot": {damage: func(directory string, file *ShardFile) error {
			return os.Truncate(filepath.Join(directory, file.Name), 3)
		}},
		"absent_segment": {damage: func(directory string, _ *ShardFile) error {
			return os.Remove(filepath.Join(directory, getSegmentName(7)))
		}},
		"longer_segment": {damage: func(directory string, _ *ShardFile) error {
			return os.Truncate(filepath.Join(directory, getSegmentName(7)), 1000)
		}},
		"snapshot_of_lost_log": {damage: func(_ string, file *ShardFile) error {
			file.Index--
			return nil
		}},
		"changed_snapshot": {isOnlyInContent: true, damage: func(directory string, file *ShardFile) error {
			return os.WriteFile(filepath.Join(directory, file.Name), []byte("SNAPSHOT"), 0o600)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, opened := t.Context(), newTestArchive(t, 12)
			first, second, third := newManifest(3, opened.createSnapshot(2)), newManifest(8, opened.createSnapshot(6)), newManifest(12, opened.createSnapshot(11))
			require.NoError(t, test.damage(opened.location, &second.Shards[0]))
			require.NoError(t, opened.CreateManifest(ctx, first, nil))
			require.NoError(t, opened.CreateManifest(ctx, second, first))
			require.ErrorIs(t, opened.VerifySpan(ctx, &Span{First: second, Last: second}, func(uint32) {}), ErrDamaged)
			requireRefusal := func() {
				result, err := opened.Prune(ctx, second.CutTime)
				require.ErrorIs(t, err, ErrDamaged)
				require.Zero(t, result)
				require.NoError(t, opened.CheckManifest(ctx, first))
				require.NoError(t, opened.VerifyPart(ctx, first, 0, 1, func(uint32) {}))
			}
			requireRefusal()
			// After a gap of other shards, a manifest has the snapshot of its predecessor.
			sharing := newManifest(9, second.Shards[0])
			require.NoError(t, opened.CreateManifest(ctx, sharing, second))
			requireRefusal()
			if require.NoError(t, opened.CreateManifest(ctx, third, sharing)); !test.isOnlyInContent {
				requireRefusal()
			}
			result, err := opened.Prune(ctx, third.CutTime)
			require.NoError(t, err)
			require.Equal(t, 3, result.BackupCount)
			require.NoError(t, opened.VerifyPart(ctx, third, 0, 1, func(uint32) {}))
		})
	}
}
