package engine

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A repair may read the tables of a shard whose state key is unreadable. A position has what it must know
// about them. A missing position only excludes that source. See journal/unloaded-repair-sources.md.
//
// Invariant, in memory and in the file: a shard with a position has no lost range, and its tables
// belong to that replica and have every change up to that index.

const positionsFileName = "POSITIONS"

type tablePosition struct{ replicaID, minIndex uint64 }

// tablePositions is guarded by Engine.mutex, except for its channel.
type tablePositions struct {
	// byShard is nil until LoadPositions.
	byShard    map[uint32]tablePosition
	bootID     uint64
	hasChanged bool
	// lock serializes the writes of the file.
	lock chan struct{}
}

// The file starts with the IDs of two boots of the log. It counts only if one is the latest,
// because an earlier release changes the tables without it.
const bootIDSize, positionsHeaderSize = 8, 16

func encodeBootIDs(previousID, bootID uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, previousID), bootID)
}

// readPositions returns the encoded positions of a boot, or nil.
func readPositions(options *Options, bootID uint64) []byte {
	stored, err := disk.ReadInPlace(options.FS, getPositionsPath(options))
	if err != nil || len(stored) < positionsHeaderSize || binary.LittleEndian.Uint64(stored) != bootID && binary.LittleEndian.Uint64(stored[bootIDSize:]) != bootID {
		return nil
	}
	return stored[positionsHeaderSize:]
}

// RenewPositions precedes the log's record of bootID, so that a start that ends early keeps the positions.
// After an error they are invalid.
func RenewPositions(options Options, previousID, bootID uint64) error {
	positions := readPositions(&options, previousID)
	if positions == nil {
		return nil
	}
	return disk.WriteInPlace(options.FS, getPositionsPath(&options), append(encodeBootIDs(previousID, bootID), positions...))
}

// LoadPositions follows RenewPositions, and precedes LoadState.
func (e *Engine) LoadPositions(bootID uint64) {
	byShard := map[uint32]tablePosition{}
	for decoder := wire.NewDecoder(readPositions(&e.options, bootID)); decoder.Len() > 0; {
		shardID := uint32(decoder.ReadUvarint())
		position := tablePosition{replicaID: decoder.ReadUvarint(), minIndex: decoder.ReadUvarint()}
		// The disk may have lost the write with which a salvage removed the position.
		if _, err := e.options.FS.Stat(e.getSalvagePath(shardID)); errors.Is(err, os.ErrNotExist) {
			byShard[shardID] = position
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// A salvage may have run since Open.
	maps.DeleteFunc(byShard, func(shardID uint32, _ tablePosition) bool { return len(e.damage.lostRanges[shardID]) > 0 })
	e.positions.byShard, e.positions.bootID, e.positions.hasChanged = byShard, bootID, true
}

func getPositionsPath(options *Options) string {
	return options.FS.PathJoin(options.Directory, positionsFileName)
}

// setPosition takes the durable state of a locked shard, or nil.
func (e *Engine) setPosition(shardID uint32, state *nodev1.AppliedState) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	p := &e.positions
	previous := p.byShard[shardID]
	if p.byShard == nil || state == nil || state.Erased || len(e.damage.lostRanges[shardID]) > 0 {
		delete(p.byShard, shardID)
	} else {
		p.byShard[shardID] = tablePosition{state.ReplicaId, state.Index}
	}
	p.hasChanged = p.hasChanged || p.byShard[shardID] != previous
}

// StorePositions makes the positions durable. If it cannot, it removes their file.
func (e *Engine) StorePositions() error {
	p, fs := &e.positions, e.options.FS
	if err := e.acquireLock(e.ctx, p.lock); err != nil {
		return err
	}
	defer func() { <-p.lock }()
	if err := context.Cause(e.ctx); err != nil {
		return err
	}
	e.mutex.Lock()
	byShard, hasChanged, payload := maps.Clone(p.byShard), p.hasChanged, encodeBootIDs(p.bootID, p.bootID)
	p.hasChanged = false
	e.mutex.Unlock()
	if !hasChanged {
		return nil
	}
	for _, shardID := range slices.Sorted(maps.Keys(byShard)) {
		for _, field := range []uint64{uint64(shardID), byShard[shardID].replicaID, byShard[shardID].minIndex} {
			payload = binary.AppendUvarint(payload, field)
		}
	}
	writeError := disk.WriteInPlace(fs, getPositionsPath(&e.options), payload)
	if writeError == nil {
		return nil
	}
	e.options.Logger.Warn("cannot store the positions of the tables", "error", writeError)
	e.mutex.Lock()
	p.hasChanged = true
	e.mutex.Unlock()
	return errors.Join(fs.RemoveAll(getPositionsPath(&e.options)), disk.SyncDirectory(fs, e.options.Directory))
}

// FindMinFlushedIndex returns a lower bound of a replica's flushed index without reading its state key.
// The capture function of ReadRepairPage calls it.
func (e *Engine) FindMinFlushedIndex(span keyspace.Span, replicaID uint64) (uint64, error) {
	e.mutex.Lock()
	position := e.positions.byShard[span.Shard]
	e.mutex.Unlock()
	if position.replicaID != replicaID {
		return 0, fmt.Errorf("%w: the tables of shard %d are not known to have all records of replica %d", ErrDamaged, span.Shard, replicaID)
	}
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(span.StateKey, span.End))
	for _, indexes := range e.readFlushedIndexRanges(span, slices.Concat(levels...)) {
		position.minIndex = max(position.minIndex, indexes.last)
	}
	return position.minIndex, err
}
