// Package snapshot reads and writes the stream of one shard's state and
// records that transfers, backups and exports use.
//
// The first chunk has the state and the format version, the next ones have
// length-prefixed keys and records in key order, and the final one has Last set.
// Each chunk carries the checksum of the stream up to its end.
package snapshot

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	formatVersion = uint64(format.CurrentVersion)
	// chunkSize is exceeded by at most one record.
	chunkSize = 256 << 10
)

// ErrDamaged reports a stream that is incomplete or fails its checksum. It is
// not disk.ErrCorrupt, because the receiver's own disk is intact.
var ErrDamaged = errors.New("damaged snapshot")

// SendFunc takes the next chunk of a snapshot, which is valid during the call only.
type SendFunc = func(*nodev1.SnapshotChunk) error

// ReceiveFunc returns the next chunk of a snapshot, or io.EOF.
type ReceiveFunc = func() (*nodev1.SnapshotChunk, error)

// NewLimiter returns a limiter for Write, Read and ComputeChecksum, which any
// number of them may share. A rate of 0 or less is unlimited.
func NewLimiter(bytesPerSecond int64) *rate.Limiter {
	if bytesPerSecond <= 0 {
		return rate.NewLimiter(rate.Inf, chunkSize)
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), 4*chunkSize)
}

// waitForChunk does not delay the first chunk, whose index the receiver needs for the log tail.
func waitForChunk(ctx context.Context, limiter *rate.Limiter, chunk *nodev1.SnapshotChunk) error {
	if chunk.State != nil {
		return ctx.Err()
	}
	return WaitForBytes(ctx, limiter, chunk.SizeVT())
}

// WaitForBytes waits until limiter, which may be nil, admits size bytes.
func WaitForBytes(ctx context.Context, limiter *rate.Limiter, size int) error {
	for limiter != nil && size > 0 {
		count := min(size, max(limiter.Burst(), 1))
		if err := limiter.WaitN(ctx, count); err != nil {
			return err
		}
		size -= count
	}
	return ctx.Err()
}

// Write sends state, without its replica ID, and the records of view that are
// live at its shard time. version is the highest format version that they may
// have. limiter may be nil.
func Write(ctx context.Context, version uint32, state *nodev1.AppliedState, view *engine.View, limiter *rate.Limiter, send SendFunc) error {
	_, err := writeChunks(ctx, version, state, view, limiter, send)
	return err
}

// ComputeChecksum returns a checksum of what Write would send. It is equal on
// equal replicas, whatever they have flushed, compacted or reclaimed.
func ComputeChecksum(ctx context.Context, state *nodev1.AppliedState, view *engine.View, limiter *rate.Limiter) (*nodev1.Checksum, error) {
	// A constant version keeps replicas equal while their topologies differ.
	return writeChunks(ctx, 1, selectReplicatedState(state), view, limiter, func(*nodev1.SnapshotChunk) error { return nil })
}

func newFirstChunk(version uint32, state *nodev1.AppliedState) *nodev1.SnapshotChunk {
	return &nodev1.SnapshotChunk{State: state, Records: binary.AppendUvarint(nil, uint64(version))}
}

// GetVersion returns the format version in a stream's first chunk, or 0.
func GetVersion(first *nodev1.SnapshotChunk) uint64 {
	version, _ := binary.Uvarint(first.GetRecords())
	return version
}

func writeChunks(ctx context.Context, version uint32, state *nodev1.AppliedState, view *engine.View, limiter *rate.Limiter, send SendFunc) (*nodev1.Checksum, error) {
	result := &nodev1.Checksum{Index: state.Index}
	sendChunk := newSealer(func(chunk *nodev1.SnapshotChunk) error {
		result.Checksum = chunk.Checksum
		if err := waitForChunk(ctx, limiter, chunk); err != nil {
			return err
		}
		return send(chunk)
	})
	state = state.CloneVT()
	state.ReplicaId = 0
	err := sendChunk(newFirstChunk(version, state))
	if err != nil {
		return nil, err
	}
	var records []byte
	walkErr := view.Walk(shardtime.FromState(state), func(key, record []byte) bool {
		result.RecordCount++
		if records = wire.AppendBytes(wire.AppendBytes(records, key), record); len(records) >= chunkSize {
			err = sendChunk(&nodev1.SnapshotChunk{Records: records})
			records = records[:0]
		}
		return err == nil
	})
	if err == nil && errors.Is(walkErr, engine.ErrDamaged) {
		// A repair continues after these records, from another source.
		err = sendChunk(&nodev1.SnapshotChunk{Records: records})
	}
	if err = errors.Join(err, walkErr); err != nil {
		return nil, err
	}
	if err := sendChunk(&nodev1.SnapshotChunk{Records: records, Last: true}); err != nil {
		return nil, err
	}
	return result, nil
}

// Read passes each record of a stream to add, after it has verified the
// record's chunk, and returns the state once the stream is complete. The
// arguments of add are valid during the call only. limiter may be nil.
func Read(ctx context.Context, receive ReceiveFunc, limiter *rate.Limiter, add func(key, record []byte) error) (*nodev1.AppliedState, error) {
	digest := xxhash.New()
	var state *nodev1.AppliedState
	for index := 0; ; index++ {
		chunk, err := receive()
		if errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("%w: the stream ends after %d chunks, before the last", ErrDamaged, index)
		} else if err != nil {
			return nil, err
		}
		if index == 0 {
			// A later version may define the checksum differently.
			if err := checkHeader(chunk); err != nil {
				return nil, err
			}
			state = chunk.State.CloneVT()
		}
		checksum, err := updateChecksum(digest, chunk)
		if err != nil {
			return nil, err
		}
		if checksum != chunk.Checksum {
			return nil, fmt.Errorf("%w: chunk %d has checksum %016x, expected %016x", ErrDamaged, index, checksum, chunk.Checksum)
		}
		if err := waitForChunk(ctx, limiter, chunk); err != nil {
			return nil, err
		}
		if index > 0 {
			if err := decodeRecords(chunk.Records, add); err != nil {
				return nil, err
			}
		}
		if chunk.Last {
			return state, nil
		}
	}
}

// ObserveState passes a snapshot's state to visitState when Read requests
// the second chunk, by which time it has verified the first.
func ObserveState(receive ReceiveFunc, visitState func(*nodev1.AppliedState) error) ReceiveFunc {
	var state *nodev1.AppliedState
	return func() (*nodev1.SnapshotChunk, error) {
		if state != nil {
			if err := visitState(state); err != nil {
				return nil, err
			}
		}
		chunk, err := receive()
		state = chunk.GetState()
		return chunk, err
	}
}

func checkHeader(chunk *nodev1.SnapshotChunk) error {
	version := GetVersion(chunk)
	if chunk.GetState() == nil || version == 0 {
		return fmt.Errorf("%w: the first chunk lacks the state or the format version", ErrDamaged)
	}
	if version > formatVersion {
		return fmt.Errorf("snapshot version %d, expected %d: %w", version, formatVersion, disk.ErrNewerFormat)
	}
	return nil
}

func decodeRecords(records []byte, add func(key, record []byte) error) error {
	for decoder := wire.NewDecoder(records); decoder.Len() > 0; {
		key, record := decoder.ReadBytes(), decoder.ReadBytes()
		if err := decoder.Err(); err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if err := add(key, record); err != nil {
			return err
		}
	}
	return nil
}
