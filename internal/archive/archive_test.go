package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	"github.com/dorellpay/onelog/internal/storage/objectstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func openArchive(t *testing.T, directory string, keys Keys) *Archive {
	opened, err := Open(disk.NewOS(), directory, keys)
	require.NoError(t, err)
	return opened
}

func TestSegment_IsReadOnlyWithOneOfItsPrivateKeys(t *testing.T) {
	var identities, recipients []string
	for range 3 {
		identity, err := age.GenerateHybridIdentity()
		require.NoError(t, err)
		identities, recipients = append(identities, identity.String()), append(recipients, identity.Recipient().String())
	}
	directory, secret := t.TempDir(), []byte("card-7Hq2Zx9Lw4Pk1Vb8")
	writer, manifest := openArchive(t, directory, Keys{Recipients: recipients[:2]}), &Manifest{ArchiveID: 7, IsEncrypted: true}
	body := &nodev1.SegmentBody{Shards: []*nodev1.SegmentBody_Shard{{Batch: &nodev1.EntryBatch{Entries: secret}}}}
	data, err := writer.EncodeSegment(t.Context(), Segment{Header: &nodev1.SegmentHeader{ArchiveId: 7, Sequence: 1}, Body: body})
	require.NoError(t, err)
	require.False(t, bytes.Contains(data, secret))
	require.NoError(t, writer.CreateSegment(t.Context(), 1, data))
	require.NoError(t, writer.CreateSegment(t.Context(), 1, data), "a repeat after a lost reply")
	require.ErrorIs(t, writer.CreateSegment(t.Context(), 1, data[1:]), ErrConflict)
	_, err = writer.VerifySegment(t.Context(), 7, 1)
	require.NoError(t, err)
	for index, identity := range append(identities, "") {
		segment, err := openArchive(t, directory, Keys{Identities: identity}).ReadSegment(t.Context(), manifest, 1, nil)
		if index < 2 {
			require.NoError(t, err)
			require.Equal(t, secret, segment.Body.Shards[0].Batch.Entries)
		} else {
			require.ErrorIs(t, err, ErrNoIdentity)
		}
	}
	for _, keys := range []Keys{{Recipients: identities[:1]}, {Identities: identities[0] + "X"}, {Identities: recipients[0]}} {
		_, err := Open(disk.NewOS(), directory, keys)
		require.Error(t, err)
		require.NotContains(t, err.Error(), identities[0][20:])
	}
}

// countingStore counts the bytes that ranges ask for.
type countingStore struct {
	objectstore.Store
	sizeBytes int64
}

func (s *countingStore) OpenRange(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	s.sizeBytes += size
	return s.Store.OpenRange(ctx, name, offset, size)
}

