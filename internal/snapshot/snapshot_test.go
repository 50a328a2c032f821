package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	recordCount = 1000
	valueSize   = 4000
)

var testSpan = keyspace.GetSpan(1, 1)

type chunkList = []*nodev1.SnapshotChunk

func makeState(replicaID uint64) *nodev1.AppliedState {
	return &nodev1.AppliedState{Index: 9, Term: 2, ShardTimeMs: 100, Sessions: []byte("sessions"), ReplicaId: replicaID}
}

// makeTable returns recordCount records, of which every tenth has expired.
func makeTable() *memtable.Table {
	table := memtable.New()
	for number := range recordCount {
		record := keyspace.Record{Version: 1, ExpiresAt: uint64(100 + number%10), Value: make([]byte, valueSize)}
		table.Put(fmt.Appendf(bytes.Clone(testSpan.Start), "%d", number), keyspace.AppendRecord(nil, record))
	}
	return table
}

func openEngine(t *testing.T) *engine.Engine {
	return openEngineAt(t, simdisk.New(1).Mount(), "tables")
}

func openEngineAt(t testing.TB, fs disk.FS, directory string) *engine.Engine {
	tables, err := engine.Open(engine.Options{FS: fs, Directory: directory, Create: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, tables.Close()) })
	return tables
}

func openView(t testing.TB, tables *engine.Engine, memtables ...*memtable.Table) *engine.View {
	view, err := tables.NewView(testSpan.Start, testSpan.End, memtables...)
	require.NoError(t, err)
	return view
}

func writeStream(t *testing.T, limiter *rate.Limiter) (chunks chunkList) {
	require.NoError(t, Write(t.Context(), 1, makeState(1), openView(t, openEngine(t), makeTable()), limiter, func(chunk *nodev1.SnapshotChunk) error {
		chunks = append(chunks, chunk.CloneVT())
		return nil
	}))
	return chunks
}

func readStream(chunks chunkList, limiter *rate.Limiter, add func(key, record []byte) error) (*nodev1.AppliedState, error) {
	return Read(context.Background(), func() (chunk *nodev1.SnapshotChunk, _ error) {
		if len(chunks) == 0 {
			return nil, io.EOF
		}
		chunk, chunks = chunks[0], chunks[1:]
		return chunk, nil
	}, limiter, add)
}

func discardRecord(_, _ []byte) error { return nil }

func TestSnapshot_InstallsReplicaWithEqualChecksum(t *testing.T) {
	chunks := writeStream(t, nil)
	for _, chunk := range chunks {
		require.Less(t, chunk.SizeVT(), chunkSize+2*valueSize)
	}
	receiver := openEngine(t)
	installer := receiver.NewInstaller(testSpan)
	state, err := readStream(chunks, nil, installer.Add)
	require.NoError(t, err)
	require.True(t, makeState(0).EqualVT(state))
	require.NoError(t, installer.Commit(t.Context(), state))

	computeChecksum := func(state *nodev1.AppliedState, view *engine.View) *nodev1.Checksum {
		checksum, err := ComputeChecksum(t.Context(), state, view, nil)
		require.NoError(t, err)
		return checksum
	}
	expected := computeChecksum(makeState(1), openView(t, openEngine(t), makeTable()))
	require.EqualValues(t, recordCount*9/10, expected.RecordCount)
	require.True(t, expected.EqualVT(computeChecksum(makeState(2), openView(t, receiver))))

	changed := memtable.New()
	changed.Put(append(bytes.Clone(testSpan.Start), '1'), keyspace.AppendRecord(nil, keyspace.Record{Version: 2}))
	require.NotEqual(t, expected.Checksum, computeChecksum(state, openView(t, receiver, changed)).Checksum)
	state.Sessions = nil
	require.NotEqual(t, expected.Checksum, computeChecksum(state, openView(t, receiver)).Checksum)
}

func TestRead_RefusesDamagedStream(t *testing.T) {
	original := writeStream(t, nil)
	for name, damage := range map[string]func(chunkList) chunkList{
		"empty":           func(chunkList) chunkList { return nil },
		"truncated":       func(c chunkList) chunkList { return c[:len(c)-1] },
		"no header":       func(c chunkList) chunkList { return c[1:] },
		"missing chunk":   func(c chunkList) chunkList { return slices.Delete(c, 2, 3) },
		"duplicate chunk": func(c chunkList) chunkList { return slices.Insert(c, 2, c[2]) },
		"changed record":  func(c chunkList) chunkList { c[2].Records[100] ^= 1; return c },
		"changed state":   func(c chunkList) chunkList { c[0].State.Index++; return c },
		"early end":       func(c chunkList) chunkList { c[2].Last = true; return c },
	} {
		chunks := make(chunkList, len(original))
		for i, chunk := range original {
			chunks[i] = chunk.CloneVT()
		}
		_, err := readStream(damage(chunks), nil, discardRecord)
		require.ErrorIs(t, err, ErrDamaged, name)
	}
	original[0].Records[0] = byte(formatVersion) + 1
	_, err := readStream(original, nil, discardRecord)
	require.ErrorIs(t, err, disk.ErrNewerFormat)
}

