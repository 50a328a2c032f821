package archive

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestSegments_AreSpreadOverDirectoriesOnlyIfTheLabelSaysSo(t *testing.T) {
	sequences := []uint64{99_998, 99_999, 100_000, 100_001, 199_999, 200_000}
	for formatVersion, expectedCount := range map[uint32]int{FirstFormatVersion: len(sequences), nestedFormatVersion: 2} {
		ctx, directory := t.Context(), t.TempDir()
		first, second, reader := openArchive(t, directory, Keys{}), openArchive(t, directory, Keys{}), openArchive(t, directory, Keys{})
		_, err := first.CreateLabel(ctx, 1, formatVersion)
		require.NoError(t, err)
		_, err = second.CreateLabel(ctx, 1, nestedFormatVersion)
		require.NoError(t, err)
		label, err := os.ReadFile(filepath.Join(directory, labelName))
		require.NoError(t, err)
		_, _, err = disk.DecodeFile(labelName, label, FirstFormatVersion)
		require.Equal(t, formatVersion == FirstFormatVersion, err == nil, "a writer of the previous release: %v", err)
		for _, sequence := range sequences {
			data, err := first.EncodeSegment(ctx, Segment{Header: &nodev1.SegmentHeader{Sequence: sequence}, Body: &nodev1.SegmentBody{}})
			require.NoError(t, err)
			require.NoError(t, first.CreateSegment(ctx, sequence, data))
			require.NoError(t, first.CreateSegment(ctx, sequence, data))
			require.ErrorIs(t, second.CreateSegment(ctx, sequence, data[1:]), ErrConflict)
			_, err = reader.VerifySegment(ctx, 0, sequence)
			require.NoError(t, err)
		}
		entries, err := os.ReadDir(filepath.Join(directory, segmentPrefix))
		require.NoError(t, err)
		require.Len(t, entries, expectedCount)
		for start := range sequences {
			for end := start; end < len(sequences); end++ {
				actual, err := reader.listSegments(ctx, sequences[start], sequences[end])
				require.NoError(t, err)
				require.Equal(t, sequences[start:end+1], slices.Sorted(maps.Keys(actual)))
			}
		}

		require.NoError(t, first.CreateManifest(ctx, newManifest(200_000, NewShardFile(1, 200_000)), nil))
		result, err := reader.Prune(ctx, time.Time{})
		require.NoError(t, err)
		require.Equal(t, len(sequences)-1, result.ObjectCount)
		actual, err := reader.listSegments(ctx, 1, 0)
		require.NoError(t, err)
		require.Equal(t, []uint64{200_000}, slices.Sorted(maps.Keys(actual)))
		require.NoDirExists(t, filepath.Join(directory, nestedPrefix, "0000001"))
	}
}
