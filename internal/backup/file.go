package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	bufferSize = 1 << 20
	// maxChunkSize is the limit of a gRPC message. It bounds the allocation that
	// a damaged size prefix can cause.
	maxChunkSize = 64 << 20
)

// fileDigest computes the size and SHA-256 of what is written to it.
type fileDigest struct {
	hash hash.Hash
	size uint64
}

func (d *fileDigest) Write(data []byte) (int, error) {
	d.size += uint64(len(data))
	return d.hash.Write(data)
}

// describeStream verifies a snapshot stream whose bytes pass through digest.
func describeStream(ctx context.Context, shardID uint32, receive snapshot.ReceiveFunc, digest *fileDigest) (ShardFile, error) {
	file := ShardFile{ShardID: shardID}
	observeVersion := func() (*nodev1.SnapshotChunk, error) {
		chunk, err := receive()
		if version := snapshot.GetVersion(chunk); chunk.GetState() != nil && version > 1 {
			file.FormatVersion = uint32(version)
		}
		return chunk, err
	}
	state, err := snapshot.Read(ctx, observeVersion, nil, func(_, _ []byte) error {
		file.RecordCount++
		return nil
	})
	file.Index, file.SizeBytes, file.SHA256 = state.GetIndex(), digest.size, hex.EncodeToString(digest.hash.Sum(nil))
	return file, err
}

// writeShardFile verifies a stream and stores it atomically. The caller syncs
// the directory. Errors of the file system are permanent.
func writeShardFile(ctx context.Context, directory Directory, shardID uint32, receive snapshot.ReceiveFunc) (ShardFile, error) {
	path := directory.GetShardPath(shardID)
	output, err := directory.FS.Create(path+disk.TemporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return ShardFile{}, retry.MarkPermanent(err)
	}
	digest := &fileDigest{hash: sha256.New()}
	// The digest comes first, because vfs.File.Write may modify its argument.
	writer := io.MultiWriter(digest, output)
	file, err := describeStream(ctx, shardID, func() (*nodev1.SnapshotChunk, error) {
		chunk, err := receive()
		if err != nil {
			return nil, err
		}
		_, err = protodelim.MarshalTo(writer, chunk)
		return chunk, retry.MarkPermanent(err)
	}, digest)
	if err != nil {
		_ = output.Close()
		_ = directory.FS.Remove(path + disk.TemporarySuffix)
		return ShardFile{}, err
	}
	if err = errors.Join(output.Sync(), output.Close()); err == nil {
		err = directory.FS.Rename(path+disk.TemporarySuffix, path)
	}
	return file, retry.MarkPermanent(err)
}

// readShardFile passes a shard's file to consume, and copies its bytes to digest.
func readShardFile(directory Directory, shardID uint32, digest io.Writer, consume func(snapshot.ReceiveFunc) error) error {
	path := directory.GetShardPath(shardID)
	input, err := directory.FS.Open(path)
	if err != nil {
		return err
	}
	defer input.Close()
	reader := bufio.NewReaderSize(io.TeeReader(input, digest), bufferSize)
	err = consume(func() (*nodev1.SnapshotChunk, error) {
		chunk := &nodev1.SnapshotChunk{}
		return chunk, protodelim.UnmarshalOptions{MaxSize: maxChunkSize}.UnmarshalFrom(reader, chunk)
	})
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if _, err := reader.Peek(1); !errors.Is(err, io.EOF) {
		return errors.Join(fmt.Errorf("%s does not end after its last chunk", path), err)
	}
	return nil
}

// describeShardFile verifies the checksums within a shard's file.
func describeShardFile(ctx context.Context, directory Directory, shardID uint32) (file ShardFile, err error) {
	digest := &fileDigest{hash: sha256.New()}
	err = readShardFile(directory, shardID, digest, func(receive snapshot.ReceiveFunc) error {
		file, err = describeStream(ctx, shardID, receive, digest)
		return err
	})
	return file, err
}

// VerifyFile checks a shard's file against its manifest entry.
func (d Directory) VerifyFile(ctx context.Context, expected ShardFile) error {
	actual, err := describeShardFile(ctx, d, expected.ShardID)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil:
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	case actual != expected:
		return fmt.Errorf("%w: %s has %d bytes with SHA-256 %s, expected %d bytes with %s", ErrDamaged,
			d.GetShardPath(expected.ShardID), actual.SizeBytes, actual.SHA256, expected.SizeBytes, expected.SHA256)
	}
	return nil
}

// ReadFile passes a shard's file to consume.
func (d Directory) ReadFile(shardID uint32, consume func(snapshot.ReceiveFunc) error) error {
	return readShardFile(d, shardID, io.Discard, consume)
}

// ReadState reads only the first chunk of a shard's file.
func (d Directory) ReadState(ctx context.Context, shardID uint32) (state *nodev1.AppliedState, _ error) {
	err := d.ReadFile(shardID, func(receive snapshot.ReceiveFunc) error {
		_, err := snapshot.Read(ctx, snapshot.ObserveState(receive, func(verified *nodev1.AppliedState) error {
			state = verified
			return errors.New("the state is read")
		}), nil, nil)
		return err
	})
	if state == nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, cmp.Or(err, io.ErrUnexpectedEOF))
	}
	return state, nil
}

// CopyFile stores the file that source has for a shard.
func (d Directory) CopyFile(ctx context.Context, source Directory, shardID uint32) (file ShardFile, _ error) {
	err := source.ReadFile(shardID, func(receive snapshot.ReceiveFunc) (err error) {
		file, err = writeShardFile(ctx, d, shardID, receive)
		return err
	})
	return file, err
}

// WriteEmptyFile stores a shard without records.
func (d Directory) WriteEmptyFile(ctx context.Context, shardID uint32) (ShardFile, error) {
	// The lost records had versions of any size. The time keeps the new ones apart from those, as in a recovery.
	state := &nodev1.AppliedState{Index: 1, Term: 1, LastVersion: uint64(max(time.Now().UnixMicro(), 0))}
	var chunks []*nodev1.SnapshotChunk
	if err := snapshot.WriteEmpty(state, func(chunk *nodev1.SnapshotChunk) error {
		chunks = append(chunks, chunk.CloneVT())
		return nil
	}); err != nil {
		return ShardFile{}, err
	}
	return writeShardFile(ctx, d, shardID, func() (chunk *nodev1.SnapshotChunk, _ error) {
		if len(chunks) == 0 {
			return nil, io.EOF
		}
		chunk, chunks = chunks[0], chunks[1:]
		return chunk, nil
	})
}