func TestSnapshot_LimitsBytesPerSecondOnBothSides(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 100_000
		expectedSeconds := float64(recordCount*9/10*valueSize-4*chunkSize) / bytesPerSecond
		start := time.Now()
		chunks := writeStream(t, NewLimiter(bytesPerSecond))
		require.InEpsilon(t, expectedSeconds, time.Since(start).Seconds(), 0.02)
		start = time.Now()
		_, err := readStream(chunks, NewLimiter(bytesPerSecond), discardRecord)
		require.NoError(t, err)
		require.InEpsilon(t, expectedSeconds, time.Since(start).Seconds(), 0.02)
	})
}

func TestWrite_StopsAtFirstSendError(t *testing.T) {
	expected, sendCount := errors.New("connection reset"), 0
	err := Write(t.Context(), 1, makeState(1), openView(t, openEngine(t), makeTable()), nil, func(*nodev1.SnapshotChunk) error {
		if sendCount++; sendCount == 3 {
			return expected
		}
		return nil
	})
	require.ErrorIs(t, err, expected)
	require.Equal(t, 3, sendCount)
}

// FuzzRead gives the chunks valid checksums, so that the input reaches the decoders.
func FuzzRead(f *testing.F) {
	f.Add([]byte{byte(formatVersion)}, wire.AppendBytes(wire.AppendBytes(nil, []byte("key")), []byte("record")))
	f.Add([]byte{byte(formatVersion)}, []byte{0xFF, 0xFF, 0xFF, 0xFF, 0x7F})
	f.Add([]byte{byte(formatVersion) + 1}, []byte{})
	f.Fuzz(func(t *testing.T, header, records []byte) {
		chunks, digest := chunkList{{State: makeState(0), Records: header}, {Records: records, Last: true}}, xxhash.New()
		for _, chunk := range chunks {
			chunk.Checksum, _ = updateChecksum(digest, chunk)
		}
		size := 0
		_, err := readStream(chunks, nil, func(key, record []byte) error {
			size += 2 + len(key) + len(record)
			return nil
		})
		require.LessOrEqual(t, size, len(records))
		require.True(t, err == nil || errors.Is(err, ErrDamaged) || errors.Is(err, disk.ErrNewerFormat))
	})
}

// BenchmarkTransfer measures each side's throughput on the real disk, with records of 140 bytes.
func BenchmarkTransfer(b *testing.B) {
	const count, size = 500_000, 110
	table, random := memtable.New(), rand.NewChaCha8([32]byte{})
	for number, value := 0, make([]byte, size); number < count; number++ {
		_, _ = random.Read(value)
		key := fmt.Appendf(bytes.Clone(testSpan.Start), "{acct:%08d}/balance", number)
		table.Put(key, keyspace.AppendRecord(nil, keyspace.Record{Version: uint64(number + 1), Value: value}))
	}
	tables := openEngineAt(b, disk.NewOS(), b.TempDir())
	require.NoError(b, tables.Flush(b.Context(), []engine.FlushRequest{{Span: testSpan, Table: table, State: makeState(1)}}))
	var chunks chunkList
	var streamSize int64
	b.Run("write", func(b *testing.B) {
		for ; b.Loop(); b.SetBytes(streamSize) {
			chunks, streamSize = nil, 0
			require.NoError(b, Write(b.Context(), 1, makeState(1), openView(b, tables), nil, func(chunk *nodev1.SnapshotChunk) error {
				chunks, streamSize = append(chunks, chunk.CloneVT()), streamSize+int64(len(chunk.Records))
				return nil
			}))
		}
	})
	b.Run("install", func(b *testing.B) {
		b.SetBytes(streamSize)
		for b.Loop() {
			installer := tables.NewInstaller(testSpan)
			state, err := readStream(chunks, nil, installer.Add)
			require.NoError(b, errors.Join(err, installer.Commit(b.Context(), state)))
		}
	})
}