func TestReadSegment_ReadsOnlyTheBlocksOfItsShardsAndReportsTheirDamage(t *testing.T) {
	const shardCount, entrySize = 40, segmentBlockSize / 2
	directory, manifest, random := t.TempDir(), &Manifest{ArchiveID: 7}, rand.NewChaCha8([32]byte{})
	opened := openArchive(t, directory, Keys{})
	expected := Segment{Header: &nodev1.SegmentHeader{ArchiveId: 7, Sequence: 1}, Body: &nodev1.SegmentBody{}}
	// The header exceeds the first read.
	for range firstReadSize / 8 {
		expected.Header.Ranges = append(expected.Header.Ranges, &nodev1.LogRange{HistoryNumber: random.Uint64()})
	}
	for index := range uint32(shardCount) {
		batch := &nodev1.EntryBatch{Entries: make([]byte, entrySize)}
		_, _ = random.Read(batch.Entries)
		expected.Body.Shards = append(expected.Body.Shards, &nodev1.SegmentBody_Shard{ShardId: 2 * (index + 1), Batch: batch})
	}
	data, err := opened.EncodeSegment(t.Context(), expected)
	require.NoError(t, err)
	require.NoError(t, opened.CreateSegment(t.Context(), 1, data))
	store := &countingStore{Store: opened.store}
	opened.store = store
	for _, test := range []struct{ shardIDs, expectedIDs []uint32 }{
		{[]uint32{1}, []uint32{2, 4}}, {[]uint32{4, 5}, []uint32{2, 4, 6, 8}}, {[]uint32{12, 42, 80, 81}, []uint32{10, 12, 42, 44, 78, 80}}, {[]uint32{81}, nil},
	} {
		store.sizeBytes = 0
		actual, err := opened.ReadSegment(t.Context(), manifest, 1, test.shardIDs)
		require.NoError(t, err)
		require.True(t, expected.Header.EqualVT(actual.Header))
		require.Len(t, actual.Body.Shards, len(test.expectedIDs))
		for index, shardID := range test.expectedIDs {
			require.True(t, expected.Body.Shards[shardID/2-1].EqualVT(actual.Body.Shards[index]), "shard %d", shardID)
		}
		require.Less(t, store.sizeBytes, int64(len(test.expectedIDs)+1)*entrySize)
	}
	flipped := bytes.Clone(data)
	flipped[len(data)-100] ^= 1
	for _, damaged := range [][]byte{flipped, data[:len(data)-1], data[:len(data)/2], data[:firstReadSize], data[:3], nil} {
		require.NoError(t, os.WriteFile(directory+"/"+getSegmentName(1), damaged, 0o600))
		_, err := opened.ReadSegment(t.Context(), manifest, 1, []uint32{2 * shardCount})
		require.ErrorIs(t, err, ErrDamaged, "%d bytes", len(damaged))
		require.NotErrorIs(t, err, io.EOF)
		_, err = opened.VerifySegment(t.Context(), 7, 1)
		require.ErrorIs(t, err, ErrDamaged)
	}
}

func TestMergeRuns_ReturnsTheLastRecordOfEachKeyInOrder(t *testing.T) {
	file := &runFile{create: func() (ScratchFile, error) { return os.CreateTemp(t.TempDir(), "") }}
	defer file.close()
	random, expected := rand.New(rand.NewPCG(1, 0)), map[string]string{}
	var readers []snapshot.RecordReader
	for range 20 {
		table := memtable.New()
		for range random.IntN(4) * 300 {
			key, record := fmt.Sprint("key", random.IntN(2000)), bytes.Repeat([]byte{byte(random.Int())}, random.IntN(4)*100)
			table.Put([]byte(key), record)
			expected[key] = string(record)
		}
		run, err := file.writeRun(snapshot.NewTableReader(table))
		require.NoError(t, err)
		readers = append(readers, file.newRunReader(run))
	}
	readRecord := mergeRuns(readers)
	for _, expectedKey := range append(slices.Sorted(maps.Keys(expected)), "") {
		key, record, err := readRecord()
		require.NoError(t, err)
		require.Equal(t, []string{expectedKey, expected[expectedKey]}, []string{string(key), string(record)})
	}
}

func TestSegment_HasTheFormatVersionOfItsRestorePoint(t *testing.T) {
	opened, manifest := openArchive(t, t.TempDir(), Keys{}), &Manifest{Shards: []ShardFile{{FormatVersion: FirstFormatVersion}}}
	for index, version := range []uint32{format.CurrentVersion, format.CurrentVersion + 1} {
		sequence := uint64(index + 1)
		data, err := opened.EncodeSegment(t.Context(), Segment{
			Header: &nodev1.SegmentHeader{Sequence: sequence, PointSequence: sequence, PointFormatVersion: version}, Body: &nodev1.SegmentBody{},
		})
		require.NoError(t, err)
		require.NoError(t, opened.CreateSegment(t.Context(), sequence, data))
	}
	header, err := opened.ReadHeader(t.Context(), 0, 1)
	require.NoError(t, err)
	require.EqualValues(t, format.CurrentVersion, manifest.AdvancePoint(header).GetFormatVersion())
	_, err = opened.ReadHeader(t.Context(), 0, 2)
	require.ErrorIs(t, err, disk.ErrNewerFormat)
}
