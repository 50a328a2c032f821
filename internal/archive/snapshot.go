package archive

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/objectstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	bufferSize = 256 << 10
	// maxChunkSize is the limit of a gRPC message. It bounds the allocation that a damaged size prefix can cause.
	maxChunkSize = 64 << 20
	// descriptionSuffix turns a snapshot's name into that of its ShardFile, from which an interrupted backup continues.
	descriptionSuffix = ".description"
	// snapshotNamePrefix has the shard and the first segment. A description and a temporary file begin with it too.
	snapshotNamePrefix = `^shard-(\d{5})-(\d{12})-[0-9a-f]{16}\.snapshot`
)

var (
	snapshotNamePattern   = regexp.MustCompile(snapshotNamePrefix + `$`)
	snapshotObjectPattern = regexp.MustCompile(snapshotNamePrefix)
)

// ShardFile describes the snapshot of one shard.
type ShardFile struct {
	ShardID uint32 `json:"shard_id"`
	// Index is that of the last log entry in the snapshot.
	Index       uint64 `json:"index"`
	RecordCount uint64 `json:"record_count"`
	// SizeBytes and SHA256 are those of the stored bytes, so a check needs no private key.
	SizeBytes uint64 `json:"size_bytes"`
	SHA256    string `json:"sha256"`
	// FormatVersion is 0 for version 1, whose manifests lack the field.
	FormatVersion uint32 `json:"format_version,omitempty"`

	// The other fields are empty for a plain file, as formats 1 to 4 have it: it is neither compressed nor encrypted.
	Name          string    `json:"name,omitempty"`
	HistoryNumber uint64    `json:"history_number,string,omitempty"`
	StartTime     time.Time `json:"start_time,omitzero"`
	// FirstSegment is 0 without a log. No earlier segment has an entry after Index.
	FirstSegment uint64 `json:"first_segment,omitempty"`
}

// NewShardFile names a snapshot that is about to begin.
func NewShardFile(shardID uint32, firstSegment uint64) ShardFile {
	name := fmt.Sprintf("shard-%05d-%s-%016x.snapshot", shardID, formatSequence(firstSegment), rand.Uint64())
	return ShardFile{ShardID: shardID, Name: name, StartTime: time.Now().UTC(), FirstSegment: firstSegment}
}

// GetName returns the name of the object.
func (f ShardFile) GetName() string {
	if f.Name == "" {
		return fmt.Sprintf("shard-%05d.snapshot", f.ShardID)
	}
	return f.Name
}

// IsContinuedBy reports whether the segments up to that of logRange have every entry that follows the snapshot.
func (f ShardFile) IsContinuedBy(logRange *nodev1.LogRange) bool {
	return f.FirstSegment > logRange.StartSegment && f.HistoryNumber == logRange.HistoryNumber && logRange.StartIndex <= f.Index
}

// WriteSnapshot stores the whole stream that write sends. file is from NewShardFile, or has only ShardID for a plain file.
// The result has its other fields.
func (a *Archive) WriteSnapshot(ctx context.Context, file ShardFile, write func(snapshot.SendFunc) error) (ShardFile, error) {
	var frame []byte
	writeChunks := func(output io.Writer) error {
		return write(func(chunk *nodev1.SnapshotChunk) error {
			file.describeChunk(chunk)
			recordCount, err := snapshot.CountRecords(chunk)
			if file.RecordCount += recordCount; err != nil {
				return err
			}
			size := chunk.SizeVT()
			frame = slices.Grow(binary.AppendUvarint(frame[:0], uint64(size)), size)
			if _, err = chunk.MarshalToVT(frame[len(frame) : len(frame)+size]); err == nil {
				_, err = output.Write(frame[:len(frame)+size])
			}
			return err
		})
	}
	digest := newDigest()
	err := a.store.Create(ctx, file.GetName(), func(output io.Writer) error {
		if output = io.MultiWriter(digest, output); file.Name == "" {
			return writeChunks(output)
		}
		return a.encodeStream(output, writeChunks)
	})
	file.SizeBytes, file.SHA256 = digest.size, hex.EncodeToString(digest.Sum(nil))
	if err == nil && file.FirstSegment != 0 {
		err = a.createJSON(ctx, file.Name+descriptionSuffix, FirstFormatVersion, file)
	}
	return file, err
}

func (f *ShardFile) describeChunk(chunk *nodev1.SnapshotChunk) {
	if chunk.State == nil {
		return
	}
	f.Index = chunk.State.Index
	if version := snapshot.GetVersion(chunk); version > 1 {
		f.FormatVersion = uint32(version)
	}
	if f.Name != "" {
		f.HistoryNumber = chunk.State.Membership.GetHistoryNumber()
	}
}

