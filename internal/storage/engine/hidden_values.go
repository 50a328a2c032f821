package engine

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	"github.com/dorellpay/onelog/internal/wire"
)

// A value in a run is hidden once its stub has been overwritten or deleted. Each run counts its own hidden bytes, as flushes hide them,
// and each flush stores the counts in the state key. A restart or a sample makes a count inexact, and while space is short such a run is measured by reading it.

const (
	// A run is rewritten once 1/hiddenValueDivisor of its bytes is hidden, or 1/shortHiddenValueDivisor while space is short.
	hiddenValueDivisor, shortHiddenValueDivisor = 3, 100
	// maxValueSampleCount is about the most stubs that a flush looks up, unless space is short.
	maxValueSampleCount = 256
	// hiddenSizeFormatVersion is the first format version of a cluster in which a state key may have a hiddenSize.
	hiddenSizeFormatVersion = 6
)

// hiddenValues is what one flush hides in the runs of values.
type hiddenValues struct {
	// sizes has each run that may have a key of the flush.
	sizes      map[*run]uint64
	isEstimate bool
}

// findHiddenValues looks up the keys of cursor that the filter of a run matches.
func (e *Engine) findHiddenValues(owner *shard, cursor memtable.Cursor, shardTime *shardtime.Time) (hidden hiddenValues) {
	values := e.getRunSet(owner).values
	var keys [][]byte
	for ; len(values) > 0 && cursor.GetCount() > 0; cursor.Advance() {
		if key, _ := cursor.GetEntry(); keyspace.GetKind(key) == keyspace.KindData {
			if hash := hashRunKey(key); slices.ContainsFunc(values, func(member *run) bool { return member.mayContain(key, hash) }) {
				keys = append(keys, key)
			}
		}
	}
	keysPerSample := uint64(max(len(keys)/maxValueSampleCount, 1))
	if e.isShortOfSpace.Load() {
		keysPerSample = 1
	}
	hidden = hiddenValues{sizes: map[*run]uint64{}, isEstimate: keysPerSample > 1}
	for _, key := range keys {
		hash, size := hashRunKey(key), uint64(0)
		if hash%keysPerSample == 0 {
			if found, isStub := decodeStub(e.getLiveValue(key, shardTime)); isStub {
				size = (uint64(len(key)) + found.size) * keysPerSample
			}
		}
		// A run that matches without having the value has a hidden version, or is a false positive.
		for _, member := range values {
			if member.filter.Load() == nil {
				hidden.sizes[member], hidden.isEstimate = hidden.sizes[member]+size/uint64(len(values)), true
			} else if member.mayContain(key, hash) {
				hidden.sizes[member] += size
			}
		}
	}
	return hidden
}

// addToRuns follows the ingestion of the flush, under the shard's lock.
func (h hiddenValues) addToRuns() {
	for member, size := range h.sizes {
		if member.hiddenBytes.Add(size); h.isEstimate {
			member.hasExactHiddenBytes.Store(false)
		}
	}
}

// hiddenSize is the stored run.hiddenBytes of one run.
type hiddenSize struct{ runID, size uint64 }

// hiddenSizeTag precedes each hiddenSize in a state key, and starts no protobuf message.
const hiddenSizeTag = 2

// listHiddenSizes returns the counts of a locked shard after a flush that hides added.
func (e *Engine) listHiddenSizes(owner *shard, added hiddenValues) (sizes []hiddenSize) {
	for _, member := range e.getRunSet(owner).values {
		if size := member.hiddenBytes.Load() + added.sizes[member]; size > 0 && e.options.GetFormatVersion() >= hiddenSizeFormatVersion {
			sizes = append(sizes, hiddenSize{member.getID(), size})
		}
	}
	return sizes
}

// restoreHiddenSizes requires the shard's lock.
func (e *Engine) restoreHiddenSizes(owner *shard, sizes []hiddenSize) {
	for _, member := range e.getRunSet(owner).values {
		if index := slices.IndexFunc(sizes, func(stored hiddenSize) bool { return stored.runID == member.getID() }); index >= 0 {
			member.hiddenBytes.CompareAndSwap(0, sizes[index].size)
		}
	}
}

func appendHiddenSizes(buffer []byte, sizes []hiddenSize) []byte {
	for _, hidden := range sizes {
		buffer = binary.AppendUvarint(binary.AppendUvarint(append(buffer, hiddenSizeTag), hidden.runID), hidden.size)
	}
	return buffer
}

func cutHiddenSizes(data []byte) (sizes []hiddenSize, rest []byte, err error) {
	for len(data) > 0 && data[0] == hiddenSizeTag && err == nil {
		decoder := wire.NewDecoder(data[1:])
		sizes = append(sizes, hiddenSize{decoder.ReadUvarint(), decoder.ReadUvarint()})
		data, err = decoder.ReadRaw(decoder.Len()), decoder.Err()
	}
	return sizes, data, err
}

// reclaimHiddenValues rewrites each run of values of which enough lacks a stub. It requires e.runLock.
func (e *Engine) reclaimHiddenValues(owner *shard) error {
	set, shardTime, err := e.captureRuns(e.ctx, owner)
	if err != nil || shardTime == nil || e.hasDamagedTable(owner) {
		return err
	}
	for _, member := range set.values {
		divisor := uint64(hiddenValueDivisor)
		if e.isShortOfSpace.Load() {
			divisor = shortHiddenValueDivisor
		}
		summary := member.summary.Load()
		if summary == nil {
			continue
		}
		minBytes := max(summary.size/divisor, e.getMinRewriteGain())
		if e.isShortOfSpace.Load() && !member.hasExactHiddenBytes.Load() && member.hiddenBytes.Load() < minBytes {
			err = e.measureHiddenValues(e.ctx, owner, member, shardTime)
		}
		if err == nil && member.hiddenBytes.Load() >= minBytes {
			err = e.rewriteRuns(e.ctx, owner, []*run{member}, shardTime)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// measureHiddenValues reads a run that has a summary. A concurrent flush can count twice.
func (e *Engine) measureHiddenValues(ctx context.Context, owner *shard, member *run, shardTime *shardtime.Time) error {
	member.hiddenBytes.Store(0)
	member.hasExactHiddenBytes.Store(true)
	hiddenBytes := member.summary.Load().size
	err := e.copyRuns(ctx, owner, &runTask{inputs: []*run{member}, shardTime: shardTime}, func(key, entry []byte, _ uint64) error {
		hiddenBytes -= uint64(len(key) + len(entry))
		return nil
	})
	if err != nil {
		member.hasExactHiddenBytes.Store(false)
		return err
	}
	member.hiddenBytes.Add(hiddenBytes)
	return nil
}

func sumHiddenBytes(runs []*run) (size uint64) {
	for _, member := range runs {
		size += member.hiddenBytes.Load()
	}
	return size
}