// RemoveSnapshot deletes a snapshot that no manifest names.
func (a *Archive) RemoveSnapshot(ctx context.Context, file ShardFile) error {
	_, err := a.store.Remove(ctx, file.GetName())
	return err
}

// ListSnapshots returns, by shard ID, the name of the newest description. Each shard's snapshot has the size in sizes.
func (a *Archive) ListSnapshots(ctx context.Context) (names map[uint32]string, sizes map[string]uint64, _ error) {
	objects, err := a.store.List(ctx, "shard-", objectstore.NameRange{})
	names, sizes = make(map[uint32]string), make(map[string]uint64)
	for _, object := range objects {
		match := snapshotObjectPattern.FindStringSubmatch(object.Name)
		switch {
		case match == nil:
		case object.Name == match[0]:
			sizes[object.Name] = uint64(object.SizeBytes)
		case object.Name == match[0]+descriptionSuffix:
			names[uint32(parseSequence(match[1]))] = match[0]
		}
	}
	return names, sizes, err
}

// ReadDescription returns the ShardFile of the snapshot with a name.
func (a *Archive) ReadDescription(ctx context.Context, name string) (file ShardFile, _ error) {
	err := a.readJSON(ctx, name+descriptionSuffix, &file)
	return file, err
}

// readFile passes the stored bytes of a snapshot to decode, and then compares all of them with file.
func (a *Archive) readFile(ctx context.Context, file ShardFile, decode func(io.Reader) error) error {
	return a.readObject(ctx, file.GetName(), byteRange{}, func(input io.Reader) error {
		digest := newDigest()
		buffered := bufio.NewReaderSize(io.TeeReader(input, digest), bufferSize)
		if err := decode(buffered); err != nil {
			return err
		}
		for _, err := buffered.Peek(1); !errors.Is(err, io.EOF); _, err = buffered.Discard(bufferSize) {
			if err != nil {
				return err
			}
		}
		if sum := hex.EncodeToString(digest.Sum(nil)); digest.size != file.SizeBytes || sum != file.SHA256 {
			return fmt.Errorf("it has %d bytes with SHA-256 %s, expected %d bytes with %s", digest.size, sum, file.SizeBytes, file.SHA256)
		}
		return nil
	})
}

// VerifySnapshot checks the stored bytes of a snapshot.
func (a *Archive) VerifySnapshot(ctx context.Context, file ShardFile) error {
	return a.readFile(ctx, file, func(io.Reader) error { return nil })
}

// ReadSnapshot passes a snapshot to consume, and checks the stored bytes if that succeeds.
func (a *Archive) ReadSnapshot(ctx context.Context, file ShardFile, isEncrypted bool, consume func(snapshot.ReceiveFunc) error) error {
	readChunks := func(input io.Reader) error {
		var decodeErr error
		reader := bufio.NewReader(input)
		err := consume(func() (*nodev1.SnapshotChunk, error) {
			chunk := &nodev1.SnapshotChunk{}
			decodeErr = protodelim.UnmarshalOptions{MaxSize: maxChunkSize}.UnmarshalFrom(reader, chunk)
			return chunk, decodeErr
		})
		if err != nil && decodeErr == nil && !errors.Is(err, snapshot.ErrDamaged) {
			return consumerError{err}
		}
		return err
	}
	return a.readFile(ctx, file, func(input io.Reader) error {
		if file.Name == "" {
			return readChunks(input)
		}
		return a.decodeStream(input, isEncrypted, readChunks)
	})
}

// NewFileReader is ReadSnapshot as a ShardReader.
func (a *Archive) NewFileReader(file ShardFile, isEncrypted bool) ShardReader {
	return func(ctx context.Context, consume func(snapshot.ReceiveFunc) error) error {
		return a.ReadSnapshot(ctx, file, isEncrypted, consume)
	}
}

var errStateRead = errors.New("the state is read")

// readState reads only the first chunk of a snapshot.
func (a *Archive) readState(ctx context.Context, file ShardFile, isEncrypted bool) (state *nodev1.AppliedState, _ error) {
	err := a.ReadSnapshot(ctx, file, isEncrypted, func(receive snapshot.ReceiveFunc) error {
		_, err := snapshot.Read(ctx, snapshot.ObserveState(receive, func(verified *nodev1.AppliedState) error {
			state = verified
			return errStateRead
		}), nil, nil)
		return err
	})
	switch {
	case errors.Is(err, ErrNoIdentity) && a.HasIdentities():
		// A damaged header looks like that of another key.
		return nil, cmp.Or(a.VerifySnapshot(ctx, file), err)
	case err != nil && !errors.Is(err, errStateRead):
		return nil, err
	case state.GetIndex() != file.Index || state == nil:
		return nil, a.newDamageError(file.GetName(), fmt.Errorf("it is at index %d, expected %d", state.GetIndex(), file.Index))
	}
	return state, nil
}
